package main

import (
	"fmt"
	"strings"
	"testing"
)

func TestANewFolderGetsItsNameOnlyOnceItIsWhole(t *testing.T) {
	d := newDesk(t)
	d.sh(0, "twinstep sweep ocean 'nx=4 ny=4 seed={1..2} wind=100' --steps 5 >jobs; twinstep submit jobs --batch mon; twinstep cancel mon seed=2")
	d.sh(0, "twinstep sweep ocean 'nx=4 ny=4 seed={3..3} wind=100' --steps 5 >more")
	north, south := d.start("twinstep submit jobs --batch north --out both"), d.start("twinstep submit more --batch south --out both")
	d.until("both are waiting", func() bool { return d.sh(0, "find . -maxdepth 2 -name .twinstep-lock | wc -l") == "2\n" })
	d.staffed()
	north.exits(0)
	if south.status() != 0 || d.sh(0, "ls both") != "seed=1\nseed=2\nseed=3\n" {
		t.Error("two downloads could not share a new folder:", &south.printed)
	}
	for range 2 {
		d.sh(3, "twinstep submit jobs --batch mon --out outputs")
		d.sh(1, "test -e outputs")
	}
	d.sh(0, "twinstep retry mon --wait && twinstep results mon-retry --out outputs && cmp outputs/seed=1 both/seed=1 && cmp outputs/seed=2 both/seed=2")
}

func TestNoJobIsGivenWhatTwinstepKeepsBesideOutputs(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, execInto+"runs -- ./model '{1..2}'")
	d.sh(0, execInto+"runs -- ./model '{1..1}'")
	d.sh(0, "test -e runs/.stale-*/2 && echo own >runs/.stale-notes")
	d.sh(0, "twinstep exec --clean-env --out ../mean --literal --file in=runs -- sh -c 'echo in/.[a-z]* in/*'")
	if got := d.sh(0, "cat ../mean/*/stdout"); got != "in/.stale-notes in/1\n" {
		t.Error("the job had", got)
	}
}

func TestTheSameSubmitFindsItsBatchThoughItHasWrittenAmongItsInputs(t *testing.T) {
	d := newDesk(t)
	const submit = "exec twinstep submit ../jobs --batch mon --out outputs"
	d.sh(0, "twinstep program add gyre --jail-only -- ./model 1; twinstep sweep gyre '{1..1}' --as-args --file . >../jobs")
	killed := d.start(submit)
	d.until("it waits", func() bool { return d.start("test -e .partial-*/.twinstep-lock").status() == 0 })
	d.must(killed.Process.Kill())
	killed.status()
	d.staffed().sh(0, submit)
	d.sh(0, submit)
}

func TestARepeatedExecLeavesTheLabsFilesBesideAnOutputThatItFetchesAgain(t *testing.T) {
	d := newDesk(t).staffed()
	const command = execInto + "runs -- ./model '{1..2}'"
	d.sh(0, command)
	d.sh(0, "mkdir runs/2/plots && echo mine >runs/2/plots/notes && rm runs/2/result.txt && "+command)
	d.has("runs/2/plots/notes", "mine\n")
	d.has("runs/2/result.txt", "seed=2\n")
}

func TestNoCommandPassesAnOutputWithAnAlarm(t *testing.T) {
	d := rigged(t, "twinstep program add gyre --jail-only"+inDays+"-- ./model 1", "twinstep sweep gyre '{1..1}' --as-args | twinstep submit - --batch mon --out runs")
	d.sh(0, "twinstep sweep gyre '{1..1}' --as-args --after mon --take in=soil.bin >../tue; twinstep submit ../tue --batch tue --wait")
	d.expose("mon")
	const asAnother = "export XDG_STATE_HOME=$(mktemp -dp $PWD/..); "
	for _, c := range []struct {
		line   string
		status int
	}{
		{"twinstep run tue 1", 3},
		{execInto + "next --after runs -- ./model '{1..1}'", 3},
		{asAnother + "twinstep sweep gyre '{1..1}' --after mon; test -e $XDG_STATE_HOME/twinstep/*.checkpoint", 0},
		{asAnother + "twinstep submit ../tue --batch wed; test -e $XDG_STATE_HOME/twinstep/*.checkpoint", 0},
		{"twinstep drop mon && twinstep results mon --out runs; status=$?; test ! -e runs/1 && exit $status", 3},
	} {
		if run := d.start(c.line); run.status() != c.status || !strings.Contains(run.printed.String(), "an alarm") {
			t.Errorf("%s\nexited %d:\n%s", c.line, run.status(), &run.printed)
		}
	}
}

func TestExecLooksAgainAfterAComparisonThatOutlastsItsDownload(t *testing.T) {
	d := newDesk(t).staffed()
	d.replays(false)
	// It outlasts its trial, so its comparison comes later. Only outside the jail does a sleep take time.
	d.sh(0, `echo 'void end(int s) { _exit(0); } int main() { signal(SIGUSR1, end); for (volatile long i = 0; i < 1L << 30; i++); sleep(600); }' | cc -w -include signal.h -include unistd.h -o naps -xc -`)
	d.sh(0, "twinstep exec --clean-env --jail-only --out runs -- ./naps")
	repeat := d.start("exec twinstep exec --clean-env --trial-time 100ms --out runs -- ./naps 2>../said")
	napping := ""
	d.until("it compares", func() bool {
		const search = `below() { for p in $(cat /proc/$1/task/*/children); do grep -qx naps /proc/$p/comm && echo $p; below $p; done; }; below %d 2>/dev/null`
		napping = d.sh(0, fmt.Sprintf(search, repeat.Process.Pid))
		return napping != "" && strings.Contains(d.read("../said"), "Waiting for the comparison")
	})
	d.start("exec twinstep audit " + d.lastBatch().Name)
	d.until("the output is recalled", func() bool { return d.lastBatch().OpenRecalls > 0 })
	d.sh(0, "kill -USR1 "+napping)
	d.until("it has looked", func() bool { return strings.Contains(d.read("../said"), "Carrying on") || repeat.hasEnded() })
	if repeat.hasEnded() {
		t.Fatal("it has not waited for the recall:", d.read("../said"))
	}
	d.sh(0, "twinstep workers reinstate referee/node-1")
	repeat.exits(0)
}
