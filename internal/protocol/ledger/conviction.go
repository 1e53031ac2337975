package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A verdict bars a worker from the whole cluster. A suspension rests on less: the referee has computed some steps
// otherwise than an accepted root, whose traces are gone. Nobody can repeat those runs any more, so nobody can tell
// colluders from two honest owners that a native step function has framed. Such a suspension bars an owner only from the
// submitter's lab. In the others it still works, but no result rests on its word (see [Ledger.mayErrAlike]).

// suspend is for an owner that has vouched for a job's wrong result.
func (t *tx) suspend(owner *ledgerpb.Owner, job *ledgerpb.Job) {
	isNative := func(build string) bool { return build != platform.Module }
	lab := labs.Of(t.batchOf(job).GetName())
	if lab != labs.All && program.KindOf(job.Spec) == program.StepFunction && slices.ContainsFunc(job.Spec.Bundle.GetPlatforms(), isNative) {
		t.edit.SuspendIn(owner, lab)
	} else {
		t.setOwner(&ledgerpb.SetOwner{Name: owner.Name, Suspended: new(true)})
	}
}

func (t *tx) convict(w *Worker) {
	first := w.Hold != pb.Hold_HOLD_CONVICTED
	if t.edit.Convict(w.Member); first {
		t.excuse(w)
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
