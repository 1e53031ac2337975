package trace

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// maxEvenSections bounds both the size of an outline and the length of a section.
// See journal/absence.md.
const maxEvenSections = 64

// sections divides a trace's leaves into consecutive subtrees. All have one size,
// except that the first is divided further into 1, 1, 2, 4, ... leaves. So no
// section is longer than the part of the run before it, and a worker cannot make
// the referee take more steps than it has taken correctly itself.
func (g Layout) sections() (sections []Span) {
	size := uint64(1)
	for size*maxEvenSections < g.stretches() {
		size *= 2
	}
	for first := uint64(0); first < g.stretches(); {
		next := min(first+min(max(first, 1), size), g.stretches())
		sections, first = append(sections, Span{first, next - 1}), next
	}
	return sections
}

// Sections returns the states of each section, in order.
func (g Layout) Sections() []Span {
	sections := g.sections()
	for i, leaves := range sections {
		sections[i] = g.statesOf(leaves)
	}
	return sections
}

// An Outline is the hash of each section of a trace, end to end. It comes with the
// commitment, so that a root can be refuted when its worker does not answer.
type Outline []byte

// ReadOutline returns the outline of a finished trace file with this root.
func ReadOutline(spec *pb.Spec, traceFile File, root []byte) (Outline, error) {
	g, ok := LayoutOf(spec)
	if !ok {
		return nil, errors.New("the job cannot be traced")
	}
	r, err := newReader(g, traceFile)
	if err != nil {
		return nil, err
	}
	var outline Outline
	for _, section := range g.sections() {
		hash := r.hash(section)
		outline = append(outline, hash[:]...)
	}
	if r.err == nil && !outline.Fits(spec, root) {
		return nil, errors.New("the trace file does not fit its root")
	}
	return outline, r.err
}

// Fits reports whether o is the outline of a trace of this job with this root.
func (o Outline) Fits(spec *pb.Spec, root []byte) bool {
	g, ok := LayoutOf(spec)
	if !ok {
		return false
	}
	sections := g.sections()
	if len(o) != len(sections)*sha256.Size {
		return false
	}
	next := 0 // the walk meets the sections from left to right
	got := fold(Span{0, g.stretches() - 1}, func(subtree Span) bool { return subtree != sections[next] }, func(Span) Hash {
		next++
		return Hash(o.Section(next - 1))
	})
	return bytes.Equal(got[:], root)
}

// Section returns the hash of section i.
func (o Outline) Section(i int) []byte { return o[i*sha256.Size:][:sha256.Size] }

// Shared returns how many sections, from the start, two outlines have in common.
func (o Outline) Shared(other Outline) (n int) {
	for (n+1)*sha256.Size <= min(len(o), len(other)) && bytes.Equal(o.Section(n), other.Section(n)) {
		n++
	}
	return n
}

func (g Layout) isSection(states Span) bool { return slices.Contains(g.Sections(), states) }

// RerunSection takes m through one section, from the state before it or from state
// 0, and returns the hash that a run would have for it.
func (g Layout) RerunSection(ctx context.Context, m *Machine, section Span) (Hash, error) {
	var tree frontier
	leaves := g.leavesOf(section)
	for stretch := leaves.First; stretch <= leaves.Last; stretch++ {
		leaf, err := g.Rerun(ctx, m, g.states(stretch))
		if err != nil {
			return Hash{}, err
		}
		tree.add(leaf.hash(), nil)
		if m.end != nil {
			padding := g.paddingAfter(*m.end, len(m.noSums))
			padding.first = stretch + 1 // the run may have ended before this section
			return padding.complete(leaves, tree), nil
		}
	}
	return tree.root(), nil
}
