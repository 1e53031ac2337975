package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Hints returns those that a running attempt is to give or may use, or nil.
func (h Held) Hints() *pb.Hints {
	switch {
	case game.WantsHint(h.Job, h.Attempt):
		return &pb.Hints{Attempt: h.Id, Every: h.HintEvery, Cuts: h.Cuts}
	case game.UsesHints(h.Attempt) && game.Granted(h.Attempt):
		return &pb.Hints{Attempt: h.Id, Given: h.Job.Hints}
	}
	return nil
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
