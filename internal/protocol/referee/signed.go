package referee

import (
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// If the state before a step is large, both sides sign their answers before any of it moves ([Receive]). Once they
// have signed the same state, one copy is fetched ([Part]), and both answers are judged on that ([Examiner.OnChunks]).

// Part returns the question for one part of the blob that an answer about step s has named. With no part, it has the step judged.
func Part(s uint64, part *pb.Content) *pb.Question {
	return &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_PART, FirstState: s, LastState: s, Part: part}
}

// Defers reports whether an answer is for [Receive].
func Defers(q *pb.Question, a *pb.Answer) bool {
	return !a.GetUnavailable() && trace.Deferred(q, a) != nil
}

// SameState reports whether both sides have started a step from the same state.
func SameState(q *pb.Question, left, right *pb.Finding) bool {
	return q.GetKind() == step && len(left.GetSummary()) > 0 && slices.Equal(left.GetSummary(), right.GetSummary())
}

var errNotSupplied = errors.New("it has not been supplied yet")

// Receive is [Examine] for an answer whose blob is yet to come. It needs no program, input or disk. Unless the answer is a
// bad proof, the finding holds it, and says which state it starts from. Nothing about it can make its examination an error later.
func Receive(c Case) (*pb.Finding, error) {
	blob := trace.Deferred(c.Ask.GetQuestion(), c.Answer)
	if blob == nil || len(c.Answer.States) != 1 || !content.Valid(blob) || !trace.PartsFit(blob, c.Answer.Parts) {
		return nil, errors.New("the answer does not name one state and its parts")
	}
	signed := &pb.Evidence{Ask: c.Ask, Answer: c.Answer, WorkerCertificate: c.Certificate}
	c.Answer, c.Load = withoutParts(c.Answer), func(*pb.Content) ([]byte, error) { return nil, errNotSupplied }
	states, err := c.loadStates()
	switch {
	case errors.Is(err, errNotSupplied) && program.KindOf(c.Job.Task.Spec) == program.StepFunction:
		// Evidence of a bad proof has the state, so even that is found only later.
		return &pb.Finding{Summary: binary.BigEndian.AppendUint64(slices.Clone(blob.Sha256), blob.Size), Signed: signed}, nil
	case err != nil:
		return nil, err
	}
	disclosed, err := c.disclose(states)
	switch s := c.Ask.Question.FirstState; {
	case errors.Is(err, trace.ErrBadProof):
		return &pb.Finding{Ruling: &pb.Ruling{Kind: pb.VerdictKind_VERDICT_KIND_BAD_PROOF, Step: s, Evidence: c.evidence()}}, nil
	case err != nil:
		return &pb.Finding{Unavailable: true}, nil
	case disclosed.Retaken != nil:
		return nil, errors.New("a retake needs no state, and names none")
	default:
		before := disclosed.Digests[s-1]
		return &pb.Finding{Summary: before[:], Signed: signed}, nil
	}
}

func withoutParts(a *pb.Answer) *pb.Answer {
	a = proto.CloneOf(a)
	a.Parts = nil
	return a
}

// OnChunks returns an examiner that takes this pack in place of the one that an answer names. A state names its chunks
// by digest, so it does not matter who has supplied them. Any evidence has the answer as it was signed.
func (examine Examiner) OnChunks(chunks *pb.Content) Examiner {
	return func(ctx context.Context, c Case) (*pb.Finding, []byte, error) {
		signed := withoutParts(c.Answer)
		c.Answer = proto.CloneOf(signed)
		c.Answer.Chunks = chunks
		f, output, err := examine(ctx, c)
		if e := f.GetRuling().GetEvidence(); e != nil && e.Commitment == nil { // which would be about another attempt
			_, e.Answer = withoutPacks(c.Job.Task, signed)
		}
		return f, output, err
	}
}
