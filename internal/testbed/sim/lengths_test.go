package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// guessed returns a batch of an executable whose jobs all declare one length.
func guessed(jobs int, said time.Duration, runOf func(int) time.Duration) Batch {
	return Batch{Name: "a", Jobs: jobs, Trial: 10 * time.Second, StepTime: time.Second / 8, RunOf: runOf, DeclaredOf: always(said)}
}

func jobsOf(n *Night, batch string) []*ledgerpb.Job {
	var jobs []*ledgerpb.Job
	for _, job := range ledger.ReadJobs(n.Store, ledger.ReadBatch(n.Store, batch), nil) {
		jobs = append(jobs, job)
	}
	return jobs
}

func TestARunIsGrantedAheadOnlyIfTheEndOfTheLastIsKnown(t *testing.T) {
	for name, c := range map[string]struct {
		runOf func(int) time.Duration
		ahead bool
	}{
		"short":  {func(i int) time.Duration { return time.Duration(1+i%3) * time.Second }, true},
		"even":   {always(30 * time.Second), true},
		"uneven": {func(i int) time.Duration { return time.Duration(10+i*17%41) * time.Second }, false},
	} {
		t.Run(name, func(t *testing.T) {
			n := New(1)
			n.AddTrusted(1)
			n.AddMany(4, Machine{})
			n.DeclareAll()
			n.Submit(guessed(40, c.runOf(1), c.runOf))
			behindAFirstRun := func(w *Worker) bool {
				queue := w.Record().Queue()
				return len(queue) > 1 && queue[0].Job.Attempts[0] == queue[0].Attempt
			}
			if n.Until(10*time.Minute, func() bool { return slices.ContainsFunc(n.Fleet, behindAFirstRun) }) != c.ahead {
				t.Errorf("at %v, want a run to be granted behind a first one: %t", n.Now(), c.ahead)
			}
		})
	}
}

func TestTheLongestJobsOfAFirstWaveGoToTheQuickMachines(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	slow := n.AddMany(5, Machine{Speed: 0.7})
	n.AddMany(6, Machine{})
	quick := n.AddMany(5, Machine{Speed: 1.4})
	n.DeclareAll()
	// The lengths of these jobs say nothing of the machines, but their steps do.
	n.Submit(guessed(32, time.Minute, func(i int) time.Duration { return time.Duration(10+i*17%41) * time.Second }))
	finish(t, n, time.Hour)
	b := guessed(32, 0, func(i int) time.Duration { return time.Duration(60-i) * time.Second })
	b.Name, b.DeclaredOf = "b", b.RunOf
	n.Submit(b)
	finish(t, n, time.Hour)
	for _, job := range jobsOf(n, "b") {
		if w := n.worker(job.Attempts[0].Worker); job.Index < 5 && !slices.Contains(quick, w) || job.Index < 11 && slices.Contains(slow, w) {
			t.Errorf("job %d was started at a speed of %.1f", job.Index, w.Speed)
		}
	}
}

func TestTheCheckOfAJobThatHasProvedLongAvoidsAPartysSlowMachine(t *testing.T) {
	for seed := range uint64(8) {
		n := New(seed)
		n.AddTrusted(1)
		for _, owner := range []string{"a", "b", "c"} {
			n.AddMany(2, Machine{Owner: owner})
			n.Add(Machine{Owner: owner, Speed: 0.5})
		}
		n.DeclareAll()
		n.Submit(guessed(24, time.Minute, func(i int) time.Duration { return []time.Duration{time.Minute, 15 * time.Second}[min(i, 1)] }))
		finish(t, n, time.Hour)
		for _, job := range jobsOf(n, "a")[:1] {
			if len(job.Attempts) != 2 || n.worker(job.Attempts[1].Worker).Speed < 1 {
				t.Error("seed", seed, ledgertest.Describe(job))
			}
		}
	}
}

// lateRun starts one job, and slows one of its runs so that it misses its deadline by a tenth of a run.
func lateRun(attempt int) *Night {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(8, Machine{})
	n.DeclareAll()
	n.Pass(time.Second)
	n.Submit(Batch{Name: "a", Jobs: 1, Run: lostRun})
	n.Until(time.Hour, func() bool { return n.Ledger().Horizon() > uint64(attempt) })
	n.Pass(5 * time.Second)
	a := theJob(n).Attempts[attempt-1]
	allowed := time.Duration(a.AllowedMs) * time.Millisecond
	if allowed == 0 { // it was granted before the batch was timed
		allowed = lostRun * 7 / 2
	}
	n.worker(a.Worker).runs[0].Skip(0, allowed-lostRun+lostRun/10)
	return n
}

// A spare that is drawn before the root cannot check it, so it would nearly always be followed by a third run.
func TestALateRunThatIsAboutToEndGetsNoSpare(t *testing.T) {
	n := lateRun(1)
	finish(t, n, 2*time.Hour)
	if job := theJob(n); !job.Attempts[0].Late || len(job.Draws) != 1 || !slices.Contains(job.Result.Owners, job.Draws[0].Party) {
		t.Error(ledgertest.Describe(job))
	}
}

func TestAJobDoesNotWaitForAReplayOnceItsLateCheckHasEnded(t *testing.T) {
	n := lateRun(2)
	if !n.Until(2*time.Hour, func() bool { return game.Replaying(theJob(n)) }) {
		t.Fatal("there was no replay")
	}
	if n.Pass(lostRun / 5); theJob(n).Result == nil || game.Replayed(theJob(n)) {
		t.Error(ledgertest.Describe(theJob(n)))
	}
}

func TestASpareTrustedMachineStartsOnASilentRunThatStaysOpen(t *testing.T) {
	for attempt := uint64(1); attempt <= 2; attempt++ {
		n := New(1)
		n.AddTrusted(1)
		n.AddMany(4, Machine{})
		n.Add(Machine{}).Trust()
		n.DeclareAll()
		n.Submit(Batch{Name: "a", Jobs: 1, Run: lostRun, DeclaredOf: always(lostRun)})
		n.Until(time.Hour, func() bool { return n.Ledger().Horizon() > attempt })
		n.Pass(lostRun / 8)
		n.worker(theJob(n).Attempts[attempt-1].Worker).HangUp()
		n.Until(20*time.Second, func() bool { return game.Replaying(theJob(n)) })
		if job := theJob(n); !game.Replaying(job) || !game.Granted(job.Attempts[attempt-1]) {
			t.Error(ledgertest.Describe(job))
		}
		if n.Pass(lostRun * 11 / 10); theJob(n).Result == nil {
			t.Error("it has not ended within a run:", ledgertest.Describe(theJob(n)))
		}
	}
}

func TestOnlyASpareTrustedMachineTakesThePlaceOfTheLongestJobsCheck(t *testing.T) {
	for _, spare := range []bool{false, true} {
		n := New(1)
		n.AddTrusted(1)
		n.AddMany(4, Machine{})
		if spare {
			n.Add(Machine{}).Trust()
		}
		n.DeclareAll()
		n.Submit(declared(6, func(i int) time.Duration { return []time.Duration{4 * time.Minute, 30 * time.Second}[min(i, 1)] }))
		if r := finish(t, n, time.Hour); game.Replayed(theJob(n)) != spare || (r.Took < 5*time.Minute) != spare || r.ExtraRuns > 0 {
			t.Error(spare, ledgertest.Describe(theJob(n)))
		}
	}
}

func TestASpareTrustedMachineTakesRunsOffAFleetThatIsOnTime(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(4, Machine{})
	spare := n.Add(Machine{})
	spare.Trust()
	n.DeclareAll()
	n.Submit(declared(20, always(time.Minute)))
	if r := finish(t, n, time.Hour); spare.Finished < 6 || r.ExtraRuns > 0 {
		t.Errorf("it made %d of the 40 runs, and there were %d more", spare.Finished, r.ExtraRuns)
	}
}
