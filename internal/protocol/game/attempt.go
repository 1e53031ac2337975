package game

import (
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A State is where an attempt is in its life. Only the functions that name the arrows change it.
//
//	Running, Late                     --Close-----> Closed
//	Closed                            --Finish----> Finished
//	Running                           --Miss------> Late
//	Running, Late                     --Commit----> Ready
//	Ready, Asked, Bypassed, Answered  --Ask-------> Asked
//	Asked                             --Bypass----> Bypassed
//	Asked, Bypassed                   --Answer----> Answered
//	Asked, Bypassed, Answered         --Withdraw--> Ready
//	Ready                             --Silence---> Silent
//	Ready, Silent                     --Release---> Released
//
// No state says whether a root is true: that is for [Stands]. The record's Late and Silent stay set when their states
// are over, for the rules that ask what an attempt has been. States are bits, so that [Is] can ask for several.
type State uint16

const (
	Running  State = 1 << iota // It may commit, and its job waits for it.
	Late                       // It may still commit, but has missed its deadline, so its job looks for another run.
	Closed                     // It has ended with no root. It may have a prefix.
	Finished                   // A trusted worker has given it a root. Nobody has its trace.
	Ready                      // It has a root, and no question.
	Asked                      // It owes an answer.
	Bypassed                   // It owes an answer that is late, and its job goes on without it. That still counts if it comes.
	Answered                   // It has answered in a dispute, and waits for the other side.
	Silent                     // It has failed to answer, and is asked no more.
	Released                   // Its worker has let go of its trace.
)

// StateOf returns the state that an attempt's record stands for.
func StateOf(a *Attempt) State {
	switch {
	case Granted(a) && a.Late:
		return Late
	case Granted(a):
		return Running
	case a.SetAside:
		return Released
	case !Committed(a):
		return Closed
	case a.FinishedBy != 0:
		return Finished
	case a.Released:
		return Released
	case a.Silent:
		return Silent
	case a.Question == nil:
		return Ready
	case a.Finding != nil:
		return Answered
	case a.Bypassed:
		return Bypassed
	}
	return Asked
}

// Is reports whether an attempt is in one of these states.
func Is(a *Attempt, states State) bool { return StateOf(a)&states != 0 }

// Granted reports whether an attempt is Running or Late.
func Granted(a *Attempt) bool { return a.State == pb.AttemptState_ATTEMPT_STATE_RUNNING }

// Committed reports whether an attempt has a root, as it has in Finished and in every later state, unless that is set aside.
func Committed(a *Attempt) bool {
	return a.State == pb.AttemptState_ATTEMPT_STATE_COMMITTED && !a.SetAside
}

// UnderWay reports whether a job waits for an attempt's run.
func UnderWay(a *Attempt) bool { return Is(a, Running) }

// Stopping reports whether a run has been told to stop and commit, and has yet to.
func Stopping(a *Attempt) bool { return a.StopAfter != 0 && Granted(a) }

// Questioned reports whether an attempt faces a question. It faces one at a time.
func Questioned(a *Attempt) bool { return Is(a, Asked|Bypassed|Answered) }

// Awaited reports whether an attempt owes an answer.
func Awaited(a *Attempt) bool { return Is(a, Asked|Bypassed) }

// Available reports whether an attempt can be put into a dispute or asked to deliver. It gets at most one verdict.
func Available(a *Attempt) bool { return Is(a, Ready) && a.Verdict == 0 }

// callable reports whether an attempt is available, or only waits for the other side of its dispute.
func callable(a *Attempt) bool { return Is(a, Ready|Answered) && a.Verdict == 0 }

// unresponsive reports whether a job has stopped counting on a's answers.
func unresponsive(a *Attempt) bool { return Is(a, Bypassed|Silent|Released|Finished) }

// miss notes that a run has passed its deadline. It may be the job's only honest one, so it goes on.
func miss(a *Attempt) { a.Late = true }

// closeRun ends a run with no root. That is final, though its worker may still owe the job one (heard.go).
func closeRun(a *Attempt, how pb.AttemptState) { a.State = how }

// Held reports whether an attempt's worker is running it, or must keep its trace.
func Held(a *Attempt) bool { return !Is(a, Closed|Finished|Released) }

// The reasons for which an attempt is asked a question.
const (
	Disputing  = ledgerpb.Purpose_PURPOSE_DISPUTE
	Supplying  = ledgerpb.Purpose_PURPOSE_SUPPLY
	Delivering = ledgerpb.Purpose_PURPOSE_DELIVERY
	SpotCheck  = ledgerpb.Purpose_PURPOSE_SPOT_CHECK
	Witnessing = ledgerpb.Purpose_PURPOSE_WITNESS
	Opening    = ledgerpb.Purpose_PURPOSE_OPENING
	Naming     = ledgerpb.Purpose_PURPOSE_NAMING

	DeliveringEarly = ledgerpb.Purpose_PURPOSE_EARLY_DELIVERY
)

// ask puts a question to an attempt, in place of any other. It has a new serial, so that no answer to an earlier one counts.
func ask(a *Attempt, purpose ledgerpb.Purpose, q *pb.Question) {
	withdraw(a)
	a.Question, a.Purpose, a.Serial = q, purpose, a.Serial+1
}

// bypass lets a job go on without an answer, while the question stays open.
func bypass(a *Attempt) { a.Bypassed = true }

// answer keeps what the referee has made of one side's answer.
func answer(a *Attempt, f *pb.Finding) { a.Finding, a.Bypassed = f, false }

// withdraw takes an attempt's question back.
func withdraw(a *Attempt) {
	a.Question, a.Purpose, a.PutAside, a.Finding, a.Bypassed = nil, ledgerpb.Purpose_PURPOSE_UNSPECIFIED, nil, nil, false
}

// silence stops asking an attempt. Its root still stands: a silent side does not lose a dispute, and the other side does not win it.
func silence(a *Attempt) { a.Silent = true }

// release lets an attempt's trace go. One that is Closed or Finished stays so, and its record only says that its job has closed since.
func release(a *Attempt) { a.Released = true }

// setAside releases an attempt whose root nothing can judge, where it would pass for a challenge to the accepted one.
func setAside(a *Attempt) { a.SetAside, a.Released = true, true }
