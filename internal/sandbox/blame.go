package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"debug/elf"
	"debug/macho"
	"errors"
	"regexp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Examine blames a worker only for a step that is wrong by its own build. Builds
// that disagree are the lab's doing, so that is drift. So is a step by a build
// that cannot be run here, or that leans on the system's mathematics: nothing
// could prove it a fault.
func (g *guest) Examine(ctx context.Context, c referee.Case) (*pb.Finding, []byte, error) {
	f, output, err := g.build.Examine(ctx, c)
	if err != nil || !wrongStep(f) {
		return f, output, err
	}
	theirs := g.builds[cmp.Or(g.statedIn(c.Answer), g.Platform)]
	own := f
	if theirs != nil && theirs != g.build {
		if own, _, err = theirs.Examine(ctx, c); err != nil || own.Unavailable {
			return own, nil, err
		}
	}
	if theirs == nil || !wrongStep(own) || importsInexactMath(theirs.code) {
		f.Ruling.Kind, f.Ruling.Evidence = pb.VerdictKind_VERDICT_KIND_DRIFT, nil
		return f, nil, nil
	}
	err = theirs.seekHiddenState(ctx, c)
	if flaw, ok := errors.AsType[*Flaw](err); ok {
		if flawed := g.sandbox.cfg.Flawed; flawed != nil {
			flawed(c.Job.Task.Spec.Program, flaw)
		}
		return &pb.Finding{Unavailable: true}, nil, nil
	}
	return own, nil, err
}

func wrongStep(f *pb.Finding) bool {
	return f.GetRuling().GetKind() == pb.VerdictKind_VERDICT_KIND_WRONG_STEP
}

// seekHiddenState returns a [*Flaw] if a run that is restored from a state goes
// differently from one that never stopped. The worker took the disputed step in
// the middle of a run and the referee on a fresh machine, so state that is hidden
// in a SAVE would make an honest step look wrong.
func (b *build) seekHiddenState(ctx context.Context, c referee.Case) error {
	const (
		firstSteps = 4
		// Enough to take in what a model does only now and then, such as its radiation.
		laterSteps = 1024
		// For each of the long walks. One that takes longer shows nothing.
		longEnough = 10 * time.Second
	)
	err := Check(ctx, map[string]Runner{b.Platform: b}, c.Job.Input, min(firstSteps, c.Job.Task.Spec.Steps))
	s := c.Ask.Question.FirstState
	if err = unlessFailed(err); err != nil || s == 0 || len(c.Answer.States) == 0 {
		return err
	}
	disputed := Walk{From: c.Answer.States[0].Inline, FromStep: s - 1}
	if content.IsBlob(c.Answer.States[0]) {
		if disputed.From, err = c.Load(c.Answer.States[0]); err != nil {
			return err
		}
	}
	compare := func(ctx context.Context, origin Walk, restoreAt, last uint64) error {
		check := &checker{ctx: ctx, runner: b, platform: b.Platform, input: c.Job.Input, origin: origin, steps: last}
		if err := check.record(); err != nil {
			return unlessFailed(err)
		}
		return unlessFailed(check.restore(restoreAt))
	}
	briefly := func(origin Walk, restoreAt, last uint64) error {
		brief, cancel := context.WithTimeout(ctx, longEnough)
		defer cancel()
		err := compare(brief, origin, restoreAt, last)
		if _, flawed := errors.AsType[*Flaw](err); !flawed && brief.Err() != nil {
			return ctx.Err()
		}
		return err
	}
	if err := compare(ctx, disputed, s, s+1); err != nil {
		return err
	}
	if s <= MaxCheckedSteps {
		if err := briefly(Walk{}, s-1, s); err != nil {
			return err
		}
	}
	later := min(laterSteps, c.Job.Task.Spec.Steps-s)
	return briefly(disputed, s+later/2, s+later)
}

// unlessFailed drops a failure of the program, which shows no hidden state. A
// worker that claims to have gone on past it is wrong all the same.
func unlessFailed(err error) error {
	if errors.Is(err, trace.ErrProgram) {
		return nil
	}
	return err
}

// inexactMath names the functions whose last bit differs between versions of libm,
// and between processors, with their vector forms.
var inexactMath = regexp.MustCompile(`^(_ZGV\w+?_|_*)c?(a?(sin|cos|tan)h?|atan2|sincos|exp(2|10|m1)?|log(2|10|1p)?|pow|cbrt|hypot|erfc?|[lt]gamma|[jy][01n])[fl]?(_r|_finite|_stret)?$`)

// importsInexactMath reports whether a native build calls the system for them.
func importsInexactMath(code []byte) bool {
	if f, err := elf.NewFile(bytes.NewReader(code)); err == nil {
		imports, _ := f.ImportedSymbols()
		return slices.ContainsFunc(imports, func(s elf.ImportedSymbol) bool { return inexactMath.MatchString(s.Name) })
	}
	if f, err := macho.NewFile(bytes.NewReader(code)); err == nil {
		imports, _ := f.ImportedSymbols()
		return slices.ContainsFunc(imports, inexactMath.MatchString)
	}
	return false
}
