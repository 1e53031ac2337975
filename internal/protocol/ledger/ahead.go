package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A delivery can take half as long as a run. So near a batch's end, a job's first attempt delivers while its check
// runs. A stretch that differs refutes its root, as ever. An output is only kept, and goes through the usual rules once the two
// agree. It outlasts a lost check, since its worker may be gone by the time of the heir's root or the finish.
// If the job takes any other course, or the answer gives no output, it is forgotten. The job stays in the
// sample and the root keeps its stretch, so a liar gains no second draw. See journal/early-delivery.md.

// askEarly follows the grant of a job's check, or the opening of a state for its finish.
func (t *tx) askEarly(job *ledgerpb.Job) {
	if holder := t.soleHolder(job); holder != nil && holder.Delivered == nil && game.Available(holder) && isBeingChecked(job) {
		t.ask(holder, game.DeliveringEarly, game.Delivery(job, holder, t.rand))
	}
}

// soleHolder returns the attempt with a job's only root, if that vouches, no prefix differs from it, and no replay has begun.
func (l *Ledger) soleHolder(job *ledgerpb.Job) *ledgerpb.Attempt {
	if job.Result != nil || Commitments(job) != 1 || Older(job) || job.Cancelled {
		return nil
	}
	holder := job.Attempts[slices.IndexFunc(job.Attempts, game.Committed)]
	if !l.gameOf(job).Vouches(holder) || !takesUsualCourse(job, holder) {
		return nil
	}
	return holder
}

func takesUsualCourse(job *ledgerpb.Job, holder *ledgerpb.Attempt) bool {
	return !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return game.Trusted(a) && a.Finishes == 0 || (game.Partial(a) || game.Committed(a)) && game.Differ(a, holder)
	})
}

// isBeingChecked reports whether a job waits only for a run. Otherwise its holder may be needed to open a state.
func isBeingChecked(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return game.Granted(a) || a.Opened != nil && game.NeedsState(job, a) })
}

func (t *tx) answeredEarly(h Held, f *pb.Finding) {
	if t.withdraw(h.Attempt); givesOutput(f) {
		h.Delivered = f
		t.useBlob(f.Output, "")
	}
}

func givesOutput(f *pb.Finding) bool {
	return f != nil && !f.Unavailable && f.Failure == "" && f.Excuse == "" && (f.Output != nil || f.FailedStep != nil)
}

// settleEarly makes an early delivery an ordinary one, or forgets it, once the job's check is over.
func (t *tx) settleEarly(job *ledgerpb.Job) {
	i := slices.IndexFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Delivered != nil || a.Purpose == game.DeliveringEarly })
	if i < 0 {
		return
	}
	first := job.Attempts[i]
	f, asked := first.Delivered, first.Purpose == game.DeliveringEarly
	if t.soleHolder(job) == first && (!asked || isBeingChecked(job)) {
		return
	}
	agreed := job.Result == nil && takesUsualCourse(job, first) && !Older(job) && t.deadEnd(job) == "" && t.believedAgreement(job) != nil
	switch first.Delivered = nil; {
	case asked && agreed:
		first.Purpose, first.SinceMs = game.Delivering, t.ClockMs()
	case asked:
		t.withdraw(first)
	case agreed && !t.Lost(f.Output.GetSha256()):
		t.delivered(job, first, f)
	}
	t.releaseBlob(f.GetOutput())
}
