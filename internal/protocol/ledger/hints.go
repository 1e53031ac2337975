package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The ledger only carries hints from a job's first attempt to its second (trace/hint.go). No rule of the game reads
// them: a checker has the same root with hints as without, and nobody signs one, so nobody is judged on one.
// They go to no worker before its grant, and that follows the first's commitment and the draw.

const (
	// MaxHints is how many a job keeps. They are the latest, since those have the longest pieces.
	MaxHints = 7
	// MaxHintsGiven covers a run that is a thousand times as long as expected.
	MaxHintsGiven = 32
)

// Hints returns those that a running attempt is to give or may use, or nil.
func (h Held) Hints() *pb.Hints {
	switch {
	case h.WantsHint():
		return &pb.Hints{Attempt: h.Id, Every: h.HintEvery}
	case usesHints(h.Attempt) && game.Granted(h.Attempt):
		return &pb.Hints{Attempt: h.Id, Given: h.Job.Hints}
	}
	return nil
}

// WantsHint reports whether an attempt may give one more.
func (h Held) WantsHint() bool {
	return h.HintEvery > 0 && h.Attempt.Hints < MaxHintsGiven && game.Granted(h.Attempt) && needsHints(h.Job)
}

// TakesHint reports whether a hint, which may be hostile, would be kept as an attempt's next.
func (h Held) TakesHint(hint *pb.Hint) bool {
	kept := h.Job.Hints
	return h.WantsHint() && trace.HintFits(h.Job.Spec, hint) && (len(kept) == 0 || hint.Step > kept[len(kept)-1].Step)
}

func usesHints(a *ledgerpb.Attempt) bool { return a.Hints > 0 && a.HintEvery == 0 }

// sideBySide returns how many slots an attempt may have run in.
func sideBySide(a *ledgerpb.Attempt) uint64 {
	if usesHints(a) {
		return uint64(a.Hints) + 1
	}
	return 1
}

// needsHints reports whether a job's second attempt is using its hints, or may yet.
func needsHints(job *ledgerpb.Job) bool {
	if len(job.Attempts) == 1 {
		return job.Result == nil && game.Held(job.Attempts[0])
	}
	return len(job.Attempts) > 1 && usesHints(job.Attempts[1]) && game.Granted(job.Attempts[1])
}

// grantHints follows the grant of a job's latest attempt.
func grantHints(h Held, c *ledgerpb.Grant) {
	switch job := h.Job; {
	case game.Trusted(h.Attempt) || program.KindOf(job.Spec) != program.Executable:
	case len(job.Attempts) == 1:
		h.HintEvery = c.HintEvery
	case len(job.Attempts) == 2 && game.Committed(job.Attempts[0]):
		h.Attempt.Hints = uint32(len(job.Hints))
	}
}

func (t *tx) addHint(c *ledgerpb.AddHint) {
	h, ok := t.running(c.Attempt)
	if !ok || !h.TakesHint(c.Hint) {
		return
	}
	t.useBlob(c.Hint.Chunks, t.batches[h.Job.Batch].Name)
	h.Job.Hints, h.Attempt.Hints = append(h.Job.Hints, c.Hint), h.Attempt.Hints+1
	t.reconsider(h.Job)
}

// dropHints lets go of those that a job has no use for.
func (t *tx) dropHints(job *ledgerpb.Job) {
	for len(job.Hints) > MaxHints || len(job.Hints) > 0 && !needsHints(job) {
		t.releaseBlob(job.Hints[0].Chunks)
		job.Hints = job.Hints[1:]
	}
}

// ReadHintBlobs returns the digests of the blobs that only hints use. Nothing needs those.
func ReadHintBlobs(r Reader) map[string]bool {
	uses, only := map[string]uint64{}, map[string]bool{}
	for k := range r.Scan(openJobs.key(), openJobs.key().end()) {
		for _, hint := range get[ledgerpb.Job](r, jobs.key().bytes(k[1:])).GetHints() {
			uses[string(hint.Chunks.GetSha256())]++
		}
	}
	for digest, byHints := range uses {
		if uint64(get[ledgerpb.BlobUse](r, blobs.key().bytes([]byte(digest))).GetUses()) == byHints {
			only[digest] = true
		}
	}
	return only
}
