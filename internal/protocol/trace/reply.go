package trace

import (
	"context"
	"errors"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (h honest) Reply(ctx context.Context, job Job, ask *pb.Ask, traceFile File) (*pb.Answer, [][]byte, error) {
	answer := &pb.Answer{Attempt: ask.GetAttempt(), Serial: ask.GetSerial()}
	states, err := h.compose(ctx, job, ask.GetQuestion(), traceFile, answer)
	if err == nil && ask.Question.Kind == pb.QuestionKind_QUESTION_KIND_STATE {
		err = CheckSnapshot(job.Task.Spec, ask.Question, job.Disk, answer.Chunks)
	} else if err == nil {
		if _, err = Check(job.Task.Spec, ask, answer, states); errors.Is(err, ErrBadProof) && len(states) > 0 {
			err = errCannotReproduce
		}
	}
	switch {
	case ctx.Err() != nil:
		return nil, nil, ctx.Err()
	case err != nil:
		// Having no answer costs a little suspicion. A wrong one would be a fault.
		none := &pb.Answer{Attempt: answer.Attempt, Serial: answer.Serial, Unavailable: true}
		// If that is the program's doing, every other run will meet it too. A trusted replay decides.
		if errors.Is(err, errCannotReproduce) || errors.Is(err, ErrProgram) {
			none.Excuse = strings.ToValidUTF8(err.Error(), "?")
		}
		return none, nil, nil
	}
	return answer, states, nil
}

// compose fills in the answer from the trace file, and returns the states it opens.
func (h honest) compose(ctx context.Context, job Job, q *pb.Question, traceFile File, answer *pb.Answer) (states [][]byte, err error) {
	sh, err := shapeOf(job.Task.GetSpec(), q)
	if err != nil {
		return nil, err
	}
	r, err := newReader(sh.Layout, traceFile)
	if err != nil {
		return nil, err
	}
	switch {
	case sh.kind == pb.QuestionKind_QUESTION_KIND_STATE:
		answer.Chunks, err = h.open(ctx, job, q, r)
		return nil, err
	case sh.marks && r.inherits(sh.about.First):
		return nil, errors.New("another machine took those steps")
	}
	var statement pb.Statement
	p := &replay{reader: r, tick: ticker{ctx: ctx}, leaves: map[uint64]Leaf{}}
	fold(sh.tree(), sh.opens, func(subtree Span) Hash {
		if !sh.opens(subtree) {
			hash := r.hash(subtree)
			statement.Hashes = append(statement.Hashes, hash[:])
			return hash
		}
		marks, leaf := r.stretch(subtree.First)
		p.leaves[subtree.First] = leaf
		statement.Leaves = append(statement.Leaves, &pb.Leaf{MarksDigest: leaf.Marks[:], LastDigest: leaf.Last[:]})
		if sh.marks && subtree.First == sh.stretch() {
			p.marks, statement.Marks = marks, marks.data
		}
		return leaf.hash()
	})

	if len(sh.opened) > 0 || sh.wantsDigests() {
		if job, err = r.forReplay(job); err != nil {
			return nil, err
		}
		if states, statement.Digests, err = p.rebuild(h.program, job, sh); err != nil {
			return nil, err
		}
	}
	if statement.Retaken = p.retaken; sh.chunked && len(states) > 0 && p.retaken == nil {
		var repeats func(*Machine) error
		if sh.kind == pb.QuestionKind_QUESTION_KIND_STEP && !p.unrepeated {
			repeats = func(m *Machine) error { return p.isAt(m, Hash(statement.Digests[0])) }
		}
		if err := h.addPacks(ctx, job, q, sh, r, states, answer, repeats); err != nil {
			return nil, err
		}
	}
	for _, state := range states {
		answer.States = append(answer.States, content.Of(state))
	}
	answer.Statement, err = proto.Marshal(&statement)
	return states, errors.Join(err, r.err)
}
