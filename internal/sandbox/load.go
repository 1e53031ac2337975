package sandbox

import (
	"encoding/json"
	"errors"
	"fmt"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	"github.com/twinstep/twinstep/internal/sandbox/native"
	"github.com/twinstep/twinstep/internal/sandbox/wasm"
)

// A loaded is a build as its child has it.
type loaded struct {
	local
	// executable is nil unless the build is an unmodified executable.
	executable *whole.Program
}

// load confines this process, and only then looks into the code.
func (s *server) load(limits, code []byte, experiment image.Experiment) error {
	platform, _ := bundle.PlatformOf(code)
	s.guard, s.loaded = &guard{wire: s.wire, native: platform == bundle.Native, lease: farLease{wire: s.wire}}, new(loaded)
	residentBytes() // opens its file, which the process cannot do once it is confined
	if err := errors.Join(json.Unmarshal(limits, &s.guard.Limits), confine(s.guard.native)); err != nil {
		return err
	}
	defer s.guard.watchLoading(len(code))()
	p, err := s.parse(code, s.guard, experiment)
	if err != nil {
		return fmt.Errorf("%w to load: %w", trace.ErrProgram, err)
	}
	p = guardedProgram{p, s.guard}
	s.local = local{s.prover(p, sayer{s.wire}), p}
	return nil
}

// parse returns an error unless the code is a whole program.
func (l *loaded) parse(code []byte, g *guard, experiment image.Experiment) (program.Program, error) {
	stepLimit := time.Duration(g.StepMs) * time.Millisecond
	if !g.native {
		return wasm.Compile(code, g.MemoryBytes)
	}
	if !bundle.IsExecutable(code) {
		e, err := native.Load(code, g.MemoryBytes, stepLimit)
		if err != nil {
			return nil, err
		}
		return e, e.Check()
	}
	b, err := whole.Unpack(code)
	if err != nil {
		return nil, err
	}
	if l.executable, err = whole.LoadExperiment(b, g.MemoryBytes, stepLimit, experiment); err != nil {
		return nil, err
	}
	l.executable.AwaitMemory(g.lease.await)
	return l.executable, l.executable.Check()
}

// try returns a [whole.Trial] as JSON.
func (l *loaded) try(job trace.Job, patience time.Duration) ([]byte, error) {
	job, err := job.WithChunks(job.Scratch())
	if err != nil {
		return nil, err
	}
	t, err := l.executable.Try(func(p program.Program) (program.Instance, error) { return p.Start(job.ForProgram()) }, patience)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", trace.ErrProgram, err)
	}
	return json.Marshal(t)
}
