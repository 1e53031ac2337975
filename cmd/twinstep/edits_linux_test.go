package main

import (
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/known"
)

// These tests are of what a lab changes between two nights.

func TestANewInputIsFoundInADirectoryThatLastNightHasRemoved(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat in/a/*; rm -r in; exit 0")
	d.sh(0, "mkdir -p in/a; echo monday | tee in/a/obs in/a/old; "+compared+"n1 -- ./run.sh")
	d.sh(0, "echo tuesday >in/a/obs; "+compared+"n2 --after n1 -- ./run.sh")
	d.has("n2/job/stdout", "tuesday\n")
	d.sh(0, "echo wednesday >../late; touch -d yesterday ../late; mv ../late in/a; "+compared+"n3 --after n2 -- ./run.sh")
	d.has("n3/job/stdout", "wednesday\n")
}

func TestARemovedFileThatIsStagedAgainWithItsTimeIsNotHidden(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat tides || echo none; rm -f tides")
	d.sh(0, "echo high >../tides; cp -p ../tides .; "+compared+"n1 -- ./run.sh")
	d.says(2, "cp -p ../tides .; "+compared+"n2 --after n1 -- ./run.sh", "`--file tides`")
	d.sh(0, compared+"n2 --after n1 --file tides -- ./run.sh && rm tides && "+compared+"without --after n1 -- ./run.sh")
	d.has("n2/job/stdout", "high\n")
	d.has("without/job/stdout", "none\n")
}

func TestANamelistThatIsMovedIntoPlaceIsNotIgnoredOnALaterNight(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat nml; echo warm >>nml")
	d.sh(0, "echo 60 >nml; echo 30 >../short; touch -r nml ../short; "+compared+"n1 -- ./run.sh && "+compared+"n2 --after n1 -- ./run.sh")
	d.says(2, "mv ../short nml; "+compared+"n3 --after n2 -- ./run.sh", "`--file nml`")
}

func TestAJobFindsWhatTheLabHasDoneInAnOlderNightsFolder(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `case $1 in
1) mkdir lock; echo 1 | tee STOP lock/pid ours theirs;;
2) chmod +x theirs;;
*) for f in STOP lock ours theirs; do [ ! -e $f ] || stat -c '%n %a' $f; done
esac`)
	d.sh(0, compared+"n1 -- ./run.sh 1 && "+compared+"n2 --after n1 -- ./run.sh 2")
	d.sh(0, "rm -r n1/job/{STOP,lock}; chmod 755 n1/job/ours; "+compared+"n3 --after n2 -- ./run.sh 3")
	d.has("n3/job/stdout", "ours 755\ntheirs 755\n")
}

func TestARowThatHasMovedAndChangedIsRefused(t *testing.T) {
	d := newDesk(t).staffed()
	night := func(rows, out string) string {
		return `printf '%s\n' kappa,dt ` + rows + " >t.csv; " + execInto + out + " --table t.csv -- echo '{kappa}' '{dt}'"
	}
	d.sh(0, night("1,60 2,60 3,60", "n1"))
	for _, rows := range []string{"1,60 3,30", "1,60 3,30 4,60", "1,60 3,30 2,30", "1,60 2,60 9,60 3,60"} {
		d.says(2, night(rows, "n2 --after n1"), `a column "name"`)
	}
	d.sh(0, night("1,60 2,30 4,60", "n2 --after n1"))
	d.sh(0, night("1,30 2,30 4,60", "n3 --after n2"))
	d.sh(0, night("1,30 2,30", "n4 --after n3"))
}

func TestADirectoryThatIsMovedIntoThePlaceOfARemovedOneIsFound(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat in/*/* || echo none; rm -rf in")
	d.sh(0, "mkdir -p in/a ../next/a; echo monday >in/a/mon; echo tuesday >../next/a/tue; "+compared+"n1 -- ./run.sh")
	d.sh(0, "rm -r in; mv ../next in; "+compared+"n2 --after n1 -- ./run.sh && "+compared+"n3 --after n2 -- ./run.sh")
	d.has("n2/job/stdout", "tuesday\n")
	d.has("n3/job/stdout", "none\n")
}

func TestANamelistInADirectoryThatIsMovedIntoPlaceIsNotIgnored(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat cfg/sea/nml; echo warm >>cfg/sea/nml")
	d.sh(0, "mkdir -p cfg/sea ../next/sea; echo 60 >cfg/sea/nml; echo 30 >../next/sea/nml; "+compared+"n1 -- ./run.sh")
	d.sh(0, "touch cfg/notes; chmod u+rx cfg; "+compared+"n2 --after n1 -- ./run.sh")
	d.says(2, "rm -r cfg; mv ../next cfg; touch cfg/notes; "+compared+"n3 --after n2 -- ./run.sh", "`--file cfg/sea/nml=cfg/sea/nml`")
}

func TestNoRowOfATableWithoutNamesTakesAValueFromAnotherThatHasChanged(t *testing.T) {
	d := newDesk(t).staffed()
	night := func(rows, out string) string {
		return `printf '%s\n' ` + rows + " >t.csv; " + execInto + out + " --table t.csv -- echo '{x}' '{y}' '{z}'"
	}
	d.sh(0, night("x,y,z a,red,oslo b,blue,rome c,green,lima", "n1"))
	d.says(2, night("x,y,z a,red,lima b,blue,oslo c,green,rome", "n2 --after n1"), `a column "name"`)
	d.says(2, night("x,y,z a,red,rome b,blue,lima c,green,bonn", "n2 --after n1"), `a column "name"`)
	d.sh(0, night("x,y,z oslo,5,0 rome,7,0 lima,3,0", "m1"))
	d.says(2, night("x,y,z rome,5,0 oslo,9,0 lima,4,0", "m2 --after m1"), `a column "name"`)
	d.says(2, night("x,y,z oslo,7,0 rome,9,0 lima,4,0", "m2 --after m1"), `a column "name"`)
	d.sh(0, night("name,x,y,z 1,oslo,7,0 2,rome,9,0 3,lima,4,0", "m2 --after m1"))
	d.sh(0, night("x,y,z oslo,7,1 rome,7,1 lima,4,1", "other --after m1"))
	d.sh(0, night("x,y,z row1,5,0 row2,7,0 row3,3,0", "k1"))
	d.says(2, night("x,y,z row1,7,0 row2,3,0 row3,4,0", "k2 --after k1"), `a column "name"`)
}

func TestArchivingAnOlderNightChangesNothingForOneThatHasRun(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `case $1 in
1) mkdir lock; echo 1 | tee STOP lock/pid tool notes;;
3) for f in STOP lock tool notes; do [ ! -e $f ] || stat -c '%n %a %s' $f; done
esac`)
	third := execInto + "n3 --clean-env --after n2 -- ./run.sh 3"
	d.sh(0, compared+"n1 -- ./run.sh 1 && "+compared+"n2 --after n1 -- ./run.sh 2")
	d.sh(0, "rm -r n1/job/{STOP,lock}; chmod 755 n1/job/tool; echo more >>n1/job/notes; "+third)
	for _, move := range []string{"n1/job ..", "../job n1", "n1 .."} {
		d.says(0, "mv "+move+"; "+third, "already has")
	}
	d.says(0, "echo >>run.sh; "+third, "all jobs run again")
	d.has("n3/job/stdout", "tool 755 2\nnotes 644 7\n")
}

func TestANightThatHasReadAnArchivedOneKeepsItsOutputs(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 != 1 ] || echo fine >grid; cat grid")
	third := compared + "n3 --after n2 -- ./run.sh 3"
	d.sh(0, compared+"n1 -- ./run.sh 1 && "+compared+"n2 --after n1 -- ./run.sh 2 && "+third)
	d.says(0, "mv n1 ..; "+third, "already has")
	d.sh(0, "mv ../n1 .; echo finer >n1/job/grid; "+third)
	d.has("n3/job/stdout", "finer\n")
}

func TestAGlobOfHideHoldsThroughALinkToADirectoryAboveTheFolder(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir -p project/{data,private-run}; cd project; echo secret >data/private.csv; echo open | tee data/wind >private-run/nml; ln -s .. private-run/top")
	d.sh(0, "cd project/private-run; echo secret >private.txt; "+execInto+"../../runs --clean-env --hide 'private*' -- sh -c 'cat top/data/private.csv top/data/wind nml private.txt; true'")
	d.has("runs/job/stdout", "open\nopen\n")
}

func TestNoDownloadedOutputIsOlderThanItsJobsInput(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat nml >restart; for i in $(seq 300); do echo >h$i; done")
	d.sh(0, "echo 1 >nml; twinstep program add m --jail-only --clean-env -- ./run.sh && twinstep sweep m '{1..1}' | twinstep submit - --batch mon --out a")
	d.sh(0, "twinstep results mon --out b && twinstep job mon 1 --out c")
	for _, dir := range []string{"a/1", "b/1", "c"} {
		d.sh(0, "[ "+dir+"/restart -nt nml ]")
	}
}

func TestNoNightGoesOnFromAFailedJobAmongDownloadedOutputs(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `[ -e restart ] && exec cat restart; echo half >restart; [ $1 != 2 ] && echo whole >restart`)
	d.sh(0, "twinstep program add m --jail-only --clean-env -- ./run.sh 1 && mkdir ../mon ../singly")
	d.sh(3, "twinstep sweep m --as-args '{1..2}' | twinstep submit - --batch mon --out ../mon")
	after := func(dir string) string {
		return execInto + "tue --clean-env --after " + dir + " --take restart -- ./run.sh '{1..2}'"
	}
	d.says(2, "twinstep job mon 2 --out ../singly/2; "+after("../singly"), "a job that failed")
	d.says(2, "mv ../singly/2 ../mon; "+after("../mon"), "a job that failed")
	d.says(0, "rm -r ../mon/2; "+after("../mon"), "left out 1 member")
	d.has("tue/1/stdout", "whole\n")
}

func TestARepeatRefusesAGivenDirectoryThatHasALinkToItself(t *testing.T) {
	d := newDesk(t).staffed()
	command := compared + "runs --file common -- cat depth"
	d.sh(0, "mkdir common; echo 1 >common/depth; "+command)
	d.says(2, `ln -s "$PWD/common" common; `+command, "too many levels of symbolic links")
	d.has("runs/job/stdout", "1\n")
}

func TestTidyingAnOlderNightReplacesNoOutputOfAFinishedOne(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 != 1 ] || echo fine | tee grid >history; cat grid || echo coarse")
	third := compared + "n3 --after n2 -- ./run.sh 3"
	d.sh(0, compared+"n1 -- ./run.sh 1 && "+compared+"n2 --after n1 -- ./run.sh 2 && "+third)
	d.says(2, "mv n1/job/grid ..; "+third, "removed grid")
	d.has("n3/job/stdout", "fine\n")
	d.says(0, "mv ../grid n1/job; "+third, "already has")
	d.says(2, "rm n1/job/history; "+third, "move n3 away")
	d.sh(0, "mv n3 ..; "+third)
	d.says(0, third, "already has")
}

func TestAfterAChmodTheFirstAdviceGoesOnWithTheChain(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "read n <restart; echo $((n + 1)) >restart")
	d.sh(0, "echo 0 >restart; "+compared+"n1 -- ./run.sh")
	d.says(2, "chmod u+r restart; "+compared+"n2 --after n1 -- ./run.sh", "If it was only a `chmod`, a new link or a copy of your folder, add `--hide restart`")
	d.sh(0, compared+"n2 --after n1 --hide restart -- ./run.sh")
	d.has("n2/job/restart", "2\n")
}

func TestKnownBugAnEmptyDirectoryThatTheLabMakesAgainIsMissing(t *testing.T) {
	known.Failing(t, "b2-chains-1b", `n2/job/stdout has "", not "there\n"`)
	d := newDesk(t).staffed()
	d.script("run.sh", "[ -d work ] && echo there; rm -rf work")
	d.sh(0, "mkdir -p work; "+compared+"n1 -- ./run.sh && mkdir -p work && "+compared+"n2 --after n1 -- ./run.sh")
	d.has("n2/job/stdout", "there\n")
}

func TestAGatheringAtTheTopOfTheFolderIsRefusedASampleOfAnotherName(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("mean.sh", "cat *.nc")
	d.sh(0, "twinstep program add m --jail-only -- ./model 1 && twinstep sweep m '{1..2}' --as-args | twinstep submit - --batch mon --wait")
	d.sh(0, "echo 0 >sample.nc; twinstep program add mean --clean-env -- ./mean.sh")
	const gather = `echo '{"name": "all", "program": "mean", "files": [{"output_of": "mon/*", "from": "result.txt", "name": "sst_*.nc"}]}' | twinstep submit - --batch mean`
	d.says(2, gather, "has sample.nc from its trial")
	d.sh(0, "mv sample.nc ..; echo grid >grid.nc; twinstep program add mean --clean-env --file sst_0.nc=../sample.nc -- ./mean.sh && "+gather+" --out ../out")
	d.has("../out/all/stdout", "grid\nseed=1\nseed=2\n")
}

func TestTheAdviceToGoOnWithoutAnOlderNightsFileWorks(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 != 1 ] || echo fine >grid; cat grid || echo coarse")
	d.sh(0, compared+"n1 -- ./run.sh 1 && "+compared+"n2 --after n1 -- ./run.sh 2 && rm -r n1")
	d.says(2, compared+"n3 --after n2 -- ./run.sh 3", "`--hide-if-there grid`")
	d.sh(0, compared+"n3 --after n2 --hide-if-there grid -- ./run.sh 3")
	d.has("n3/job/stdout", "coarse\n")
}
