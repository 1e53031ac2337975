package referee

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// hearWithChunks hears an answer about a job whose states name chunks.
//
// The states are under the root, and name their chunks by digest, so it does not
// matter who supplies a chunk. If one is missing, the answer is as good as silence:
// it is no ground for blame, for refuting a root, or for accepting an output.
func (h *hearing) hearWithChunks(ctx context.Context) (*pb.Finding, error) {
	disk := h.Job.Disk
	given, err := pack.Open(disk, h.Answer.Chunks)
	if err != nil {
		return nil, fmt.Errorf("%w: the answer's chunks: %w", program.ErrUnfit, err)
	}
	top := h.rebuilt
	if top == nil {
		top = h.Job.Scratch()
	}
	if h.Job, err = h.Job.WithChunks(top, given); err != nil {
		return nil, err
	}
	all := h.Job.Chunks
	used := &pack.Notebook{From: all}
	if h.Accused != nil && !h.onEvidenceAlone() {
		unnoted := *h // evidence needs none of the chunks of the steps after the wrong one
		h.ofWitness = &unnoted
	}
	if h.Ask.Question.Kind == step || h.Accused != nil {
		h.Job.Chunks, h.Job.NotesChunks = pack.NewStack(h.Job.Scratch(), used), true
	}

	f, _, err := h.hear(ctx)
	switch trouble := cmp.Or(h.Job.Chunks.Err(), all.Err()); {
	case errors.Is(trouble, chunk.ErrMissing), errors.Is(trouble, pack.ErrFull):
		return &pb.Finding{Unavailable: true}, nil
	case trouble != nil:
		return nil, fmt.Errorf("%w: %w", program.ErrUnfit, trouble)
	case err != nil:
		return nil, err
	}
	if e := f.Ruling.GetEvidence(); e != nil && !h.Rebuilds {
		if e.Chunks, err = used.Pack(disk, h.Answer.Chunks); err != nil {
			return nil, fmt.Errorf("%w: %w", program.ErrUnfit, err)
		}
	}
	return f, nil
}

// withoutPacks drops the bytes of the small packs that an answer and its task carry.
// Signatures cover only their digests, and evidence has its own chunks.
func withoutPacks(task *pb.Task, answer *pb.Answer) (*pb.Task, *pb.Answer) {
	task, answer = proto.CloneOf(task), proto.CloneOf(answer)
	for _, m := range task.Spec.Files {
		if m.Pack != nil { // evidence may have any task
			m.Pack.Inline = nil
		}
	}
	for _, c := range []*pb.Content{answer.Chunks, answer.Output} {
		if c != nil {
			c.Inline = nil
		}
	}
	return task, answer
}

// onItsOwnChunks returns the task and the answer of some evidence, changed so that
// examining them takes no pack but those that the evidence has.
func onItsOwnChunks(e *pb.Evidence) (*pb.Task, *pb.Answer) {
	task, answer := proto.CloneOf(e.Task), proto.CloneOf(e.Answer)
	if e.Carries == pb.Carries_CARRIES_UNSPECIFIED {
		for _, m := range task.GetSpec().GetFiles() {
			m.Pack = new(pb.Content)
		}
		if b := task.GetSpec().GetBundle(); b != nil {
			b.Software = nil
		}
	}
	if leg := task.GetSpec().GetLeg(); leg.GetStart() != nil && program.KindOf(task.Spec) == program.Executable {
		leg.Start = new(pb.Content)
	}
	answer.Chunks, answer.Output = e.Chunks, nil
	return task, answer
}
