package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARecallJudgesAPrefixThatDiffersBeforeItEnds(t *testing.T) {
	for _, executable := range []bool{false, true} {
		for _, c := range []struct{ pair, leaver Player }{{colluder, truthful}, {truthful, colluder}} {
			e := newEcho(t, "cloud", executable)
			e.job = e.another()
			e.finish(e.job, e.machine("", c.pair))
			e.job = e.recalled(e.job, c.pair)
			e.grantTo(e.machine("cloud", c.leaver), 0)
			e.leaves()
			left := e.run
			e.grantTo(e.machine("cloud", c.pair), 0)
			e.commits()
			job := e.finish(e.job)
			if game.Recalled(job) {
				e.finish(job, e.machine(game.Referee, truthful))
			}
			if wrong := c.pair == colluder; job.Alarm != wrong || (left.Refuted == nil) != wrong || (job.Recall == pb.Recall_RECALL_CONFIRMED) == wrong {
				t.Error(Describe(job))
			}
		}
	}
}

// inLegs has two workers run some of a job's three legs.
func (y *yard) inLegs(legs int, pair ...*ledger.Worker) {
	y.StartBytes = 1 << 20
	y.jobs++
	y.do(Stage("mon", &pb.BatchOptions{LegSteps: 10}, Spec(Lasting, 1, 30)))
	for range legs {
		y.again(1, pair...)
	}
}

func TestABacklogHoldsTheAcceptedLegsOfAJobThatHasNotEnded(t *testing.T) {
	y := newYard(t)
	ada, bob, cy := y.join("ada", "a", truthful), y.join("bob", "b", truthful), y.join("cy", "c", truthful)
	y.inLegs(1, ada, bob)
	y.give(y.Job(theJob), cy)
	for w, want := range map[*ledger.Worker]report.Hold{ada: report.Open, cy: report.Free} {
		amend(y.Store, '#', func(c *ledgerpb.Counters) { c.Backlogs = []*ledgerpb.Backlog{{Worker: w.Id, Next: ada.Latest}} })
		for _, leg := range ledger.ReadLegs(y.Store, y.job(1)) {
			if got := report.NewRecalls(y.Store).In(ledger.ReadBatchByID(y.Store, 1)).Of(leg); got != want {
				t.Errorf("with a backlog of %s, the hold on leg %d is %d", w.Owner, leg.Spec.Leg.Number, got)
			}
		}
	}
}

func TestATrustedWorkerAloneComputesAgainTheOutputOfALegThatItHasReplayed(t *testing.T) {
	y := newYard(t)
	pool := y.join(game.Referee, "pool", truthful)
	y.inLegs(3, y.join("ada", "a", truthful), y.join("bob", "b", truthful))
	y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{1}})
	y.finish(y.Job(ledger.JobID{Batch: 1, Index: 1}), pool)
	y.dropAll(1) // which frees the starts
	y.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{0, 1, 2}})
	for _, index := range []uint32{1, 2, 0} {
		leg := y.Job(ledger.JobID{Batch: 1, Index: index})
		if !y.Needs(leg).Replay {
			t.Fatal("no trusted worker is asked for", Describe(leg))
		}
		y.finish(leg, pool)
	}
	if y.job(1).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error(Describe(y.job(1)))
	}
}
