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

// A Disclosure is what an answer has proved about a trace.
type Disclosure struct {
	// The hashes of the [Parts] that a split question asked for.
	Parts []Hash
	// The opened leaves, by state.
	Leaves map[uint64]*pb.Leaf
	// Where each opened state is in the answer's States.
	States map[uint64]int
}

// Check checks an answer and the bytes of its states against the root in ask.
// Its errors wrap [ErrBadQuestion] or [ErrBadProof].
func Check(spec *pb.Spec, ask *pb.Ask, answer *pb.Answer, states [][]byte) (*Disclosure, error) {
	sh, err := shapeOf(spec, ask.GetQuestion())
	if err != nil {
		return nil, err
	}
	var statement pb.Statement
	if err := proto.Unmarshal(answer.GetStatement(), &statement); err != nil {
		return nil, fmt.Errorf("%w: its statement cannot be read", ErrBadProof)
	}

	d := &Disclosure{Leaves: map[uint64]*pb.Leaf{}, States: map[uint64]int{}}
	hashes, leaves, wellFormed := statement.Hashes, statement.Leaves, true
	root := fold(sh.tree, sh.opens, func(node Span) Hash {
		if sh.opens(node) {
			leaf := pop(&leaves)
			wellFormed = wellFormed && len(leaf.GetDigest()) == sha256.Size && len(leaf.GetSums()) <= MaxSumsBytes
			d.Leaves[node.First] = leaf
			return leafHash(slices.Concat(leaf.GetDigest(), leaf.GetSums()))
		}
		var h Hash
		next := pop(&hashes)
		wellFormed = wellFormed && len(next) == len(h)
		if copy(h[:], next); slices.Contains(sh.parts, node) {
			d.Parts = append(d.Parts, h)
		}
		return h
	})
	if !wellFormed || len(hashes)+len(leaves) > 0 || len(states) != len(sh.states) {
		return nil, fmt.Errorf("%w: it is not in the shape that the question calls for", ErrBadProof)
	}
	if !bytes.Equal(root[:], ask.GetRoot()) {
		return nil, fmt.Errorf("%w: its hashes give another", ErrBadProof)
	}
	for i, s := range sh.states {
		if uint64(len(states[i])) != spec.StateBytes || Digest(s, states[i]) != Hash(d.Leaves[s].Digest) {
			return nil, fmt.Errorf("%w: what it hands over is not state %d", ErrBadProof, s)
		}
		d.States[s] = i
	}
	return d, nil
}

// pop removes and returns the first item, or the zero value if there is none.
func pop[T any](items *[]T) (first T) {
	if len(*items) > 0 {
		first, *items = (*items)[0], (*items)[1:]
	}
	return first
}
