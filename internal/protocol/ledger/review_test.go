package ledger_test

import (
	"fmt"
	"iter"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A scanCounter counts the records that are scanned.
type scanCounter struct {
	Store
	scanned int
}

func (s *scanCounter) Scan(from, to []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		for k, v := range s.Store.Scan(from, to) {
			if s.scanned++; !yield(k, v) {
				return
			}
		}
	}
}

func TestLosingWorkersReadsPendingRecallsOnlyWhenThatCouldChangeThem(t *testing.T) {
	const recalls, workers = 20, 40
	for name, c := range map[string]struct {
		ownerOf func(int) string
		reviews int
	}{
		"one large owner":    {func(int) string { return "cloud" }, 1},
		"one of the pair":    {func(int) string { return "north" }, 0},
		"many small owners":  {func(i int) string { return fmt.Sprint("owner", i) }, 4}, // once few are left
		"trusted, and spare": {func(int) string { return ledger.Referee }, 0},
	} {
		y := newYard(t)
		y.join(ledger.Referee, "pool", truthful)
		bad, north := y.join("south", "bad", liar), y.join("north", "n", truthful)
		var leaving []*ledger.Worker
		for i := range workers {
			leaving = append(leaving, y.join(c.ownerOf(i), fmt.Sprint(i), truthful))
		}
		for range recalls {
			y.Cast(y.Horizon(), truthful)
			y.finish(y.start(bad, north))
		}
		if y.finish(y.start(bad, north)); length(ledger.ReadPendingRecalls(y.Store, 0)) != recalls {
			t.Fatal(name, "has too few recalls")
		}
		store := &scanCounter{Store: y.Store}
		for _, w := range leaving {
			drain := Command(&ledgerpb.TakeAction{Worker: w.Id, Action: pb.Action_ACTION_DRAIN})
			y.Apply(store, ledger.Entry{Proposal: &ledgerpb.Proposal{Commands: []*ledgerpb.Command{drain}}})
			if err := y.CheckShortcuts(y.Store); err != nil {
				t.Fatal(name, err)
			}
		}
		if store.scanned != c.reviews*recalls {
			t.Errorf("%s: %d records were scanned, want %d reviews of %d", name, store.scanned, c.reviews, recalls)
		}
	}
}

func TestARecallIsNotBlockedForALateReplayThatIsCalledOff(t *testing.T) {
	p := newPlot(t, Lasting)
	p.catchBonnie()
	job := p.Job(ledger.JobID{Batch: 1})
	p.do(&ledgerpb.Miss{Attempt: p.give(job, p.pool).Id})
	if p.do(&ledgerpb.GiveUp{Batch: 1, After: uint32(len(job.Attempts))}); !job.GivenUp || p.Wants(job).Runs() != 1 {
		t.Error(Describe(job))
	}
}
