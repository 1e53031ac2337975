package game

import (
	"bytes"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A job is older if its roots were computed under other rules than this program's. A new run of it may have another
// root, and even another output, with nobody at fault. The same holds of a leg that is astray (astray.go). So the rules
// that compare roots never see such a job: it has no dispute, no verdict and no refutation. It is judged by its output.
//
// Whatever its recall's reason, a trusted worker runs the job under today's rules and delivers the output. If that is
// the accepted output, the replay counts as one of the accepted root. If not, the job is blocked, and nobody is blamed.
// It gets an alarm if no change of rules can explain that.
// No other worker's word would do, since a liar in such a recall could not be convicted.

// byOutput reports whether a job is judged so.
func byOutput(job *Job) bool { return Older(job) || Astray(job) }

// Older reports whether a job has started under other rules than this program's. It has a result then, because an
// upgrade starts the others again.
func Older(job *Job) bool {
	r := job.GetRules()
	return r != nil && (int(r.Commitment) != format.Current.Commitment || r.Jail != JailFor(job.Spec, format.Current))
}

// JailFor returns the jail in which a build of twinstep runs a job, or 0 if it needs none.
func JailFor(spec *pb.Spec, build format.Numbers) uint32 {
	if !platform.NeedsJail(spec) {
		return 0
	}
	return uint32(build.Jail)
}

// Upgrade is for an older job that is open. If it has no result, it starts again.
func (t Turn) Upgrade() {
	job := t.Job
	if t.stopComparing(); job.Result != nil {
		return
	}
	// The one honest worker may be among those that can no longer be heard. Only a trusted replay may stand in for it.
	if len(job.Attempts) > 0 {
		requireReplay(job, replayUpgraded)
	}
	job.EarlierAttempts, job.EarlierDisputes = slices.Concat(job.EarlierAttempts, job.Attempts), slices.Concat(job.EarlierDisputes, job.Disputes)
	t.do(UnlistDraws{})
	job.Attempts, job.Disputes, job.Draws = nil, nil, nil
	obstruct(job, olderStart, job.Spec.Leg.GetStart() != nil)
	Start(job, format.Current)
}

// UpgradeReview is for an older job that is under review. Today's rules may repeat what earlier ones could not.
func (t Turn) UpgradeReview() {
	countAfresh(t.Job, latestReason(t.Job))
	t.Reopen()
}

// stopComparing ends all that is under way in a job that is to be judged by its output, at no cost to any worker.
func (t Turn) stopComparing() {
	job := t.Job
	forgoChecks(job)
	t.dropReasons(ForOpponent) // there is no liar left to dispute with
	for _, a := range job.Attempts {
		if Committed(a) && Held(a) {
			t.breakOff(a, abandoned)
		}
	}
	for _, a := range job.Attempts {
		t.dismissWorker(a)
		release(a)
	}
	t.dropStates()
	dropObjections(job)
	for _, d := range job.Draws {
		d.Lapsed = d.Lapsed || Owed(d)
	}
	t.do(Reconsider{})
}

// dismissWorker calls off an attempt's run or its question, and has its worker keep nothing.
func (t Turn) dismissWorker(a *Attempt) {
	if Granted(a) {
		t.takeBack(a, cancelled)
	} else if Held(a) {
		t.withdraw(a)
		t.do(LetGo{Attempt: a})
	}
}

// settleByOutput is all that is left of the rules for such a job.
func (t Turn) settleByOutput() {
	job := t.Job
	// Nobody but a trusted worker is given the job again, so nobody owes it a root.
	for _, d := range job.Draws {
		d.Excused = true
	}
	for _, a := range job.Attempts {
		switch a.Excused = true; {
		case !Committed(a) || a.Released: // so the rest are replays since roots were last compared
		case a.Silent || Refuted(a):
			silence(a)
			t.setAside(a)
		case !Recalled(job) || !t.Trust.StillReplay(job, a):
			t.setAside(a)
		case !Questioned(a):
			t.askToDeliver(a, Delivering)
		}
	}
	if Recalled(job) {
		t.settleReview()
	} else if Idle(job) {
		t.archive()
	}
}

// recheckByOutput notes when replays have been tried for long enough. Only [Turn.compareOutput] answers a reason.
func (t Turn) recheckByOutput() {
	job := t.Job
	if hasStaleStart(job) && job.Restarted == nil && t.review() != 0 && Idle(job) {
		t.releaseStart() // so the leg before is asked for a new one
	}
	if !mayReplay(job) || Exhausted(job) && !moving(job) {
		obstruct(job, Unrepeated, true)
	}
}

// compareOutput takes a replay's answer to the only question that is put to it, which is for the output.
func (t Turn) compareOutput(a *Attempt, f *pb.Finding) {
	job := t.Job
	t.withdraw(a)
	if f.GetOutput() == nil && (f == nil || f.FailedStep == nil) || f.Ruling != nil || f.FailedCheck != nil {
		a.Error = "it did not deliver an output"
		silence(a)
		t.setAside(a)
		return
	}
	again := delivered(job, a, f)
	same := sameOutput(again, job.Result) || Older(job) && sameAcrossRules(again, job.Result)
	if job.ReplayDiffered = !same && !t.laterLegsDecide(f); job.ReplayDiffered {
		t.weighOtherOutput(a)
		return
	}
	if a.Error = whyRootsDiffer(job) + ", and gave the accepted output, so it counts for that root"; !same {
		a.Error = whyRootsDiffer(job) + ", and ended in another state, so the later legs decide"
	}
	if a.Output = gaveSame; !Overturned(job) {
		t.forgetOutline(a)
		a.CountsFor = job.Result.Root
		for _, other := range job.Attempts {
			if other.Released && Committed(other) && !Refuted(other) && !HoldsAccepted(job, other) { // nothing can judge it now
				t.setAside(other)
			}
		}
	}
	release(a)
	t.do(LetGo{Attempt: a})
	t.dropReasons(forCheck)
	if t.confirm([]*Attempt{a}); sameBytes(again, job.Result) {
		t.do(FindOutput{})
	}
	if IsEarlierLeg(job) {
		t.handOn(f, same)
	}
	obstruct(job, Unrepeated, t.outputLost()) // the same files, in a pack with other bytes
}

// weighOtherOutput is for a replay that has not given the accepted output.
func (t Turn) weighOtherOutput(replay *Attempt) {
	const mostThatDisagree = 3
	job := t.Job
	// The accepted output may be a lie. Nobody can cancel a doubt, and the leader begins no audit beside another.
	if t.replaceReasons(0, ForDoubt); ReviewedFor(job, ForOwnAudit) {
		t.replaceReasons(ForOwnAudit, ForAudit)
	}
	obstruct(job, Unrepeated, true)
	replay.Error = whyRootsDiffer(job) + ", and gave another output"
	t.setAside(replay)
	if wrong, ok := t.refutedLeg(); ok {
		t.dropReasons(forCheck)
		wrong.do(Reopen{})
		wrong.condemn(anotherOutput)
		return
	}
	if !outlastsUpgrades(job) {
		return
	}
	// The replay may have flipped a bit, and no referee can check it. So an alarm takes two that agree.
	replay.Output = gaveOther
	alike := func(a *Attempt) bool {
		return a.SetAside && otherOutput(a) && bytes.Equal(a.Root, replay.Root) && t.Trust.StillReplay(job, a)
	}
	if Count(job.Attempts, alike) > 1 {
		t.condemn("it was accepted before an upgrade, and two trusted replays agree on another output")
	} else {
		obstruct(job, Unrepeated, Count(RecentAttempts(job), otherOutput) >= mostThatDisagree)
	}
}

// outlastsUpgrades reports whether a job has one right output under all rules. No jail and no folder has a say in it.
func outlastsUpgrades(job *Job) bool {
	return !platform.NeedsJail(job.Spec) && program.KindOf(job.Spec) == program.StepFunction && len(job.Spec.Files) == 0 && job.Result.Files == nil && !Astray(job)
}

func whyRootsDiffer(job *Job) string {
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
func (t Turn) setAside(a *Attempt) {
	t.dismissWorker(a)
	t.forgetOutline(a)
	setAside(a)
	t.do(Reconsider{})
}

// forgetOutline is for an attempt that is about to count no more for its own root. A drop would not find what came with that.
func (t Turn) forgetOutline(a *Attempt) {
	if Count(t.Job.Attempts, CommitmentOf(a).heldBy) == 1 && !HoldsAccepted(t.Job, a) {
		t.do(ForgetOutline{Attempt: a})
		t.do(ForgetClaims{Attempt: a})
	}
}
