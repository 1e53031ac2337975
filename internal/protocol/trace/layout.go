package trace

import (
	"encoding/binary"
	"math"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Layout is how one job's states fall into stretches, and how they are marked.
type Layout struct {
	steps, stateBytes uint64
	stretchStates     uint64
	fingerprintBytes  int
	chunked           bool
}

const (
	// The referee re-runs at least this much at each end of a trace.
	checkedSteps = 64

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
	g := Layout{steps: spec.Steps, stateBytes: spec.StateBytes, fingerprintBytes: defaultFingerprintBytes, chunked: Chunked(spec)}
	if given := spec.Layout; given != nil {
		g.stretchStates, g.fingerprintBytes = uint64(given.StretchStates), int(given.FingerprintBytes)
		return g, g.stretchStates >= 2 && g.stretchStates <= maxStretchStates && given.FingerprintBytes <= maxFingerprintBytes
	}
	// Workers pay for the number of stretches, and the referee for their length.
	// (Square roots, unlike most of package math, are the same on all machines.)
	balanced := uint64(math.Sqrt(float64(g.steps)))
	g.stretchStates = max(min(balanced, maxStretchStates, maxStretchBytes/max(g.stateBytes, 1)), checkedSteps+1)
	return g, true
}

// Stretch returns the states of the stretch that holds state s.
func (g Layout) Stretch(s uint64) Span { return g.states(g.stretchOf(s)) }

// Ending returns the states that the referee re-runs to get a job's output: the
// last stretch, and the one before if the last is short.
func (g Layout) Ending() Span {
	last := g.Stretch(g.steps)
	if last.First > 0 && last.Len() < min(checkedSteps, g.stretchStates) {
		last.First -= g.stretchStates
	}
	return last
}

// Draw returns one of the stretches that hold these states.
func (g Layout) Draw(states Span, draw uint64) Span {
	among := g.leavesOf(states)
	return g.states(among.First + draw%among.Len())
}

// Stretches are numbered from 0, and stretch i is leaf i of the tree.

func (g Layout) stretches() uint64         { return g.stretchOf(g.steps) + 1 }
func (g Layout) stretchOf(s uint64) uint64 { return s / g.stretchStates }

func (g Layout) states(stretch uint64) Span { return g.statesOf(Span{stretch, stretch}) }

func (g Layout) statesOf(leaves Span) Span {
	return Span{leaves.First * g.stretchStates, min((leaves.Last+1)*g.stretchStates-1, g.steps)}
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
