package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const shortRun, longRun = 400, 5000

// A watch is a yard in which two sound machines are made to drift now and then.
type watch struct {
	*yard
	ada, bob, north, pool *ledger.Worker
	seed                  uint16
}

func newWatch(t *testing.T) *watch {
	w := &watch{yard: newYard(t)}
	w.ada, w.bob = w.join("ada", "a", truthful), w.join("bob", "b", truthful)
	w.north, w.pool = w.join("north", "n", truthful), w.join(game.Referee, "pool", truthful)
	return w
}

func (w *watch) spec(steps uint64) *pb.Spec {
	w.seed++
	return Spec(Lasting, w.seed, steps)
}

// drift has both machines drift at a step, each against a sound one.
func (w *watch) drift(step int) {
	for _, m := range []*ledger.Worker{w.ada, w.bob} {
		w.Cast(w.Horizon(), earlyDrift(step))
		w.finish(w.open(nil, w.spec(shortRun)), m, w.north, w.pool)
	}
}

// replays counts those of so many jobs of the two that need a trusted replay.
func (w *watch) replays(jobs int, spec func() *pb.Spec) (n int) {
	for range jobs {
		if job := w.finish(w.open(nil, spec()), w.ada, w.bob); job.Result == nil {
			n++
			w.finish(job, w.pool)
		}
	}
	return n
}

func (w *watch) runsOf(steps uint64) func() *pb.Spec {
	return func() *pb.Spec { return w.spec(steps) }
}

func TestAJobSaysWhyItNeedsAReplay(t *testing.T) {
	for _, c := range []struct {
		driftsAt int
		share    float64
		want     game.Reason
	}{{1, 0, game.AllMarked}, {0, 1, game.ReplayRequested}, {0, 0.999999, game.DrawnForReferee}} {
		w := newWatch(t)
		if c.driftsAt > 0 {
			w.drift(c.driftsAt)
		}
		job := w.finish(w.open(&pb.BatchOptions{BothAtOnce: true, TrustedShare: c.share}, w.spec(shortRun)), w.ada, w.bob)
		if got := w.Wants(job).Foremost(); got.Kind != game.Replay || got.Why != c.want {
			t.Errorf("it says %q, and not %q", got.Why, c.want)
		}
	}
}

func TestReplaysGrowWithTheDriftsAndNotWithTheJobs(t *testing.T) {
	for _, c := range []struct {
		name         string
		drifts, step int
		steps        uint64
		want         int
	}{
		{"one drift, short runs", 1, 1, shortRun, 16},
		{"one drift, long runs", 1, 1, longRun, 4},
		{"two drifts, short runs", 2, 1, shortRun, 32},
		{"two drifts, long runs", 2, 1, longRun, 20},
		{"a drift in mid-run", 1, 200, longRun, 40},
		{"a drift in the last step", 1, shortRun, longRun, 40},
	} {
		w := newWatch(t)
		for range c.drifts {
			w.drift(c.step)
		}
		if got := w.replays(40, w.runsOf(c.steps)); got != c.want {
			t.Errorf("%s: %d of 40 jobs were replayed, and not %d", c.name, got, c.want)
		}
	}
}

func TestJobsThatWaitForAReplayGoOnWhenAMarkEnds(t *testing.T) {
	w := newWatch(t)
	w.drift(1)
	var waiting []*ledgerpb.Job
	for range 10 {
		waiting = append(waiting, w.finish(w.open(nil, w.spec(longRun)), w.ada, w.bob))
	}
	for i, job := range waiting {
		if w.finish(job); w.Needs(job).Replay != (i < 4) {
			t.Fatalf("job %d: %s", i, Describe(job))
		} else if i < 4 {
			w.finish(job, w.pool)
		}
		if !game.Agreed(job) {
			t.Errorf("job %d: %s", i, Describe(job))
		}
	}
}

func TestADriftThatShowedHasOnlyTheLatestResultsReplayed(t *testing.T) {
	for steps, want := range map[uint64]int{shortRun: 16, longRun: 4} {
		w := newWatch(t)
		w.replays(20, w.runsOf(steps))
		w.drift(1)
		for batch := 1; batch <= 20; batch++ {
			if job := w.job(uint32(batch)); game.Recalled(job) != (batch > 20-want) {
				t.Errorf("result %d of 20, of %d steps: %s", batch, steps, Describe(job))
			}
		}
	}
}

func TestNoExecutableIsReplayedForADriftOrWorksOneOff(t *testing.T) {
	for _, step := range []int{1, 200} {
		w := newWatch(t)
		w.drift(step)
		if n := w.replays(20, func() *pb.Spec { return AsExecutable(w.spec(70), nearBound, 70) }); n > 0 {
			t.Errorf("%d executables were replayed", n)
		}
		if n := w.replays(16, w.runsOf(shortRun)); n != 16 {
			t.Errorf("only %d step functions were replayed after them", n)
		}
	}
}

func TestADriftCountsInOtherStepFunctionsAndIsNotWorkedOffThere(t *testing.T) {
	w := newWatch(t)
	w.drift(1)
	other := func() *pb.Spec {
		spec := w.spec(shortRun)
		spec.Program = []byte("another toy")
		return spec
	}
	if elsewhere, here := w.replays(20, other), w.replays(20, w.runsOf(shortRun)); elsewhere != 16 || here != 16 {
		t.Errorf("%d jobs of another program were replayed, and then %d of this one", elsewhere, here)
	}
}

func TestATrustedWorkersMarkNeverEnds(t *testing.T) {
	w := newWatch(t)
	w.drift(1)
	w.replays(20, w.runsOf(shortRun))
	if w.measure(w.ada, pb.Action_ACTION_TRUST); trust.With(w.ada.Worker, w.spec(longRun)) {
		t.Error("a machine that has drifted replays step functions")
	}
}

// upgradeFromData converts the ledger twice, as after a crash.
func (y *yard) upgradeFromData(data int) {
	from := format.Current
	from.Data = data
	for range 2 {
		amend(y.Store, '#', func(c *ledgerpb.Counters) { c.UpgradedTo = "" })
		y.Upgrade(from)
	}
}

func TestAnUpgradeKeepsForGoodOnlyTheMarksOfHiddenDrifts(t *testing.T) {
	for _, c := range []struct{ step, resultsSince, want int }{{1, 0, 16}, {1, 20, 0}, {200, 20, 30}} {
		w := newWatch(t)
		w.drift(c.step)
		w.replays(c.resultsSince, w.runsOf(shortRun))
		amend(w.Store, 'w', func(old *ledgerpb.Worker) {
			old.SharesDrift, old.ShowedDrift, old.Watches = old.Drifts > 0, false, nil
		})
		w.upgradeFromData(2)
		w.ada, w.bob = w.Worker(w.ada.Id), w.Worker(w.bob.Id)
		if got := w.replays(30, w.runsOf(shortRun)); got != c.want || !trust.HasDrifted(w.ada.Worker) {
			t.Errorf("%+v: %d of 30 jobs were replayed", c, got)
		}
	}
}

func TestAResultWithinTwoMarksIsReplayedEvenIfOneHasEnded(t *testing.T) {
	for _, adaDriftsFirst := range []bool{false, true} {
		w := newWatch(t)
		drift := func(m *ledger.Worker) {
			w.Cast(w.Horizon(), earlyDrift(1))
			w.finish(w.open(nil, w.spec(shortRun)), m, w.north, w.pool)
		}
		if adaDriftsFirst {
			drift(w.ada)
		}
		shared := w.finish(w.open(nil, w.spec(shortRun)), w.ada, w.bob).Batch
		if !adaDriftsFirst {
			drift(w.ada)
		}
		for range 20 {
			w.finish(w.open(nil, w.spec(shortRun)), w.ada, w.north)
		}
		if drift(w.bob); !game.Recalled(w.job(shared)) || !w.Needs(w.job(shared)).Replay {
			t.Error(adaDriftsFirst, Describe(w.job(shared)))
		}
	}
}
