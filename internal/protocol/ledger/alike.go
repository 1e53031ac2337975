package ledger

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Two honest workers agree on a wrong root if they differ from the referee in the same way. Where that is known to be
// possible, their agreement is not enough, and the job gets a trusted replay.

// TrustedWith reports whether a worker's run of a job is a trusted replay. One that has been seen to drift could
// confirm the machines that drift as it does, so it replays only executables, which cannot drift. The coordinators'
// own pool stays trusted, since its run is the referee's own.
func TrustedWith(w *ledgerpb.Worker, spec *pb.Spec) bool {
	return w.Trusted && (w.Owner == Referee || !trust.EverDrifted(w, spec))
}

// oneMachine reports whether two roots were signed with one key. A machine that is lent to another owner keeps its key, and its faults.
func oneMachine(a, b *ledgerpb.Attempt) bool { return len(a.Key) > 0 && bytes.Equal(a.Key, b.Key) }

// believedAgreement returns the attempts on whose word a job may be accepted. If they may all err alike, it has the job wait for a replay instead.
func (t *tx) believedAgreement(job *ledgerpb.Job) []*ledgerpb.Attempt {
	// Marks are read afresh until a replay has begun. Otherwise two marked workers could queue any number of replays before the first had ended.
	job.NeedsReplay, job.AllMarked = job.NeedsReplay || job.AllMarked && game.Replaying(job), false
	switch vouchers := t.gameOf(job).Agreement(); {
	case t.mayErrAlike(job, vouchers):
		job.NeedsReplay = true
	case t.allMarked(job, vouchers):
		job.AllMarked = true
	default:
		return vouchers
	}
	return nil
}

// mayErrAlike reports whether all of some attempts are by one machine, or ran a build that does not decide, or are by
// owners that have held a wrong result, or whether one is by a machine that has had a fault and has a doubted owner.
func (l *Ledger) mayErrAlike(job *ledgerpb.Job, attempts []*ledgerpb.Attempt) bool {
	exposed := func(a *ledgerpb.Attempt) bool { return l.Worker(a.Worker).Doubted() && l.Worker(a.Worker).Faults > 0 }
	return slices.ContainsFunc(attempts, exposed) && !slices.ContainsFunc(attempts, game.Trusted) ||
		len(attempts) > 1 && allUntrusted(attempts, func(a *ledgerpb.Attempt) bool { return oneMachine(a, attempts[0]) }) ||
		allUntrusted(attempts, func(a *ledgerpb.Attempt) bool { return !platform.Decides(a.Platform, job.Spec) }) ||
		allUntrusted(attempts, func(a *ledgerpb.Attempt) bool { return l.mayHaveColluded(l.Owner(a.Owner)) })
}

func (l *Ledger) allMarked(job *ledgerpb.Job, attempts []*ledgerpb.Attempt) bool {
	return allUntrusted(attempts, func(a *ledgerpb.Attempt) bool { return trust.Marked(l.Worker(a.Worker).Worker, job.Spec) })
}

func allUntrusted(attempts []*ledgerpb.Attempt, is func(*ledgerpb.Attempt) bool) bool {
	return len(attempts) > 0 && game.Count(attempts, is) == len(attempts) && !slices.ContainsFunc(attempts, game.Trusted)
}

// workOffMark counts an accepted result toward the end of its worker's mark, for which other jobs may be waiting.
func (t *tx) workOffMark(w *Worker, job *ledgerpb.Job) {
	if len(w.Watches) == 0 {
		return
	}
	trust.Agreed(w.Worker, job.Spec)
	for _, h := range w.Held {
		if h.Job.AllMarked && !trust.Marked(w.Worker, h.Job.Spec) {
			t.reconsider(h.Job)
		}
	}
}

// tested records an admission test. A failure may take the trust from the worker's replays in jobs that are still undecided.
func (t *tx) tested(c *ledgerpb.Tested) {
	t.edit.Tested(c)
	if w := t.Worker(c.Worker); w != nil && w.Trusted && !c.Passed && !c.Unfinished {
		t.review(w.Id)
	}
}

// noteDrift follows a drift verdict. It marks the root's other holders too, but only once that root is
// refuted: two accomplices can stage a verdict on the true root.
func (t *tx) noteDrift(h Held, step uint64) {
	hidden := trust.Hidden(h.Job.Spec, &pb.Steps{First: step, Last: step})
	for _, a := range h.Job.Attempts {
		if a == h.Attempt || a.Refuted != nil && a.Verdict == 0 && !game.Differ(a, h.Attempt) {
			t.markDrifter(Held{a, h.Job}, hidden || trust.Hidden(h.Job.Spec, a.Refuted))
		}
	}
}

// noteRefutedDrift follows the refutation of a root on which there may have been a drift verdict.
func (t *tx) noteRefutedDrift(h Held) {
	if i := slices.IndexFunc(h.Job.Attempts, func(a *ledgerpb.Attempt) bool {
		return a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT && !game.Differ(a, h.Attempt) && trust.HasDrifted(t.Worker(a.Worker).Worker)
	}); i >= 0 {
		t.markDrifter(h, t.Worker(h.Job.Attempts[i].Worker).SharesDrift || trust.Hidden(h.Job.Spec, h.Refuted))
	}
}

// mark records that an attempt has drifted, and reports whether that adds to its worker's mark.
func (t *tx) mark(h Held, hidden bool) bool {
	w := t.Worker(h.Worker)
	if w.SharesDrift {
		return false
	}
	first := !trust.HasDrifted(w.Worker)
	if w.SharesDrift = hidden; !hidden {
		trust.Watch(w.Worker, h.Job.Spec)
	}
	t.dirtyWorkers.add(w)
	if first && w.Trusted {
		t.review(w.Id)
	}
	if first && w.Replayed {
		t.recallReplays(w)
	}
	return true
}

// markDrifter also has the worker's latest results replayed, if they rest on marked workers alone.
func (t *tx) markDrifter(h Held, hidden bool) {
	if !t.mark(h, hidden) {
		return
	}
	w, newer := t.Worker(h.Worker), 0
	t.recallFrom(w.Latest, min(trust.LookBack(w.Worker), recalledOfParty), fromADayBefore(h.Attempt), (*ledgerpb.Attempt).GetEarlierOfWorker, func(earlier Held) bool {
		job := earlier.Job
		reached := trust.MarkedAfter(w.Worker, job.Spec, newer)
		newer++
		vouchers := slices.DeleteFunc(slices.Clone(job.Attempts), func(a *ledgerpb.Attempt) bool { return !game.HoldsAccepted(job, a) })
		if !reached || !t.allMarked(job, vouchers) && !t.mayErrAlike(job, vouchers) || !t.recallable(job) {
			return false
		}
		if job.NeedsReplay = true; job.Doubted {
			t.openRecall(job) // it may be blocked
		}
		return true
	})
}

// voidReplay reports whether an accepted result rests on a replay by a worker that has since been seen to drift.
// It then has the job wait for another, since the replay may have taken the place of an honest worker's root.
func (t *tx) voidReplay(h Held) bool {
	job := h.Job
	if !game.Trusted(h.Attempt) || !trust.HasDrifted(t.Worker(h.Worker).Worker) || program.KindOf(job.Spec) == program.Executable || t.replayOf(job) != nil || !t.recallable(job) {
		return false
	}
	job.NeedsReplay = true
	t.openRecall(job)
	return true
}
