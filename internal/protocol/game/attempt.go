package game

import (
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Referee is the owner of every trusted replay.
const Referee = "referee"

// The reasons for which an attempt is asked a question.
const (
	Disputing  = ledgerpb.Purpose_PURPOSE_DISPUTE
	Delivering = ledgerpb.Purpose_PURPOSE_DELIVERY
	SpotCheck  = ledgerpb.Purpose_PURPOSE_SPOT_CHECK
	Witnessing = ledgerpb.Purpose_PURPOSE_WITNESS
)

// Trusted reports whether an attempt is a trusted replay.
func Trusted(a *Attempt) bool { return a.Owner == Referee }

// Granted reports whether an attempt may still commit.
func Granted(a *Attempt) bool { return a.State == pb.AttemptState_ATTEMPT_STATE_RUNNING }

// UnderWay reports whether an attempt is running, and its job waits for it.
func UnderWay(a *Attempt) bool { return Granted(a) && !a.Late }

// Committed reports whether an attempt has a root.
func Committed(a *Attempt) bool { return a.State == pb.AttemptState_ATTEMPT_STATE_COMMITTED }

// IsLost reports whether an attempt has ended with no root.
func IsLost(a *Attempt) bool { return !Granted(a) && !Committed(a) }

// Questioned reports whether an attempt faces a question. It faces one at a time.
func Questioned(a *Attempt) bool { return a.Question != nil }

// Awaited reports whether an attempt owes an answer.
func Awaited(a *Attempt) bool { return Questioned(a) && a.Finding == nil }

// Available reports whether an attempt can be put into a dispute or asked to deliver. It gets at most one verdict.
func Available(a *Attempt) bool {
	return Committed(a) && a.Verdict == 0 && !a.Silent && !a.Released && !Questioned(a)
}

// Unresponsive reports whether a job has stopped counting on a's answers.
func Unresponsive(a *Attempt) bool { return a.Silent || a.Bypassed || a.Released }

// Refuted reports whether the referee has found against this very attempt.
func Refuted(a *Attempt) bool { return a.Verdict != 0 || a.Refuted != nil }

// AtFault reports whether an attempt has a verdict that no drift explains.
func AtFault(a *Attempt) bool {
	return a.Verdict != 0 && a.VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT
}

// Defeated reports whether an attempt says that the job itself cannot be finished: the worker gave the job back and
// blamed the program, or the program failed during an answer.
func Defeated(a *Attempt) bool {
	return a.State == pb.AttemptState_ATTEMPT_STATE_FAILED || a.Unanswerable
}
