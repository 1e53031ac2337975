package main

import (
	"os/exec"
	"strings"
	"testing"
)

const submitMonday = `twinstep program add echoes --jail-only -- ./model 1 &&
	twinstep sweep echoes '{1..2}' --as-args | twinstep submit - --batch mon --wait`

func TestSavingOutputsDeletesNoFileOfTheUsers(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, submitMonday)
	d.sh(0, "mkdir -p out/1 && echo notes >out/1/notes && echo plain >out/2 && twinstep results mon --out out")
	d.has("out/1/result.txt", "seed=1\n")
	d.has("out/1/notes", "")
	if said := d.sh(0, "twinstep results mon --out out"); strings.Contains(said, "Moved") {
		t.Errorf("outputs that were right were moved:\n%s", said)
	}
	d.sh(0, "echo edited >out/1/result.txt && twinstep results mon --out out")
	d.has("out/1/result.txt", "seed=1\n")

	d.sh(0, `twinstep sweep ocean 'nx=4 ny=4 seed={1..1} wind=100' --steps 5 >../states && echo state >out/seed=1 && twinstep submit ../states --batch states --out out`)
	d.sh(0, "echo source >a.f90; echo more source >b.f90; ! twinstep job mon 1 --out a.f90 && ! twinstep run mon 1 --out b.f90")
	d.keeps("notes", "plain", "edited", "state", "source", "more source")
}

func TestOutputsAreSyncedBeforeACommandEnds(t *testing.T) {
	if exec.Command("strace", "true").Run() != nil {
		t.Skip("it needs strace")
	}
	d := newDesk(t).staffed()
	d.sh(0, submitMonday)
	for command, paths := range map[string][]string{
		"results mon --out new/archive": {"/new/archive/1/result.txt", "/new/archive/2/result.txt", "/new/archive/2", "/new/archive", "/new", "/lab"},
		"job mon 1 --out one":           {"/one/result.txt", "/one", "/lab"},
	} {
		d.sh(0, "strace -f -y -qq -o ../calls -e trace=fsync twinstep "+command)
		for _, path := range paths {
			if !strings.Contains(d.read("../calls"), path+">") {
				t.Errorf("%s did not sync %s", command, path)
			}
		}
	}
}

func TestAnEmptyPathOrBatchIsRefused(t *testing.T) {
	d := newDesk(t)
	d.sh(0, "twinstep sweep ocean 'nx=4 ny=4 seed={1..1} wind=100' --steps 5 | twinstep submit - --batch mon")
	for _, command := range []string{
		"results mon --out", "job mon seed=1 --out", "retry mon --batch", "status --token-file",
		"sweep ocean 1 --after", "sweep ocean 1 --as-file", "sweep ocean 1 --file a --file", "run --program ocean --steps 1 --input-file",
	} {
		if said := d.sh(2, "twinstep "+command+" ''"); !strings.Contains(said, "it is empty") {
			t.Errorf("%s '' said %s", command, said)
		}
	}
}

func TestARecalledOutputIsNeverShownAsFinal(t *testing.T) {
	d := newDesk(t).staffed()
	d.sh(0, "twinstep sweep ocean 'nx=4 ny=4 seed={1..1} wind=100' --steps 5 | twinstep submit - --batch mon --wait && twinstep job mon seed=1 --out before")
	d.sh(1, "twinstep results mon --json | grep recalled")
	d.replays(false)
	d.start("exec twinstep audit mon")
	d.until("it is recalled", func() bool { return d.batches()[0].OpenRecalls+d.batches()[0].BlockedRecalls > 0 })
	if said := d.sh(0, "twinstep results mon --json 2>/dev/null"); !strings.Contains(said, `"recalled":true`) {
		t.Errorf("results printed %s", said)
	}
	d.sh(3, "twinstep job mon seed=1 --out during")
	d.has("during", d.read("before"))
}
