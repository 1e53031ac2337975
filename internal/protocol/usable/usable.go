// Package usable answers "may this output be used?". A node gives the facts, in a JobResult or a Batch, and only this package
// draws the conclusion. The answer can change at any moment, so whatever hands an output over asks for it last.
package usable

import pb "github.com/twinstep/twinstep/proto/twinstep/v1"

// An Answer is [Yes], or the first reason against it.
type Answer int

// The answers, from the best to the worst.
const (
	Yes Answer = iota + 1
	// Recalled means that the output, or one that it was built on, is being checked. Blocked means that the check cannot be made at present.
	Recalled
	Blocked
	// Lost means that no node has the output. It may be in doubt too.
	Lost
	// Unrepeated means that a trusted replay after an upgrade has given another output. Either may be the right one.
	Unrepeated
	NotAccepted
	Unended
	// Alarmed means that the output, or one that it was built on, has been shown to be wrong.
	Alarmed
)

// Of answers for one job.
func Of(job *pb.JobResult) Answer {
	switch {
	case job.GetAlarm():
		return Alarmed
	case job.GetResult() == nil:
		return Unended
	case job.Result.Outcome != pb.Outcome_OUTCOME_ACCEPTED:
		return NotAccepted
	case job.ReplayDiffered:
		return Unrepeated
	case job.Lost:
		return Lost
	}
	return OfCopy(job)
}

// OfCopy answers for something that the lab already has from a job: its output, that of a leg, or the files that it wrote before it failed.
func OfCopy(job *pb.JobResult) Answer {
	switch {
	case job.GetAlarm():
		return Alarmed
	case job.GetRecallBlocked():
		return Blocked
	case job.GetRecalled():
		return Recalled
	}
	return Yes
}

// OfBatch answers for all the outputs of a batch together. What is worth waiting for comes before what is not.
func OfBatch(b *pb.Batch) Answer {
	switch {
	case b.Alarms > 0:
		return Alarmed
	case b.Accepted+b.BothWrong+b.Unresolved < b.Jobs:
		return Unended
	case b.OpenRecalls > 0:
		return Recalled
	case b.BlockedRecalls > b.LostOutputs: // a lost output that cannot be computed again is a blocked recall too
		return Blocked
	case b.LostOutputs > 0:
		return Lost
	case b.Accepted < b.Jobs:
		return NotAccepted
	}
	return Yes
}

// HasOutput reports whether there is an output to hand over, though perhaps only with a warning.
func (a Answer) HasOutput() bool { return a == Yes || a == Recalled || a == Blocked }

// IsSound reports whether an output was accepted, and has no alarm.
func (a Answer) IsSound() bool { return a.HasOutput() || a == Lost || a == Unrepeated }
