package resources

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An executable seldom comes near its limit on memory, and few of its answers need a state. So a worker counts each
// run at the peak of its program's trial, and keeps spare what would take any one of them to its limit. When that is
// not enough, it sets a run aside (workerside/aside.go). See journal/setting-aside.md.

// childBytes is for the process that runs an executable.
const childBytes = 32 << 20

// WithSlack returns the memory to allow a run that needs so much, so that it does not have to ask again at once.
func WithSlack(bytes uint64) uint64 {
	const share, leastBytes = 32, 16 << 20
	return bytes + bytes/share + leastBytes
}

// MostRunBytes returns the memory of a run that is at its limit.
func MostRunBytes(spec *pb.Spec) uint64 { return besideProgram(spec) + programBytes(spec) }

// usualRunBytes is at least half of the limit. So if all runs go to their limits, those that are set aside wait for only one run each.
func usualRunBytes(spec *pb.Spec) uint64 {
	limit, peak := programBytes(spec), min(spec.GetBundle().GetPeakBytes(), mostBytes)
	if peak == 0 || program.KindOf(spec) != program.Executable {
		return MostRunBytes(spec)
	}
	return besideProgram(spec) + min(max(WithSlack(peak)+childBytes, limit/2), limit)
}

func besideProgram(spec *pb.Spec) uint64 {
	return stateBytes(spec) + inputBytes(spec) + codeBytes(spec)
}

// Holding returns the memory of a run that needs so many bytes, or the usual ones if those are more.
func Holding(spec *pb.Spec, bytes uint64) Usage {
	bytes = max(min(bytes, mostBytes), usualRunBytes(spec))
	return Usage{RunBytes: bytes, SpareBytes: max(MostRunBytes(spec), bytes) - bytes}
}

// Answering returns the memory of an answer that has to take an executable's steps. It uses what is spare.
func Answering(bytes uint64) Usage { return Usage{SpareBytes: bytes} }

// ToAnswer returns what is expected of that before the answer has begun. Most questions take no steps.
func ToAnswer(spec *pb.Spec, q *pb.Question) Usage {
	if program.KindOf(spec) != program.Executable || trace.ReplayTime(spec, q, time.Hour) == 0 {
		return Usage{}
	}
	return Answering(usualRunBytes(spec))
}

// IsSlight reports whether an answer takes neither a state nor a large input, which is loaded for any answer.
func IsSlight(spec *pb.Spec, q *pb.Question) bool {
	const mostInputBytes = 16 << 20
	return !trace.NeedsState(q) && spec.GetInput().GetSize() <= mostInputBytes
}

// AnswerBytes returns the memory that is always kept for an answer. An executable's state is not part of that.
func AnswerBytes(spec *pb.Spec) uint64 {
	bytes := statesPerAnswer*stateBytes(spec) + inputBytes(spec) + codeBytes(spec)
	if program.KindOf(spec) == program.Executable {
		return bytes + codeBytes(spec) // for the child that hands over an output meanwhile
	}
	return bytes + programBytes(spec)
}
