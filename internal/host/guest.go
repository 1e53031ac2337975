package host

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/bundle"
	"github.com/twinstep/twinstep/internal/catalog"
	"github.com/twinstep/twinstep/internal/referee"
	"github.com/twinstep/twinstep/internal/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A guest is a program that is not built in. It runs as the build that this
// machine prefers, but judges a worker by the build that the worker ran.
type guest struct {
	*build // nil if none may run here

	digest    string
	platforms []string          // of all its builds
	builds    map[string]*build // those that may run here
}

func (h *Host) newGuest(digest string, b *bundle.Bundle) *guest {
	g := &guest{digest: digest, platforms: b.Platforms(), builds: map[string]*build{}}
	for _, platform := range slices.Backward(h.cfg.Platforms()) {
		if code := b.Builds[platform]; code != nil {
			g.build = &build{host: h, Platform: platform, Limits: b.Limits, code: code}
			g.builds[platform] = g.build
		}
	}
	return g
}

// Examine blames a worker only for a step that is wrong by its own build. Builds
// that disagree are the lab's doing, so that is drift. So is a step by a build
// that cannot be run here: nothing could prove it a fault.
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
	if theirs == nil || !wrongStep(own) {
		f.Ruling.Kind, f.Ruling.Evidence = pb.VerdictKind_VERDICT_KIND_DRIFT, nil
		return f, nil, nil
	}
	if sound, err := theirs.repeatsItself(ctx, c.Job); err != nil || !sound {
		return &pb.Finding{Unavailable: true}, nil, err
	}
	return own, nil, nil
}

// repeatsItself checks a job's first steps. A program with hidden state, such as
// the last tendency in a SAVE, would make every honest step look wrong.
func (b *build) repeatsItself(ctx context.Context, job trace.Job) (bool, error) {
	const steps = 4
	err := Check(ctx, map[string]Runner{b.Platform: b}, job.Input, min(steps, job.Task.Spec.Steps))
	if _, flawed := errors.AsType[*Flaw](err); flawed {
		return false, nil
	}
	if errors.Is(err, trace.ErrProgram) {
		return true, nil // a worker that claims to have gone on past that is wrong all the same
	}
	return err == nil, err
}

func wrongStep(f *pb.Finding) bool {
	return f.GetRuling().GetKind() == pb.VerdictKind_VERDICT_KIND_WRONG_STEP
}

// statedIn returns the build that an answer says it came from, if there is such
// a build. An honest worker always says.
func (g *guest) statedIn(a *pb.Answer) string {
	var statement pb.Statement
	if proto.Unmarshal(a.GetStatement(), &statement) != nil || !slices.Contains(g.platforms, statement.Platform) {
		return ""
	}
	return statement.Platform
}

// Retry examines evidence, whose case can load the program. Where a referee
// would give the worker the benefit of the doubt, it says which build it lacks.
func (h *Host) Retry(ctx context.Context, c referee.Case) (*pb.Finding, []byte, error) {
	spec := c.Job.Task.GetSpec()
	if p, ok := catalog.ByDigest(spec.GetProgram()); ok {
		return referee.Examine(ctx, p, c)
	}
	if !referee.RunsProgram(c.Ask.GetQuestion()) {
		return referee.Examine(ctx, nil, c)
	}
	g, err := h.guest(spec, c.Load)
	if err != nil {
		return nil, nil, err
	}
	judge, needed := g.build, g.platforms
	if stated := g.statedIn(c.Answer); stated != "" {
		judge, needed = g.builds[stated], []string{stated}
	}
	if judge == nil {
		return nil, nil, h.noBuild(needed)
	}
	return judge.Examine(ctx, c)
}
