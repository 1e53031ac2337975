package sandbox

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Examine blames a worker only for a step that is wrong by the build that it was
// granted. Builds that disagree are the lab's doing, so that is drift.
func (g *guest) Examine(ctx context.Context, c referee.Case) (*pb.Finding, []byte, error) {
	by := &pb.Task{Spec: c.Job.Task.Spec}
	if c.Ask.GetQuestion().GetKind() == pb.QuestionKind_QUESTION_KIND_SPOT_CHECK { // it judges only the worker, whose root has lost already
		by = c.Job.Task
	}
	ours, err := g.buildFor(by)
	if err != nil {
		return nil, nil, err
	}
	f, output, err := ours.Examine(ctx, c)
	if err != nil || !wrongStep(f) && !isRetake(f) {
		return f, output, err
	}
	theirs, err := g.buildFor(c.Job.Task)
	if err != nil {
		return nil, nil, err
	}
	own := f
	if theirs != ours && !isRetake(f) {
		if own, _, err = theirs.Examine(ctx, c); err != nil || own.Unavailable {
			return own, nil, err
		}
	}
	if !wrongStep(own) && !isRetake(f) {
		excuse(f)
		return f, nil, nil
	}
	switch flaw, err := theirs.checkOnce(ctx, c); {
	case err != nil:
		return nil, nil, err
	case flaw != nil:
		return referee.Failed(flaw.asFailure()), nil, nil
	}
	return own, nil, nil
}

const (
	// Enough to take in what a model does only now and then, such as its radiation.
	searchSteps = 1024
	// A quick search for hidden state that takes longer is given up, and shows nothing.
	searchTime = 3 * time.Second
)

// checkOnce looks for hidden state in the first steps of a job, the first time that
// the build is about to convict anyone. It uses nothing from the accused, who could
// otherwise make the program look flawed and so excuse all later cheats.
func (b *build) checkOnce(ctx context.Context, c referee.Case) (*Flaw, error) {
	b.checking.Lock()
	defer b.checking.Unlock()
	if b.checked || c.NoRoom {
		return b.flaw, nil
	}
	job := c.Job
	job.Task = &pb.Task{Spec: trace.WholeRun(job.Task.Spec)} // the accused's accomplices may have made the start of a leg
	err := briefly(ctx, func(ctx context.Context) error {
		return Check(ctx, map[string]Runner{b.Platform: b}, job, min(searchSteps, trace.ExpectedSteps(job.Task.Spec)))
	})
	if flaw, ok := errors.AsType[*Flaw](err); ok {
		b.flaw, err = flaw, nil
	}
	b.checked = err == nil
	return b.flaw, err
}

// Reply refuses to give an answer that would convict this worker of the program's
// flaw. The search for such a flaw can cost as much as the run, so it is made here,
// at the cost of the accused. A cheat gains nothing: it can always refuse to answer.
func (g *guest) Reply(ctx context.Context, job trace.Job, ask *pb.Ask, traceFile trace.File) (*pb.Answer, [][]byte, error) {
	b, err := g.buildFor(job.Task)
	if err != nil {
		return nil, nil, err
	}
	answer, states, err := b.Reply(ctx, job, ask, traceFile)
	if err != nil || ask.Question.GetKind() != pb.QuestionKind_QUESTION_KIND_STEP {
		return answer, states, err
	}
	if program.KindOf(job.Task.Spec) == program.Executable && (answer.Unavailable || trace.IsSelfChecked(answer)) {
		return answer, states, nil
	}
	// The answer opens at most one state: the one before the step.
	before := func(*pb.Content) ([]byte, error) { return states[0], nil }
	f, _, err := b.Examine(ctx, referee.Case{Job: job, Ask: ask, Answer: answer, Load: before})
	if err == nil && (wrongStep(f) || isRetake(f)) {
		err = b.seekHiddenState(ctx, job, ask.Question.FirstState, states)
	}
	// A step that could not be judged here, perhaps for lack of time, may yet be found wrong by the referee.
	if err == nil && (wrongStep(f) || f.Failure != "") && program.KindOf(job.Task.Spec) == program.StepFunction {
		err = b.repeatOwnRun(ctx, job, traceFile, ask.Question.FirstState)
	}
	if flaw, ok := errors.AsType[*Flaw](err); ok {
		// Other runs would only be refuted too. If a second party and a trusted replay say this as well, the job ends.
		err = fmt.Errorf("%w: %w", trace.ErrProgram, flaw.asFailure())
	}
	if err != nil {
		return nil, nil, err
	}
	return answer, states, nil
}

// excuse turns a wrong step into drift that is the program's doing.
func excuse(f *pb.Finding) {
	f.Ruling.Kind, f.Ruling.Evidence, f.Ruling.BuildsDiffer = pb.VerdictKind_VERDICT_KIND_DRIFT, nil, true
}

func wrongStep(f *pb.Finding) bool {
	return f.GetRuling().GetKind() == pb.VerdictKind_VERDICT_KIND_WRONG_STEP
}

func isRetake(f *pb.Finding) bool {
	return f.GetRuling().GetKind() == pb.VerdictKind_VERDICT_KIND_RETAKE
}

// seekHiddenState returns a [*Flaw] if a run that is restored from a state goes
// differently from one that never stopped. The worker took the disputed step in
// the middle of a run and the referee on a fresh instance, so state that is hidden
// in a SAVE would make an honest step look wrong.
func (b *build) seekHiddenState(ctx context.Context, job trace.Job, s uint64, opened [][]byte) error {
	compare := func(ctx context.Context, origin Walk, restoreAt, last uint64) error {
		check := &checker{ctx: ctx, runner: b, platform: b.Platform, job: job, origin: origin, steps: last}
		if err := check.record(); err != nil {
			return unlessFailed(err)
		}
		return unlessFailed(check.restore(restoreAt))
	}
	if s == 0 {
		return unlessFailed(Check(ctx, map[string]Runner{b.Platform: b}, job, 0))
	}
	fromTheStart := func(ctx context.Context) error { return compare(ctx, Walk{}, s-1, s) }
	if program.KindOf(job.Task.Spec) == program.Executable {
		// The opened state lacks the chunks for later steps.
		return briefly(ctx, fromTheStart)
	}
	disputed := Walk{From: opened[0], FromStep: s - 1}
	if err := compare(ctx, disputed, s, s+1); err != nil {
		return err
	}
	later := min(searchSteps, job.Task.Spec.Steps-s)
	return briefly(ctx, func(ctx context.Context) error { return compare(ctx, disputed, s+later/2, s+later) })
}

// repeatOwnRun is the search that settles it for a step function, even a hostile one. It returns nil only if this machine
// has proved itself faulty: the run that took step s can have only one outcome, and the trace has another.
//
// So the run is made again with the same history. If that gives the same trace, the program is to blame, whatever it did.
// If not, native code might have drawn a random number, so it runs once more, in a checking translation. That run
// does not replace the first, since it has memory of its own, on which the program would have crashed.
//
// This has no limit on time, for one would end in a signature.
func (b *build) repeatOwnRun(ctx context.Context, job trace.Job, traceFile trace.File, s uint64) error {
	again, recorded, err := b.repeat(ctx, job, traceFile, s)
	if err != nil {
		return err
	}
	if again == recorded {
		return &Flaw{b.Platform, s, "when it is taken on a fresh instance", hiddenStateCause}
	}
	if b.Platform != bundle.Native {
		return nil
	}
	job.Checking = true
	checked, _, err := b.repeat(ctx, job, traceFile, s)
	if err == nil && checked != again {
		return &Flaw{b.Platform, s, "or before it, from one run to the next", "It has used memory that is not its own."}
	}
	return err
}

// briefly makes a search for hidden state, and finds none if that takes too long.
func briefly(ctx context.Context, search func(context.Context) error) error {
	brief, cancel := context.WithTimeout(ctx, searchTime)
	defer cancel()
	err := search(brief)
	if _, flawed := errors.AsType[*Flaw](err); !flawed && brief.Err() != nil {
		return ctx.Err()
	}
	return unlessFailed(err)
}

// unlessFailed drops a failure of the program, which shows no hidden state. A
// worker that claims to have gone on past it is wrong all the same.
func unlessFailed(err error) error {
	if errors.Is(err, trace.ErrProgram) {
		return nil
	}
	return err
}
