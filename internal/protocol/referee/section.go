package referee

import (
	"context"
	"errors"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Section returns the question that settles which of two traces is wrong when only
// one of their workers answers. They must be the same before these states, which
// are one of [trace.Layout.Sections].
//
// The worker opens the state before the section, on which both traces stand. The
// referee runs the section from there, and the finding's summary is its hash.
func Section(states trace.Span) *pb.Question { return question(section, states) }

func (h *hearing) hashSection(ctx context.Context, states trace.Span) (*pb.Finding, error) {
	hash, err := h.rerunSection(ctx, states)
	if err != nil {
		return nil, err
	}
	if hash != h.disclosed.Parts[0] {
		// No worker's run confirms this hash, so run again to make sure that the referee's own machine made no
		// error.
		if again, err := h.rerunSection(ctx, states); err != nil || again != hash {
			return nil, errors.Join(errors.New("the referee cannot repeat its own run"), err)
		}
	}
	return &pb.Finding{Summary: hash[:]}, nil
}

func (h *hearing) rerunSection(ctx context.Context, states trace.Span) (trace.Hash, error) {
	m, err := h.startBefore(states.First)
	if err != nil {
		return trace.Hash{}, err
	}
	defer m.Close()
	return h.disclosed.Layout.RerunSection(ctx, m, states)
}
