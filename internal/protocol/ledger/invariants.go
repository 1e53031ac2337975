package ledger

import (
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// assertInvariants panics if an entry has left a record in a state that no rule should
// reach. It runs before the entry is saved, so nobody is told of that state. The node
// stops, as every node will at this entry: a stopped cluster can be mended with a new
// binary, and a wrong result that was handed out cannot.
func (t *tx) assertInvariants() {
	for _, job := range t.dirtyJobs.items {
		if broken := t.brokenInvariant(job, t.jobs[IDOf(job)] != nil); broken != "" {
			panic(fmt.Sprintf("ledger: job %d of batch %d %s", job.Index, job.Batch, broken))
		}
	}
	for _, b := range t.dirtyBatches.items {
		// The counts are unsigned, so this also notices one that has gone below zero.
		if b.Accepted+b.BothWrong+b.Unresolved > b.Jobs || b.OpenRecalls > b.Accepted+b.Failed+b.Legs || len(b.open) == 0 && b.OpenDisputes+b.OpenRecalls+b.WantedOpponents > 0 {
			panic(fmt.Sprintf("ledger: the counts of batch %d do not add up: %v", b.Id, b.Batch))
		}
	}
}

func (l *Ledger) brokenInvariant(job *ledgerpb.Job, open bool) string {
	accepted := job.Result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED || game.Agreed(job)
	switch {
	case accepted && l.gameOf(job).Voices(job.Attempts, (*ledgerpb.Attempt).GetVouchedAs) < 2:
		return "is accepted without the word of two independent parties"
	case accepted && !game.CommitmentOf(job.Result).In(job):
		return "is accepted with a root that nobody committed"
	case accepted && game.Challenged(job) && !recallPending(job) && !game.Overturned(job) && !job.Alarm:
		return "is accepted while another root stands"
	case !accepted && job.Recall != pb.Recall_RECALL_UNSPECIFIED:
		return "is recalled, and was never accepted"
	case !open && Undecided(job):
		return "has closed too early"
	}
	for _, a := range job.Attempts {
		switch {
		case a.Question != nil && !game.Questioned(a):
			return "puts a question to an attempt that cannot answer"
		case game.Granted(a) && !open:
			return "has closed with an attempt running"
		case a.Purpose == game.Disputing && game.DisputeOf(job, a) == nil:
			return "has an attempt in a dispute that is over"
		}
	}
	if slices.ContainsFunc(job.Disputes, func(d *pb.Dispute) bool { return d.State == pb.DisputeState_DISPUTE_STATE_OPEN && !open }) {
		return "has closed with a dispute open"
	}
	return ""
}
