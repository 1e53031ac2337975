// Package sandbox runs programs for workers, referees and the command line, and keeps them from harming the process
// that asked.
//
// A built-in program is our own code, and runs in this process. Any other comes from a stranger, as do the states
// that it is restored from. So it is loaded and run by a child, which is this same binary (see [Serve]). The child
// has no key, can open no file or socket (confine_linux.go), and has limits on its memory and time (guard.go). It
// runs a WebAssembly module itself. It runs a native build in the jail, whose system calls it answers.
//
// A step can take a microsecond, and a call to another process takes tens of them, so the child does whole
// operations: a run, an answer, an examination (remote.go and serve.go). It reads and writes their files through
// its parent (files.go).
//
// An error wraps [trace.ErrProgram] only if the job brought it about: by a trap, a crash, passing one of its
// limits, or making our own code in the child panic. A process that the machine kills or stops is the machine's
// trouble.
package sandbox

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/native"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ErrNoBuild marks a program with no build that this machine may run.
var ErrNoBuild = errors.New("no build of the program can run here")

// A Runner is one program, ready to do whatever anyone needs of it. It is safe
// for concurrent use.
type Runner interface {
	trace.Prover
	// StateSizes is [program.Program.StateSize] for each of one or more inputs. It fails if any one does.
	StateSizes(ctx context.Context, inputs ...[]byte) ([]uint64, error)
	// Examine is [referee.Examine].
	Examine(ctx context.Context, c referee.Case) (f *pb.Finding, output []byte, err error)
	// Walk takes plain steps, with no commitment, and returns where they led.
	Walk(ctx context.Context, w Walk) (Ending, error)
}

// Config says what a machine's owner allows.
type Config struct {
	// WasmOnly turns the jail off, and with it all native builds.
	WasmOnly bool
	// Experiment changes the jail of unmodified executables. Only the check of a program sets it.
	Experiment image.Experiment

	// ChildArgs tell a child which prover to use, and Said gets what that says.
	ChildArgs []string
	Said      func([]byte)

	// Steps, if set, counts the steps that built-in programs take.
	Steps *atomic.Uint64
}

// NoJail returns why this machine runs no native builds, or nil if it does.
func (c Config) NoJail() error {
	if c.WasmOnly {
		return errors.New("it was started with --wasm-only")
	}
	return native.Probe()
}

// Platforms returns the builds that the machine runs, the one it prefers first.
func (c Config) Platforms() []string {
	if c.NoJail() != nil {
		return []string{bundle.Wasm}
	}
	return []string{bundle.Native, bundle.Wasm}
}

// AwaitJail is for a machine that had no jail when it started, perhaps only because it was short of memory
// just then. It returns true once the machine has one, and false if ctx ends first or it never will.
func (c Config) AwaitJail(ctx context.Context) bool {
	for pause := time.Second; !c.WasmOnly && notify.Sleep(ctx, pause); pause = min(2*pause, 30*time.Second) {
		if native.ProbeAgain() == nil {
			return true
		}
	}
	return false
}

// Report says in the log if the machine runs no native builds, and why.
func (c Config) Report(log *slog.Logger) {
	if err := c.NoJail(); err != nil {
		log.Warn("this machine cannot use the jail, so it runs only WebAssembly and the built-in programs", "reason", err)
	}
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

// New returns a sandbox, which has started nothing yet. prover is for the built-in
// programs. A child has its own.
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
	return fmt.Errorf("%w: it needs %s, and this machine has no jail: %v", ErrNoBuild, strings.Join(builds, " or "), h.cfg.NoJail())
}

func (h *Sandbox) guest(spec *pb.Spec, load func(*pb.Content) ([]byte, error)) (*guest, error) {
	name := content.OfProgram(spec)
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
	jailed := h.cfg.NoJail() == nil
	h.mu.Lock()
	defer h.mu.Unlock()
	found := otherwise
	if i := slices.IndexFunc(h.recent, func(g *guest) bool { return g.digest == digest && g.jailed == jailed }); i >= 0 {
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
		if err := build.load(ctx); err != nil {
			return nil, fmt.Errorf("the build for %s: %w", platform, err)
		}
		runners[platform] = build
	}
	return runners, nil
}

// A local is a program in this process.
type local struct {
	trace.Prover
	program program.Program
}

func (l local) StateSizes(_ context.Context, inputs ...[]byte) ([]uint64, error) {
	sizes := make([]uint64, len(inputs))
	for i, input := range inputs {
		size, err := l.program.StateSize(input)
		if errors.Is(err, program.ErrRefused) {
			return nil, err
		} else if err != nil {
			return nil, fmt.Errorf("%w on its input: %w", trace.ErrProgram, err)
		}
		sizes[i] = uint64(size)
	}
	return sizes, nil
}

func (l local) Examine(ctx context.Context, c referee.Case) (*pb.Finding, []byte, error) {
	return referee.Examine(ctx, l.program, c)
}
