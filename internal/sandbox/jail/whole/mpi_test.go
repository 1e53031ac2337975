package whole

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"
)

// captureMPI compiles one of package mpi's test programs, and captures a launch of it on three ranks.
func captureMPI(t *testing.T, name string, args ...string) (family, *Program) {
	if os.Getenv("TWINSTEP_THOROUGH") == "" {
		t.Skip("it needs MPICH, and runs with TWINSTEP_THOROUGH=1")
	}
	t.Parallel()
	executable := filepath.Join(t.TempDir(), name)
	if said, err := exec.Command("mpicc.mpich", "-O1", "-o", executable, "../mpi/testdata/"+name+".c").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	f := captureFamily(t, append([]string{"mpirun.mpich", "-n", "3", executable}, args...)...)
	return f, f.load(t)
}

func TestOurMPIGivesWhatMPICHDoesUnderAnySchedule(t *testing.T) {
	for _, name := range []string{"windows", "groups", "halos"} {
		t.Run(name, func(t *testing.T) {
			f, p := captureMPI(t, name, "5", "4")
			got := checkSchedules(t, f, p, 1)
			for file, want := range filesOfNativeRun(t, append([]string{"mpirun.mpich"}, f.args...)...) {
				if got[file] != want && file != "stderr" { // where MPICH warns of datatypes that were not freed
					t.Errorf("%s has\n%s\nand natively\n%s", file, got[file], want)
				}
			}
		})
	}
}

// The jail's schedule never changes, so a rank that is kept out once would be kept out for ever.
func TestOurMPIKeepsNoRankWaiting(t *testing.T) {
	for _, how := range []string{"overtake", "crowd-out", "poll-alone", "flood", "write"} {
		t.Run(how, func(t *testing.T) {
			f, _ := captureMPI(t, "onesided", how)
			f.Pace.Step = 0 // or short slices would end each wait
			m := startOn(t, must(Load(f.Build, familyMemory, time.Hour)), f.job(), 1, 0)
			defer m.Close()
			if err := finish(m); err != nil {
				t.Fatal(err)
			}
			if got := outputsIn(m.Files()); got["rank-0"]+got["rank-1"]+got["rank-2"] != "right\nright\nright\n" {
				t.Error(got)
			}
		})
	}
}
