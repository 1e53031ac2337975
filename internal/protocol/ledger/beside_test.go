package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARootIsCheckedBesideItsDisputeWithAConvictWhichStillBlocksIt(t *testing.T) {
	for _, convictIsRight := range []bool{false, true} {
		y := newYard(t)
		convict, other, third := y.join("rogue", "r", liar), y.join("north", "n", truthful), y.join("south", "s", truthful)
		y.join("rogue", "another", liar)
		job := y.open(&pb.BatchOptions{}, Spec(Lasting, 1, 400))
		if convictIsRight {
			y.Cast(y.Horizon(), truthful)
			y.Cast(y.Horizon()+1, colluder)
		}
		y.Do(y.Run(y.give(job, convict)))
		y.Do(y.Run(y.give(job, other)))
		if len(job.Disputes) != 1 || y.Needs(job).Runs != 0 {
			t.Fatal("either root may be the one to check:", Describe(job))
		}
		y.finish(y.start(convict, y.join("witness", "w", truthful)))
		if y.want(convict, "convicted"); y.Needs(job).Runs != 1 {
			t.Fatal("only one root has a voucher:", Describe(job))
		}
		if list, _ := y.Shortlist(job, job.Attempts[1], y.Ranks([]string{"rogue", "south", "witness"})); y.Parties()[list.Pick(0)].Name == "rogue" {
			t.Error("the convict's party is first in the draw, as it would not be after the verdict")
		}
		if convictIsRight {
			y.Cast(y.Horizon(), colluder)
		}
		y.Do(y.Run(y.give(job, third)))
		if job.Result != nil || game.Awaited(job.Attempts[2]) || y.Needs(job).Runs != 0 {
			t.Fatal("two agree, and must wait for the verdict:", Describe(job))
		}
		if y.finish(job); (ledger.ReadJob(y.Store, theJob).Result != nil) == convictIsRight {
			t.Error("after the verdict:", Describe(job))
		}
	}
}
