package game

import (
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A recall opens an accepted job again, for more runs. The job's result never changes. The recall ends when none of
// its reasons is left. recheck.go says whose word answers them, and byoutput.go does for a job whose roots cannot be compared.

// A Review is a set of reasons to run a job again that has its outcome. Records hold these numbers.
type Review uint32

const (
	// ForDoubt is that somebody who vouched was wrong, or another trace speaks against the result. A third party's word answers it.
	ForDoubt Review = 1 << iota
	// ForAudit is that a person has asked for a check. A trusted replay answers it.
	ForAudit
	// ForOwnAudit is the same, but that the leader has asked. It ends by itself if no replay can be had.
	ForOwnAudit
	// ForOpponent is that a refuted attempt lacks one (opponent.go). It ends in the same ways, and gives way to every other reason.
	ForOpponent
	// ForNextLeg is that the recall of the next leg waits for this one's output, which was let go. Anybody may deliver it.
	ForNextLeg
	// ForOutput is the same, or that no node has the output any more. The ledger knows that, so no record holds it.
	ForOutput
	// atLeisure stands for [ForDoubt] as a job's latest reason, if that recall may wait for an idle slot.
	atLeisure

	// A job has one of these at most, since one replay answers them all.
	forReplay = ForAudit | ForOwnAudit | ForOpponent
	forCheck  = ForDoubt | forReplay
)

// Has reports whether any of some reasons is in the set.
func (r Review) Has(reasons Review) bool { return r&reasons != 0 }

// ReviewedFor reports whether a job's record has any of some reasons.
func ReviewedFor(job *Job, reasons Review) bool { return Review(job.Review).Has(reasons) }

// Doubted reports whether it has [ForDoubt].
func Doubted(job *Job) bool { return ReviewedFor(job, ForDoubt) }

// InQuestion reports whether it has any reason but a missing output.
func InQuestion(job *Job) bool { return ReviewedFor(job, forCheck) }

// review returns the reasons that have yet to be answered.
func (g Game) review() Review {
	if g.outputLost() {
		return Review(g.Job.Review)&forCheck | ForOutput
	}
	return Review(g.Job.Review) & forCheck
}

// outputLost reports whether a job's output is lost, and is worth having again.
func (g Game) outputLost() bool {
	return (g.Host.Lost(g.Job.Result.GetOutput().GetSha256()) || ReviewedFor(g.Job, ForNextLeg)) && !g.Job.Alarm
}

// latestReason returns the one since which a job's limits count. It may have been answered.
func latestReason(job *Job) Review { return Review(job.Since.GetReason()) }

// replaceReasons is the only place where a job's reasons change.
func (t Turn) replaceReasons(these, with Review) {
	job, sought := t.Job, SeeksOpponent(t.Job)
	if job.Review = uint32(Review(job.Review)&^these | with); sought != SeeksOpponent(job) {
		t.do(Tally{WantedOpponents: change(sought, !sought)})
	}
}

// dropReasons takes some away.
func (t Turn) dropReasons(reasons Review) { t.replaceReasons(reasons, 0) }

// addReason gives a new reason its own attempts, since what kept earlier runs from ending may have passed.
func (t Turn) addReason(reason Review) {
	if reason.Has(forReplay) {
		t.replaceReasons(forReplay, reason)
	} else {
		t.replaceReasons(ForOpponent, reason&^ForOutput) // a liar's verdict must not hold up a check, so it comes afterwards
	}
	countAfresh(t.Job, reason)
}

// The states of a recall. The last two say how the latest one ended.
const (
	recallOpen      = pb.Recall_RECALL_OPEN
	recallBlocked   = pb.Recall_RECALL_BLOCKED
	recallConfirmed = pb.Recall_RECALL_CONFIRMED
	recallRefuted   = pb.Recall_RECALL_REFUTED
)

// raise opens a job's recall for a new reason.
func (t Turn) raise(reason Review) {
	t.addReason(reason)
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
	if t.Trust.BadlyFinished(job) {
		requireReplay(job, replayTrustInDoubt)
	}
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
	job := g.Job
	if !UnderReview(job) {
		return nil
	}
	return &ledgerpb.PendingRecall{
		Blocked: !Recalled(job), Checking: InQuestion(job), Replay: g.Remedy().Kind == Replay, OnlyAudited: InQuestion(job) && !Doubted(job),
		Obstacle: job.Obstacle, Yields: g.Yields(), LegOf: job.LegOf, AwaitsStart: g.awaitsStart(),
	}
}

// Stale reports whether facts outside a job have changed what its recall lacks, since that was listed.
func (t Turn) Stale(was *ledgerpb.PendingRecall) bool {
	remedy := t.Remedy()
	return was.Blocked != (remedy.Kind == Block) || was.Replay != (remedy.Kind == Replay) || was.AwaitsStart != t.awaitsStart() || t.believedAgain() ||
		was.Obstacle == InputsGone && t.recallable()
}

// unblocked reports whether a job's own record has changed so that it need not be Blocked, or now lacks only its start.
func (t Turn) unblocked() bool {
	return t.Job.Recall == recallBlocked && (t.Remedy().Kind != Block || t.awaitsStart() && !ReviewedFor(t.legBefore().Job, ForNextLeg))
}

// settleReview is for a job that is Reviewing, however it is judged.
func (t Turn) settleReview() {
	job := t.Job
	if t.believedAgain() {
		t.dropReasons(ForDoubt)
	}
	if byOutput(job) {
		t.recheckByOutput()
	} else {
		t.recheckByRoot()
	}
	if t.settleSearch(); ReviewedFor(job, ForOwnAudit|ForOpponent) && t.Remedy().Kind != Replay {
		t.dropReasons(ForOwnAudit | ForOpponent) // nobody has asked, so it must not block the batch
	}
	switch {
	case t.review() == 0:
		obstruct(job, Unrepeated, false)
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
func (g Game) believedAgain() bool {
	return g.Job.Obstacle == InputsGone && !g.Trust.NeedsVouching(g.Job)
}

// mayYetEnd reports whether another run could help a recall, or something is under way that could.
func (g Game) mayYetEnd() bool {
	return g.Remedy().Kind != Block || moving(g.Job) && g.Job.Obstacle != Unrepeated && !g.Host.Parked(g.Job.Spec)
}

// moving reports whether a job waits for a run or an answer that is not late.
func moving(job *Job) bool { return ExpectedRuns(job) > 0 || busy(job) }

// unsupported returns the reason for an alarm on a doubted result that no more runs can help, or "".
// Its output may still be right, but no run that stands supports it.
func (g Game) unsupported() string {
	switch job := g.Job; {
	case !Doubted(job):
	case byOutput(job):
		if job.Obstacle == Unrepeated && Overturned(job) { // by the referee of its own time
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
	t.dropReasons(forCheck)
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
