package nodeside

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// hearHints returns those of a report that the ledger would keep. Each is heard once, and nothing makes up for its loss.
func (d *Conversation) hearHints(l *ledger.Ledger, r *pb.Report) (heard []*ledgerpb.AddHint) {
	for _, hints := range r.Hints {
		h, ok := d.wanted(l, item{attempt: hints.Attempt})
		if !ok || len(hints.Given) != 1 || !game.TakesHint(h.Job, h.Attempt, hints.Given[0]) {
			continue
		}
		// The ledger counts only those that reach it, and a worker must not queue others without end.
		if hint, last := hints.Given[0], d.hinted[h.Id]; hint.Step > last.step && last.count < game.MaxHintsGiven {
			d.hinted[h.Id] = hinted{hint.Step, last.count + 1}
			chunks := &pb.Content{Sha256: hint.Chunks.Sha256, Size: hint.Chunks.Size, Inline: hint.Chunks.Inline} // and no unknown field
			kept := &pb.Hint{Step: hint.Step, State: hint.State, Chunks: chunks}
			if p := hint.Prefix; p != nil {
				kept.Prefix = &pb.Prefix{Outline: p.Outline, Signature: p.Signature}
			}
			heard = append(heard, &ledgerpb.AddHint{Attempt: h.Id, Hint: kept})
		}
	}
	return heard
}

// hinted is what has been heard of one attempt's hints: the step of the latest, and their number.
type hinted struct {
	step  uint64
	count int
}
