package referee

import (
	"context"
	"errors"

	"github.com/twinstep/twinstep/internal/protocol/program"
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
	repeat := func(h *hearing) (bool, error) {
		again, err := h.rerunSection(ctx, states)
		return again == hash, err
	}
	unsure, err := h.check(repeat)
	if err != nil {
		return nil, err
	}
	if hash != h.disclosed.Parts[0] {
		// No worker's run confirms this hash, so run again to make sure that the referee's own machine made no
		// error.
		if same, err := repeat(h); err == nil && !same && unsure != "" {
			return &pb.Finding{Unavailable: true, Failure: unsure, Unsure: unsure}, nil
		} else if err != nil || !same {
			return nil, errors.Join(errCannotRepeat, err)
		}
	}
	return &pb.Finding{Summary: hash[:], Unsure: unsure}, nil
}

var errCannotRepeat = errors.New("the referee cannot repeat its own run")

// check returns why some steps of an executable, which are about to refute a root, may have more than one right result.
// repeat takes them again, and reports whether they came out as before.
//
// Any number of runs can agree by chance, if a submitter has hidden a random draw. So this one is in a checking
// translation. If that passes, every honest machine takes the steps alike, since an executable's state is all that it has.
// If not, they refute the root all the same, or a liar would be safe wherever the check stops.
func (h *hearing) check(repeat func(*hearing) (same bool, err error)) (unsure string, err error) {
	if program.KindOf(h.Job.Task.Spec) == program.StepFunction {
		return "", nil
	}
	checking := *h
	checking.Job.Checking = true
	switch same, err := repeat(&checking); {
	case errors.Is(err, program.ErrUnfit):
		return "", err
	case err != nil:
		return brief(err.Error()), nil
	case !same:
		return "the program gave another result when it was checked", nil
	}
	return "", nil
}

func (h *hearing) rerunSection(ctx context.Context, states trace.Span) (trace.Hash, error) {
	m, err := h.startBefore(states.First)
	if err != nil {
		return trace.Hash{}, err
	}
	defer m.Close()
	return h.disclosed.Layout.RerunSection(ctx, m, states)
}
