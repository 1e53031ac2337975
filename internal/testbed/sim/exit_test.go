package sim

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/gang"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The lengths of these jobs are known to nobody before they have run. See journal/run-to-the-exit.md.
func TestJobsOfUnknownLength(t *testing.T) {
	long.Test(t)
	const stepTime = time.Second
	for _, c := range []struct {
		name                     string
		parties, slots, creepers int
		jobs                     int
		trial                    time.Duration
		run                      time.Duration
		// The longest run takes spread times as long as the shortest.
		spread float64
		// The batch may take as long as this many of its longest runs, and may waste this many.
		mostRuns  float64
		extraRuns int
		// Trusted replays may take this share of the work. They stand in for workers that are late for too long.
		replayShare float64
	}{
		{"a-tenth-of-the-trial", 24, 1, 0, 160, 5 * time.Minute, 30 * time.Second, 1.2, 16, 0, 0},
		{"three-times-the-trial", 24, 1, 0, 160, 40 * time.Second, 2 * time.Minute, 1.2, 16, 0, 0},
		{"a-thousand-times-the-trial", 24, 1, 0, 160, time.Second, 15 * time.Minute, 1.2, 16, 32, 0},
		{"hundredfold", 24, 1, 0, 160, 10 * time.Second, 1000 * time.Second, 100, 8, 120, 0.16},
		{"endless-progress", 24, 1, 4, 160, time.Second, 2 * time.Minute, 1.2, 18, 48, 0.015},
		{"small-batch", 24, 1, 0, 6, time.Second, 15 * time.Minute, 1.2, 5, 24, 0.26},
		{"one-job", 24, 1, 0, 1, time.Second, time.Hour, 1.2, 3, 5, 0},
		{"one-job-and-two-parties", 2, 1, 0, 1, time.Second, time.Hour, 1.2, 3, 2, 0},
		{"one-job-and-three-large-parties", 3, 8, 0, 1, time.Second, time.Hour, 1.2, 3, 5, 0},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			n := New(*seed)
			n.AddTrusted(4)
			for i := range c.parties * c.slots {
				n.Add(Machine{Owner: fmt.Sprint("lab", i%c.parties)})
			}
			n.AddMany(c.creepers, Machine{Behaviour: gang.Named("creeping").Plot()})
			n.DeclareAll()
			n.Submit(Batch{Name: "a", Jobs: c.jobs, Trial: c.trial, StepTime: stepTime, RunOf: func(int) time.Duration {
				return time.Duration(float64(c.run) / math.Pow(c.spread, n.Rand.Float64()))
			}})
			r := finish(t, n, 24*time.Hour)
			if r.Suspected+r.Ousted+r.Unresolved > 0 || r.ReplayShare > min(r.OwedShare, c.replayShare) {
				t.Errorf("want no worker suspected, no job given up, and no trusted replay but for a worker that is late, up to a share of %v", c.replayShare)
			}
			runs := float64(r.Took) / float64(c.run)
			if t.Logf("it took %.1f runs, and wasted %d", runs, r.ExtraRuns); runs > c.mostRuns || r.ExtraRuns > c.extraRuns {
				t.Errorf("want at most %v and %d", c.mostRuns, c.extraRuns)
			}
		})
	}
}

// Colluders need no time to agree that a job exits at once, and then nothing in the ledger says that it is long.
func TestAFalseEarlyExitCannotKeepTheTrueRunFromEnding(t *testing.T) {
	long.Test(t)
	const run = 2 * time.Hour
	early := &gang.Behaviour{Granted: func(r *gang.Run) {
		r.Player, r.Defence = ledgertest.Player{Kind: ledgertest.Early, Step: 1}, gang.Undefended
		r.FinishIn(0)
	}}
	t.Run("late", func(t *testing.T) {
		n := New(1)
		n.AddTrusted(4)
		n.Declare(n.Add(Machine{}).Owner, 24)
		n.Submit(Batch{Name: "a", Jobs: 1, Trial: time.Second, StepTime: time.Second, Run: run, Options: &pb.BatchOptions{DrawShare: 0.25}})
		n.Pass(time.Second)
		for _, w := range n.AddMany(2, Machine{Behaviour: early}) {
			n.Declare(w.Owner, 8)
		}
		r := finish(t, n, 3*run)
		if job := ledger.ReadJob(n.Store, ledger.JobID{Batch: 1}); r.WrongUnflagged+r.WrongFlagged+r.Unresolved+r.Ousted > 0 || len(job.Attempts) > 4 {
			t.Error(ledgertest.Describe(job))
		}
	})
	for name, c := range map[string]struct {
		after        func(*Night) // the colluders win
		mostAttempts int
	}{
		"audited": {after: func(n *Night) { n.Do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{0}}) }, mostAttempts: 3},
		"doubted": {after: func(n *Night) {
			n.Add(Machine{Owner: "lab", Slots: 32})
			n.Declare("lab", 32)
			n.Submit(Batch{Name: "b", Jobs: 8, Trial: time.Second, StepTime: time.Second, Run: time.Second})
		}, mostAttempts: 15},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			n := New(1)
			n.AddTrusted(4)
			// Draws among so little of the weight let a minority win for certain.
			n.Submit(Batch{Name: "a", Jobs: 1, Trial: time.Second, StepTime: time.Second, Run: run, Options: &pb.BatchOptions{DrawShare: 0.25}})
			n.Pass(time.Second)
			for _, w := range n.AddMany(2, Machine{Behaviour: early}) {
				n.Declare(w.Owner, 8)
			}
			if finish(t, n, run/2).WrongUnflagged != 1 {
				t.Fatal("the colluders did not win")
			}
			c.after(n)
			n.Pass(run * 5 / 2)
			if job := ledger.ReadJob(n.Store, ledger.JobID{Batch: 1}); !job.Alarm || len(job.Attempts) > c.mostAttempts || n.Report().Ousted > 0 {
				t.Error(ledgertest.Describe(job))
			}
		})
	}
}

// Or a worker that only claims progress would make others keep their traces for a week.
func TestALateRunOfUnknownLengthIsTakenBackOnceTheFleetHasShownTheLength(t *testing.T) {
	n := New(1)
	n.AddTrusted(1)
	n.AddMany(6, Machine{})
	n.Add(Machine{Behaviour: gang.Named("creeping").Plot()})
	n.DeclareAll()
	n.Submit(Batch{Name: "a", Jobs: 20, Trial: time.Second, StepTime: time.Second, Run: time.Second})
	if finish(t, n, time.Minute).ExtraRuns == 0 {
		t.Fatal("it held no run")
	}
	if !n.Until(time.Hour, func() bool { return len(n.Ledger().OpenJobs()) == 0 }) {
		t.Error("it still keeps a job open")
	}
}

// Nobody can tell these from a job that is far longer than its trial, so they must gain no more than a doubling each.
func TestVolunteersThatOnlyClaimProgressCannotMultiplyADeadline(t *testing.T) {
	const run, seeds = 10 * time.Second, 16
	var longest [2]time.Duration
	for seed := range uint64(seeds) {
		for i, b := range []Batch{{Name: "a", Jobs: 1, Run: run}, {Name: "a", Jobs: 1, Run: run, Trial: run, StepTime: time.Second}} {
			n := New(seed)
			n.AddTrusted(1)
			n.AddMany(4, Machine{})
			n.DeclareAll()
			n.Invite("volunteers", 16)
			n.AddMany(8, Machine{Invited: "volunteers"})
			n.AddMany(8, Machine{Invited: "volunteers", Behaviour: gang.Named("creeping").Plot()})
			n.Submit(b)
			longest[i] = max(longest[i], finish(t, n, 24*time.Hour).Took)
		}
	}
	if t.Logf("a step function took up to %v, and an executable %v", longest[0], longest[1]); longest[1] > 3*longest[0] {
		t.Error("want at most three times as long")
	}
}

func TestAStallerCannotKeepTheDecidedJobOfASmallBatchOpen(t *testing.T) {
	for _, trusted := range []int{1, 0} {
		n := New(1)
		if trusted > 0 {
			n.AddTrusted(trusted)
		}
		n.Add(Machine{Behaviour: gang.Named("creeping").Plot()})
		n.Submit(Batch{Name: "a", Jobs: 1, Trial: time.Second, StepTime: time.Second, Run: time.Second})
		n.Pass(5 * time.Second)
		n.AddMany(12, Machine{})
		n.DeclareAll()
		limit := time.Minute
		if trusted == 0 { // nothing can take the staller's place, so the job is given up after an hour
			limit += time.Hour
		}
		closed := n.Until(limit, func() bool { return len(n.Ledger().OpenJobs()) == 0 })
		if r := n.Report(); !closed || r.ExtraRuns < trusted || r.Unresolved != 1-trusted {
			t.Errorf("with %d trusted workers, it still keeps the job open", trusted)
		}
	}
}
