package ledger

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Workers stage what a batch's jobs share only from these sizes. Below them, the messages would take longer than
// the download. A program may be larger, since its admission test has workers fetch it before any grant.
const leastStagedInputBytes, leastStagedProgramBytes = 1 << 20, 32 << 20

// share takes the batch's next job into account in its Shared.
func (b *Batch) share(spec *pb.Spec) {
	if b.Staged == 0 {
		b.Shared = proto.CloneOf(spec)
		b.Shared.Args, b.Shared.Variables = nil, nil
	}
	shared := b.Shared
	if shared == nil {
		return
	}
	blobs := map[string]bool{}
	for _, c := range content.InputBlobs(spec) {
		blobs[string(c.Sha256)] = true
	}
	if !blobs[string(shared.Input.GetSha256())] {
		shared.Input = nil
	}
	shared.Files = slices.DeleteFunc(shared.Files, func(m *pb.Mount) bool { return !blobs[string(m.Pack.GetSha256())] })
	small := content.Size(content.InputBlobs(shared)) < leastStagedInputBytes && shared.Bundle.GetSize() < leastStagedProgramBytes
	if small || !bytes.Equal(shared.Program, spec.Program) {
		b.Shared = nil
	}
}

// Shared returns what workers stage for a live batch, or nil.
func (l *Ledger) Shared(batch uint32) *pb.Spec {
	if b := l.batches[batch]; b != nil {
		return b.Shared
	}
	return nil
}

// NeedsStaging reports whether workers are to fetch what the batch's jobs share. The few runs of a recall fetch for themselves.
func (b *Batch) NeedsStaging() bool { return b != nil && b.Shared != nil && Running(b.Batch) }

// MayStage reports whether a worker may read what the jobs of running batches share. It need not
// have been admitted: the admission test would give it all the inputs of a job.
func (l *Ledger) MayStage(w *Worker) bool {
	return l.MayWork(w) && w.Owner != game.Referee && (w.Trusted || l.Party(w.Party()).Weight() > 0)
}

// Stages returns all that a worker may stage.
func (l *Ledger) Stages(w *Worker) (shared []*pb.Spec) {
	for _, b := range l.inOrder {
		if b.NeedsStaging() && l.MayStage(w) {
			shared = append(shared, b.Shared)
		}
	}
	return shared
}
