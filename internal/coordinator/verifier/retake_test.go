package verifier

import (
	"context"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARetakeDoesNotWaitForTheHearingOfALargeState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 20), 100, 20)
		spec.Bundle.MemoryBytes, spec.Bundle.PeakBytes = 6<<30, 4<<30
		spec.Program, _ = builtin.ByName("ocean") // any that this node has will do, since it is not to be run
		job, traceFile := ledgertest.JobOf(&pb.Task{Attempt: 1, Spec: spec}), new(trace.MemoryFile)
		flipper := ledgertest.Player{Kind: ledgertest.Flip, Step: 19}.Prover(func(uint64, ledgertest.Deed) {})
		root, err := flipper.Run(t.Context(), job, traceFile, nil)
		if err != nil {
			t.Fatal(err)
		}
		ask := &pb.Ask{Attempt: 1, Root: root, Question: &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_STEP, FirstState: 19, LastState: 19}}
		answer, _, err := flipper.Reply(t.Context(), job, ask, traceFile)
		if err != nil {
			t.Fatal(err)
		}

		b := New(sandbox.New(sandbox.Config{}, trace.Honest), storedBlobs{}, nil, new(outage.Tracker), slog.New(slog.DiscardHandler))
		b.lines = newLines(8, 8<<30)
		leave, err := b.lines.toJudge("another party", memoryBytes(spec))(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		defer leave()
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		f, err := b.Judge(ctx, nodeside.Answer{Answer: answer, Task: job.Task, Ask: ask}, identity.Peer{}, "faulty")
		if r := f.GetRuling(); err != nil || r.GetKind() != pb.VerdictKind_VERDICT_KIND_RETAKE || r.Step != 19 || r.Evidence == nil {
			t.Errorf("it gives %v, %v", f, err)
		}

		spec.Bundle.PeakBytes = 100 << 20
		if f, err := b.Judge(ctx, nodeside.Answer{Answer: answer, Task: job.Task, Ask: ask}, identity.Peer{}, "faulty"); ctx.Err() == nil {
			t.Errorf("a small state does not wait for its search: %v, %v", f, err)
		}
	})
}
