package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A delivery can take half as long as a run. So near a batch's end, a job's first attempt delivers while its check
// runs. A stretch that differs refutes its root, as ever. An output is only kept, and goes through the usual rules once the two
// agree. If the job takes any other course, or the answer gives no output, it is forgotten. The job stays in the
// sample and the root keeps its stretch, so a liar gains no second draw. See journal/early-delivery.md.

// askEarly follows the grant of a job's check.
func (t *tx) askEarly(job *ledgerpb.Job) {
	if first := job.Attempts[0]; t.isBeingChecked(job) && game.Available(first) {
		t.ask(first, game.DeliveringEarly, game.Delivery(job, first, t.rand))
	}
}

// isBeingChecked reports whether a job has only a root that vouches, and an untrusted run that checks it.
func (l *Ledger) isBeingChecked(job *ledgerpb.Job) bool {
	return job.Result == nil && len(job.Attempts) == 2 && !Older(job) && !job.Cancelled &&
		l.gameOf(job).Vouches(job.Attempts[0]) && game.Granted(job.Attempts[1]) && !game.Trusted(job.Attempts[1])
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
	if len(job.Attempts) == 0 {
		return
	}
	first := job.Attempts[0]
	f, asked := first.Delivered, first.Purpose == game.DeliveringEarly
	if f == nil && !asked || t.isBeingChecked(job) {
		return
	}
	agreed := job.Result == nil && len(job.Attempts) == 2 && !Older(job) && t.deadEnd(job) == "" && t.believedAgreement(job) != nil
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
