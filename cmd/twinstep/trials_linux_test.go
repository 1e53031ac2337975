package main

import (
	"strings"
	"testing"
)

func TestAMemberThatIsAddedLaterHasTheUmaskOfItsOwnCommand(t *testing.T) {
	d := newDesk(t).staffed()
	d.script("run.sh", "echo $1; umask")
	d.sh(0, "umask 022; "+compared+"runs -- ./run.sh '{1..2}'")
	d.says(0, "umask 027; "+compared+"runs -- ./run.sh '{1..3}'", "Submitted 1 job")
	d.says(0, "umask 077; "+compared+"runs --keep-session -- ./run.sh '{1..4}'", "Submitted 1 job")
	d.has("runs/2/stdout", "2\n0022\n")
	d.has("runs/3/stdout", "3\n0027\n")
	d.has("runs/4/stdout", "4\n0077\n")
}

func TestAKeepThatMatchesNothingIsNotBlamedOnTheLimits(t *testing.T) {
	d := newDesk(t)
	c := d.start(execInto + "runs --clean-env --keep restart -- touch history")
	if status, said := c.status(), c.printed.String(); status == 0 || !strings.Contains(said, "matches none of the files") {
		t.Fatal(said)
	} else if strings.Contains(said, "--memory-mib") {
		t.Error("the advice is about limits:", said)
	}
}
