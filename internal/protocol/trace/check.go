package trace

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ErrBadProof marks an answer that does not fit its root. Signing one is a fault.
var ErrBadProof = errors.New("the answer does not fit the root")

// MaxStatementBytes is more than any honest statement takes.
const MaxStatementBytes = 64 << 10

// A Disclosure is what an answer shows of a trace.
type Disclosure struct {
	Layout Layout
	// The hashes of the [Layout.Parts] that a split question asked for, or that of
	// the one section that was asked about.
	Parts []Hash
	// The opened leaves.
	Leaves map[Span]Leaf
	// Those of the question's stretch, if it calls for them.
	Marks Marks
	// The opened states.
	States map[uint64][]byte
	// The digests of states, as far as the answer gives them. The last of each
	// stretch is under the root. The others are only the worker's signed word.
	Digests map[uint64]Hash
	// Retaken is the fingerprint of the question's step, if the worker admits that it now gets another than its mark (retake.go).
	Retaken []byte

	tree     Span
	subtrees map[Span]Hash // the hashes that the answer gave, and those of its leaves
}

// Check checks an answer against the root in ask. The caller has made sure that
// states are the bytes that answer.States names. Its errors wrap
// [ErrBadQuestion] or [ErrBadProof].
func Check(spec *pb.Spec, ask *pb.Ask, answer *pb.Answer, states [][]byte) (*Disclosure, error) {
	sh, err := shapeOf(spec, ask.GetQuestion())
	if err != nil || sh.kind == pb.QuestionKind_QUESTION_KIND_STATE { // which is for [CheckSnapshot]
		return nil, ErrBadQuestion
	}
	c := checker{shape: sh, Disclosure: Disclosure{
		Layout: sh.Layout, Leaves: map[Span]Leaf{}, States: map[uint64][]byte{}, Digests: map[uint64]Hash{},
		tree: sh.tree(), subtrees: map[Span]Hash{},
	}}
	var flaw string
	switch {
	case proto.Unmarshal(answer.GetStatement(), &c.statement) != nil:
		flaw = "its statement cannot be read"
	case !c.treeGives(ask.GetRoot()):
		flaw = "its hashes do not give the root"
	case !c.marksFit():
		flaw = "its marks are not those of the leaf"
	case !c.digestsFit():
		flaw = "its digests are not those that were asked for"
	case !c.statesFit(answer.GetStates(), states):
		flaw = "what it hands over is not the state that was asked for"
	default:
		c.Retaken = c.retaken()
		return &c.Disclosure, nil
	}
	return nil, fmt.Errorf("%w: %s", ErrBadProof, flaw)
}

// A checker fills in a disclosure as it checks each part of a statement.
type checker struct {
	shape     *shape
	statement pb.Statement
	Disclosure
}

func (c *checker) treeGives(root []byte) bool {
	hashes, leaves, wellFormed := c.statement.Hashes, c.statement.Leaves, true
	asHash := func(b []byte) (h Hash) {
		wellFormed = wellFormed && len(b) == len(h)
		copy(h[:], b)
		return h
	}
	got := fold(c.shape.tree(), c.shape.opens, func(subtree Span) Hash {
		if c.shape.opens(subtree) {
			next, states := pop(&leaves), c.shape.statesOf(subtree)
			leaf := Leaf{asHash(next.GetMarksDigest()), asHash(next.GetLastDigest())}
			c.Leaves[states], c.Digests[states.Last] = leaf, leaf.Last
			c.subtrees[subtree] = leaf.hash()
			return c.subtrees[subtree]
		}
		h := asHash(pop(&hashes))
		c.subtrees[subtree] = h
		if slices.Contains(c.shape.parts, subtree) {
			c.Parts = append(c.Parts, h)
		}
		return h
	})
	return wellFormed && len(hashes)+len(leaves) == 0 && bytes.Equal(got[:], root)
}

// pop removes and returns the first item, or the zero value if there is none.
func pop[T any](items *[]T) (first T) {
	if len(*items) > 0 {
		first, *items = (*items)[0], (*items)[1:]
	}
	return first
}

func (c *checker) marksFit() (ok bool) {
	data := c.statement.Marks
	if !c.shape.marks {
		return len(data) == 0
	}
	c.Marks, ok = c.shape.parseMarks(c.shape.stretch(), data)
	return ok && sha256.Sum256(data) == c.Leaves[c.Marks.states].Marks
}

func (c *checker) digestsFit() bool {
	digests := c.statement.Digests
	if len(digests) == 0 {
		// A worker whose run had a bit flip cannot give the digest of the spoiled state, since it cannot compute
		// that state again.
		return c.shape.kind != pb.QuestionKind_QUESTION_KIND_DIGESTS
	}
	if !c.shape.wantsDigests() || uint64(len(digests)) != c.shape.about.Len() {
		return false
	}
	for i, digest := range digests {
		if !c.learnDigest(c.shape.about.First+uint64(i), digest) {
			return false
		}
	}
	return true
}

// learnDigest notes the digest of state s, unless the answer has given another.
func (c *checker) learnDigest(s uint64, digest []byte) bool {
	if known, ok := c.Digests[s]; len(digest) != len(known) || ok && known != Hash(digest) {
		return false
	}
	c.Digests[s] = Hash(digest)
	return true
}

func (c *checker) statesFit(names []*pb.Content, states [][]byte) bool {
	if len(names) != len(c.shape.opened) || len(states) != len(names) {
		return false
	}
	for i, s := range c.shape.opened {
		_, ended := c.shape.ParseEnd(states[i])
		if !ended && uint64(len(states[i])) != c.shape.stateBytes || !c.learnDigest(s, names[i].GetSha256()) {
			return false
		}
		if last := c.tree.Last; c.shape.toExit && !c.shape.mayHold(s, states[i], c.subtrees[Span{last, last}]) {
			return false
		}
		// Only a running program can take the fingerprint of a state that names chunks.
		if !c.shape.chunked && c.shape.marks && c.Marks.states.contains(Span{s, s}) {
			if fingerprint, _ := c.Marks.Of(s); !bytes.Equal(fingerprint, c.shape.AppendFingerprint(nil, c.shape.fingerprintOf(s, states[i]))) {
				return false
			}
		}
		c.States[s] = states[i]
	}
	return true
}
