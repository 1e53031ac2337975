package whole

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

const ranksMemory = 256 << 20

// captureRanks gives it short steps, so that they end in the middle of exchanges.
func captureRanks(t *testing.T) (family, *Program) {
	f := captureFamily(t, jailtest.Compile(t, "testdata/ranks.c", "-w"), "script")
	f.load(t)
	f.Pace.Step = 40 * time.Microsecond
	return f, must(Load(f.Build, ranksMemory, time.Hour))
}

// startOn gives the job this many threads, however many cores the machine has. Unless the seed is zero, they run its lanes in a random order, and stall.
func startOn(t *testing.T, p *Program, job program.Job, cores int, seed uint64) *instance {
	m, random := start(t, p, job), rand.New(rand.NewPCG(seed, 1))
	var mu sync.Mutex
	if m.most, m.spin = cores, 50*time.Microsecond; seed != 0 {
		m.shuffle = func() int {
			mu.Lock()
			n := random.IntN(1 << 20)
			mu.Unlock()
			if n>>16 == 0 && cores > 1 {
				time.Sleep(time.Duration(n%300) * time.Microsecond)
			}
			return n
		}
	}
	return m
}

// ringOf computes what testdata/ranks.c prints for a ring.
func ringOf(size int) (printed string) {
	own := make([]uint64, size)
	for rank := range own {
		own[rank] = uint64(rank)
	}
	for range 60 {
		old := slices.Clone(own)
		for rank := range own {
			x := old[rank] + 3*old[(rank+size-1)%size] + 5*old[(rank+1)%size]
			for range 3000 * (rank + 1) {
				x = x*6364136223846793005 + x>>29 + 1
			}
			own[rank] = x
		}
	}
	for rank, x := range own {
		printed += fmt.Sprintf("%d of %d: %x\n", rank, size, x)
	}
	return printed
}

// checkSchedules runs a job in turns. It then requires the same states of runs that move, at random steps, to other numbers of cores and other ways to run.
func checkSchedules(t *testing.T, f family, p *Program, seeds ...uint64) map[string]string {
	var fingerprints []uint64
	first := startOn(t, p, f.job(), 1, 0)
	defer first.Close()
	for !first.Exited {
		if err := step(first); err != nil {
			t.Fatal(f.args, err)
		}
		fingerprints = append(fingerprints, first.Fingerprint())
	}
	if len(fingerprints) < 20 {
		t.Errorf("%v took only %d steps", f.args, len(fingerprints))
	}
	for _, seed := range seeds {
		const moves = 6
		random, m := rand.New(rand.NewPCG(seed, 0)), startOn(t, p, f.job(), 4, seed)
		for n, want := range fingerprints {
			if err := step(m); err != nil || m.Fingerprint() != want {
				t.Fatalf("%v with seed %d: state %d of %d differs, %s: %v", f.args, seed, n+1, len(fingerprints), m.Place(), err)
			}
			if random.IntN(len(fingerprints)) < moves || m.Exited {
				job, state := f.job(), save(t, m)
				job.Checking = random.IntN(4) == 0
				m.Close()
				if m = startOn(t, p, job, 1+random.IntN(4), uint64(random.IntN(3))*seed); random.IntN(4) == 0 {
					m.translateFor = math.MaxInt
				}
				if err := m.Restore(bytes.NewReader(state)); err != nil || !bytes.Equal(must(m.Save(false)), state) {
					t.Fatalf("%v with seed %d: state %d is not restored: %v", f.args, seed, n+1, err)
				}
			}
		}
		m.Close()
	}
	return outputsIn(first.Files())
}

func TestAScriptLaunchesRanksAgainAndAgain(t *testing.T) {
	t.Parallel()
	f, p := captureRanks(t)
	got := checkSchedules(t, f, p, 1, 2)
	if want := ringOf(1) + ringOf(3) + "status 7\ndone\n"; got["stdout"] != want || got["second"] != ringOf(2)+"late\nend\n" {
		t.Errorf("it printed %q, and should have printed %q and %q", got, want, ringOf(2))
	}
}

func TestHeldSendsArriveOnceWhileTheirRankDoesSomethingElse(t *testing.T) {
	t.Parallel()
	f, p := captureRanks(t)
	f.args = []string{"holds"}
	if printed := checkSchedules(t, f, p, 1, 2)["stdout"]; printed != "each came once\n" {
		t.Errorf("it printed %q", printed)
	}
}

func TestARankRunsTheCodeThatItHasJustReceived(t *testing.T) {
	t.Parallel()
	f, p := captureRanks(t)
	f.args = []string{"functions"}
	if printed := checkSchedules(t, f, p, 1, 2)["stdout"]; printed != "each was new\n" {
		t.Errorf("it printed %q", printed)
	}
}

func TestExchangesMoveTheClock(t *testing.T) {
	t.Parallel()
	f, p := captureRanks(t)
	f.args = []string{"times"}
	m := startOn(t, p, f.job(), 4, 1)
	defer m.Close()
	if err := finish(m); err != nil {
		t.Fatal(err)
	}
	if nanoseconds := must(strconv.Atoi(outputsIn(m.Files())["stdout"])); nanoseconds < 250 || nanoseconds > 300 {
		t.Errorf("an exchange took %d ns", nanoseconds)
	}
}

func TestRanksReadDifferentTimesAndDateTheirFilesInOrder(t *testing.T) {
	t.Parallel()
	f, p := captureRanks(t)
	f.args = []string{"seeds"}
	m := startOn(t, p, f.job(), 4, 1)
	defer m.Close()
	if err := finish(m); err != nil {
		t.Fatal(err)
	}
	printed, seeds, dates := outputsIn(m.Files())["stdout"], map[string]bool{}, []string{}
	for line := range strings.Lines(printed) {
		seed, date, _ := strings.Cut(line, " ")
		seeds[seed], dates = true, append(dates, date)
	}
	if len(seeds) != 4 || !slices.IsSorted(dates) {
		t.Errorf("it printed\n%s", printed)
	}
}

func TestRanksThatPryLearnNothingOfTheSchedule(t *testing.T) {
	t.Parallel()
	f, p := captureRanks(t)
	seeds := uint64(4)
	if os.Getenv("TWINSTEP_THOROUGH") != "" {
		seeds = 16
	}
	for seed := range seeds {
		f.args, f.store = []string{"pry", fmt.Sprint(seed)}, chunk.Map{}
		if printed := checkSchedules(t, f, p, seed+1)["stdout"]; strings.Count(printed, " saw ") != 4 {
			t.Errorf("with seed %d, it printed %q", seed, printed)
		}
	}
}

func TestARankThatLeavesItsMetersSendsAllBack(t *testing.T) {
	t.Parallel()
	f, p := captureRanks(t)
	f.args = []string{"wanders"}
	timed, counted := startOn(t, p, f.job(), 4, 0), startOn(t, p, f.job(), 1, 0)
	for counted.translateFor = math.MaxInt; !timed.Exited; {
		if err := errors.Join(step(timed), step(counted)); err != nil || timed.Fingerprint() != counted.Fingerprint() {
			t.Fatalf("state %d differs: %v", timed.Steps, err)
		} else if timed.lane.running.Counted && timed.wentBack > 0 {
			return
		}
	}
	t.Error("it never went back")
}

func TestWhatNoRankMayDoFailsTheJobAlikeOnAnyCores(t *testing.T) {
	t.Parallel()
	f, _ := captureRanks(t)
	f.Pace.Step = 0
	p := must(Load(f.Build, ranksMemory, time.Hour))
	for how, want := range map[string]string{
		"crashes": `in the executable; that was in rank 2 of "model"`, "aborts": "status 7", "leaves": "rank 0 waits for a message from rank 2, which has ended", "floods": "for messages that wait; raise --memory-mib",
		"heaps": "raise --memory-mib", "maps": "ranks may share only messages and files", "strays": `a count that is too large; that was in rank 2 of "model"`, "misdirects": "a rank that does not exist", "nests": "more than 64 ranks",
		"holds-nothing": "list of its sends", "holds-a-receive": "list of its sends",
	} {
		f.args = []string{how}
		inTurns, parallel := startOn(t, p, f.job(), 1, 0), startOn(t, p, f.job(), 4, 1)
		err, other := finish(inTurns), finish(parallel)
		if err == nil || !strings.Contains(err.Error(), want) || errors.Is(err, program.ErrUnfit) || fmt.Sprint(other) != err.Error() || inTurns.Steps != parallel.Steps {
			t.Errorf("%s: %v, and in parallel: %v", how, err, other)
		}
		inTurns.Close()
		parallel.Close()
	}
}

func TestTheCheckFindsAnInstructionThatARankHides(t *testing.T) {
	t.Parallel()
	f, p := captureRanks(t)
	job := f.job()
	job.Args, job.Checking = []string{"hides"}, true
	if err := finish(start(t, p, job)); !errors.Is(err, program.ErrUnrepeatable) {
		t.Error(err)
	}
}

func TestForgedTablesOfRanksHarmOnlyTheirOwnRun(t *testing.T) {
	long.Test(t)
	t.Parallel()
	f, p := captureRanks(t)
	checkForgeries(t, f, p, func(m *instance) int { return min(len(m.lanes)-1, 4) })
}
