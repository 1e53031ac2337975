// Package verifier is where a node runs a lab's programs as the referee.
//
// It judges workers' answers ([Verifier.Judge]), and sets the admission tests that a
// worker must pass before its runs of a program count (admission.go). Both first
// wait for room (lines.go), which bounds the memory and the cores that a fleet can
// make a node use.
package verifier

import (
	"context"
	"encoding/hex"
	"errors"
	"log/slog"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Blobs hold the inputs, programs, states and outputs that are too large for the log.
type Blobs interface {
	Read(context.Context, *pb.Content) ([]byte, error)
	ReadUpload(*pb.Content) ([]byte, error)
	Write(*pb.Content, []byte) error
	Spread(context.Context, *pb.Content) error
}

// A Ledger says which programs are in demand.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
}

// A Verifier is one node's referee.
type Verifier struct {
	sandbox *sandbox.Sandbox
	blobs   Blobs
	ledger  Ledger
	outages *outage.Tracker
	log     *slog.Logger
	lines   lines

	tests   atomic.Pointer[[]nodeside.Test]
	restock notify.Notifier // a batch has come, or a test has been set
}

// New returns a verifier with no tests in stock.
func New(h *sandbox.Sandbox, blobs Blobs, l Ledger, outages *outage.Tracker, log *slog.Logger) *Verifier {
	b := &Verifier{sandbox: h, blobs: blobs, ledger: l, outages: outages, log: log, lines: newLines(), restock: notify.New()}
	b.tests.Store(new([]nodeside.Test))
	return b
}

// Program returns the program of a job.
func (b *Verifier) Program(ctx context.Context, spec *pb.Spec) (sandbox.Runner, error) {
	return b.sandbox.Open(spec, func(c *pb.Content) ([]byte, error) { return b.blobs.Read(ctx, c) })
}

// CheckBuilds loads each of a bundle's builds that this node may run.
func (b *Verifier) CheckBuilds(ctx context.Context, builds *bundle.Bundle) error {
	_, err := b.sandbox.Builds(ctx, builds)
	return err
}

// A sitting is a job that has its place in the verifier, until it leaves.
type sitting struct {
	program sandbox.Runner
	input   []byte
	leave   func()
}

// sit waits in a line, and only then loads what the job needs.
func (b *Verifier) sit(ctx context.Context, spec *pb.Spec, enter func(context.Context, *pb.Spec) (func(), error)) (s sitting, err error) {
	if s.leave, err = enter(ctx, spec); err != nil {
		return sitting{}, err
	}
	if s.program, err = b.Program(ctx, spec); err == nil {
		s.input, err = b.blobs.Read(ctx, spec.Input)
	} else if ctx.Err() == nil {
		b.outages.Failed(outage.Running(spec.Program), err)
	}
	if err != nil {
		s.leave()
		return sitting{}, err
	}
	return s, nil
}

// Judge examines an answer. Every blob that its finding names is durable, so the
// finding may go straight to the log.
func (b *Verifier) Judge(ctx context.Context, answer nodeside.Answer, certificate []byte) (*pb.Finding, error) {
	s, err := b.sit(ctx, answer.Task.Spec, b.lines.enter)
	if err != nil {
		return nil, err
	}
	defer s.leave()
	finding, output, err := s.program.Examine(ctx, referee.Case{
		Job: trace.Job{Task: answer.Task, Input: s.input}, Ask: answer.Ask, Answer: answer.Answer,
		Certificate: certificate, Load: b.blobs.ReadUpload,
	})
	if errors.Is(err, program.ErrUnfit) {
		b.findCause(ctx, s, answer, err)
	}
	if err != nil {
		return nil, err
	}
	if finding.Failure != "" {
		b.log.Error("cannot judge an answer, so nobody is blamed; try `twinstep program check`",
			"attempt", answer.Task.Attempt, "program", hex.EncodeToString(answer.Task.Spec.Program), "reason", finding.Failure)
	}

	if content.IsBlob(finding.Output) {
		if err := b.blobs.Write(finding.Output, output); err != nil {
			return nil, err
		}
	}
	for _, c := range append([]*pb.Content{finding.Output}, finding.Ruling.GetEvidence().GetAnswer().GetStates()...) {
		if err := b.blobs.Spread(ctx, c); err != nil {
			return nil, err
		}
	}
	return finding, nil
}

// findCause is for an answer on which the program's process failed. A hostile state can
// do that, so it is an outage only if the program cannot even start on the job's own input.
func (b *Verifier) findCause(ctx context.Context, s sitting, answer nodeside.Answer, failure error) {
	task := proto.CloneOf(answer.Task)
	task.Spec.Steps = 0
	if _, err := s.program.Walk(ctx, sandbox.Walk{Job: trace.Job{Task: task, Input: s.input}}); errors.Is(err, program.ErrUnfit) {
		b.outages.Failed(outage.Running(task.Spec.Program), err)
	} else if ctx.Err() == nil {
		b.log.Warn("the referee's process failed on an answer, though it can start the program", "attempt", task.Attempt, "error", failure)
	}
}
