package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An attempt is exposed when it is found at fault, or found wrong where the checks
// before acceptance do not look. With an accomplice for a partner it would have been
// accepted, so others like it may have been. This file decides which results are
// recalled for that. journal/recall.md has the odds behind the constants.

const (
	// Bad hardware explains one exposure for this many of an owner's accepted results.
	resultsPerExcuse = 1000
	maxExcuses       = 3

	// Each exposure recalls this many results, the latest first, and the next one goes
	// on from there. So a wave of lies is searched as deeply as it is wide.
	recalledPerExposure = 256
	// An owner that is suspended for a wrong result has this many looked at again.
	recalledOnSuspension = 4096
	// No recall goes further back than this.
	recallWithinMs = 24 * 60 * 60 * 1000
)

// beyondDoubt reports whether bad hardware explains an owner's exposures. Until it
// does again, each new result of the owner is recalled as soon as it is accepted.
func beyondDoubt(owner *ledgerpb.Owner) bool { return owner.Credit >= 0 }

// wouldPass reports whether a trace that first goes wrong in these steps could pass
// the checks before acceptance. Honest drift nearly always shows too early for that.
func wouldPass(spec *pb.Spec, steps *pb.Steps) bool {
	layout, _ := trace.LayoutOf(spec)
	return steps.Last > layout.Stretch(0).Last && steps.First < layout.Ending().First
}

// expose recalls the results that rest on an attempt's worker and, if the worker's
// owner has no excuse left, those that rest on the owner. Names cost an owner nothing,
// so only the owner's count can stop one that takes a new name for each lie.
func (t *tx) expose(h Held) {
	if h.Exposed {
		return
	}
	h.Exposed = true
	w, depth := t.Worker(h.Worker), recalledPerExposure
	if h.Job.Recall != pb.Recall_RECALL_UNSPECIFIED {
		// A lie in a recall is no gamble. If it recalled more, owners could take turns
		// to lie in each other's recalls, and keep a batch from ending.
		depth = 0
	}
	w.Latest = t.recallFrom(w.Latest, depth, (*ledgerpb.Attempt).GetEarlierOfWorker)
	t.dirtyWorkers.add(w)
	// A broken machine spoils many runs at once, and once it is convicted it can spoil no more.
	if w.Hold == pb.Hold_HOLD_CONVICTED || w.Owner == Referee {
		return
	}
	t.dirtyOwners.add(w.owner)
	if w.owner.Credit -= resultsPerExcuse; !beyondDoubt(w.owner) {
		w.owner.Credit = max(w.owner.Credit, -resultsPerExcuse)
		w.owner.Latest = t.recallFrom(w.owner.Latest, depth, (*ledgerpb.Attempt).GetEarlierOfOwner)
	}
}

// doubt puts an owner in doubt whatever its credit, for something that no hardware explains.
func (t *tx) doubt(owner *ledgerpb.Owner) {
	owner.Credit = -resultsPerExcuse
	t.dirtyOwners.add(owner)
	owner.Latest = t.recallFrom(owner.Latest, recalledPerExposure, (*ledgerpb.Attempt).GetEarlierOfOwner)
}

// noteVoucher remembers that an accepted result rests on an attempt. The lists run
// through records that are written anyway, so a job that goes well costs no more writes.
func (t *tx) noteVoucher(job *ledgerpb.Job, a *ledgerpb.Attempt) {
	w := t.Worker(a.Worker)
	if a.Listed || w.Owner == Referee {
		return
	}
	a.Listed, a.EarlierOfWorker, a.EarlierOfOwner = true, w.Latest, w.owner.Latest
	w.Latest = &ledgerpb.Voucher{Batch: job.Batch, Index: job.Index, Attempt: uint32(slices.Index(job.Attempts, a))}
	a.EarlierOfAll, w.owner.LatestOfAll, w.owner.Latest = w.owner.LatestOfAll, w.Latest, w.Latest
	w.owner.Credit = min(w.owner.Credit+1, maxExcuses*resultsPerExcuse)
	t.dirtyWorkers.add(w)
	t.dirtyOwners.add(w.owner)
}

// noteAccepted follows the acceptance of a job on the word of these attempts.
func (t *tx) noteAccepted(job *ledgerpb.Job, vouchers []*ledgerpb.Attempt) {
	for _, a := range vouchers {
		if owner := t.Worker(a.Worker).Owner; trusted(a) && owner != Referee {
			job.TrustedOwners = append(job.TrustedOwners, owner)
		}
	}
	if slices.ContainsFunc(vouchers, func(a *ledgerpb.Attempt) bool { return !beyondDoubt(t.Worker(a.Worker).owner) }) {
		t.recall(job)
	}
	for _, a := range vouchers {
		t.noteVoucher(job, a)
	}
}

// recallFrom recalls the results at the head of a list of vouchers, and returns the rest.
func (t *tx) recallFrom(at *ledgerpb.Voucher, depth int, earlier func(*ledgerpb.Attempt) *ledgerpb.Voucher) *ledgerpb.Voucher {
	for n := 0; n < depth && at != nil; n++ {
		job := t.findJob(JobID{at.Batch, at.Index})
		if job == nil {
			return nil
		}
		if t.nowMs-job.Result.EndedMs < recallWithinMs {
			t.recall(job)
		}
		at = earlier(job.Attempts[at.Attempt])
	}
	return at
}
