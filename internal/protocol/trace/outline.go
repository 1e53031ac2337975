package trace

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math/bits"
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
	if g.toExit {
		return g.exitSections()
	}
	for leaves, exists := g.section(0); exists; leaves, exists = g.section(len(sections)) {
		sections = append(sections, leaves)
	}
	return sections
}

// section returns one of those, and does not work out the others.
func (g Layout) section(i int) (leaves Span, exists bool) {
	if g.toExit {
		if all := g.exitSections(); i < len(all) {
			return all[i], true
		}
		return Span{}, false
	}
	stretches := g.stretches()
	doublings := bits.Len64((stretches - 1) / maxEvenSections)
	first := func(i int) uint64 {
		if i <= doublings {
			return 1 << i >> 1
		}
		return uint64(i-doublings) << doublings
	}
	if i > doublings+maxEvenSections || first(i) >= stretches {
		return Span{}, false
	}
	return Span{first(i), min(first(i+1), stretches) - 1}, true
}

// Sections returns the states of each section, in order.
func (g Layout) Sections() []Span {
	sections := slices.Clone(g.sections())
	for i, leaves := range sections {
		sections[i] = g.statesOf(leaves)
	}
	return sections
}

// An Outline is the hash of each section of a trace, end to end. It comes with the
// commitment, so that a root can be refuted when its worker does not answer.
//
// That of a run to the exit stops with the section in which the run ended. The [End] follows, as
// its size in one byte and then its bytes, padded to [MaxEndBytes]. The later sections follow from that.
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
		if g.toExit && section.First >= r.padding.first {
			outline = appendEnd(outline, r.padding.state)
			break
		}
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
	hashes, rest, ok := o.split(g, sections)
	if !ok {
		return false
	}
	next := 0 // the walk meets the sections from left to right
	given := func(subtree Span) Hash {
		return fold(subtree, func(s Span) bool { return s != sections[next] }, func(Span) Hash {
			next++
			return Hash(hashes.Section(next - 1))
		})
	}
	var got Hash
	if tree := (Span{0, g.stretches() - 1}); rest == nil {
		got = given(tree)
	} else {
		got = rest.hash(tree, given)
	}
	return bytes.Equal(got[:], root)
}

// split returns the hashes that o gives. For a run to the exit, it also returns the padding that makes up the other sections.
func (o Outline) split(g Layout, sections []Span) (hashes Outline, rest *padding, ok bool) {
	if !g.toExit {
		return o, nil, len(o) == len(sections)*sha256.Size
	}
	hashes, e, ok := o.cutEnd(g)
	if !ok {
		return nil, nil, false
	}
	rest = g.paddingAfter(e, 0)
	given := slices.IndexFunc(sections, func(s Span) bool { return s.First >= rest.first }) // the last leaf always is
	rest.first = sections[given].First
	return hashes, rest, len(hashes) == given*sha256.Size
}

// cutEnd returns the hashes and the end of the outline of a run to the exit.
func (o Outline) cutEnd(g Layout) (hashes Outline, e End, ok bool) {
	at := len(o) - 1 - MaxEndBytes
	if at < 0 {
		return nil, End{}, false
	}
	e, ok = g.ParseEnd(o[at+1:][:min(int(o[at]), MaxEndBytes)])
	return o[:at:at], e, ok && bytes.Equal(o[at:], appendEnd(nil, g.encodeEnd(e)))
}

// Steps returns the length of the run: the job's steps or, for an executable, the step in
// which it ended. If the outline fits a root, every outline that fits it has this length.
func (o Outline) Steps(spec *pb.Spec) uint64 {
	g, _ := LayoutOf(spec)
	if !g.toExit {
		return g.steps
	}
	_, e, _ := o.cutEnd(g)
	return e.Step
}

// Whole returns the outline with a hash for every section and nothing else, or nil if it is malformed.
func (o Outline) Whole(spec *pb.Spec) Outline {
	g, _ := LayoutOf(spec)
	sections := g.sections()
	whole, rest, ok := o.split(g, sections)
	if !ok {
		return nil
	}
	for _, section := range sections[len(whole)/sha256.Size:] {
		hash := rest.hash(section, nil)
		whole = append(whole, hash[:]...)
	}
	return whole
}

// Section returns the hash of section i of a [Outline.Whole] outline.
func (o Outline) Section(i int) []byte { return o[i*sha256.Size:][:sha256.Size] }

// Shared returns how many sections, from the start, two whole outlines have in common.
func (o Outline) Shared(other Outline) (n int) {
	for (n+1)*sha256.Size <= min(len(o), len(other)) && bytes.Equal(o.Section(n), other.Section(n)) {
		n++
	}
	return n
}

func (g Layout) isSection(states Span) bool {
	return states.Last <= g.steps && slices.Contains(g.sections(), g.leavesOf(states)) && g.statesOf(g.leavesOf(states)) == states
}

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
