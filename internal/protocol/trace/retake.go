package trace

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A machine that has flipped a bit in an executable gets another mark when it takes that step again. It says so in
// its answer, which is then a retake: one machine's signed word for two results of one step. That convicts it
// with no state and no referee's run. So the worker must be sure that the step can have only one result:
//
//  1. It starts the stretch in the state whose digest is under its root, and all the marks before the step come again.
//  2. A checking translation takes it from there through the step, and meets nothing that may have two results.
//     Marks alone would not do, since a hostile program can hide a random draw from them.
//  3. That run and the usual one come to the same digests, before the step and after it.
//  4. Neither the step as it is now, nor as it was, is a failure. A machine that is short of something, or has been told to stop, fails too.
//
// If 1 fails, or 2 or 3 does before the step, the worker gives no answer. If only the step itself is in doubt, it
// opens the state before it, and the referee decides. See journal/retake.md.

// checkOwnStep is for the step that the instance has just taken, and that has not come out as it was committed. start is the state
// before its stretch, and nil in the first. before is the one before the step. It returns the fingerprint to sign as a retake, if any.
func (p *replay) checkOwnStep(prog program.Program, job Job, start, before []byte) (retaken []byte, err error) {
	usual, s := p.instance, p.instance.at
	retaken = p.AppendFingerprint(nil, usual.Fingerprint())
	digest, err := usual.Digest()
	if committed, _ := p.marks.Of(s); err != nil || usual.Err() != nil || p.endedBy(s) && p.end.Failed || bytes.Equal(retaken, committed) {
		retaken = nil
	}
	hasLeadUp := s > max(p.marks.states.First, 1)
	if !hasLeadUp && retaken == nil {
		return nil, nil
	}
	usual.Close() // it takes no more steps, and a worker may have memory for only one
	job.Checking = true
	checked, err := Start(prog, job)
	if err != nil {
		return nil, err
	}
	defer checked.Close()
	if start != nil {
		err = checked.Restore(p.marks.states.First-1, start)
	}
	for err == nil && checked.at+1 < s {
		err = errors.Join(checked.Step(), p.tick.ctx.Err())
	}
	if err == nil && hasLeadUp {
		var state []byte
		if state, err = checked.Save(false); err == nil && !bytes.Equal(state, before) {
			err = errCannotReproduce
		}
	}
	if err != nil || retaken == nil || s > 0 && checked.Step() != nil {
		return nil, err
	}
	fingerprint := p.AppendFingerprint(nil, checked.Fingerprint())
	if again, err := checked.Digest(); err != nil || job.Chunks.Err() != nil || again != digest || !bytes.Equal(fingerprint, retaken) {
		return nil, nil
	}
	return retaken, nil
}

// retaken returns the statement's retake, if it has one that contradicts its mark. A step function has none, since it may drift or keep hidden state.
func (c *checker) retaken() []byte {
	if !c.shape.chunked || c.shape.kind != pb.QuestionKind_QUESTION_KIND_STEP {
		return nil
	}
	committed, _ := c.Marks.Of(c.shape.about.First)
	if retaken := c.statement.Retaken; len(retaken) == len(committed) && !bytes.Equal(retaken, committed) {
		return retaken
	}
	return nil
}

// IsRetake reports whether an answer fits its root, and is a retake. It takes no blob to see that.
func IsRetake(spec *pb.Spec, ask *pb.Ask, answer *pb.Answer) bool {
	var states [][]byte
	for _, state := range answer.GetStates() {
		if !content.Valid(state) || content.IsBlob(state) {
			return false
		}
		states = append(states, state.Inline)
	}
	disclosed, err := Check(spec, ask, answer, states)
	return err == nil && disclosed.Retaken != nil && !answer.Unavailable
}

// IsSelfChecked reports whether an honest answer about an executable's step needs no more search for a flaw of the program.
// Its digest has then come again on a fresh instance, or is that of a failure, which did so before the commitment.
func IsSelfChecked(answer *pb.Answer) bool {
	var statement pb.Statement
	return proto.Unmarshal(answer.Statement, &statement) == nil && len(statement.Digests) > 0 && len(answer.States) > 0
}
