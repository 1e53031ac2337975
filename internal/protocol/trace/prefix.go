package trace

import (
	"bytes"
	"crypto/sha256"
	"math/bits"
	"slices"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Prefix is the hashes of a trace's first sections, end to end, and so the beginning of its [Outline]. A worker
// signs one as it goes. If the worker is lost, another machine goes on from the state at its end (snapshot.go).
type Prefix []byte

// Sections counts those that p has.
func (p Prefix) Sections() int { return len(p) / sha256.Size }

// Cut returns the prefix that has only the first sections of p.
func (p Prefix) Cut(sections int) Prefix { return slices.Clip(p[:sections*sha256.Size]) }

// Extends reports whether p has all the sections of another prefix.
func (p Prefix) Extends(other Prefix) bool { return bytes.HasPrefix(p, other) }

// Digest names p, and gives none of its hashes away.
func (p Prefix) Digest() []byte {
	digest := sha256.Sum256(message("twinstep sections\n").bytes(p))
	return digest[:]
}

// Fits reports whether a run of this job could have so many sections, and not have ended. An empty prefix does not fit.
func (p Prefix) Fits(spec *pb.Spec) bool {
	g, ok := LayoutOf(spec)
	if !ok || len(p) == 0 || len(p)%sha256.Size != 0 {
		return false
	}
	last, _ := g.section(p.Sections() - 1)
	_, goesOn := g.section(p.Sections())
	return goesOn && g.statesOf(last).Last < g.bound
}

// LastState returns the number of the state at the end of p, which is how many steps it covers. It is 0 unless p fits the job.
func (p Prefix) LastState(spec *pb.Spec) uint64 {
	if !p.Fits(spec) {
		return 0
	}
	g, _ := LayoutOf(spec)
	last, _ := g.section(p.Sections() - 1)
	return g.statesOf(last).Last
}

// endsPrefix reports whether a prefix can end in state s.
func (g Layout) endsPrefix(s uint64) bool {
	leaf := g.stretchOf(s)
	return s < g.bound && g.states(leaf).Last == s && slices.ContainsFunc(g.sections(), func(leaves Span) bool { return leaves.Last == leaf })
}

// A growth is a tree in the making, with the prefix that its leaves have completed.
type growth struct {
	frontier
	prefix Prefix
	ahead  []Span // the sections that the prefix may yet get
	// leaves has the two digests of each, as a snapshot does. It stops growing where snapshots do.
	leaves []byte
}

func (g Layout) newGrowth() growth {
	sections := g.sections()
	return growth{ahead: sections[:len(sections)-1]}
}

// grow is [frontier.add] for a whole leaf.
func (t *growth) grow(leaf Leaf, subtrees []byte) []byte {
	if t.size < maxSnapshotLeaves {
		t.leaves = leaf.appendTo(t.leaves)
	}
	lowest := len(subtrees)
	if subtrees = t.add(leaf.hash(), subtrees); len(t.ahead) > 0 && t.ahead[0].Last+1 == t.size {
		height := bits.TrailingZeros64(t.ahead[0].Len())
		t.prefix, t.ahead = append(t.prefix, subtrees[lowest+height*sha256.Size:][:sha256.Size]...), t.ahead[1:]
	}
	return subtrees
}

// growAll adds leaves that are laid out as in a snapshot, and returns the last of them.
func (t *growth) growAll(leaves []byte) (last Leaf) {
	var subtrees []byte
	for digests := range slices.Chunk(leaves, leafBytes) {
		last = parseLeaf(digests)
		subtrees = t.grow(last, subtrees[:0])
	}
	return last
}

// fork returns a copy that stays as it is while t grows.
func (t growth) fork() growth {
	t.peaks, t.prefix, t.leaves = slices.Clone(t.peaks), slices.Clip(t.prefix), slices.Clip(t.leaves)
	return t
}
