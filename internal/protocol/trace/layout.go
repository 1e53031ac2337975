package trace

import (
	"encoding/binary"
	"math"

	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Layout is how one job's states fall into stretches, and how they are marked.
//
// The referee re-runs the first and the last stretch of every job of a step function, so those
// two are short. The others have one length, except that the last of them may be shorter.
// An executable's stretches are in bands instead (exit.go).
type Layout struct {
	// steps is the number of the trace's last state, and bound is the job's steps. They
	// differ only in a run to the exit, whose trace is padded to beyond its bound.
	steps, bound, stateBytes uint64
	// The states in the first stretch, in a full one, and in the last.
	headStates, stretchStates, tailStates uint64
	fingerprintBytes                      int

	// For a job that is [Chunked], the bounds on what one state names.
	chunked, toExit        bool
	bands                  []band
	memoryBytes, diskBytes uint64
	// pauses is set for a leg of an executable that may not be the last. Its bound is then no failure.
	pauses bool
	// laterLeg says that state 0 is the last of the leg before.
	laterLeg bool
	// stepLimitMs is the processor time that one of its steps may take.
	stepLimitMs int64
}

const (
	// At each end of a trace the referee re-runs one step in 75: at
	// least one, and at most this many.
	checkedSteps = 64
	checkedShare = 75
	// A stretch between them is no longer than this part of the run, unless the
	// run is so short that the square root of its steps is longer.
	stretchShare = 16

	maxStretchStates = 512
	// The referee re-runs whole stretches, so those of large states are short.
	maxStretchBytes = 1 << 30

	// Only accidents need fingerprints, and with this size one in four billion
	// is put down to the next step. Wider ones would cost hashing and disk.
	defaultFingerprintBytes = 4
	maxFingerprintBytes     = 8
)

// LayoutOf returns the layout of a job's traces, or false if it can have none.
func LayoutOf(spec *pb.Spec) (Layout, bool) {
	if spec == nil || spec.Steps > MaxSteps || spec.StateBytes > MaxStateBytes {
		return Layout{}, false
	}
	g := Layout{steps: spec.Steps, bound: spec.Steps, stateBytes: spec.StateBytes, fingerprintBytes: defaultFingerprintBytes, chunked: program.KindOf(spec) == program.Executable}
	if g.laterLeg = spec.Leg.GetStart() != nil; g.chunked {
		g.memoryBytes, g.diskBytes = min(spec.Bundle.MemoryBytes, MaxStateBytes), min(spec.Bundle.DiskBytes, MaxStateBytes)
		g.stepLimitMs, g.pauses = spec.Bundle.StepMs, MayGoOn(spec) && !spec.Partial
	}
	if given := spec.Layout; given != nil {
		g.stretchStates, g.fingerprintBytes = uint64(given.StretchStates), int(given.FingerprintBytes)
		if g.stretchStates < 2 || g.stretchStates > maxStretchStates || given.FingerprintBytes > maxFingerprintBytes {
			return Layout{}, false
		}
		if g.chunked {
			return g.withBands([]band{{0, g.stretchStates}}, spec.Partial), true
		}
		// The first stretch is a full one, and the last has the states that are left.
		g.headStates, g.tailStates = g.stretchStates, g.steps%g.stretchStates+1
		return g, true
	}
	if g.chunked && g.memoryBytes >= largeMemoryBytes {
		return g.withBands(largeBands, spec.Partial), true
	} else if g.chunked {
		return g.withBands(executableBands, spec.Partial), true
	}
	// Workers pay for the number of stretches, and the referee for their length.
	// (Square roots, unlike most of package math, are the same on all machines.)
	balanced := uint64(math.Sqrt(float64(g.steps)))
	longest := min(maxStretchStates, max(maxStretchBytes/max(g.stateBytes, 1), checkedSteps))
	g.stretchStates = min(max(balanced, min(g.steps/stretchShare, checkedSteps), 2), longest)
	checked := min(max(g.steps/checkedShare, 1), checkedSteps)
	g.headStates, g.tailStates = 1+checked, checked
	return g, true
}

// States returns all those of a trace, with any that only repeat its [End].
func (g Layout) States() Span { return Span{0, g.steps} }

// Stretch returns the states of the stretch that holds state s.
func (g Layout) Stretch(s uint64) Span { return g.states(g.stretchOf(s)) }

// Ending returns the states that the referee re-runs to get a step function's output.
func (g Layout) Ending() Span { return g.Stretch(g.steps) }

// StretchesUpTo counts the stretches from the first to the one that holds state s.
func (g Layout) StretchesUpTo(s uint64) uint64 { return g.stretchOf(s) + 1 }

// Draw returns one of the stretches that hold these states.
func (g Layout) Draw(states Span, draw uint64) Span {
	among := g.leavesOf(states)
	return g.states(among.First + draw%among.Len())
}

// Stretches are numbered from 0, and stretch i is leaf i of the tree.

func (g Layout) stretches() uint64 { return g.stretchOf(g.steps) + 1 }

func (g Layout) stretchOf(s uint64) uint64 {
	switch tail := g.tailStart(); {
	case g.chunked:
		return g.bandedStretchOf(s)
	case s < g.headStates:
		return 0
	case s >= tail:
		return g.stretchOf(tail-1) + 1
	}
	return 1 + (s-g.headStates)/g.stretchStates
}

// tailStart returns the first state of the last stretch, if there are several.
func (g Layout) tailStart() uint64 { return max(g.steps+1-g.tailStates, g.headStates) }

// statesBefore counts the states of all earlier stretches.
func (g Layout) statesBefore(stretch uint64) uint64 {
	switch {
	case stretch == 0:
		return 0
	case stretch >= g.stretches():
		return g.steps + 1
	case g.chunked:
		return g.bandedStatesBefore(stretch)
	}
	return min(g.headStates+(stretch-1)*g.stretchStates, g.tailStart())
}

func (g Layout) states(stretch uint64) Span { return g.statesOf(Span{stretch, stretch}) }

func (g Layout) statesOf(leaves Span) Span {
	return Span{g.statesBefore(leaves.First), g.statesBefore(leaves.Last+1) - 1}
}

func (g Layout) leavesOf(states Span) Span {
	return Span{g.stretchOf(states.First), g.stretchOf(states.Last)}
}

// AppendFingerprint appends to b the low bytes of a state's fingerprint.
func (g Layout) AppendFingerprint(b []byte, fingerprint uint64) []byte {
	return binary.LittleEndian.AppendUint64(b, fingerprint)[:len(b)+g.fingerprintBytes]
}

// Marks are what a trace says of each state of one stretch.
type Marks struct {
	data             []byte
	states           Span
	fingerprintBytes int
}

// parseMarks takes the size of a mark from that of data, since only a running
// program knows how many sums it declares.
func (g Layout) parseMarks(stretch uint64, data []byte) (Marks, bool) {
	m := Marks{data, g.states(stretch), g.fingerprintBytes}
	n := int(m.states.Len())
	sumsBytes := len(data)/n - g.fingerprintBytes
	return m, len(data)%n == 0 && sumsBytes >= 0 && sumsBytes <= MaxSumsBytes
}

// Bytes returns the marks end to end. All have the same size.
func (m Marks) Bytes() []byte { return m.data }

// Of returns the mark of state s: its fingerprint, and the sums of step s.
func (m Marks) Of(s uint64) (fingerprint, sums []byte) {
	size := uint64(len(m.data)) / m.states.Len()
	mark := m.data[(s-m.states.First)*size:][:size:size]
	return mark[:m.fingerprintBytes:m.fingerprintBytes], mark[m.fingerprintBytes:]
}
