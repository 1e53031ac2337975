package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestACheatThatNeverAnswersCannotKeepARecallFromATrustedReplay(t *testing.T) {
	y := newYard(t)
	flaky, north := y.join("cloud", "flaky", truthful), y.join("north", "n", truthful)
	dee, pool := y.join("dee", "d", Player{Kind: Mute, Step: 200}), y.join(game.Referee, "pool", truthful)
	y.play(Lasting, flaky, north)
	y.Cast(y.Horizon(), Player{Kind: Flip, Step: 200})
	y.play(Lasting, flaky, north)
	job := y.Job(ledger.JobID{Batch: 1})
	for range 3 {
		if need := y.Needs(job); need != (Need{Runs: 1}) {
			t.Fatalf("it needs %+v: %s", need, Describe(job))
		}
		run := y.give(job, dee)
		y.Do(y.Run(run))
		y.do(&ledgerpb.Bypass{Attempt: run.Id, Serial: run.Serial})
	}
	// Parties are still asked, since there may be no trusted worker that can run it.
	if need := y.Needs(job); need != (Need{Runs: 1, Replay: true}) {
		t.Fatalf("it needs %+v: %s", need, Describe(job))
	}
	if y.Do(y.Run(y.give(job, dee))); !y.Needs(job).Replay {
		t.Fatal("the cheat's next run has called the replay off:", Describe(job))
	}
	if y.Do(y.Run(y.give(job, pool))); job.Recall != pb.Recall_RECALL_CONFIRMED {
		t.Error(Describe(job))
	}
}
