package trace

import (
	"bytes"
	"crypto/sha256"
	"io"
	"math"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Tape is the append-only storage of one trace. Nothing read from it is
// trusted, so it needs no checksums and no fsync.
type Tape interface {
	io.Writer
	io.ReaderAt
	Size() int64
}

// A MemoryTape is a [Tape] for short runs. Its zero value is empty.
type MemoryTape struct{ data []byte }

func (t *MemoryTape) Write(p []byte) (int, error) {
	t.data = append(t.data, p...)
	return len(p), nil
}

func (t *MemoryTape) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(t.data).ReadAt(p, offset)
}

// Size returns the number of bytes written.
func (t *MemoryTape) Size() int64 { return int64(len(t.data)) }

// MaxTapeBytes bounds the tape of a run, whatever sums its program declares.
func MaxTapeBytes(spec *pb.Spec) int64 {
	if !traceable(spec) {
		return math.MaxInt64
	}
	l := newLayout(spec, MaxSumsBytes)
	return l.stretchAt(l.stretches)
}

// StretchStates is the length of a stretch: the unit in which a trace is
// stored and re-run. As a power of two, it makes each stretch a subtree.
const StretchStates = 64

// Checkpoints are as many as fit the budget, within these limits. Rebuilding a
// state then costs at most a 32nd of the run, or an 8th for the largest states.
const (
	checkpointBudgetBytes = 2 << 30
	minCheckpoints        = 8
	maxCheckpoints        = 32
)

// A layout says where things are on a tape. That follows from the job, so a
// tape has no index. After one byte that gives the size of the sums, it holds
// for each stretch:
//
//	its leaves
//	its subtree's hash, and those of the larger subtrees that it completes
//	its last state, if it is a checkpoint
type layout struct {
	steps, stateBytes, leafBytes, stretches uint64

	// The stretches first, first+every, ... end in a checkpoint.
	first, every uint64
}

const tapeHeaderBytes = 1

func newLayout(spec *pb.Spec, sumsBytes int) layout {
	l := layout{steps: spec.Steps, stateBytes: spec.StateBytes, leafBytes: uint64(sha256.Size + sumsBytes)}
	l.stretches = l.steps/StretchStates + 1
	checkpoints := min(max(checkpointBudgetBytes/max(l.stateBytes, 1), minCheckpoints), maxCheckpoints)
	l.every = (l.stretches + checkpoints - 1) / checkpoints
	// Every job is asked for the state before its ending, so one checkpoint is there.
	if ending := Ending(spec).First / StretchStates; ending > 0 {
		l.first = (ending - 1) % l.every
	}
	return l
}

// Ending returns the states that the referee re-runs to get a job's output:
// one stretch's worth or more, from a state that a worker need not rebuild.
func Ending(spec *pb.Spec) Span {
	steps := spec.GetSteps()
	return Span{(max((steps+1)/StretchStates, 1) - 1) * StretchStates, steps}
}

func (l layout) states(stretch uint64) Span {
	first := stretch * StretchStates
	return Span{first, min(first+StretchStates-1, l.steps)}
}

// checkpointsBefore counts the checkpoints of all earlier stretches.
func (l layout) checkpointsBefore(stretch uint64) uint64 {
	return (min(stretch, l.stretches-1) + l.every - 1 - l.first) / l.every
}

func (l layout) isCheckpoint(stretch uint64) bool {
	return l.checkpointsBefore(stretch+1) > l.checkpointsBefore(stretch)
}

func (l layout) stretchAt(stretch uint64) int64 {
	leaves := min(stretch*StretchStates, l.steps+1)
	return int64(tapeHeaderBytes + leaves*l.leafBytes + nodesBefore(stretch)*sha256.Size + l.checkpointsBefore(stretch)*l.stateBytes)
}

// nodeAt locates the complete subtree of 2^height stretches that ends with this one.
func (l layout) nodeAt(stretch uint64, height int) int64 {
	return l.stretchAt(stretch) + int64(l.states(stretch).Len()*l.leafBytes) + int64(height)*sha256.Size
}

func (l layout) checkpointAt(stretch uint64) int64 {
	return l.stretchAt(stretch+1) - int64(l.stateBytes)
}
