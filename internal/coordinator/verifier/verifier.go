// Package verifier is where a node runs a lab's programs as the referee.
//
// It judges workers' answers ([Verifier.Judge]), and sets the admission tests that a
// worker must pass before its runs of a program count (admission.go). Both first
// wait for room (lines.go), which bounds the memory and the cores that a fleet can
// make a node use. No one party can take all of that room (passes.go), and nothing that
// a stranger asks for can keep it for ever (limits.go). It also lists the files of programs and packs, for receipts (listings.go).
package verifier

import (
	"context"
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Blobs hold the inputs, programs, states and outputs that are too large for the log.
type Blobs interface {
	Read(context.Context, *pb.Content) ([]byte, error)
	ReadUpload(*pb.Content) ([]byte, error)
	OpenBlob(context.Context, *pb.Content) (*os.File, error)
	Spool(context.Context) *spool.Spool
	Glance(context.Context) *spool.Spool
	IsFar(*pb.Content) bool
	Write(*pb.Content, io.Reader) error
	Spread(context.Context, *pb.Content) error
	SpreadHint(context.Context, *pb.Content) error
}

// A Ledger says which programs are in demand.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
}

// A Verifier is one node's referee.
type Verifier struct {
	far     farTrials
	sandbox *sandbox.Sandbox
	blobs   Blobs
	ledger  Ledger
	outages *outage.Tracker
	log     *slog.Logger
	lines   lines

	listings listings

	tests   atomic.Pointer[[]nodeside.Test]
	restock notify.Notifier // a batch has come, or a test has been set
}

// New returns a verifier with no tests in stock.
func New(h *sandbox.Sandbox, blobs Blobs, l Ledger, outages *outage.Tracker, log *slog.Logger) *Verifier {
	lines := newLines(int64(runtime.GOMAXPROCS(0)), int64(config.RefereeMemoryBytes()))
	b := &Verifier{sandbox: h, blobs: blobs, ledger: l, outages: outages, log: log, lines: lines, restock: notify.New()}
	b.listings.turns = semaphore.NewWeighted(maxListings)
	b.tests.Store(new([]nodeside.Test))
	return b
}

func (b *Verifier) program(ctx context.Context, spec *pb.Spec) (sandbox.Runner, error) {
	return b.sandbox.Open(spec, func(c *pb.Content) ([]byte, error) { return b.blobs.Read(ctx, c) })
}

// CheckBuilds loads each of a bundle's builds that this node may run.
func (b *Verifier) CheckBuilds(ctx context.Context, builds *bundle.Bundle) error {
	if _, err := b.sandbox.Builds(ctx, builds); err != nil {
		return err
	}
	disk := b.blobs.Spool(ctx)
	defer disk.Close()
	err := b.sandbox.CheckSoftware(ctx, builds, disk)
	disk.Report(err)
	return err
}

// A state and an input of up to this size are left to the garbage collector.
const maxGarbageBytes = 8 << 20

// A sitting is a job that has its place in the verifier, until it leaves.
type sitting struct {
	program sandbox.Runner
	input   []byte
	disk    *spool.Spool
	exit    func() // from its line
}

func (s sitting) job(task *pb.Task) trace.Job {
	return trace.Job{Task: task, Input: s.input, Disk: s.disk}
}

func (s sitting) leave() {
	s.disk.Close()
	s.exit()
}

// AwaitMemory waits until a job's input may be held in memory, out of what the referee has for all jobs.
func (b *Verifier) AwaitMemory(ctx context.Context, spec *pb.Spec) (release func(), err error) {
	return enterWith(ctx, spec, b.lines.toUse(memoryBytes(spec)))
}

func enterWith(ctx context.Context, spec *pb.Spec, enter entrance) (exit func(), err error) {
	leave, err := enter(ctx)
	if err != nil {
		return nil, err
	}
	return func() {
		if spec.StateBytes+spec.Input.GetSize() > maxGarbageBytes {
			debug.FreeOSMemory() // or the next job's states would come on top of this one's garbage
		}
		leave()
	}, nil
}

// sit waits in a line, and only then loads what the job needs.
func (b *Verifier) sit(ctx context.Context, spec *pb.Spec, enter entrance) (s sitting, err error) {
	if s.exit, err = enterWith(ctx, spec, enter); err != nil {
		return sitting{}, err
	}
	s.disk = b.blobs.Glance(ctx)
	if s.program, err = b.program(ctx, spec); err == nil {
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
func (b *Verifier) Judge(ctx context.Context, answer nodeside.Answer, from identity.Peer, party string) (*pb.Finding, error) {
	enter := b.lines.toJudge(party, memoryToExamine(answer.Task.Spec, answer.Ask.Question))
	c := referee.Case{Job: trace.Job{Task: answer.Task}, Ask: answer.Ask, Answer: answer.Answer, Certificate: from.Certificate, Load: b.blobs.ReadUpload}
	switch kind := answer.Ask.Question.GetKind(); {
	case referee.Defers(answer.Ask.Question, answer.Answer):
		return referee.Receive(c)
	case kind == pb.QuestionKind_QUESTION_KIND_PART && !answer.Unavailable:
		return b.takeSupply(ctx, answer, party)
	case isLargeRetake(answer):
		return b.judgeRetake(ctx, answer, c, enter)
	case kind == pb.QuestionKind_QUESTION_KIND_SECTION:
		b.ledger.View(func(l *ledger.Ledger, r ledger.Reader) { c.Accused = l.Accused(r, answer.Ask) })
	}
	if referee.RunsProgram(answer.Ask.Question) {
		return b.judgeByRunning(ctx, answer, c, answer.Chunks, enter)
	}
	leave, err := enter(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	disk := b.blobs.Spool(ctx)
	defer disk.Close()
	c.Job.Disk = disk
	finding, _, err := referee.Examine(ctx, nil, c)
	if err != nil {
		return nil, err
	}
	return finding, b.secure(ctx, content.PackBlobs(answer.Answer), finding, nil, disk)
}

// judgeByRunning is Judge for an answer that takes the program, the job's inputs, and perhaps a pack of chunks.
func (b *Verifier) judgeByRunning(ctx context.Context, answer nodeside.Answer, c referee.Case, chunks *pb.Content, enter entrance) (*pb.Finding, error) {
	s, err := b.sit(ctx, answer.Task.Spec, enter)
	if err != nil {
		return nil, err
	}
	defer func() { s.leave() }()
	c.Job = s.job(answer.Task)
	examiner := referee.Examiner(s.program.Examine).OnChunks(chunks)
	finding, output, err := examine(ctx, examiner, c, answer.Held)
	if finding.GetUnavailable() && !answer.Unavailable && (len(answer.Task.Spec.Files) > 0 || answer.Task.Spec.Bundle.GetSoftware() != nil || answer.Task.Spec.Leg != nil) {
		// A chunk may be missing because this node's copy of an input has rotted.
		if err := b.mendInputs(ctx, answer.Task.Spec); err != nil {
			return nil, err
		}
		s.disk.Close()
		s.disk = b.blobs.Spool(ctx)
		c.Job = s.job(answer.Task)
		finding, output, err = examine(ctx, examiner, c, answer.Held)
	}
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
	return finding, b.secure(ctx, []*pb.Content{chunks, answer.Output}, finding, output, s.disk)
}

// findCause is for an answer on which the program's process failed. A hostile state can
// do that, so it is an outage only if the program cannot even start on the job's own input.
func (b *Verifier) findCause(ctx context.Context, s sitting, answer nodeside.Answer, failure error) {
	task := proto.CloneOf(answer.Task)
	task.Spec = trace.Beginning(task.Spec, 0)
	if _, err := s.program.Walk(ctx, sandbox.Walk{Job: s.job(task)}); errors.Is(err, program.ErrUnfit) {
		b.outages.Failed(outage.Running(task.Spec.Program), err)
	} else if ctx.Err() == nil {
		b.log.Warn("the referee's process failed on an answer, though it can start the program", "attempt", task.Attempt, "error", failure)
	}
}

// mendInputs reads a job's inputs whole, which replaces any copy that is corrupt.
func (b *Verifier) mendInputs(ctx context.Context, spec *pb.Spec) error {
	for _, c := range content.InputBlobs(spec) {
		f, err := b.blobs.OpenBlob(ctx, c)
		if err != nil {
			return err
		}
		f.Close()
	}
	return nil
}

// Secure makes a hint that a worker has uploaded durable, if there is room for it.
func (b *Verifier) Secure(ctx context.Context, c *pb.Content) error {
	return b.blobs.SpreadHint(ctx, c)
}

// secure makes the blobs that a finding names durable. The store already has those that were uploaded.
func (b *Verifier) secure(ctx context.Context, uploaded []*pb.Content, f *pb.Finding, output []byte, disk pack.Disk) error {
	evidence := f.Ruling.GetEvidence()
	if len(output) > 0 {
		disk = pack.MemoryDisk{string(f.Output.GetSha256()): output}
	}
	made := []*pb.Content{f.Output, evidence.GetChunks(), f.Opened.GetSnapshot()}
	for _, c := range made {
		if !content.IsBlob(c) || slices.ContainsFunc(uploaded, func(u *pb.Content) bool { return proto.Equal(u, c) }) {
			continue
		}
		data, err := pack.Bytes(disk, c)
		if err != nil {
			return err
		}
		if err := b.blobs.Write(c, data); err != nil {
			return err
		}
	}
	for _, c := range append(made, evidence.GetAnswer().GetStates()...) {
		if err := b.blobs.Spread(ctx, c); err != nil {
			return err
		}
	}
	return nil
}
