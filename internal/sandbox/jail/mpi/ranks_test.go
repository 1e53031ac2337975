package mpi

import (
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

var (
	seed   = flag.Int("seed", 1, "of the random calls among ranks")
	rounds = flag.Int("rounds", 24, "of the random calls among ranks")
)

// A pair runs one program with a real MPI and with ours. Ours runs with no jail, over testdata/queues.c.
type pair struct {
	*testing.T
	program    string
	real, ours []string
}

func forEachMPI(t *testing.T, source string, test func(p pair, mpi string), flags ...string) {
	thorough(t)
	for _, mpi := range []string{"openmpi", "mpich"} {
		t.Run(mpi, func(t *testing.T) {
			t.Parallel()
			p, compiler := pair{T: t, program: filepath.Join(t.TempDir(), "program"), real: []string{"mpirun." + mpi}}, "mpicc."
			if filepath.Ext(source) != ".c" {
				compiler = "mpif90."
			}
			mustRun(t, ".", append([]string{compiler + mpi, "-O1", "-o", p.program, source}, flags...)...)
			dir := withOurs(t, p.program)
			mustRun(t, ".", "gcc", "-shared", "-fPIC", "-o", dir+"/queues.so", "testdata/queues.c")
			path, _ := exec.LookPath(p.real[0])
			launcher, _ := os.ReadFile(path)
			if ours, ok := Replace(path, launcher); !ok || os.WriteFile(dir+"/text", ours, 0o644) != nil {
				t.Fatalf("%s was not replaced", path)
			}
			mustRun(t, dir, "install", "text", "mpirun") // Linux runs no file that a child of another test has open
			p.ours = []string{"env", "LD_LIBRARY_PATH=" + dir, "LD_PRELOAD=" + dir + "/queues.so", dir + "/mpirun"}
			test(p, mpi)
		})
	}
}

// launch returns the lines that the ranks have written to their files. In the arguments, PROGRAM is the program.
func (p pair) launch(launcher []string, arguments string) (lines []string, status int, said string) {
	dir := p.TempDir()
	_, said, err := run(p.T, dir, slices.Concat(launcher, strings.Fields(strings.ReplaceAll(arguments, "PROGRAM", p.program)))...)
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		return nil, exit.ExitCode(), said
	}
	files, _ := filepath.Glob(dir + "/rank-*")
	if err != nil || len(files) == 0 {
		p.Fatalf("%s wrote nothing: %v: %s", arguments, err, said)
	}
	for _, file := range files {
		text, _ := os.ReadFile(file)
		for line := range strings.Lines(string(text)) {
			lines = append(lines, filepath.Base(file)+": "+line)
		}
	}
	return lines, 0, said
}

func (p pair) compare(arguments string, status int) {
	p.Helper()
	want, realStatus, realSaid := p.launch(p.real, arguments)
	got, ourStatus, weSaid := p.launch(p.ours, arguments)
	if realStatus != status || ourStatus != status || len(got) != len(want) {
		p.Errorf("%s: %d lines and the status %d, and with the real MPI %d and %d\n%s%s", arguments, len(got), ourStatus, len(want), realStatus, weSaid, realSaid)
	}
	for i := range min(len(want), len(got)) {
		if got[i] != want[i] {
			p.Errorf("%s: after\n%sit wrote\n%sand with the real MPI\n%s", arguments, strings.Join(got[max(0, i-6):i], ""), got[i], want[i])
			return
		}
	}
}

func TestRandomCallsAmongRanksGiveWhatTheRealLibrariesGive(t *testing.T) {
	forEachMPI(t, "testdata/ranks.c", compareRandomCalls)
}

func TestRandomCallsBetweenGroupsGiveWhatTheRealLibrariesGive(t *testing.T) {
	forEachMPI(t, "testdata/groups.c", compareRandomCalls)
}

func TestRandomAccessesToWindowsGiveWhatTheRealLibrariesGive(t *testing.T) {
	forEachMPI(t, "testdata/windows.c", compareRandomCalls)
}

func compareRandomCalls(p pair, mpi string) {
	// MPICH's ranks spin, so more of them than there are free cores take minutes.
	for _, ranks := range map[string][]int{"openmpi": {4, 7}, "mpich": {3}}[mpi] {
		p.compare(fmt.Sprint("-np ", ranks, " PROGRAM ", 10**seed+ranks, " ", *rounds), 0)
	}
}

func TestFortranAmongRanksGivesWhatTheRealLibrariesGive(t *testing.T) {
	forEachMPI(t, "testdata/ranks.f90", func(p pair, _ string) { p.compare("-np 3 PROGRAM", 0) })
}

func TestAModelAndItsServerInFortranGiveWhatTheRealLibrariesGive(t *testing.T) {
	thorough(t)
	for _, binding := range []string{"MPIF", "MODULE", "F08"} {
		t.Run(binding, func(t *testing.T) {
			forEachMPI(t, "testdata/coupled.F90", func(p pair, _ string) { p.compare("-n 2 PROGRAM : -n 1 PROGRAM", 0) }, "-fallow-argument-mismatch", "-D"+binding)
		})
	}
}

func TestAMistakeWithAWindowOrAnIntercommunicatorFailsByName(t *testing.T) {
	forEachMPI(t, "testdata/onesided.c", func(p pair, _ string) {
		const outside = "has not put in it"
		for mistake, reason := range map[string]string{
			"beyond": outside, "before": outside, "detached": outside, "too-long": "longer than the buffer", "no-rank": "rank 3 of 3",
			"own-operation": "an operation of its own", "mixed": "mixes MPI_INT and MPI_FLOAT", "not-locked": "does not have", "locked-twice": "already has",
			"scan": "an intercommunicator to MPI_Scan", "in-place": "MPI_IN_PLACE", "local-rank": "rank 1 of 1", "overlap": "both have rank 0",
		} {
			if _, status, said := p.launch(p.ours, "-n 3 PROGRAM "+mistake); status == 0 || !strings.Contains(said, reason) {
				p.Errorf("%s: status %d: %s", mistake, status, said)
			}
		}
	})
}

func TestWideCountsGiveWhatTheRealLibrariesGive(t *testing.T) {
	forEachMPI(t, "testdata/wide.c", func(p pair, _ string) { p.compare("-np 3 PROGRAM", 0) })
}

func TestAtomicModeTearsNoRecord(t *testing.T) {
	forEachMPI(t, "testdata/atomic.c", func(p pair, _ string) {
		if lines, _, said := p.launch(p.ours, "-np 2 PROGRAM"); !slices.Equal(lines, []string{"rank-0: whole\n", "rank-1: whole\n"}) {
			p.Error(lines, said)
		}
	})
}

func TestARealMPIGivesOurSumsOnlyInOurOrder(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, _ string) {
		const arguments = "-np 5 PROGRAM sums"
		ours, _, _ := p.launch(p.ours, arguments)
		if real, _, _ := p.launch(p.real, arguments); slices.Equal(real, ours) {
			p.Error("the order changes no sum, so this test shows nothing")
		}
		order := filepath.Join(p.TempDir(), "order.so")
		if err := os.WriteFile(order, OrderLibrary(), 0o644); err != nil {
			p.Fatal(err)
		}
		p.real = append([]string{"env", "LD_PRELOAD=" + order}, p.real...)
		p.compare(arguments, 0)
	})
}

func TestOurMpirunStartsAndEndsRanksAsTheRealOnesDo(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, mpi string) {
		p.compare(map[string]string{
			"openmpi": "--oversubscribe --bind-to none --mca btl self,vader -x DRAG=a=b -np 1 PROGRAM one : -x WIND=3 -n 2 PROGRAM two",
			"mpich":   "-bind-to none -genv DRAG 2 -n 1 PROGRAM one : -env WIND=3 -np 2 PROGRAM two",
		}[mpi], 0)
		// Open MPI's own launcher may crash or hang if a rank ends while another is in MPI_Init or MPI_Finalize.
		endsEarly := func(arguments string, want int) {
			p.compare(arguments+" in-mid-run", want)
			if _, status, said := p.launch(p.ours, arguments); status != want {
				p.Errorf("%s: status %d: %s", arguments, status, said)
			}
		}
		endsEarly("-n 2 PROGRAM abort", 7)
		p.compare("-n 2 PROGRAM fail", 5)
		if mpi == "openmpi" { // MPICH may give the status of a rank that it has killed
			endsEarly("-n 2 PROGRAM leave 3", 3)
			p.compare("-n 1 PROGRAM one : -n 1 false", 1)
			if _, _, said := p.launch(p.ours, "--mca mca_base_env_list A=5 -n 2 PROGRAM one"); !strings.Contains(said, "set variables with -x") {
				p.Error("it has ignored a list of variables: ", said)
			}
		}
		for arguments, reason := range map[string]string{
			"-n 2 PROGRAM leave": "without calling MPI_Finalize", "-n 2 PROGRAM window": "MPI_Win_allocate_shared for several ranks",
			"-n 2 --tag-output PROGRAM one": "the flag --tag-output", "PROGRAM one": "with -np N", "-n 65 PROGRAM one": "up to 64",
			"-n 40 PROGRAM one : -n 40 PROGRAM two": "at most 64 ranks", "-n": "needs a value", "-n 2": "no command", "-n 2 ./none": "No such file",
		} {
			if _, status, said := p.launch(p.ours, arguments); status == 0 || !strings.Contains(said, reason) {
				p.Errorf("%s: status %d: %s", arguments, status, said)
			}
		}
	})
}

func TestOurMpirunPassesOnSignalsAsTheRealOnesDo(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, mpi string) {
		for _, number := range map[string][]string{"openmpi": {"10", "12", "14", "15"}, "mpich": {"10", "15"}}[mpi] {
			var statuses []string
			for _, launcher := range [][]string{p.real, p.ours} {
				dir := p.TempDir()
				_, said, err := run(p.T, dir, slices.Concat([]string{"sh", "-c", `LAUNCHER=$$ exec "$@"`, "sh"}, launcher, []string{"-n", "2", p.program, "signal", number})...)
				if text, _ := os.ReadFile(dir + "/rank-1"); !strings.HasSuffix(string(text), "signal "+number+"\n") {
					p.Errorf("with the signal %s to %s, a rank wrote %q: %v: %s", number, launcher, text, err, said)
				}
				statuses = append(statuses, fmt.Sprint(err))
			}
			if statuses[0] != statuses[1] {
				p.Errorf("after the signal %s, the real one and ours end with %q", number, statuses)
			}
		}
	})
}

func TestASequentialFileGoesOnAfterItsHeader(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, _ string) { p.compare("-n 2 PROGRAM sequential", 0) })
}

func TestASettingOfOpenMPIIsFollowedOrHarmlessOrRefused(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, mpi string) {
		if mpi != "openmpi" {
			p.Skip("it has no --mca")
		}
		task := filepath.Join(p.TempDir(), "task")
		if err := os.WriteFile(task, []byte("sleep 3; echo done >rank-1"), 0o644); err != nil {
			p.Fatal(err)
		}
		p.compare("--mca orte_abort_on_non_zero_status 0 -n 1 false : -n 1 sh "+task, 0)
		if _, status, said := p.launch(p.ours, "--mca orte_allowed_exit_without_sync 1 -n 2 PROGRAM one"); status == 0 || !strings.Contains(said, "orte_allowed_exit_without_sync") {
			p.Error("it has ignored a setting: ", said)
		}
	})
}

func TestTwoThreadsInMPIAtOnceFailByName(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, _ string) {
		if _, status, said := p.launch(p.ours, "-n 2 PROGRAM threads"); status == 0 || !strings.Contains(said, "MPI_THREAD_MULTIPLE") {
			p.Errorf("status %d: %s", status, said)
		}
	})
}

func TestAThreadSendsWhileAnotherListens(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, _ string) {
		if lines, _, said := p.launch(p.ours, "-n 2 PROGRAM listener"); !slices.Contains(lines, "rank-0: heard 41\n") || !slices.Contains(lines, "rank-1: heard 40\n") {
			p.Error(lines, said)
		}
	})
}

func TestAnyBindingIsFollowedIfAFlagSetsTheThreads(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, mpi string) {
		if mpi != "openmpi" {
			p.Skip("it has no -x")
		}
		if _, status, said := p.launch(p.ours, "--cpu-list 0,1 --bind-to cpu-list:ordered -x OMP_NUM_THREADS=1 -n 2 PROGRAM one"); status != 0 {
			p.Error(said)
		}
	})
}

func TestCommonSettingsOfOpenMPIAreIgnored(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, mpi string) {
		if mpi != "openmpi" {
			p.Skip("it has no --mca")
		}
		p.compare("--mca mca_base_component_show_load_errors 0 --mca mpi_param_check 0 --mca odls_base_verbose 0 -n 2 PROGRAM one", 0)
	})
}

// After SIGTERM, the rank has its launcher pass on other signals, and waits for those. So no clock decides this test.
func TestOurMpirunDoesNotDelayAKill(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, _ string) {
		if _, status, said := p.launch(append([]string{"env", "NO_ALARM=1"}, p.ours...), "-n 1 PROGRAM killed"); status != 15 {
			p.Errorf("the rank did not have SIGTERM: status %d: %s", status, said)
		}
	})
}

func TestOnlyOpenMPIsTimeBeginsAtZero(t *testing.T) {
	forEachMPI(t, "testdata/launched.c", func(p pair, _ string) { p.compare("-n 2 PROGRAM time", 0) })
}
