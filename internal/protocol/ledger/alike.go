package ledger

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/program"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Two honest workers agree on a wrong root if they differ from the referee in the same way. Where that is known to be
// possible, their agreement is not enough, and the job gets a trusted replay.

// TrustedWith reports whether a worker's run of a job is a trusted replay. One that has been seen to drift could
// confirm the machines that drift as it does, so it replays only executables, which cannot drift. The coordinators'
// own pool stays trusted, since its run is the referee's own.
func TrustedWith(w *ledgerpb.Worker, spec *pb.Spec) bool {
	return w.Trusted && (!seenToDrift(w, spec) || w.Owner == Referee || program.KindOf(spec) == program.Executable)
}

// oneMachine reports whether two roots were signed with one key. A machine that is lent to another owner keeps its key, and its faults.
func oneMachine(a, b *ledgerpb.Attempt) bool { return len(a.Key) > 0 && bytes.Equal(a.Key, b.Key) }

// mayErrAlike reports whether all of some attempts are by one machine, or ran a build that does not decide, or are by workers that have
// been seen to drift, or by owners that have lately held a wrong result, or whether one is by an owner that another lab has suspended as a colluder.
func (l *Ledger) mayErrAlike(job *ledgerpb.Job, attempts []*ledgerpb.Attempt) bool {
	all := func(is func(*ledgerpb.Attempt) bool) bool {
		return len(attempts) > 0 && game.Count(attempts, is) == len(attempts) && !slices.ContainsFunc(attempts, game.Trusted)
	}
	exposed := func(a *ledgerpb.Attempt) bool { return l.Worker(a.Worker).BarredSomewhere() }
	return slices.ContainsFunc(attempts, exposed) && !slices.ContainsFunc(attempts, game.Trusted) ||
		len(attempts) > 1 && all(func(a *ledgerpb.Attempt) bool { return oneMachine(a, attempts[0]) }) ||
		all(func(a *ledgerpb.Attempt) bool { return !platform.Decides(a.Platform, job.Spec) }) ||
		all(func(a *ledgerpb.Attempt) bool { return seenToDrift(l.Worker(a.Worker).Worker, job.Spec) }) ||
		all(func(a *ledgerpb.Attempt) bool { return l.mayHaveColluded(l.Owner(a.Owner)) })
}

// seenToDrift reports whether a worker has had a drift verdict, or has given another root in an admission test of this step function.
// A machine that drifts only on some inputs passes a later test. A failure counts for that program alone, since a hostile
// one could make every worker fail.
func seenToDrift(w *ledgerpb.Worker, spec *pb.Spec) bool {
	failed := func(a *pb.Admission) bool { return a.HasFailed && bytes.Equal(a.Program, spec.Program) }
	return w.SharesDrift || program.KindOf(spec) == program.StepFunction && slices.ContainsFunc(w.Admissions, failed)
}

// tested records an admission test. A failure may take the trust from the worker's replays in jobs that are still undecided.
func (t *tx) tested(c *ledgerpb.Tested) {
	t.edit.Tested(c)
	if w := t.Worker(c.Worker); w != nil && w.Trusted && !c.Passed && !c.Unfinished {
		t.review(w.Id)
	}
}

// noteSharedDrift follows a drift verdict. Its worker may drift like any other that has drifted. So the results that
// rest on such workers alone are replayed, and so are those to come. That goes for the root's other holders too, but only
// once it is refuted: two accomplices can stage a verdict on the true root.
func (t *tx) noteSharedDrift(h Held) {
	var sharers []*Worker
	for _, a := range h.Job.Attempts {
		if w := t.Worker(a.Worker); (a == h.Attempt || a.Refuted != nil && !game.Differ(a, h.Attempt)) && !slices.Contains(sharers, w) {
			sharers = append(sharers, w)
		}
	}
	sharers = slices.DeleteFunc(sharers, func(w *Worker) bool { return w.SharesDrift })
	for _, w := range sharers {
		t.markDrifter(w)
	}
	for _, w := range sharers {
		t.recallFrom(w.Latest, recalledOfParty, fromADayBefore(h.Attempt), (*ledgerpb.Attempt).GetEarlierOfWorker, func(earlier Held) bool {
			job := earlier.Job
			vouchers := slices.DeleteFunc(slices.Clone(job.Attempts), func(a *ledgerpb.Attempt) bool { return !game.HoldsAccepted(job, a) })
			if !t.mayErrAlike(job, vouchers) || !t.recallable(job) {
				return false
			}
			if job.NeedsReplay = true; job.Doubted {
				t.openRecall(job) // it may be blocked
			}
			return true
		})
	}
}

// noteRefutedDrift follows the refutation of a root on which there may have been a drift verdict.
func (t *tx) noteRefutedDrift(h Held) {
	if i := slices.IndexFunc(h.Job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT && !game.Differ(a, h.Attempt) && t.Worker(a.Worker).SharesDrift
	}); i >= 0 {
		t.noteSharedDrift(Held{h.Job.Attempts[i], h.Job})
	}
}

// markDrifter records for good that a worker may drift, and takes back the trust in its replays of step functions.
func (t *tx) markDrifter(w *Worker) {
	if w.SharesDrift {
		return
	}
	w.SharesDrift = true
	t.dirtyWorkers.add(w)
	if w.Trusted {
		t.review(w.Id)
	}
	if w.Replayed {
		t.recallReplays(w)
	}
}

// voidReplay reports whether an accepted result rests on a replay by a worker that has since been seen to drift.
// It then has the job wait for another, since the replay may have taken the place of an honest worker's root.
func (t *tx) voidReplay(h Held) bool {
	job := h.Job
	if !game.Trusted(h.Attempt) || !t.Worker(h.Worker).SharesDrift || program.KindOf(job.Spec) == program.Executable || t.replayOf(job) != nil || !t.recallable(job) {
		return false
	}
	job.NeedsReplay = true
	t.openRecall(job)
	return true
}
