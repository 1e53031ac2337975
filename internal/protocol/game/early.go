package game

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/trial"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A delivery can take half as long as a run. So near a batch's end, a job's first attempt delivers while its check
// runs. A stretch that differs refutes its root, as ever. An output is only kept, and goes through the usual rules once the two
// agree. It outlasts a lost check, since its worker may be gone by the time of the heir's root or the finish.
// If the job takes any other course, or the answer gives no output, it is forgotten. The job stays in the
// sample and the root keeps its stretch, so a liar gains no second draw. See journal/early-delivery.md.

// askEarly follows the grant of a job's check, or the opening of a state for its finish.
func (t Turn) askEarly() {
	if holder := t.soleHolder(); holder != nil && holder.Delivered == nil && Available(holder) && isBeingChecked(t.Job) {
		t.askToDeliver(holder, DeliveringEarly)
	}
}

// soleHolder returns the attempt with a job's only root, if that vouches, no prefix differs from it, and no replay has begun.
func (g Game) soleHolder() *Attempt {
	job := g.Job
	if job.Result != nil || Count(job.Attempts, Committed) != 1 && !g.awaitsSpans() || Older(job) || job.Cancelled {
		return nil
	}
	if holder := find(job.Attempts, Committed); holder != nil && g.vouches(holder) && takesUsualCourse(job, holder) {
		return holder
	}
	return nil
}

func takesUsualCourse(job *Job, holder *Attempt) bool {
	return !has(job, func(a *Attempt) bool {
		return Trusted(a) && a.Finishes == 0 || (Partial(a) || Committed(a)) && Differ(a, holder)
	})
}

// isBeingChecked reports whether a job waits only for a run. Otherwise its holder may be needed to open a state.
func isBeingChecked(job *Job) bool {
	return slices.ContainsFunc(job.Draws, owedRange) || has(job, func(a *Attempt) bool { return Granted(a) || a.Opened != nil && needsState(job, a) })
}

func (t Turn) answeredEarly(a *Attempt, f *pb.Finding) {
	if t.withdraw(a); givesOutput(f) {
		a.Delivered = f
		t.do(UseBlobUnseen{Content: f.Output})
	}
}

func givesOutput(f *pb.Finding) bool {
	return f != nil && !f.Unavailable && f.Failure == "" && f.Excuse == "" && (f.Output != nil || f.FailedStep != nil)
}

// settleEarly makes an early delivery an ordinary one, or forgets it, once the job's check is over.
func (t Turn) settleEarly() {
	job := t.Job
	first := find(job.Attempts, func(a *Attempt) bool { return a.Delivered != nil || a.Purpose == DeliveringEarly })
	if first == nil {
		return
	}
	f, asked := first.Delivered, first.Purpose == DeliveringEarly
	if t.soleHolder() == first && (!asked || isBeingChecked(job)) && !(trial.Relay && t.Agreement() != nil) {
		return
	}
	agreed := job.Result == nil && takesUsualCourse(job, first) && !Older(job) && t.deadEnd() == "" && t.believedAgreement() != nil
	switch first.Delivered = nil; {
	case asked && agreed:
		first.Purpose, first.SinceMs = Delivering, t.Clerk.Now().ClockMs
	case asked:
		t.withdraw(first)
	case agreed && !t.Host.Lost(f.Output.GetSha256()):
		t.accept(first, f)
	}
	t.do(ReleaseBlob{Content: f.GetOutput()})
}
