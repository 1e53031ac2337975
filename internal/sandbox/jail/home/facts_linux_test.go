package home

import (
	"os/exec"
	"path/filepath"
	"testing"
)

func TestAnotherReleasesStandInForMPIIsNoChangeOfTheLabsFile(t *testing.T) {
	launcher, err := exec.LookPath("mpirun.mpich")
	if err != nil {
		t.Skip("it needs MPICH")
	}
	launcher, _ = filepath.EvalSymlinks(launcher)
	t.Chdir(t.TempDir())
	r, err := NewRecorder(launcher, new(Session), nil, Options{MaxBytes: 1 << 30})
	if err != nil {
		t.Fatal(err)
	}
	old := r.Entries[launcher].Fact()
	old.Size, old.SHA256 = 1, "of an earlier release"
	if !r.Holds(launcher, r.WithTodaysStandIn(launcher, old)) {
		t.Error("it counts as changed")
	}
	if old.Time++; r.Holds(launcher, r.WithTodaysStandIn(launcher, old)) {
		t.Error("a new launcher counts as the same")
	}
	if users := (Fact{Kind: File, SHA256: "of another user"}); r.WithTodaysStandIn(UsersFile, users) != users {
		t.Error("another user counts as the same")
	}
}
