// Package resources says how much of a worker's memory and disk a job takes.
//
// The leader and the worker do the same calculation, so the leader grants only what the worker would accept. Both
// follow from the job, the worker's limits, and the time of a run that is over.
package resources

import (
	"cmp"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// An answer needs a worker of its own, and opens up to two states.
	statesPerAnswer = 3

	// The checkpoints of the runs in all slots get one part in so many of a worker's disk.
	checkpointShare = 4

	// mostBytes is more than any worker has, and many thousands of it can be added up.
	mostBytes = 1 << 44
)

// Usage is what some attempts take.
type Usage struct {
	// RunBytes is the memory of those that are running.
	RunBytes uint64
	// SpareBytes would take any one of them to its limit, and AnswerBytes is for an answer about the
	// largest. A worker gives one large answer at a time. So neither is added up.
	SpareBytes, AnswerBytes uint64
	DiskBytes               uint64

	of *pb.Spec // the job, unless this is a sum
}

// Checkpoints returns how many of an executable's a worker keeps in one run. Nobody knows how long that
// will be, so the disk is set aside for each run, and is seldom used. A worker with little disk had
// better keep few than be given no work.
func Checkpoints(spec *pb.Spec, c *pb.Capacity) int {
	if c.GetDiskBytes() == 0 {
		return trace.MaxCheckpoints
	}
	affordable := c.DiskBytes / checkpointShare / uint64(max(c.Slots, 1)) / max(programBytes(spec), 1)
	n := int(min(max(affordable, 1), trace.MaxCheckpoints))
	// Or a larger disk could refuse a job that a smaller one starts. See [ToStart].
	for n > 1 && 2*(fileBytes(spec, n)+ToStage(spec).DiskBytes) > c.DiskBytes {
		n--
	}
	return n
}

func fileBytes(spec *pb.Spec, checkpoints int) uint64 {
	return min(uint64(trace.MaxFileBytesWith(spec, checkpoints)), mostBytes)
}

// A Size is the least memory and disk with which a worker can run a job.
type Size struct{ MemoryBytes, DiskBytes uint64 }

// Smallest is a worker that keeps as few checkpoints as any.
var Smallest = &pb.Capacity{DiskBytes: 1}

// SizeOf returns a job's.
func SizeOf(spec *pb.Spec) Size {
	r := ToRun(spec, Smallest)
	return Size{r.MemoryBytes(), r.DiskBytes}
}

// Within reports whether every worker that has room for other has room for s.
func (s Size) Within(other Size) bool {
	return s.MemoryBytes <= other.MemoryBytes && s.DiskBytes <= other.DiskBytes
}

// ToKeep returns what an attempt takes on a worker until its job closes, if its run took so long.
func ToKeep(spec *pb.Spec, c *pb.Capacity, run time.Duration) Usage {
	checkpoints := 0
	if program.KindOf(spec) == program.Executable {
		checkpoints = min(Checkpoints(spec, c), trace.CheckpointsWithin(spec, run))
	}
	return Usage{AnswerBytes: AnswerBytes(spec), DiskBytes: fileBytes(spec, checkpoints) + ToStage(spec).DiskBytes, of: spec}
}

// AfterRun is [ToKeep] for a run whose trace file has the size that [TraceMiB] gave. A short run seldom comes near its job's limits.
// If it kept all that was reserved, a few dozen that wait for their checks would fill a disk on paper, and leave the slots idle.
func AfterRun(spec *pb.Spec, c *pb.Capacity, run time.Duration, traceMiB uint32) Usage {
	const copies = 4 // an answer may pack a state, and the rest is to spare
	r := ToKeep(spec, c, run)
	if traceMiB > 0 && trace.CheckpointsWithin(spec, run) == 0 {
		r.DiskBytes = min(r.DiskBytes, ToStage(spec).DiskBytes+copies*uint64(traceMiB)<<20)
	}
	// A job that rewrites its files may have gone beyond what was reserved, but not beyond the room of all checkpoints.
	if least := uint64(max(traceMiB, 1)-1) << 20; least > 0 && least <= fileBytes(spec, trace.MaxCheckpoints) {
		r.DiskBytes = max(r.DiskBytes, ToStage(spec).DiskBytes+least)
	}
	return r
}

// TraceMiB rounds up the size of an executable's trace file. It is zero for a step function, whose size follows from the job.
func TraceMiB(spec *pb.Spec, fileBytes int64) uint32 {
	if program.KindOf(spec) != program.Executable {
		return 0
	}
	return uint32(fileBytes>>20) + 1
}

// ToStage returns what a job's program and inputs take.
func ToStage(spec *pb.Spec) Usage {
	r := Usage{DiskBytes: bundleBytes(spec), of: spec}
	for _, c := range content.DistinctInputs(spec) {
		r.DiskBytes += min(c.Size, mostBytes)
	}
	return r
}

// ToRun returns what an attempt takes on a worker while it runs.
func ToRun(spec *pb.Spec, c *pb.Capacity) Usage {
	r, usual := ToKeep(spec, c, trace.Forever), Holding(spec, 0)
	r.RunBytes, r.SpareBytes = usual.RunBytes, usual.SpareBytes
	return r
}

// ToStart returns what a job's first attempt needs. It must leave the disk for another job's second.
// A trace stays until its job closes, so a fleet whose disks were full of first attempts would wait for ever.
// What all jobs of its batch share, which may be nil, is needed only once.
func ToStart(spec, shared *pb.Spec, c *pb.Capacity) Usage {
	r := ToRun(spec, c)
	r.DiskBytes = 2*r.DiskBytes - ToStage(shared).DiskBytes
	return r
}

// MostlyForSums returns the disk that is reserved for the sums of a step function's steps, or zero unless that is most of its disk.
func MostlyForSums(spec *pb.Spec) uint64 {
	if program.KindOf(spec) == program.Executable {
		return 0
	}
	if sums := spec.Steps * uint64(trace.SumsBytesAtMost(spec)); sums > ToRun(spec, nil).DiskBytes/2 {
		return sums
	}
	return 0
}

// DataBytes returns the memory that a run and an answer are sure to use, which
// tells a large job from a small one whose program is allowed a lot.
func DataBytes(spec *pb.Spec) uint64 {
	return StateBytes(spec) + statesPerAnswer*stateBytes(spec) + inputBytes(spec)
}

// StateBytes returns the memory that holds one state. An executable's state is all
// of its memory, so this is the most that it is allowed.
func StateBytes(spec *pb.Spec) uint64 {
	if program.KindOf(spec) == program.Executable {
		return programBytes(spec)
	}
	return stateBytes(spec)
}

// UsualStateBytes is what a state is likely to take, by its program's trial.
func UsualStateBytes(spec *pb.Spec) uint64 {
	most := StateBytes(spec)
	return min(cmp.Or(spec.GetBundle().GetPeakBytes(), most), most)
}

func stateBytes(spec *pb.Spec) uint64   { return min(spec.GetStateBytes(), mostBytes) }
func bundleBytes(spec *pb.Spec) uint64  { return min(spec.GetBundle().GetSize(), mostBytes) }
func programBytes(spec *pb.Spec) uint64 { return min(spec.GetBundle().GetMemoryBytes(), mostBytes) }

// codeBytes is what each child that runs a program holds of it: its files, the code as it
// has been rewritten or compiled, and the jail's copy.
func codeBytes(spec *pb.Spec) uint64 { return 3 * bundleBytes(spec) }

func inputBytes(spec *pb.Spec) uint64 {
	size := min(spec.GetInput().GetSize(), mostBytes)
	if spec.GetBundle() != nil {
		return 3 * size // in the worker, in its child, and in the program's own memory
	}
	return size
}

// Plus returns the two together, as if they had no blob in common. A [Tally] knows better.
func (r Usage) Plus(other Usage) Usage {
	return Usage{r.RunBytes + other.RunBytes, max(r.SpareBytes, other.SpareBytes), max(r.AnswerBytes, other.AnswerBytes), r.DiskBytes + other.DiskBytes, nil}
}

// MemoryBytes returns all the memory that r takes.
func (r Usage) MemoryBytes() uint64 { return r.RunBytes + r.SpareBytes + r.AnswerBytes }

// Within reports whether a worker's limits allow r.
func (r Usage) Within(c *pb.Capacity) bool {
	within := func(bytes, limit uint64) bool { return limit == 0 || bytes <= limit }
	return within(r.MemoryBytes(), c.GetMemoryBytes()) && within(r.DiskBytes, c.GetDiskBytes())
}

// Fits reports whether a worker that had nothing else could run a job.
func Fits(spec *pb.Spec, c *pb.Capacity) bool { return !Limited(c) || ToRun(spec, c).Within(c) }

// Limited reports whether a worker has any limit, and so any need of these sums.
func Limited(c *pb.Capacity) bool { return c.GetMemoryBytes() != 0 || c.GetDiskBytes() != 0 }
