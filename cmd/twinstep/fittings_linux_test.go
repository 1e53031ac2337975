package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// A program with much to load is compared beside its batch, and its fitting is remembered.
func TestALargeProgramIsFittedOnceButReadAndComparedEachTime(t *testing.T) {
	d := newDesk(t).staffed()
	if able, _ := condition("landlock"); !able {
		t.Skip("it needs Landlock")
	}
	d.must(exec.Command("cc", "-w", "-O1", "-o", filepath.Join(d.dir, "model"), "testdata/errand.c", "-ldl").Run())
	d.sh(0, "truncate -s 64M ../ballast")
	run := func(status int, before, out string) string {
		t.Helper()
		return d.sh(status, before+" twinstep exec --clean-env --include ../ballast --out "+out+" -- ./model copy - read ../table variable DRAG")
	}
	fittings := func() int { return strings.Count(d.sh(0, "cat ../state/twinstep/*.fittings"), `"Sent"`) }

	said := run(0, "", "first")
	if _, after, _ := strings.Cut(said, "Submitted"); !strings.Contains(after, "same in the jail and outside") || strings.Contains(said, "Warning") {
		t.Errorf("it said:\n%s", said)
	}
	if said := run(1, "DRAG=2.5", "second"); !strings.Contains(said, "outside: 2.5") || fittings() != 1 {
		t.Errorf("with %d fittings it said:\n%s", fittings(), said)
	}
	run(1, "TWINSTEP_TOKEN= DRAG=2.5", "alone")
	d.sh(1, "find alone second -name stdout | grep .")

	run(0, "touch -r ../table ../then; echo cable >../table; touch -r ../then ../table;", "third")
	if d.sh(0, "grep -r --include stdout cable third"); fittings() != 2 {
		t.Errorf("a changed file has left %d fittings", fittings())
	}
}
