package game

import (
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A recall opens an accepted job again, for more runs. The job's result never changes. The recall ends when none of
// its reasons is left. recheck.go says whose word answers them, and byoutput.go does for a job whose roots cannot be compared.

// A Review is the set of reasons for which a result is recalled.
type Review uint8

const (
	// ForDoubt is that somebody who vouched was wrong, or another trace speaks against the result. A third party's word answers it.
	ForDoubt Review = 1 << iota
	// ForAudit is that a person has asked for a check. A trusted replay answers it.
	ForAudit
	// ForOwnAudit is the same, but that the leader has asked. It ends by itself if no replay can be had.
	ForOwnAudit
	// ForOpponent is that a refuted attempt lacks one (opponent.go). It ends in the same ways, and gives way to every other reason.
	ForOpponent
	// ForOutput is that no node has the output any more, or the next leg needs it. Anybody may deliver it.
	ForOutput

	// A job has one of these at most, since one replay answers them all.
	forReplay = ForAudit | ForOwnAudit | ForOpponent
)

// Has reports whether any of some reasons is in the set.
func (r Review) Has(reasons Review) bool { return r&reasons != 0 }

// Review returns the reasons that have yet to be answered.
func (g Game) Review() Review {
	if g.outputLost() {
		return checksOf(g.Job) | ForOutput
	}
	return checksOf(g.Job)
}

// outputLost reports whether a job's output is lost, and is worth having again.
func (g Game) outputLost() bool {
	return (g.Host.Lost(g.Job.Result.GetOutput().GetSha256()) || g.Job.OutputWanted) && !g.Job.Alarm
}

// Only the next few functions know how the record spells the other reasons.

// checksOf returns a job's reasons but for [ForOutput].
func checksOf(job *Job) (r Review) {
	switch {
	case !job.Audited:
	case !job.AuditUnasked:
		r = ForAudit
	case job.OpponentFrom == 0:
		r = ForOwnAudit
	default:
		r = ForOpponent
	}
	if job.Doubted {
		r |= ForDoubt
	}
	return r
}

// addReason gives a new reason its own attempts, since what kept earlier runs from ending may have passed.
func addReason(job *Job, reason Review) {
	if job.Doubted = job.Doubted || reason == ForDoubt; reason.Has(forReplay) {
		job.Audited, job.AuditUnasked = true, reason != ForAudit
	}
	job.GivenUp, job.Unrepeated = false, false
	countAfresh(job)
}

// answerReasons takes some away. The record still says whether anybody had asked for the latest replay.
func answerReasons(job *Job, reasons Review) {
	job.Doubted, job.Audited = job.Doubted && !reasons.Has(ForDoubt), job.Audited && !reasons.Has(forReplay)
}

// dropReplay takes away the reason for a replay, and leaves no trace of it.
func dropReplay(job *Job) { job.Audited, job.AuditUnasked = false, false }

// insist turns whatever a replay was for into a doubt, which nobody can cancel and which does not end by itself.
func insist(job *Job) { job.Doubted, job.AuditUnasked = true, false }

// unasked reports whether the latest reason for a replay, answered or not, was other than [ForAudit].
func unasked(job *Job) bool { return job.AuditUnasked }

// lastForOpponent reports whether it was [ForOpponent].
func lastForOpponent(job *Job) bool { return unasked(job) && job.OpponentFrom != 0 }

// The states of a recall. The last two say how the latest one ended.
const (
	recallOpen      = pb.Recall_RECALL_OPEN
	recallBlocked   = pb.Recall_RECALL_BLOCKED
	recallConfirmed = pb.Recall_RECALL_CONFIRMED
	recallRefuted   = pb.Recall_RECALL_REFUTED
)

// raise opens a job's recall for a new reason.
func (t Turn) raise(reason Review) {
	addReason(t.Job, reason)
	t.Reopen()
}

// Reopen has a job Reviewing, which may have been Blocked. If no reason is left, or no run could help, that ends at once.
func (t Turn) Reopen() {
	job := t.Job
	t.do(Reopen{})
	t.borrowInputs()
	for _, a := range job.Attempts {
		if Trusted(a) && !t.Trust.StillReplay(job, a) && a.State != cancelled { // as its owner's, one that was taken back would owe a root
			t.demote(a)
		}
	}
	job.NeedsReplay = job.NeedsReplay || t.Trust.BadlyFinished(job)
	if t.FollowOwners(); !UnderReview(job) {
		t.do(Tally{Recalls: +1})
	}
	t.setRecall(recallOpen)
}

// revisit has a job or a leg settled that has changed, and may not be open. If it is Blocked, it may be so no more.
func (t Turn) revisit() {
	if t.do(Reopen{}); UnderReview(t.Job) {
		t.Reopen()
	}
}

// setRecall is the only place where the state of a recall changes.
func (t Turn) setRecall(state pb.Recall) {
	job, was := t.Job, Recalled(t.Job)
	job.Recall = state
	if t.do(Tally{OpenRecalls: change(was, Recalled(job))}); !Recalled(job) {
		t.callOff()
	}
	t.do(ListRecall{PendingRecall: t.pending()})
	t.askForStart()
}

func change(was, is bool) int8 {
	switch {
	case is == was:
		return 0
	case is:
		return +1
	}
	return -1
}

// pending returns what readers need to know of a recall that has not ended, or nil.
func (g Game) pending() *ledgerpb.PendingRecall {
	job, checks := g.Job, checksOf(g.Job)
	if !UnderReview(job) {
		return nil
	}
	return &ledgerpb.PendingRecall{
		Blocked: !Recalled(job), Checking: checks != 0, Replay: g.Remedy().Kind == Replay, OnlyAudited: checks != 0 && !checks.Has(ForDoubt),
		InputsGone: job.InputsGone, GivenUp: job.GivenUp, Unrepeated: job.Unrepeated, Yields: g.Yields(),
		LegOf: job.LegOf, AwaitsStart: g.awaitsStart(),
	}
}

// Stale reports whether facts outside a job have changed what its recall lacks, since that was listed.
func (t Turn) Stale(was *ledgerpb.PendingRecall) bool {
	remedy := t.Remedy()
	return was.Blocked != (remedy.Kind == Block) || was.Replay != (remedy.Kind == Replay) || was.AwaitsStart != t.awaitsStart() || t.believedAgain() ||
		was.InputsGone && t.recallable()
}

// unblocked reports whether a job's own record has changed so that it need not be Blocked, or now lacks only its start.
func (t Turn) unblocked() bool {
	return t.Job.Recall == recallBlocked && (t.Remedy().Kind != Block || t.awaitsStart() && !t.legBefore().Job.OutputWanted)
}

// settleReview is for a job that is Reviewing, however it is judged.
func (t Turn) settleReview() {
	job := t.Job
	if t.believedAgain() {
		answerReasons(job, ForDoubt)
	}
	if byOutput(job) {
		t.recheckByOutput()
	} else {
		t.recheckByRoot()
	}
	switch {
	case t.Review() == 0:
		job.Unrepeated = false
		t.endReview()
	case t.mayYetEnd():
		t.setRecall(recallOpen)
	case t.unsupported() != "":
		t.condemn(t.unsupported())
	default:
		state := recallBlocked
		if t.stopNeedlessRuns(); t.Remedy().Kind != Block { // a late replay is a debt only until it is called off
			state = recallOpen
		}
		t.setRecall(state)
	}
}

// believedAgain reports whether the operator has answered the doubts on which a recall that cannot be run rests.
func (g Game) believedAgain() bool { return g.Job.InputsGone && !g.Trust.NeedsVouching(g.Job) }

// mayYetEnd reports whether another run could help a recall, or something is under way that could.
func (g Game) mayYetEnd() bool {
	job := g.Job
	underWay := ExpectedRuns(job) > 0 || busy(job)
	if byOutput(job) {
		underWay = !Idle(job) && !job.Unrepeated
	}
	return g.Remedy().Kind != Block || underWay && !g.Host.Parked(job.Spec)
}

// unsupported returns the reason for an alarm on a doubted result that no more runs can help, or "".
// Its output may still be right, but no run that stands supports it.
func (g Game) unsupported() string {
	switch job := g.Job; {
	case !job.Doubted:
	case byOutput(job):
		if job.Unrepeated && Overturned(job) { // by the referee of its own time
			return "the referee refuted its root before an upgrade, and no run since has given its output"
		}
	case contradicted(job):
		return anotherOutput
	case Overturned(job):
		return "the referee refuted its root, and no other run was finished"
	}
	return ""
}

func (t Turn) endReview() {
	job := t.Job
	job.Yields = false
	switch t.callOff(); {
	case job.OverturnedMs != 0:
		t.setRecall(recallRefuted)
	case t.cleared(t.recheckers()):
		t.setRecall(recallConfirmed)
	default: // an audit was cancelled, or one of the first two parties has restored the output
		t.setRecall(pb.Recall_RECALL_UNSPECIFIED)
	}
}

// condemn raises an alarm on a recalled job whose own run has been shown to be wrong.
// Nothing is left to check then, so its recall ends.
func (t Turn) condemn(reason string) {
	job := t.Job
	t.overturn()
	t.pay(t.recheckers())
	answerReasons(job, ForDoubt|forReplay)
	if t.do(Reconsider{}); Unsure(job) {
		reason += "; nobody is blamed, since the job may have no one right result: " + job.Unsure
	}
	if IsEarlierLeg(job) {
		reason = fmt.Sprintf("leg %d, of steps %d to %d, is wrong: %s", job.Spec.Leg.Number, trace.InWholeRun(job.Spec, 1), trace.InWholeRun(job.Spec, job.Spec.Steps), reason)
	}
	t.alarmLaterLegs()
	t.do(SpreadAlarm{Reason: reason})
}

// Alarm says that a job's output is wrong, by its own fault or by that of its input.
func (t Turn) Alarm(alarm *pb.Alarm) {
	t.Job.Alarm, t.Job.AlarmStatement = true, new(t.Clerk.Now().Statement)
	t.do(LogAlarm{Alarm: alarm})
}
