package game

import (
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/platform"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Settle applies every rule that an open job's attempts allow, and so takes it from phase to phase. It looks only at the
// current state of the job, so the order of the events that led there cannot matter.
func (t Turn) Settle() {
	t.dropHints()
	if t.settleEarly(); byOutput(t.Job) {
		t.settleByOutput()
	} else {
		t.settleByRoot()
	}
	if t.unblocked() {
		t.Reopen()
	}
}

func (t Turn) settleByRoot() {
	job := t.Job
	if job.Result == nil {
		if reason := t.deadEnd(); reason != "" {
			t.GiveUpFor(reason)
			t.doubtStart()
			return
		}
		if vouchers := t.believedAgreement(); vouchers != nil && !t.judgeOverruled(vouchers) {
			t.askForOutput(vouchers)
		}
	}
	if Recalled(job) {
		t.settleReview()
	} else if t.settleSearch() {
		t.stopNeedlessRuns()
	}
	// Disputes go on after acceptance, to name those who were only refuted.
	if job.Result == nil || Agreed(job) {
		t.openDisputes()
	} else {
		t.settleUnended()
	}
	switch t.dropStates(); {
	case Undecided(job):
		t.callWitness(t.witness())
	case !Quiet(job) || SeeksOpponent(job) || len(t.stillChecked()) > 0:
	case t.nameAbsent() || t.seekOpponent():
	case Idle(job):
		t.finishSettling()
	}
}

// deadEnd returns why a job can never be accepted, if that is so.
func (g Game) deadEnd() string {
	job := g.Job
	switch replay := Unfinishable(job); {
	case job.Cancelled:
		return "the job was cancelled"
	case job.Alarm && job.Spec.Leg != nil:
		return "it was given up, because it went on from a result that is wrong"
	case job.Obstacle == olderStart:
		return "its earlier legs ran before an upgrade, so it must start again"
	case job.Obstacle == GivenUp:
		return "a worker that was given the job has not been heard, and no trusted worker could run it instead"
	case replay != nil:
		return "two parties and a trusted replay could not finish it: " + replay.Error
	case !Exhausted(job) || has(job, Questioned) || !g.Wants().Lacking():
		return ""
	}
	reason := fmt.Sprintf("no result after %d attempts", len(job.Attempts))
	if Replayed(job) && !has(job, func(a *Attempt) bool { return !Trusted(a) && platform.Decides(a.Platform, job.Spec) }) {
		reason += ": the program's two builds differ, and no worker ran the native one"
	}
	return reason
}

// believedAgreement returns the attempts on whose word a job may be accepted. If they may all err alike, it has the job wait for a replay instead.
func (t Turn) believedAgreement() []*Attempt {
	job := t.Job
	// Marks are read afresh until a replay has begun. Otherwise two marked workers could queue any number of replays before the first had ended.
	if AwaitsUnmarked(job) {
		if job.Replay = noReplay; Replaying(job) {
			requireReplay(job, replayAlike)
		}
	}
	switch vouchers := t.Agreement(); {
	case t.Trust.MayErrAlike(job, vouchers):
		requireReplay(job, replayAlike)
	case t.Trust.AllMarked(job, vouchers):
		requireReplay(job, replayMarked)
	default:
		return vouchers
	}
	return nil
}

// tooAlike reports whether attempts that agree need a trusted replay, for either of those reasons.
func (g Game) tooAlike(vouchers []*Attempt) bool {
	return g.Trust.MayErrAlike(g.Job, vouchers) || g.Trust.AllMarked(g.Job, vouchers)
}

func (t Turn) askForOutput(vouchers []*Attempt) {
	if a := deliverer(vouchers); a != nil {
		t.askToDeliver(a, Delivering)
	}
}

// accept ends a job with a's output or failure, if a is still among those who agree.
func (t Turn) accept(a *Attempt, f *pb.Finding) {
	job, vouchers := t.Job, t.Agreement()
	if !slices.Contains(vouchers, a) || t.tooAlike(vouchers) || t.judgeOverruled(vouchers) {
		return
	}
	result := delivered(job, a, f)
	if goesOn(job, f) {
		t.beginNextLeg(f)
	}
	t.do(KeepOutput{Content: f.Output})
	t.closeCutRun()
	for _, voucher := range vouchers { // before the findings below, which may take a replay's trust and so change its party
		voucher.VouchedAs = voucher.Party
	}
	t.refuteOverruled(a)
	t.exposeFalseDrift(a)
	job.OutputPath, job.LastState = f.OutputPath, f.LastState
	result.Interchangeable = ownersOf(leavers(job, vouchers...))
	if result.Owners = ownersOf(vouchers); f.FailedStep != nil {
		result.Outcome, result.Reason = pb.Outcome_OUTCOME_UNRESOLVED, reasonForFailure(*result.FailedStep, vouchers)
	}
	t.end(result)
	t.pay(vouchers)
	for _, voucher := range vouchers {
		t.do(AcceptOn{Attempt: voucher})
	}
	for _, span := range job.Attempts {
		if spanBearsOut(job, span, a) && !planted("unlisted") {
			t.do(AcceptOn{Attempt: span})
		}
	}
}

func ownersOf(attempts []*Attempt) []string {
	names := make([]string, len(attempts))
	for i, a := range attempts {
		names[i] = a.Owner
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// GiveUpFor ends a job as unresolved, unless it has its outcome.
func (t Turn) GiveUpFor(reason string) { t.end(unresolved(reason)) }

func unresolved(reason string) *pb.Result {
	return &pb.Result{Outcome: pb.Outcome_OUTCOME_UNRESOLVED, Reason: reason}
}

// end gives a job its one outcome, and stops the work that nobody needs now.
func (t Turn) end(result *pb.Result) {
	job := t.Job
	if job.Result != nil {
		return
	}
	t.closeCutRun()
	job.Result, result.EndedMs = result, t.Clerk.Now().WallMs
	dropObjections(job)
	t.callOff()
	job.OutcomeStatement = new(t.Clerk.Now().Statement)
	t.do(LogOutcome{})
}

// callOff stops a job's runs and deliveries. Its disputes go on, and so do the runs
// that could show that an accepted result is wrong.
func (t Turn) callOff() {
	t.do(Reconsider{})
	t.stopNeedlessRuns()
}

func (t Turn) stopNeedlessRuns() {
	job, checks := t.Job, t.stillChecked()
	for _, d := range job.Draws {
		d.Lapsed = d.Lapsed || Owed(d) && !slices.ContainsFunc(checks, func(c Debt) bool { return c.Draw == d })
	}
	for _, a := range job.Attempts {
		checking := slices.ContainsFunc(checks, func(c Debt) bool { return c.Attempt == a || Trusted(a) })
		if Granted(a) && !checking && !(SeeksOpponent(job) && Trusted(a)) && !t.stopEndless(a) {
			t.takeBack(a, cancelled)
		} else if a.Purpose == Delivering || a.Purpose == Opening {
			t.withdraw(a)
		}
	}
}

// stillChecked returns the debts of a job if it has ended with no root, and they can be paid.
func (g Game) stillChecked() []Debt {
	if g.Job.Result == nil || Agreed(g.Job) || g.Host.Parked(g.Job.Spec) {
		return nil
	}
	return Debts(g.Job)
}

// settleUnended is for a job that has ended with no root.
func (t Turn) settleUnended() {
	job := t.Job
	t.stopNeedlessRuns()
	if !slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return d.Checks != 0 }) && !StoodIn(job) && !searched(job) {
		return // no root was a gamble
	}
	t.openDisputes()
	if t.callWitness(t.witness()); !Idle(job) {
		return
	}
	for _, a := range job.Attempts {
		switch {
		case !Stands(job, a) || Opposed(job, a):
		case sought(job, a): // it may have flipped a bit, and the traces that could show that may be gone, so it is only a witness
			if t.judgeOverruled([]*Attempt{a}) {
				return
			}
		default:
			t.refuteOverruled(a)
			t.exposeFalseDrift(a)
		}
	}
}

// forgoChecks is for a job whose checks can no longer be made. If it has ended with no root and is owed one, the report
// must ask for an audit instead.
func forgoChecks(job *Job) {
	if job.Result != nil && !Agreed(job) && len(Debts(job)) > 0 {
		obstruct(job, GivenUp, true)
	}
}

// finishSettling draws the last conclusions from a job's traces, and lets them go.
func (t Turn) finishSettling() {
	job := t.Job
	forgoChecks(job)
	sharers := SharersOfWrongRoots(job)
	escaped := slices.DeleteFunc(slices.Clone(job.Attempts), func(a *Attempt) bool { return !AwaitsVerdict(job, a) })
	t.do(Credit{})
	t.dropClaims()
	t.archive()
	for _, a := range sharers {
		t.accuse(a, SharedWrongRoot)
	}
	for _, a := range escaped {
		t.accuse(a, Escape)
	}
}

// archive moves a job to history, which frees its traces.
func (t Turn) archive() {
	for _, a := range t.Job.Attempts {
		if Is(a, Ready|Silent) {
			t.do(LetGo{Attempt: a})
		}
		release(a)
	}
	t.dropHints()
	t.do(Archive{})
	t.freeStart()
	t.returnInputs()
}
