package whole

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/known"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// outcomeOf returns what a job prints, or why it fails. A second instance, on other cores and restored now and then, must have the same states.
func outcomeOf(t *testing.T, f family, deed string) string {
	const mostSteps, stepsPerRestore = 1000, 23
	build := *f.Build
	build.Pace.Step, f.args, f.store = 0, []string{deed}, chunk.Map{}
	p := must(Load(&build, ranksMemory, time.Hour))
	m, twin := startOn(t, p, f.job(), 1, 0), startOn(t, p, f.job(), 2, 0)
	for !m.Exited {
		err, twinErr := step(m), step(twin)
		switch {
		case fmt.Sprint(err) != fmt.Sprint(twinErr) || err == nil && m.Fingerprint() != twin.Fingerprint():
			t.Fatalf("state %d differs: %v, and %v", m.Steps, err, twinErr)
		case err != nil:
			return err.Error()
		case m.Steps > mostSteps:
			t.Fatalf("it has not ended after %d steps", m.Steps)
		case m.Steps%stepsPerRestore == 0:
			twin.Close()
			twin = startOn(t, p, f.job(), 1, 0)
			must(0, twin.Restore(bytes.NewReader(save(t, m))))
			twin.translateFor = stepsPerRestore
		}
	}
	return outputsIn(m.Files())["stdout"]
}

func TestTheClockJumpsOnlyOverALoopThatRepeatsItself(t *testing.T) {
	t.Parallel()
	f := captureFamily(t, jailtest.Compile(t, "testdata/polls.c", "-w"), "nothing")
	f.load(t)
	for deed, seconds := range map[string]string{
		"child": "3600", "file and pipe": "3600", "thread": "3600", "counted calls": "0", "counted spin": "0", "coarse clock": "0",
		"alarm": "1", "alarm among threads": "1",
	} {
		t.Run(deed, func(t *testing.T) {
			t.Parallel()
			if got := outcomeOf(t, f, deed); got != seconds {
				t.Errorf("got %q, want %s seconds", got, seconds)
			}
		})
	}
}

func TestARunThatTimeoutWouldHaveStoppedFailsByName(t *testing.T) {
	long.Test(t)
	t.Parallel()
	script := "solve=" + jailtest.Compile(t, "testdata/solver.c", "-O1") + `; eval "$0" || echo stopped`
	f := captureFamily(t, "sh", "-c", script, `timeout 60 $solve 9; sh -c 'sleep 0'`)
	trial := must(must(Load(f.Build, familyMemory, time.Hour)).Try(func(p program.Program) (program.Instance, error) { return p.Start(f.job()) }, time.Hour))
	f.Pace = Pace{Meters: trial.Pace.Meters, Others: trial.Pace.Others} // whatever speed the trial has found
	for command, want := range map[string]string{
		"timeout 0.05 $solve 500000000": "time limit of 50ms",
		"timeout 0.5 $solve 500000000":  "<nil>solved\n",
		// In these two, the work is not what the limit waits for.
		"timeout 0.05 sleep 0.02 & $solve 500000000; wait $!": "<nil>solved\n",
		`timeout 0.05 sh -c "$solve 500000000 & sleep 0.02"`:  "<nil>solved\n",
	} {
		f.args[2] = command
		m := start(t, must(Load(f.Build, familyMemory, time.Hour)), f.job())
		if got := fmt.Sprint(finish(m), outputsIn(m.Files())["stdout"]); !strings.Contains(got, want) || strings.HasSuffix(got, "stopped\n") {
			t.Errorf("%s gave %s", command, got)
		}
	}
}

// It waits for a second, which is 50 steps.
func TestKnownBugALoopThatCountsItsPollsIsSlow(t *testing.T) {
	known.Failing(t, "b2-jail-6", "it still polls")
	f := captureFamily(t, jailtest.Compile(t, "testdata/polls.c", "-w"), "nothing")
	f.args = []string{"counted polls"}
	m := start(t, must(Load(f.Build, familyMemory, time.Hour)), f.job())
	for !m.Exited && m.Steps < 100 {
		must(0, step(m))
	}
	if !m.Exited {
		t.Error("it still polls")
	}
}

func TestATestForAMessageTakesNoLongerThanAtHome(t *testing.T) {
	t.Parallel()
	f, _ := captureRanks(t)
	if nanoseconds := must(strconv.Atoi(outcomeOf(t, f, "probes"))); nanoseconds < 10 || nanoseconds > 24 {
		t.Errorf("it took %d ns", nanoseconds)
	}
}

func TestTimePassesForRanksOnlyIfTheyWouldWaitAtHome(t *testing.T) {
	t.Parallel()
	f, _ := captureRanks(t)
	for deed, want := range map[string]string{
		"polls": "3600", "polls in vain": "it polls for ever",
		"starves beside a timer": "raise --memory-mib", "starves beside a watchdog": "raise --memory-mib", "starves beside a sleeper": "",
	} {
		t.Run(deed, func(t *testing.T) {
			t.Parallel()
			if got := outcomeOf(t, f, deed); !strings.Contains(got, want) || want == "" && got != "" {
				t.Errorf("got %q, want %q", got, want)
			}
		})
	}
}

func TestARankThatWaitsBesideASleeperSeesWhatItWouldAtHome(t *testing.T) {
	if os.Getenv("TWINSTEP_THOROUGH") == "" {
		t.Skip("it needs MPICH; set TWINSTEP_THOROUGH=1")
	}
	t.Parallel()
	dir := t.TempDir()
	must(0, exec.Command("mpicc.mpich", "-O2", "-fopenmp", fmt.Sprint("-DSTARVING_BYTES=", ranksMemory/3), "-o", filepath.Join(dir, "model"), "testdata/naps.c").Run())
	const script = `case $1 in active) export OMP_WAIT_POLICY=active; esac; exec mpirun.mpich -np 2 ./model "$1"`
	must(0, os.WriteFile(filepath.Join(dir, "run"), []byte("#!/bin/sh\n"+script), 0o755))
	f := captureFamilyIn(t, dir, filepath.Join(dir, "run"), "nothing")
	f.load(t)
	f.Home.Session = &home.Session{Cores: 4, UsableCores: 4} // with fewer cores than threads, OpenMP hardly spins
	for _, deed := range []string{"late probe", "threads", "active", "stop file", "busy receiver", "full queue", "full queue, counted", "starved", "starved, testing", "starved, with a short send"} {
		t.Run(deed, func(t *testing.T) {
			t.Parallel()
			if got := outcomeOf(t, f, deed); got != "7" {
				t.Errorf("got %q, want 7", got)
			}
		})
	}
}
