package sandbox

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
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

func (h *Sandbox) newGuest(digest string, b *bundle.Bundle) *guest {
	g := &guest{digest: digest, platforms: b.Platforms(), builds: map[string]*build{}}
	for _, platform := range slices.Backward(h.cfg.Platforms()) {
		if code := b.Builds[platform]; code != nil {
			g.build = &build{sandbox: h, Platform: platform, Limits: b.Limits, code: code}
			g.builds[platform] = g.build
		}
	}
	return g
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
func (h *Sandbox) Retry(ctx context.Context, c referee.Case) (*pb.Finding, []byte, error) {
	spec := c.Job.Task.GetSpec()
	if p, ok := builtin.ByDigest(spec.GetProgram()); ok {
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
