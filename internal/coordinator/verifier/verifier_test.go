package verifier

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// starts is a program whose start ends in the given way.
type starts struct {
	sandbox.Runner
	err error
}

func (s starts) Walk(context.Context, sandbox.Walk) (sandbox.Ending, error) {
	return sandbox.Ending{}, s.err
}

func TestAProcessThatFailsOnAnAnswerIsAnOutageOnlyIfItAlsoFailsWithoutIt(t *testing.T) {
	died := fmt.Errorf("%w: its process ended", program.ErrUnfit)
	for onItsOwn, want := range map[error]bool{nil: false, trace.ErrProgram: false, died: true} {
		b := New(nil, nil, nil, new(outage.Tracker), slog.New(slog.DiscardHandler))
		answer := nodeside.Answer{Task: &pb.Task{Spec: &pb.Spec{Program: []byte("ice"), Steps: 9}}}
		b.findCause(t.Context(), sitting{program: starts{err: onItsOwn}}, answer, died)
		if got := b.outages.Any(outage.Running([]byte("ice"))); got != want {
			t.Errorf("when a start gives %v, the outage is %t", onItsOwn, got)
		}
	}
}
