package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A fault bars a worker from the whole cluster, with one exception. A submitter can write a native step function that makes
// an honest worker's step look wrong, and no check of that step can tell. So such a verdict has effect only in the
// submitter's lab, and so has a suspension. The worker's latest results are still recalled in every lab, since the fault may be real.

// reachOfBlame returns the lab in which a wrong run of a job, on one of these builds, counts against a worker. That may be all.
func (l *Ledger) reachOfBlame(job *ledgerpb.Job, builds ...string) labs.Lab {
	isNative := func(build string) bool { return build != platform.Module }
	if job.Spec.Bundle == nil || trace.Chunked(job.Spec) || !slices.ContainsFunc(builds, isNative) {
		return labs.All
	}
	return labs.Of(l.batchOf(job).GetName())
}

// suspend is for an owner that has vouched for a job's wrong result.
func (t *tx) suspend(owner *ledgerpb.Owner, job *ledgerpb.Job) {
	if lab := t.reachOfBlame(job, job.Spec.Bundle.GetPlatforms()...); lab != labs.All {
		t.edit.SuspendIn(owner, lab)
	} else {
		t.setOwner(&ledgerpb.SetOwner{Name: owner.Name, Suspended: new(true)})
	}
}

func (t *tx) convict(h Held, ruling *pb.Ruling) {
	w, lab := t.Worker(h.Worker), labs.All
	if ruling.Kind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP {
		lab = t.reachOfBlame(h.Job, h.Platform)
	}
	first := w.Hold != pb.Hold_HOLD_CONVICTED && !slices.Contains(w.BarredIn, string(lab))
	if lab == labs.All {
		t.edit.Convict(w.Member)
	} else {
		t.edit.ConvictIn(w.Member, lab)
	}
	if first {
		t.excuse(w, lab)
	}
}

// ShutOut reports whether a worker is barred from the jobs of this job's lab.
func (l *Ledger) ShutOut(job *ledgerpb.Job, w *Worker) bool {
	return w.BarredSomewhere() && w.BarredFrom(l.batchOf(job).GetName())
}

// partyShutOut reports whether a party has a worker that is shut out of a job, and none that could run it instead.
func (l *Ledger) partyShutOut(job *ledgerpb.Job, p *Party) bool {
	batch := l.batchOf(job).GetName()
	return labs.Of(batch) != labs.All &&
		!l.AnyMember(p, func(m *roster.Member) bool { return !m.BarredFrom(batch) && m.Hold != pb.Hold_HOLD_CONVICTED }) &&
		l.AnyMember(p, func(m *roster.Member) bool { return m.BarredFrom(batch) })
}
