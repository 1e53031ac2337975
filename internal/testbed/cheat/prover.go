package cheat

import (
	"bytes"
	"context"
	"errors"
	"strconv"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Misdeed is a cheat's confession, against which verdicts can be checked.
type Misdeed struct {
	Misdeed string `json:"misdeed"`
	Attempt string `json:"attempt"`
	Step    uint64 `json:"step"`
}

// Prover returns a prover that follows the plan. It calls confess just before
// an affected run returns its root, or when a stalled one starts. It does all
// its waiting through wait, for which [Sleep] is the real thing.
func (p Plan) Prover(prog program.Program, confess func(Misdeed), wait func(ctx context.Context, d time.Duration) error) trace.Prover {
	return &prover{p, prog, confess, wait}
}

// Sleep waits for d, or for ever if d is negative, unless ctx ends first.
func Sleep(ctx context.Context, d time.Duration) error {
	var over <-chan time.Time
	if d >= 0 {
		over = time.After(d)
	}
	select {
	case <-over:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

const forever time.Duration = -1

type prover struct {
	Plan
	program program.Program
	confess func(Misdeed)
	wait    func(context.Context, time.Duration) error
}

func (p *prover) Run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) (root []byte, err error) {
	d, affected := p.deedFor(job.Task)
	if !affected {
		return trace.Honest(p.program).Run(ctx, job, traceFile, progress)
	}
	if p.kind != slow { // the others count their steps, and so take them all in one run
		if job.Hints = (&pb.Hints{Every: job.Hints.GetEvery(), Cuts: job.Hints.GetCuts()}); job.Piece > 0 {
			return nil, errors.ErrUnsupported
		}
	}
	misdeed := Misdeed{Misdeed: p.kind, Attempt: strconv.FormatUint(job.Task.Attempt, 10), Step: trace.InWholeRun(job.Task.Spec, d.step)}
	switch p.kind {
	case stall:
		p.confess(misdeed)
		return nil, p.waitForever(ctx)
	case slow:
		root, err = p.runSlowly(ctx, job, traceFile, progress)
	case reorder:
		root, err = trace.Honest(Reordered(p.program, rightToLeft)).Run(ctx, job, traceFile, progress)
	case badOutput, withhold:
		root, err = trace.Honest(p.program).Run(ctx, job, traceFile, progress)
	default:
		f := &forgery{Program: p.program, deed: d, kind: p.kind}
		if root, err = f.run(ctx, job, traceFile, progress); err == nil && f.exitedIn > 0 {
			again := p.Plan
			again.step = new(trace.InWholeRun(job.Task.Spec, f.exitedIn-d.anywhere%f.exitedIn))
			d, _ = again.deedFor(job.Task)
			f = &forgery{Program: p.program, deed: d, kind: p.kind}
			root, err = f.run(ctx, job, traceFile, progress)
		}
		misdeed.Step = trace.InWholeRun(job.Task.Spec, f.step)
		// If the program failed before the step, the trace is the true one.
		affected = f.forged || p.kind == badProof || p.kind == mute
	}
	if err != nil {
		return nil, err
	}
	if affected && job.Task.Attempt != 0 && job.Piece == 0 {
		p.confess(misdeed)
	}
	return root, nil
}

// run leaves the forgery's cue after the trace, where the honest prover never looks. That
// does look at the file's last bytes for a failure's note, so it repeats those after the
// cue. It counts steps, so it cannot resume an earlier run.
func (f *forgery) run(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	if err := traceFile.Truncate(0); err != nil {
		return nil, err
	}
	root, err := trace.Honest(f).Run(ctx, job, traceFile, progress)
	if err != nil {
		return nil, err
	}
	last := make([]byte, trace.NoteBytes)
	traceFile.ReadAt(last, max(0, traceFile.Size()-int64(len(last))))
	_, err = traceFile.Write(append(f.cue[:], last...))
	return root, err
}

// runSlowly sleeps as it goes, so that its progress is slow too.
func (p *prover) runSlowly(ctx context.Context, job trace.Job, traceFile trace.File, progress func(uint64)) ([]byte, error) {
	var owed time.Duration // below zero after a sleep that went on too long
	woke := time.Now()
	dawdle := func() error {
		asleep := time.Now()
		owed += time.Duration(float64(asleep.Sub(woke)) * (p.factor - 1))
		err := p.wait(ctx, max(owed, 0))
		woke = time.Now()
		owed -= woke.Sub(asleep)
		return err
	}
	if job.Keeper != nil {
		job.Keeper = untimedKeeper{job.Keeper, &woke}
	}
	root, err := trace.Honest(p.program).Run(ctx, job, traceFile, func(step uint64) {
		if dawdle() == nil && progress != nil {
			progress(step)
		}
	})
	if err != nil {
		return nil, err
	}
	return root, dawdle()
}

// An untimedKeeper keeps the time for which a run stands aside from counting as work.
type untimedKeeper struct {
	trace.Keeper
	woke *time.Time
}

func (k untimedKeeper) Wish() trace.Wish {
	asked := time.Now()
	defer func() { *k.woke = k.woke.Add(time.Since(asked)) }()
	return k.Keeper.Wish()
}

func (p *prover) waitForever(ctx context.Context) error {
	if err := p.wait(ctx, forever); err != nil {
		return err
	}
	return context.Canceled
}

func (p *prover) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, traceFile trace.File) (*pb.Answer, [][]byte, error) {
	d, affected := p.deedFor(job.Task)
	if !affected {
		return trace.Honest(p.program).Reply(ctx, job, ask, traceFile)
	}
	prog := p.program
	switch p.kind {
	case mute:
		return nil, nil, p.waitForever(ctx)
	case withhold:
		if ask.Question.Kind == pb.QuestionKind_QUESTION_KIND_STATE {
			return &pb.Answer{Attempt: ask.Attempt, Serial: ask.Serial, Unavailable: true}, nil, nil
		}
	case lie, lazy, endless, badProof:
		f := &forgery{Program: p.program, deed: d, kind: p.kind, replaying: true}
		if _, err := traceFile.ReadAt(f.cue[:], traceFile.Size()-int64(len(f.cue)+trace.NoteBytes)); err == nil {
			prog = f
		}
	}
	answer, states, err := trace.Honest(prog).Reply(ctx, job, ask, traceFile)
	switch {
	case err != nil || answer.Statement == nil:
	case p.kind == badProof:
		err = spoilProof(answer)
	case p.kind == badOutput && ask.Question.Kind == pb.QuestionKind_QUESTION_KIND_DELIVERY && len(states) > 0:
		last := len(states) - 1
		states[last] = bytes.Clone(states[last])
		flipBit(states[last], d.bit)
		answer.States[last] = content.Of(states[last])
	}
	return answer, states, err
}

func spoilProof(answer *pb.Answer) (err error) {
	var statement pb.Statement
	if err := proto.Unmarshal(answer.Statement, &statement); err != nil {
		return err
	}
	if len(statement.Hashes) > 0 {
		flipBit(statement.Hashes[0], 0)
	} else {
		flipBit(statement.Leaves[0].LastDigest, 0)
	}
	answer.Statement, err = proto.Marshal(&statement)
	return err
}
