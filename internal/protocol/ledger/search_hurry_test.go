package ledger_test

import (
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The ledger cannot tell a true hint from a false one, so the search needs only one. Package referee tests that no hint changes a root.
var hintChunks = content.Of(make([]byte, content.MaxInlineBytes+1))

func hintAt(spec *pb.Spec, step uint64) *pb.Hint {
	return &pb.Hint{Step: step, State: make([]byte, spec.StateBytes), Chunks: hintChunks}
}

func (s *search) hintings(p *position, a *ledgerpb.Attempt) []move {
	if !s.hints || !game.Granted(a) || a.HintEvery == 0 || a.Hints > 0 || len(p.job.Attempts) > 1 || p.job.Result != nil {
		return nil
	}
	return []move{{fmt.Sprintf("#%d gives a hint", a.Id), func(p *position) { p.do(&ledgerpb.AddHint{Attempt: a.Id, Hint: hintAt(p.job.Spec, 3)}) }, a}}
}

// endsWith reports whether a root would have the job accepted at once, because it was delivered early. There is then
// no moment between the two in which the operator could stop a finisher.
func (p *position) endsWith(c *ledgerpb.Commit) bool {
	next := p.copy()
	next.do(c)
	return !game.Agreed(p.job) && game.Agreed(next.job)
}

// checkHurry requires that hints and early deliveries reach nobody too soon, and leave nothing behind.
func (s *search) checkHurry(p *position) {
	if named := ledger.ReadBlob(p.store, hintChunks.Sha256) != nil; named != (len(p.job.Hints) > 0) || named && !p.open() {
		s.fail(p, "the chunks of a hint are not kept for just as long as the hint")
	}
	replay := func(a *ledgerpb.Attempt) bool { return game.Trusted(a) && a.Finishes == 0 }
	for i, a := range p.job.Attempts {
		given := ledger.Held{Attempt: a, Job: p.job}.Hints().GetGiven()
		switch {
		case len(given) > 0 && (i != 1 || game.Trusted(a) || !game.Committed(p.job.Attempts[0]) || len(p.draws) == 0):
			s.fail(p, "attempt %d has hints, and is not the drawn check of a root", a.Id)
		case a.HintEvery > 0 && i > 0:
			s.fail(p, "attempt %d gives hints, and is not the first", a.Id)
		case s.cuts > 0: // its early delivery lasts until the spans have ended
		case (a.Delivered != nil || a.Purpose == game.DeliveringEarly) && (p.job.Result != nil || ledger.Commitments(p.job) != 1 || !game.Stands(p.job, a) || slices.ContainsFunc(p.job.Attempts, replay)):
			s.fail(p, "the early delivery of attempt %d has outlived the check", a.Id)
		case a.Purpose == game.DeliveringEarly && !slices.ContainsFunc(p.job.Attempts, func(b *ledgerpb.Attempt) bool { return game.Granted(b) || b.Opened != nil }):
			s.fail(p, "attempt %d is kept from opening a state", a.Id)
		}
	}
}
