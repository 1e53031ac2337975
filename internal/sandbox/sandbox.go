// Package sandbox runs programs for workers, referees and the command line, and
// keeps them from harming the process that asked.
//
// A built-in program runs in this process. Any other runs in a child, which is
// this same binary (see [Serve]). A step can take a microsecond, and a word with
// another process takes tens, so the child does whole operations: a run, an
// answer, an examination. Only the trace file and the progress cross the pipe.
//
// The child never has a key, so whatever happens in it is signed, or not, by the
// parent. When it fails, the error wraps [trace.ErrProgram] only if the program
// did it: by a trap, a crash, or passing one of its limits (guard.go). A child
// that the machine kills or stops is the machine's trouble.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/native"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ErrNoBuild marks a program with no build that this machine may run.
var ErrNoBuild = errors.New("no build of the program can run here")

// A Runner is one program, ready to do whatever anyone needs of it. It is safe
// for concurrent use.
type Runner interface {
	trace.Prover
	// StateSize is that of [program.Program].
	StateSize(ctx context.Context, input []byte) (int, error)
	// Examine is [referee.Examine].
	Examine(ctx context.Context, c referee.Case) (f *pb.Finding, output []byte, err error)
	// Walk takes plain steps, with no commitment, and returns where they led.
	Walk(ctx context.Context, w Walk) (Ending, error)
}

// Config says what a machine's owner allows.
type Config struct {
	// Native allows shared libraries. Variant, if set, names the builds that this
	// machine prefers to the plain ones for its processor.
	Native  bool
	Variant string

	// ChildArgs tell a child which prover to use, and Said gets what that says.
	ChildArgs []string
	Said      func([]byte)

	// Steps, if set, counts the steps that built-in programs take.
	Steps *atomic.Uint64
}

// Check returns an error if this binary cannot do what c allows.
func (c Config) Check() error {
	switch {
	case c.Native && !native.Supported:
		return errors.New("this twinstep cannot load native code; on Linux, build it with `go build -tags native`")
	case c.Variant != "" && !c.Native:
		return errors.New("a variant is of use only where native code is allowed")
	}
	return nil
}

// Platforms returns the builds that the machine runs, the one it prefers first.
func (c Config) Platforms() []string {
	if !c.Native {
		return []string{bundle.Wasm}
	}
	plain := runtime.GOOS + "/" + runtime.GOARCH
	if c.Variant == "" {
		return []string{plain, bundle.Wasm}
	}
	return []string{plain + "/" + c.Variant, plain, bundle.Wasm}
}

// A Sandbox keeps the programs used last, and the children that can be used again.
type Sandbox struct {
	cfg    Config
	prover func(program.Program) trace.Prover
	idle   idleChildren

	mu     sync.Mutex
	recent []*guest // the latest first
}

const maxRecent = 8

// New returns a sandbox, which has started nothing yet. prover is for the programs
// that are built in.
func New(cfg Config, prover func(program.Program) trace.Prover) *Sandbox {
	return &Sandbox{cfg: cfg, prover: prover}
}

// Close ends the idle children. The others end with their operations.
func (h *Sandbox) Close() { h.idle.close() }

// Open returns the program of a job. load is called if it needs the bundle.
func (h *Sandbox) Open(spec *pb.Spec, load func(*pb.Content) ([]byte, error)) (Runner, error) {
	if p, ok := builtin.ByDigest(spec.GetProgram()); ok {
		if h.cfg.Steps != nil {
			p = builtin.Counted(p, h.cfg.Steps)
		}
		return local{h.prover(p), p}, nil
	}
	g, err := h.guest(spec, load)
	if err != nil {
		return nil, err
	}
	if g.build == nil {
		return nil, h.noBuild(g.platforms)
	}
	return g, nil
}

func (h *Sandbox) noBuild(builds []string) error {
	return fmt.Errorf("%w: it needs %s, and this machine allows only %s",
		ErrNoBuild, strings.Join(builds, " or "), strings.Join(h.cfg.Platforms(), " and "))
}

func (h *Sandbox) guest(spec *pb.Spec, load func(*pb.Content) ([]byte, error)) (*guest, error) {
	name := bundle.Of(spec)
	if name == nil {
		return nil, fmt.Errorf("the program %.8x is not built into this twinstep, which may need upgrading", spec.GetProgram())
	}
	if g := h.recall(string(name.Sha256), nil); g != nil {
		return g, nil
	}
	if !content.Valid(name) || name.Size > bundle.MaxBytes {
		return nil, errors.New("the job's program is malformed")
	}
	file, err := load(name)
	if err != nil {
		return nil, fmt.Errorf("fetching the program: %w", err)
	}
	if !content.Names(name, file) {
		return nil, errors.New("the program does not match its digest")
	}
	b, err := bundle.Unpack(file)
	if err != nil {
		return nil, err
	}
	return h.recall(string(name.Sha256), h.newGuest(string(name.Sha256), b)), nil
}

// recall returns the recent guest with this digest. If there is none, it takes
// otherwise for it, unless that is nil.
func (h *Sandbox) recall(digest string, otherwise *guest) *guest {
	h.mu.Lock()
	defer h.mu.Unlock()
	found := otherwise
	if i := slices.IndexFunc(h.recent, func(g *guest) bool { return g.digest == digest }); i >= 0 {
		found = h.recent[i]
		h.recent = slices.Delete(h.recent, i, i+1)
	}
	if found != nil {
		h.recent = slices.Insert(h.recent[:min(len(h.recent), maxRecent-1)], 0, found)
	}
	return found
}

// Builds loads each build of a bundle that may run here, and returns them by
// platform. It fails if any is not a whole program.
func (h *Sandbox) Builds(ctx context.Context, b *bundle.Bundle) (map[string]Runner, error) {
	runners := map[string]Runner{}
	for platform, build := range h.newGuest("", b).builds {
		c, err := build.spawn(ctx)
		if err != nil {
			return nil, fmt.Errorf("the build for %s: %w", platform, err)
		}
		c.end()
		runners[platform] = build
	}
	return runners, nil
}

// A local is a program in this process.
type local struct {
	trace.Prover
	program program.Program
}

func (l local) StateSize(_ context.Context, input []byte) (int, error) {
	return l.program.StateSize(input)
}

func (l local) Examine(ctx context.Context, c referee.Case) (*pb.Finding, []byte, error) {
	return referee.Examine(ctx, l.program, c)
}
