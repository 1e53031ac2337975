package game

import (
	"slices"

	"google.golang.org/protobuf/proto"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// This file fills in what the records of earlier releases lack.

// MergeFlags turns the booleans of data format 6 and earlier into today's reasons and states. It leaves a job that has
// none as it is. It reports whether the job is recalled for a search, which its batch did not count as one.
func MergeFlags(job *Job) (uncounted bool) {
	was := takeEarlier(job, &ledgerpb.EarlierJob{})
	var audit, latest Review
	switch {
	case was.WantsOpponent, was.Audited && was.AuditUnasked && was.OpponentFrom != 0:
		audit = ForOpponent
	case was.Audited && was.AuditUnasked:
		audit = ForOwnAudit
	case was.Audited:
		audit = ForAudit
	}
	review := audit | only(was.Doubted, ForDoubt) | only(was.OutputWanted, ForNextLeg)
	if latest = only(was.Yields, atLeisure); was.OpponentFrom != 0 && (audit == ForOpponent || review == 0) {
		latest = ForOpponent
	}
	if job.Review |= uint32(review); latest != 0 || was.AttemptsBeforeRecall+was.DrawsBeforeRecall > 0 {
		job.Since = &ledgerpb.Since{Reason: uint32(latest), Attempts: was.AttemptsBeforeRecall, Draws: was.DrawsBeforeRecall}
	}
	job.Replay = max(job.Replay, only(was.AllMarked, replayMarked), only(was.NeedsReplay, replayUpgraded), only(was.StoodIn, replayStoodIn))
	job.Obstacle = max(job.Obstacle, only(was.GivenUp, GivenUp), only(was.Unrepeated, Unrepeated), only(was.StartOlder, olderStart), only(was.InputsGone, InputsGone))
	job.Inputs = max(job.Inputs, only(was.Pruned, pruned), only(was.BorrowsInputs, borrowed))
	job.AstrayFrom = max(job.AstrayFrom, only(was.Astray, uint64(1)))
	for _, a := range slices.Concat(job.Attempts, job.EarlierAttempts) {
		if was := takeEarlier(a, &ledgerpb.EarlierAttempt{}); was.SameOutput {
			a.Output = gaveSame
		} else if was.OtherOutput {
			a.Output = gaveOther
		}
	}
	return audit == ForOpponent && !was.WantsOpponent
}

// takeEarlier moves the fields that a record no longer has into a message that has them.
func takeEarlier[M proto.Message](record proto.Message, earlier M) M {
	if err := proto.Unmarshal(record.ProtoReflect().GetUnknown(), earlier); err != nil {
		panic(err) // the record was decoded, and these are only numbers
	}
	record.ProtoReflect().SetUnknown(earlier.ProtoReflect().GetUnknown())
	return earlier
}

func only[T any](provided bool, value T) (zero T) {
	if provided {
		return value
	}
	return zero
}

// DateRoots is for the first release, which did not note when a root was committed.
func DateRoots(job *Job, at *ledgerpb.Moment) {
	for _, a := range job.Attempts {
		if Committed(a) {
			a.CommittedAt = at
		}
	}
}

// Salvaged returns a job of a build from before that, which kept its alarm only beside the record.
func Salvaged(job *Job, alarm bool) *Job {
	job.Alarm = alarm
	return job
}
