package main

import (
	"os"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/testbed/known"
)

func TestKnownBugARepeatIgnoresTheTimeOfADirectoryAboveItsFolder(t *testing.T) {
	known.Failing(t, "b2-known-23", `has "1000000000\n", not "1100000000\n"`)
	d := newDesk(t).staffed()
	d.must(os.Mkdir(d.root+"/state", 0o700)) // or the first command would give that directory a new time
	for _, second := range []string{"1000000000", "1100000000"} {
		d.sh(0, "touch -d @"+second+" ..; "+execInto+"runs --clean-env -- stat -c %Y ..")
		d.has("runs/job/stdout", second+"\n")
	}
}

func TestKnownBugASweepKeepsAMembersFileOverOneThatTheLabHasAdded(t *testing.T) {
	known.Failing(t, "b2-lab-17b", `tue/2/stdout has "tuned\n"`)
	d := newDesk(t).staffed()
	d.script("run.sh", "cat params; echo tuned >params")
	d.sh(0, addM+"-- ./run.sh 1 && "+sweepBoth+submitAs("mon"))
	d.sh(0, "echo ours >params; "+addM+"-- ./run.sh 1 && "+sweepBoth+"--after mon"+submitAs("tue"))
	d.has("../tue/2/stdout", "ours\n")
}

func TestKnownBugARestartWaitsAgainForANodeThatWasDeclaredLost(t *testing.T) {
	known.Failing(t, "b2-operator-7", "it waits again")
	s := newIdleSite(t, 3)
	s.must(s.Coordinators[2].Wipe())
	s.Coordinators[1].Kill()
	s.must(s.Coordinators[1].Start("--lost", "3"), s.write(s.Client), s.Coordinators[1].Stop(), s.Coordinators[1].Start())
	c := s.stranger()
	if c.Timeout = 7 * time.Second; s.write(c) != nil {
		s.awaitStatus("waiting for node 3")
		t.Error("it waits again, and nothing is served")
	}
}

func TestKnownBugASweepRefusesALogToWhichEachMemberAddsOtherLines(t *testing.T) {
	known.Failing(t, "b2-anew-4", "you have changed your log")
	d := newDesk(t).staffed()
	d.script("run.sh", "echo member $1 >>log; cat log")
	const sweep = "twinstep program add m --jail-only --clean-env -- ./run.sh 1 && twinstep sweep m '{1..2}' --as-args "
	d.sh(0, "echo head >log; "+sweep+"| twinstep submit - --batch mon --wait")
	d.sh(0, "./run.sh 1; "+sweep+"--after mon")
}
