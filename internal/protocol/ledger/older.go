package ledger

import (
	"bytes"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A job is older if its roots were computed under other rules than this program's. A new run of it may have another
// root, and even another output, with nobody at fault. So the rules that compare roots never see an older job: it has
// no dispute, no verdict and no refutation. Only the recall of an accepted one is left, and this file has all of it.
//
// Whatever the recall's reason, a trusted worker runs the job under today's rules and delivers the output. If that is
// the accepted output, the replay counts as one of the accepted root. If not, the job is blocked, and nobody is blamed.
// It gets an alarm if no change of rules can explain that.
// No other worker's word would do, since a liar in such a recall could not be convicted.
// A leg that is astray (astray.go) is judged in the same way.

// Older reports whether a job has started under other rules than this program's. It has a result then, because an
// upgrade starts the others again.
func Older(job *ledgerpb.Job) bool {
	r := job.GetRules()
	return r != nil && (int(r.Commitment) != format.Current.Commitment || r.Jail != jailFor(job.Spec, format.Current))
}

// rulesFor returns those under which a build of twinstep runs a job.
func rulesFor(spec *pb.Spec, build format.Numbers) *ledgerpb.Rules {
	return &ledgerpb.Rules{Commitment: uint32(build.Commitment), Jail: jailFor(spec, build)}
}

func jailFor(spec *pb.Spec, build format.Numbers) uint32 {
	if !platform.NeedsJail(spec) {
		return 0
	}
	return uint32(build.Jail)
}

// signedJail returns the jail that a job's tasks named.
func signedJail(job *ledgerpb.Job) uint32 {
	if job.Rules.GetCommitment() < format.OwnJailSince {
		return 0
	}
	return job.Rules.Jail
}

// settleOlder is settle for an older job.
func (t *tx) settleOlder(job *ledgerpb.Job) {
	// Nobody but a trusted worker is given the job again, so nobody owes it a root.
	for _, d := range job.Draws {
		d.Excused = true
	}
	for _, a := range job.Attempts {
		switch a.Excused = true; {
		case !game.Committed(a) || a.Released: // so the rest are replays since the upgrade
		case a.Silent || game.Refuted(a):
			game.Silence(a)
			t.setAside(Held{a, job})
		case !Recalled(job) || !trust.StillReplay(t.Worker(a.Worker).Worker, job, a):
			t.setAside(Held{a, job})
		case !game.Questioned(a):
			t.ask(a, game.Delivering, game.Delivery(job, a, t.rand))
		}
	}
	if Recalled(job) {
		t.settleOlderRecall(job)
	} else if game.Idle(job) {
		t.close(job)
	}
}

// hasStaleStart reports whether a leg was run from a process that another jail has saved, which today's may not load.
func hasStaleStart(leg *ledgerpb.Job) bool {
	return Older(leg) && program.KindOf(leg.Spec) == program.Executable && leg.Spec.Leg.GetNumber() > 1
}

func (t *tx) settleOlderRecall(job *ledgerpb.Job) {
	job.Doubted = job.Doubted && !t.believedAgain(job)
	if hasStaleStart(job) && job.Restarted == nil && t.hasReason(job) && game.Idle(job) {
		t.releaseStart(job) // so the leg before is asked for a new one
	}
	job.Unrepeated = job.Unrepeated || !game.MayReplay(job) || game.Exhausted(job) && game.Idle(job)
	helps := t.remedy(job).Kind != game.Block || !game.Idle(job) && !job.Unrepeated && !t.Parked(job.Spec)
	if job.AuditUnasked && !helps {
		job.Audited, job.AuditUnasked = false, false
	}
	switch {
	case !t.hasReason(job):
		job.Unrepeated = false
		t.endRecall(job)
	case helps:
		t.setRecall(job, recallOpen)
	case job.Unrepeated && job.Doubted && game.Overturned(job): // by the referee of its own time
		t.condemn(job, "the referee refuted its root before an upgrade, and no run since has given its output")
	default:
		t.setRecall(job, recallBlocked)
	}
}

// answeredOlder takes a replay's answer to the only question that is put for an older job, which is for the output.
func (t *tx) answeredOlder(h Held, f *pb.Finding) {
	job := h.Job
	t.withdraw(h.Attempt)
	if f.GetOutput() == nil && (f == nil || f.FailedStep == nil) || f.Ruling != nil || f.FailedCheck != nil {
		h.Error = "it did not deliver an output"
		game.Silence(h.Attempt)
		t.setAside(h)
		return
	}
	again := game.Delivered(job, h.Attempt, f)
	same := sameOutput(again, job.Result) || Older(job) && sameAcrossRules(again, job.Result)
	if job.ReplayDiffered = !same && !t.laterLegsDecide(job, f); job.ReplayDiffered {
		// The accepted output may be a lie, so cancelling an audit must not make it pass for a good one.
		job.Doubted, job.Unrepeated, job.AuditUnasked = true, true, false
		h.Error = whyRootsDiffer(job) + ", and gave another output"
		t.setAside(h)
		if wrong := t.refutedLeg(job); wrong != nil {
			job.Doubted, job.Audited = false, false
			t.reopen(wrong)
			t.condemn(wrong, anotherOutput)
		} else if outlastsUpgrades(job) {
			t.weighOtherOutput(h)
		}
		return
	}
	if h.Error = whyRootsDiffer(job) + ", and gave the accepted output, so it counts for that root"; !same {
		h.Error = whyRootsDiffer(job) + ", and ended in another state, so the later legs decide"
	}
	if h.SameOutput = true; !game.Overturned(job) {
		t.forgetOutline(h)
		h.CountsFor = job.Result.Root
		for _, a := range job.Attempts {
			if a.Released && game.Committed(a) && !game.Refuted(a) && !game.HoldsAccepted(job, a) { // nothing can judge it now
				t.setAside(Held{a, job})
			}
		}
	}
	game.Release(h.Attempt)
	t.release(h)
	job.Doubted, job.Audited, job.AuditUnasked = false, false, false
	t.confirm(job, []*ledgerpb.Attempt{h.Attempt})
	t.noteVoucher(job, h.Attempt)
	if bytes.Equal(again.Output.GetSha256(), job.Result.Output.GetSha256()) {
		t.setLost(job.Result.Output.GetSha256(), false)
	}
	if IsEarlierLeg(job) {
		t.handOn(job, f, same)
	}
	job.Unrepeated = t.outputLost(job) // the same files, in a pack with other bytes
}

// outlastsUpgrades reports whether a job has one right output under all rules. No jail and no folder has a say in it.
func outlastsUpgrades(job *ledgerpb.Job) bool {
	return !platform.NeedsJail(job.Spec) && program.KindOf(job.Spec) == program.StepFunction && len(job.Spec.Files) == 0 && job.Result.Files == nil && !job.Astray
}

// weighOtherOutput is for a replay of such a job. It may have flipped a bit, and no referee can check it. So an alarm takes two that agree.
func (t *tx) weighOtherOutput(h Held) {
	const mostThatDisagree = 3
	job := h.Job
	h.OtherOutput = true
	alike := func(a *ledgerpb.Attempt) bool {
		return a.SetAside && a.OtherOutput && bytes.Equal(a.Root, h.Root) && trust.StillReplay(t.Worker(a.Worker).Worker, job, a)
	}
	if game.Count(job.Attempts, alike) > 1 {
		t.condemn(job, "it was accepted before an upgrade, and two trusted replays agree on another output")
	} else {
		job.Unrepeated = game.Count(game.RecentAttempts(job), (*ledgerpb.Attempt).GetOtherOutput) >= mostThatDisagree
	}
}

func whyRootsDiffer(job *ledgerpb.Job) string {
	if Older(job) {
		return "it ran after an upgrade"
	}
	return "it ran from the true end of the leg before"
}

// sameAcrossRules is sameOutput but for the step of a failure, since other rules may cut a run into other steps.
func sameAcrossRules(a, b *pb.Result) bool {
	first, _ := content.OfResult(a)
	second, _ := content.OfResult(b)
	return bytes.Equal(first, second) && content.Failed(a) == content.Failed(b) && bytes.Equal(a.GetPausedState(), b.GetPausedState())
}

// setAside takes a root out of a job that is judged by its output.
func (t *tx) setAside(h Held) {
	if game.Held(h.Attempt) {
		t.withdraw(h.Attempt)
		t.release(h)
	}
	t.forgetOutline(h)
	game.SetAside(h.Attempt)
	t.reconsider(h.Job)
}

// forgetOutline is for an attempt that is about to count no more for its own root. A drop would not find what came with that.
func (t *tx) forgetOutline(h Held) {
	if own := game.CommitmentOf(h.Attempt); game.Count(h.Job.Attempts, own.HeldBy) == 1 && !game.HoldsAccepted(h.Job, h.Attempt) {
		t.store.Delete(outlineKey(h.Job, own))
		t.store.Delete(claimsKey(h.Job, own))
	}
}
