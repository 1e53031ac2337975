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

func TestARowThatKeepsItsSiteMayGetAValueThatAnotherHad(t *testing.T) {
	d := newDesk(t).staffed()
	night := func(rows, out string) string {
		return `printf '%s\n' site,wind ` + rows + " >t.csv; " + execInto + out + " --table t.csv -- echo '{site}' '{wind}'"
	}
	d.sh(0, night("oslo,5 rome,7 lima,3", "n1"))
	d.says(2, night("rome,5 oslo,9 lima,4", "n2 --after n1"), `a column "name"`)
	d.sh(0, night("oslo,7 rome,9 lima,4", "n2 --after n1"))
	d.sh(0, night("row1,5 row2,7 row3,3", "m1"))
	d.says(2, night("row1,7 row2,3 row3,4", "m2 --after m1"), `a column "name"`)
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

func TestKnownBugAGatheringAtTheTopOfTheFolderIncludesASampleOfAnotherName(t *testing.T) {
	known.Failing(t, "b2-chains-6b", "exited 0, not 2")
	d := newDesk(t).staffed()
	d.script("mean.sh", "cat *.nc")
	d.sh(0, "twinstep program add m --jail-only -- ./model 1 && twinstep sweep m '{1..2}' --as-args | twinstep submit - --batch mon --wait")
	d.sh(0, "echo 0 >sample.nc; twinstep program add mean --clean-env -- ./mean.sh")
	d.sh(2, `echo '{"name": "all", "program": "mean", "files": [{"output_of": "mon/*", "from": "result.txt", "name": "sst_*.nc"}]}' | twinstep submit - --batch mean`)
}

func TestKnownBugAResultBelowVarLibIsLostBesideAnImage(t *testing.T) {
	known.Failing(t, "b2-chains-7b", "exited 0, not 2")
	d, exec, _ := imageDesk(t)
	d.sh(2, "unshare --map-root-user --mount sh -c 'mount -t tmpfs none /var/lib && mkdir /var/lib/ocean && "+exec+"runs -- wind /var/lib/ocean/result w'")
}

func TestTheAdviceToGoOnWithoutAnOlderNightsFileWorks(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ $1 != 1 ] || echo fine >grid; cat grid || echo coarse")
	d.sh(0, compared+"n1 -- ./run.sh 1 && "+compared+"n2 --after n1 -- ./run.sh 2 && rm -r n1")
	d.says(2, compared+"n3 --after n2 -- ./run.sh 3", "`--hide-if-there grid`")
	d.sh(0, compared+"n3 --after n2 --hide-if-there grid -- ./run.sh 3")
	d.has("n3/job/stdout", "coarse\n")
}
