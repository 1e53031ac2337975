package main

import (
	"crypto/sha256"
	"fmt"
	"regexp"
	"strings"
	"testing"
)

func TestVerifyPassesOverOnlyHiddenFilesOfTwinstepAndNamesThem(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "mkdir in && echo 5 >in/table && "+execInto+"runs --file in -- ./model 1")
	d.sh(0, "twinstep receipt "+d.lastBatch().Name+" >receipt")
	const verify = `twinstep verify receipt --ca "$(twinstep checkpoint --json | sed -n 's/.*"ca": *"\([^"]*\)".*/\1/p')" --file `
	d.sh(0, "echo {} >in/.twinstep-outputs; mkdir only; cp in/.twinstep-outputs only")
	if run := d.start(verify + "in"); run.status() == 1 || !strings.Contains(run.printed.String(), "in/.twinstep-outputs") {
		t.Error("it said:", &run.printed)
	}
	d.sh(1, verify+"only")
	d.sh(1, "echo 9 >in/obs.incomplete-twinstep-20260105; "+verify+"in")
}

func TestARepeatedExecBringsBackNoFileOfAnotherBatch(t *testing.T) {
	d := newDesk(t).staffed()
	const command = "twinstep exec --clean-env --out runs -- sh -c 'echo $0 >mean' '{1..2}'"
	before := d.sh(0, command+" >../said 2>&1 && ls runs/1")
	d.sh(0, "twinstep program add gyre --jail-only -- ./model 1 && twinstep sweep gyre '{1..2}' --as-args | twinstep submit - --batch other --out runs")
	if after := d.sh(0, command+" >../said 2>&1 && ls runs/1"); after != before {
		t.Errorf("the folder has %q for %q", after, before)
	}
}

func TestAnExecThatAnEarlierReleaseGaveAnotherOnesRecordIsNotRunAgain(t *testing.T) {
	d := newDesk(t).staffed()
	const command = execInto + "runs --file in -- ./model 1"
	d.sh(0, "mkdir in && echo {} | tee in/.twinstep-exec.json in/a && touch -d @2 in/.twinstep-exec.json in/a && "+command)
	listing, times := d.sh(0, "cd in; sha256sum .twinstep-exec.json a | sha256sum | head -c 64"), sha256.Sum256([]byte("2000000000\n2000000000\n"))
	now := regexp.MustCompile(`"files":\{"in":"(\w+)"`).FindStringSubmatch(d.read("runs/.twinstep-exec.json"))[1]
	first := d.lastBatch().Name
	d.sh(0, fmt.Sprintf("sed -i s/%s/%x/ runs/.twinstep-exec.json && %s", now, sha256.Sum256([]byte(listing+string(times[:]))), command))
	if d.lastBatch().Name != first {
		t.Error("it has run again")
	}
}

func TestATrialSendsNothingThatTwinstepKeepsBesideOutputsUnlessItIsNamed(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, execInto+"runs -- ./model '{1..2}'")
	d.sh(0, execInto+"runs -- ./model '{1..1}'")
	if said := d.sh(0, "twinstep exec --clean-env --all --out ../one --include runs -- cat runs/1/result.txt 2>&1"); strings.Contains(said, "runs/.") {
		t.Error("it said:", said)
	}
	const flags, gather = "twinstep exec --clean-env --literal --out ../mean ", ` -- sh -c 'cat $(find runs -name result.txt | sort)' >../said 2>&1 && cat ../mean/*/stdout`
	d.sh(2, flags+gather)
	for flag, want := range map[string]string{"--hide": "seed=1\n", "--include": "seed=2\nseed=1\n"} {
		if got := d.sh(0, flags+flag+" runs/.stale-*"+gather); got != want {
			t.Errorf("with %s it read %q", flag, got)
		}
	}
}

func TestAnAlarmFollowsAnOutputThatWasSavedAloneOrInAnIncompleteFolder(t *testing.T) {
	const cancelOne = "for w in bonnie clyde; do twinstep workers drain $w; done; twinstep submit ../mon --batch mon && twinstep cancel mon 2 && " +
		"for w in bonnie clyde; do twinstep workers reinstate $w; done"
	d := rigged(t, "twinstep program add gyre --jail-only"+inDays+"-- ./model 1 && twinstep sweep gyre '{1..2}' --as-args >../mon && "+cancelOne,
		"twinstep submit ../mon --batch mon --out all; mkdir runs && twinstep job mon 1 --out runs/first")
	d.sh(0, "twinstep workers reinstate referee/node-1; twinstep retry mon --wait")
	d.expose("mon")
	if run := d.start(execInto + "next --file in=runs/first/soil.bin -- ./model 1"); run.status() != 3 || !strings.Contains(run.printed.String(), "mon/1, which has an alarm") {
		t.Error("exec went on:", &run.printed)
	}
	d.sh(0, "test -e all.incomplete-*/1 && twinstep results mon-retry --out all && test -e all/2 -a ! -e all/1")
}
