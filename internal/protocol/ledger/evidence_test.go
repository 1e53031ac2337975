package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestEvidenceLeavesOutOnlyAStateOfTheAcceptedRun(t *testing.T) {
	// The second liar is right up to step 20, but nothing that it shows is borne out by the accepted result.
	for opponent, sound := range map[Player]bool{truthful: true, {Kind: Lie, Step: 20}: false} {
		y := newYard(t)
		eve, other := y.join("eve", "e", Player{Kind: Lie, Step: 10}), y.join("other", "o", opponent)
		north, south := y.join("north", "n", truthful), y.join("south", "s", truthful)
		job := y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400))
		withoutState := func() (*pb.Evidence, error) {
			return ledger.WithoutState(y.Store, ledger.ReadVerdictByID(y.Store, 1), ledger.ReadEvidence(y.Store, 1))
		}
		play := func(workers ...*ledger.Worker) {
			for _, w := range workers {
				if job.Result == nil {
					y.Do(y.Run(y.give(job, w)))
					y.answerAll(job)
				}
			}
		}
		play(eve, other)
		if _, err := withoutState(); err == nil {
			t.Error("it leaves the state out before the job is accepted")
		}
		play(north, south)
		e, err := withoutState()
		if job.Result.GetOutcome() != pb.Outcome_OUTCOME_ACCEPTED || (err == nil) != sound {
			t.Fatalf("against %v, it gives %v in %s", opponent, err, Describe(job))
		}
		if sound {
			if ruling, err := referee.By(Toy{}).Reexamine(t.Context(), e, pack.MemoryDisk{}); ruling.GetStep() != 10 {
				t.Errorf("it proves %v: %v", ruling, err)
			}
		}
	}
}
