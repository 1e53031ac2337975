package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

const compared = "twinstep exec --clean-env --out "

func (d *desk) script(name, text string) {
	d.must(os.WriteFile(filepath.Join(d.dir, name), []byte("#!/bin/sh\n"+text+"\n"), 0o777))
}

// says requires a status, and some words in what was printed.
func (d *desk) says(status int, line, words string) {
	d.t.Helper()
	if said := d.sh(status, line); !strings.Contains(said, words) {
		d.t.Errorf("%s\ndid not say %q:\n%s", line, words, said)
	}
}

func TestAFileOfAnOlderNightIsGivenWhenItIsNeededOrRefusedByName(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `[ -e tile1 ] || for i in $(seq 70); do echo $1 >tile$i; done; [ $2 = idle ] || cat tile* | uniq -c`)
	const idle, read = " -- ./run.sh '{1..2}' idle", " -- ./run.sh '{1..2}' read"
	d.sh(0, compared+"n1"+idle+" && "+compared+"n2 --after n1"+idle)
	if said := d.sh(0, compared+"n3 --after n2"+idle); strings.Contains(said, "n1/") {
		t.Errorf("it has sent what no job reads:\n%s", said)
	}
	d.sh(0, compared+"n4 --after n3"+read+" && "+compared+"taken --after n3 --take tile1"+read)
	d.has("n4/2/stdout", "     70 2\n")
	d.has("taken/2/stdout", "      1 2\n")
	d.says(2, "rm -r n1; "+compared+"again --after n3"+read, "needs tile1")
}

func TestARemovedRestartStaysRemovedUntilTheLabMakesItAgain(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `echo restart/*; for f in restart/*; do echo $1 >restart/$((${f#*/} + 1)); rm $f; done`)
	const members = " -- ./run.sh '{1..2}'"
	d.sh(0, "mkdir restart; echo >restart/0; twinstep program add m --clean-env -- ./run.sh 1")
	d.sh(0, "twinstep sweep m '{1..2}' --as-args | twinstep submit - --batch mon --wait")
	d.sh(0, "twinstep sweep m '{1..2}' --as-args --after mon --take restart | twinstep submit - --batch tue --out ../tue")
	d.has("../tue/2/stdout", "restart/1\n")
	d.sh(0, "pin=$(twinstep receipt tue 2>&1 >../receipt); twinstep verify ../receipt --ca ${pin##* } --file run.sh --json | grep -F .twinstep-folder-")
	d.sh(0, compared+"n1"+members+" && "+compared+"n2 --after n1 --take restart"+members)
	d.has("n2/2/stdout", "restart/1\n")
	d.sh(0, "echo new >restart/0; "+compared+"n3 --after n2"+members)
	d.has("n3/2/stdout", "restart/0 restart/2\n")
}

func TestASweepGoesOnWithLinksAndModesAndFailsByNameForAnOlderFile(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", `mkdir day$1; echo $1 >day$1/s; chmod 700 day$1/s; [ $1 = 1 ] || stat -c %a latest/s; ln -sfn day$1 latest; stat -c %s day1/s; cat latest/s; [ $1 != 3 ] || cat day1/s`)
	night := func(day string) string { return "twinstep sweep m '{1..1}' --arg " + day }
	d.sh(0, "twinstep program add m --clean-env -- ./run.sh 1 && "+night("1")+" | twinstep submit - --batch mon --wait")
	d.sh(0, night("2")+" --after mon | twinstep submit - --batch tue --out ../tue")
	d.has("../tue/1/stdout", "700\n2\n2\n")
	d.says(3, night("3")+" --after tue | twinstep submit - --batch wed --out ../wed", `it needs "day1/s"`)
}

func TestNoMemberGoesOnFromANeighboursOrAFailedJobsFiles(t *testing.T) {
	d := newDesk(t).staffed()
	const rows = " --table t.csv -- ./model '{seed}'"
	d.sh(3, `printf 'seed\n7\n8\nfail\n' >t.csv; `+execInto+"n1"+rows)
	d.start("twinstep job " + d.lastBatch().Name + " 3 --out n1/3").status()
	d.says(2, execInto+"n2 --after n1"+rows, "n1/3 holds something else")
	d.says(2, `printf 'seed\n8\n' >t.csv; `+execInto+"n2 --after n1"+rows, `a column "name"`)
	d.sh(0, `printf 'seed,name\n8,2\n' >t.csv; `+execInto+"n2 --after n1"+rows+" result.txt")
	d.has("n2/2/result.txt", "seed=8\nseed=8\n")
}

func TestTheLabChoosesBetweenItsEditAndLastNights(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat nml; echo warm >>nml")
	d.sh(0, "echo 10 >nml; "+compared+"n1 -- ./run.sh; echo 5 >nml")
	d.says(2, compared+"n2 --after n1 -- ./run.sh", "`--file nml`")
	d.sh(0, compared+"ours --after n1 --file nml -- ./run.sh && "+compared+"theirs --after n1 --hide nml -- ./run.sh")
	d.has("ours/job/stdout", "5\n")
	d.has("theirs/job/stdout", "10\nwarm\n")
}

func TestManyOutputsAreAllNewerThanTheInputAndStayInTheCluster(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ restart -nt nml ] && echo warm; cat nml >restart; for i in $(seq 300); do echo >diag$i; done")
	d.sh(0, "touch -d '1 minute ago' nml; "+compared+"n1 -- ./run.sh && "+compared+"n2 --after n1 --take restart -- ./run.sh")
	d.has("n2/job/stdout", "warm\n")
	job, err := d.Client.Job(t.Context(), d.lastBatch().Name, "job")
	if d.must(err); job.Job.Spec.Files[0].OutputOf == "" {
		t.Error("the lab's copy was uploaded")
	}
	d.sh(0, "twinstep program add m --clean-env -- ./run.sh && twinstep sweep m '{1..1}' | twinstep submit - --batch mon --wait")
	d.sh(0, "twinstep sweep m '{1..1}' --after mon | twinstep submit - --batch tue --out ../tue")
	d.sh(0, "twinstep sweep m '{1..1}' --after mon --take restart | twinstep submit - --batch taken --out ../taken")
	d.has("../tue/1/stdout", "warm\n")
	d.has("../taken/1/stdout", "warm\n")
}

func TestAFileThatKeepHasDroppedIsNotTakenForMissing(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "s=0; [ -e restart ] && read s <restart; echo $((s + 1)) >restart; echo $s >out.nc; echo ran >>log")
	d.says(1, compared+"n1 --keep '*.nc' -- ./run.sh && "+compared+"n2 --after n1 --keep '*.nc' -- ./run.sh", `it needs "restart"`)
	const both = " --keep '*.nc' --keep restart -- ./run.sh"
	d.sh(0, compared+"m1"+both+" && "+compared+"m2 --after m1"+both)
	d.has("m2/job/restart", "2\n")
	d.says(1, compared+"m3 --after m2 -- ./run.sh", `it needs "log"`)
}

func TestNoFileIsSentThroughALinkThatOnlyWorkersHaveMade(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat current; echo 1 >day")
	d.sh(0, "echo embargoed >../private; "+compared+`n1 -- ./run.sh && echo '"current" -> "../private"' >n1/job/.twinstep-links`)
	d.says(2, compared+"n2 --after n1 -- ./run.sh", "--include")
	d.sh(0, compared+"n2 --after n1 --include ../private -- ./run.sh")
	d.has("n2/job/stdout", "embargoed\n")
}

func TestTheJobsGetTheModeThatTheLabHasGivenASavedOutput(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "[ -x result.txt ] && echo yes; exit 0")
	d.sh(0, compared+"prep -- ./model 1 && chmod +x prep/job/result.txt && "+compared+"runs --file prep/job/result.txt -- ./run.sh")
	d.has("runs/job/stdout", "yes\n")
}

func TestTheCommandIsFoundInThePathThatTheJobIsGiven(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, `for v in v0 v1 v2; do mkdir ../$v; printf '#!/bin/sh\necho %s\n' $v >../$v/ocean; chmod +x ../$v/ocean; done`)
	const ours = "PATH=$PWD/../v0:$PATH " + compared
	d.sh(0, ours+`one --env "PATH=$PWD/../v1:/bin" -- ocean`)
	d.has("one/job/stdout", "v1\n")
	d.says(2, ours+`two --env "PATH=$PWD/../{v1,v2}:$PWD/../v0" -- ocean`, "put `env` before")
}

func TestOneRankHasTheVariablesOfItsLauncher(t *testing.T) {
	if _, err := exec.LookPath("mpirun.mpich"); err != nil {
		t.Skip("it needs MPICH")
	}
	d := newDesk(t).staffed()
	d.script("run.sh", "echo $PMI_RANK of $PMI_SIZE")
	d.sh(0, compared+"runs -- mpirun.mpich -np 1 ./run.sh")
	d.has("runs/job/stdout", "0 of 1\n")
	d.sh(0, `echo 'void step(void) { puts(getenv("PMI_SIZE") ?: "none"); } int main(void) { step(); step(); }' | cc -include stdio.h -include stdlib.h -x c -o steps -`)
	d.sh(0, compared+"counted --function step -- mpirun.mpich -np 1 ./steps")
	d.has("counted/job/stdout", "1\n1\n")
}

func TestTheRunOutsideMayOpenItsStreamsAgain(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "echo warning >>/dev/stderr")
	d.sh(0, `export TMPDIR=$(mktemp -d /var/tmp/twinstep-XXXXXX); trap 'rm -r $TMPDIR' EXIT; `+compared+"runs -- ./run.sh") // it may write all of /tmp
}

func TestTheRunOutsideHasALinkThatTheJobOnlyLists(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir in; echo >in/a; ln -s a in/b; "+compared+"runs -- find in -type f")
	d.has("runs/job/stdout", "in/a\n")
}

func TestAGatheringJobIsRefusedIfItsProgramHasSamplesOfThatName(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("mean.sh", "cat in/*.nc")
	d.sh(0, "twinstep program add m --jail-only -- ./model 1 && twinstep sweep m '{1..2}' --as-args | twinstep submit - --batch mon --wait")
	const gather = ` -- ./mean.sh && echo '{"name": "all", "program": "mean", "files": [{"output_of": "mon/*", "from": "result.txt", "name": "in/*.nc"}]}' | twinstep submit - --batch mean --out ../out`
	d.says(2, "mkdir in; echo sample >in/a.nc; twinstep program add mean --clean-env"+gather, "has in/a.nc from its trial")
	d.sh(0, "mv in ../samples; twinstep program add mean --clean-env --file in=../samples"+gather)
	d.has("../out/all/stdout", "seed=1\nseed=2\n")
}

func TestAGatheringJobIsRefusedIfItsTrialHasReadSamplesOfAnotherName(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("mean.sh", "cat grid/mask */result.txt in/*.nc; exit 0")
	d.sh(0, "twinstep program add m --jail-only -- ./model 1 && twinstep sweep m '{1..2}' --as-args | twinstep submit - --batch mon --wait")
	gather := func(fields string) string {
		return `twinstep program add mean --clean-env -- ./mean.sh && echo '{"name": "all", "program": "mean", "files": [{"output_of": "mon/*"` + fields + `}]}' | twinstep submit - --batch mean$RANDOM --out ../out`
	}
	d.says(2, "mkdir grid sample in; echo 0 | tee grid/mask sample/result.txt in/a.nc; "+gather(""), "has sample/result.txt from its trial")
	d.says(2, gather(`, "from": "result.txt", "name": "in/sst_*.nc"`), "has in/a.nc from its trial")
	d.sh(0, "rm -r sample in; "+gather(""))
	d.has("../out/all/stdout", "0\nseed=1\nseed=2\n")
}

func TestChanceMayChangeAFileThatWasCompared(t *testing.T) {
	d := newDesk(t).staffed()
	// Only a job of a batch has neither the first process ID nor the variable of the run outside.
	d.script("run.sh", `[ $$ = 2 ] || [ -n "$OMP_WAIT_POLICY" ] || echo chance; echo same >result`)
	d.says(0, compared+"runs -- ./run.sh", "it runs here again")
}

func TestTheAcceptedOutputMustHaveTheFilesThatWereCompared(t *testing.T) {
	const command = compared + "runs" + inDays + "-- ./model 1"
	d := rigged(t, "true", command+"; echo $? >../status")
	d.has("../status", "3\n")
	d.says(3, command, "than its runs on this machine")
}

func TestADownloadedOutputIsNewerThanAnInputOfAMinuteAgo(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "cat nml >restart; for i in $(seq 300); do echo >diag$i; done")
	d.sh(0, "touch -d '1 minute ago' nml; twinstep program add m --clean-env -- ./run.sh && twinstep sweep m '{1..1}' | twinstep submit - --batch mon --out mon")
	d.sh(0, "[ mon/1/restart -nt nml ]")
}

func TestNoSweepGoesOnFromANeighboursRow(t *testing.T) {
	d := newDesk(t).staffed()
	const sweep = "twinstep sweep m '{seed}' --as-args --table ../t.csv"
	d.sh(0, `printf 'seed\n7\n8\n' >../t.csv; twinstep program add m --jail-only -- ./model 1 && `+sweep+" | twinstep submit - --batch mon --wait")
	d.sh(2, `printf 'seed\n8\n' >../t.csv; `+sweep+" --after mon")
}
