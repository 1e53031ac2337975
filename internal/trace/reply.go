package trace

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"math/bits"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (h honest) Reply(ctx context.Context, job Job, ask *pb.Ask, tape Tape) (*pb.Answer, [][]byte, error) {
	answer := &pb.Answer{Attempt: ask.GetAttempt(), Serial: ask.GetSerial()}
	states, err := h.compose(ctx, job, ask.GetQuestion(), tape, answer)
	if err == nil {
		_, err = Check(job.Task.Spec, ask, answer, states)
	}
	switch {
	case ctx.Err() != nil:
		return nil, nil, ctx.Err()
	case err != nil:
		// Having no answer costs a little suspicion. A wrong one would be a fault.
		return &pb.Answer{Attempt: answer.Attempt, Serial: answer.Serial, Unavailable: true}, nil, nil
	}
	return answer, states, nil
}

// compose fills in the answer from the tape, and returns the states it opens.
func (h honest) compose(ctx context.Context, job Job, q *pb.Question, tape Tape, answer *pb.Answer) (states [][]byte, err error) {
	sh, err := shapeOf(job.Task.GetSpec(), q)
	if err != nil {
		return nil, err
	}
	r, err := newReader(job.Task.Spec, tape)
	if err != nil {
		return nil, err
	}
	var statement pb.Statement
	fold(sh.tree, sh.opens, func(node Span) Hash {
		hash := r.hash(node)
		if sh.opens(node) {
			leaf := r.leaves(node)
			statement.Leaves = append(statement.Leaves, &pb.Leaf{Digest: leaf[:sha256.Size], Sums: leaf[sha256.Size:]})
		} else {
			statement.Hashes = append(statement.Hashes, hash[:])
		}
		return hash
	})
	for _, s := range sh.states {
		state, err := h.rebuild(ctx, job, r, s)
		if err != nil {
			return nil, err
		}
		states = append(states, state)
		answer.States = append(answer.States, content.Of(state))
	}
	answer.Statement, err = proto.Marshal(&statement)
	return states, errors.Join(err, r.err)
}

// rebuild computes a state from the last checkpoint before it. It steps with
// the sums on the tape, so it does not need to add in the same order again.
func (h honest) rebuild(ctx context.Context, job Job, r *reader, target uint64) ([]byte, error) {
	m, err := Start(h.program, job)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	var s uint64
	if n := r.checkpointsBefore((target + 1) / StretchStates); n > 0 {
		stretch := r.first + (n-1)*r.every
		r.readInto(m.State(), r.checkpointAt(stretch))
		s = r.states(stretch).Last
	}
	pace := pacer{ctx: ctx}
	for s < target && r.err == nil {
		leaves := r.leaves(Span{s + 1, min(r.states((s+1)/StretchStates).Last, target)})
		for ; len(leaves) > 0; leaves = leaves[r.leafBytes:] {
			s++
			if err := pace.before(s); err != nil {
				return nil, err
			}
			if _, err := m.StepWith(leaves[sha256.Size:r.leafBytes]); err != nil {
				return nil, err
			}
		}
	}
	return bytes.Clone(m.State()), r.err
}

// A reader reads a tape. After a failure it returns zeros, and keeps the error.
type reader struct {
	layout
	tape Tape
	err  error
}

func newReader(spec *pb.Spec, tape Tape) (*reader, error) {
	r := &reader{tape: tape}
	var header [tapeHeaderBytes]byte
	r.readInto(header[:], 0)
	r.layout = newLayout(spec, int(header[0]))
	return r, r.err
}

func (r *reader) readInto(p []byte, offset int64) {
	if r.err != nil {
		return
	}
	if n, err := r.tape.ReadAt(p, offset); n < len(p) {
		r.err = err
	}
}

// leaves returns leaves of one stretch, end to end.
func (r *reader) leaves(s Span) []byte {
	leaves := make([]byte, s.Len()*r.leafBytes)
	r.readInto(leaves, r.stretchAt(s.First/StretchStates)+int64(s.First%StretchStates*r.leafBytes))
	return leaves
}

// hash returns the hash of a node of the tree.
func (r *reader) hash(node Span) (h Hash) {
	stretches := Span{node.First / StretchStates, node.Last / StretchStates}
	switch {
	case stretches.Len() == 1:
		return subtreeHash(r.leaves(node), r.leafBytes)
	case bits.OnesCount64(stretches.Len()) == 1:
		r.readInto(h[:], r.nodeAt(stretches.Last, bits.TrailingZeros64(stretches.Len())))
		return h
	}
	left, right := node.halves()
	return nodeHash(r.hash(left), r.hash(right))
}
