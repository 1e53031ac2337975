package trace

import (
	"cmp"
	"crypto/sha256"
	"math/bits"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An executable runs to its exit. Its job gives only a bound, which may be a million times
// its length. Only a worker knows that length, and a worker may lie about it. So a state's
// stretch and section follow from the state's number alone, and grow with it. Two traces
// then have the same shape for as long as they agree, whatever lengths they claim.
//
//	                 root
//	        ┌─────────┴─────────┐
//	  a complete tree       the last leaf, which holds one state: the [End]
//	┌───────┴───────┐
//	the run, the End, and then the End again and again
//
// The End says in which step the run ended. Every answer and every outline shows the last
// leaf's hash, so a root has exactly one length, and a false one is a wrong step.
// See journal/run-to-the-exit.md.

const (
	// DefaultBound is the most steps that an executable may take, if its job does not say. That
	// is about a week of automatic steps, after which a program that never exits frees its workers.
	DefaultBound = 600_000

	// An executable that had no trial is expected to take this many steps.
	defaultExpectedSteps = 1000
)

// ExpectedSteps returns the length that a job is taken to have before it has run. The bound
// of an executable is no guide to that. A guess that is too high would lengthen every wait
// for a cheat, and one that is too low costs only some runs that were not needed.
func ExpectedSteps(spec *pb.Spec) uint64 {
	if program.KindOf(spec) == program.StepFunction || MayGoOn(spec) {
		return spec.GetSteps()
	}
	return min(spec.Steps, cmp.Or(spec.Bundle.ExpectedSteps, defaultExpectedSteps))
}

// A band is the stretches from one state on, which have one length until the next band.
type band struct{ firstState, stretchStates uint64 }

// The digest that ends a stretch costs as much as ten fingerprints, so most stretches have 32
// states or more. The first are shorter, so that the referee re-runs only a part of a short run.
// Later ones are about the square root of their position, which keeps a long trace small.
var executableBands = []band{{0, 8}, {16, 16}, {32, 32}, {1 << 12, 64}, {1 << 14, 128}, {1 << 16, 256}, {1 << 18, maxStretchStates}}

// A step is longer in proportion to its state: with 4 GiB, 32 of them take 18 minutes, which every sample and dispute would take again.
// Stretches of 8 cost about 1% more. All machines must agree on them, so the job's limit on memory decides. See journal/large-states.md.
const largeMemoryBytes = 2 << 30

var largeBands = append([]band{{0, 8}}, executableBands[3:]...)

// withBands returns the layout of an executable.
func (g Layout) withBands(bands []band, partial bool) Layout {
	if g.bands, g.toExit = bands, !partial; g.toExit {
		g.steps = g.bandedStatesBefore(1 << bits.Len64(g.bandedStretchOf(g.bound)))
	}
	return g
}

func (g Layout) bandedStretchOf(s uint64) (stretch uint64) {
	for i := len(g.bands) - 1; i >= 0; i-- {
		if b := g.bands[i]; s >= b.firstState {
			stretch, s = stretch+(s-b.firstState)/b.stretchStates, b.firstState
		}
	}
	return stretch
}

func (g Layout) bandedStatesBefore(stretch uint64) uint64 {
	b := g.bands[0]
	for _, next := range g.bands[1:] {
		stretches := (next.firstState - b.firstState) / b.stretchStates
		if stretch < stretches {
			break
		}
		b, stretch = next, stretch-stretches
	}
	return b.firstState + stretch*b.stretchStates
}

// Each time that the number of stretches doubles, this many sections are added. A section is then
// one stretch, or at most a sixteenth of the run before it.
const sectionsPerDoubling = 32

// exitSections is [Layout.sections] for a run to the exit. The last leaf is a section by itself.
// The result is shared, since a leader and its workers need it for every report.
func (g Layout) exitSections() []Span { return exitSectionsByHeight[bits.Len64(g.stretches()-1)-1]() }

var exitSectionsByHeight = func() (all [64]func() []Span) {
	for height := range all {
		all[height] = sync.OnceValue(func() []Span { return sectionsUpTo(1 << height) })
	}
	return all
}()

func sectionsUpTo(last uint64) (sections []Span) {
	for first := uint64(0); first < last; {
		size := max(uint64(1)<<bits.Len64(first/sectionsPerDoubling)/2, 1)
		sections, first = append(sections, Span{first, first + size - 1}), first+size
	}
	return append(sections, Span{last, last})
}

// mayHold reports whether any run of the job could have this as its state s, given the hash of
// its last leaf. A run cannot end in a step that it has yet to take, or go on after its end,
// or go on at its bound. A worker that signs such a state has contradicted its own root.
func (g Layout) mayHold(s uint64, state []byte, lastLeaf Hash) bool {
	e, ended := g.ParseEnd(state)
	if !ended {
		return s < g.bound
	}
	return e.Step <= s && lastLeaf == Leaf{sha256.Sum256(g.endMark(state, 0)), sha256.Sum256(state)}.hash()
}
