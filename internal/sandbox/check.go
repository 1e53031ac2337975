package sandbox

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// MaxCheckedSteps bounds a [Check], which keeps a hash for each.
const MaxCheckedSteps = 10_000_000

// A Flaw is the first step at which a program gave two different states.
type Flaw struct {
	Platform string
	Step     uint64
	// When says what was done differently, and Cause what the likely reason is.
	When, Cause string
}

func (f *Flaw) Error() string {
	return fmt.Sprintf("the build for %s differs at step %d %s", f.Platform, f.Step, f.When)
}

func (f *Flaw) asFailure() error {
	return fmt.Errorf("the program is not deterministic: %w. %s", f, f.Cause)
}

// NewJob returns the job of running r for the first steps of another, whose task
// may be nil or lack the size of its states.
func NewJob(ctx context.Context, r Runner, like trace.Job, steps uint64) (trace.Job, error) {
	sizes, err := r.StateSizes(ctx, like.Input)
	if err != nil {
		return trace.Job{}, err
	}
	spec := trace.Beginning(cmp.Or(like.Task.GetSpec(), new(pb.Spec)), steps)
	spec.StateBytes = sizes[0]
	return trace.Job{Task: &pb.Task{Spec: spec}, Input: like.Input, Disk: like.Disk, Cores: like.Cores}, nil
}

// Check does to each build what workers and referees will, and returns a [*Flaw]
// unless every state is always the same.
func Check(ctx context.Context, builds map[string]Runner, job trace.Job, steps uint64) error {
	var first *checker
	for _, platform := range slices.Sorted(maps.Keys(builds)) {
		c := &checker{ctx: ctx, runner: builds[platform], platform: platform, job: job, steps: steps}
		if err := c.check(); err != nil {
			return err
		}
		if first == nil {
			first = c
		}
		if err := c.compare(first.hashes, "from the build for "+first.platform,
			"Fused multiply-add, fast math and another library's exp, sin or pow all change bits."); err != nil {
			return err
		}
	}
	return nil
}

type checker struct {
	ctx      context.Context
	runner   Runner
	platform string
	job      trace.Job
	origin   Walk // where its runs start
	steps    uint64
	hashes   []byte // of the first run
}

func (c *checker) check() error {
	if err := c.record(); err != nil {
		return err
	}
	if err := c.repeat(Walk{}, "when it is run again",
		"It may hide an instruction such as rdrand from the jail."); err != nil {
		return err
	}
	// Hidden state that a step sets shows at once, and what builds up shows later.
	for _, step := range slices.Compact([]uint64{min(1, c.steps), c.steps / 2}) {
		if err := c.restore(step); err != nil {
			return err
		}
	}
	if program.KindOf(c.job.Task.GetSpec()) == program.Executable {
		return nil // it declares no sums
	}
	return c.repeat(Walk{WithSums: true}, "when each step is taken again with its own sums",
		"twinstep_step_with must do just what twinstep_step does.")
}

// record makes the first run.
func (c *checker) record() (err error) {
	c.hashes, err = c.walk(c.origin)
	return err
}

const hiddenStateCause = "Something outside the state lasts from step to step: a static, a SAVE, or a generator's seed."

// restore compares it with a run that moves to a fresh instance after this step.
func (c *checker) restore(step uint64) error {
	cause := hiddenStateCause
	if program.KindOf(c.job.Task.GetSpec()) == program.Executable {
		cause = "It may hide an instruction such as rdrand from the jail."
	}
	w := c.origin
	w.MoveAt = step
	when := fmt.Sprint("when it is restored from state ", step)
	err := c.repeat(w, when, cause)
	if errors.Is(err, trace.ErrProgram) { // which the first run did not
		return &Flaw{c.platform, step + 1, fmt.Sprintf("or later %s (%v)", when, err), cause}
	}
	return err
}

func (c *checker) walk(w Walk) (hashes []byte, err error) {
	var traceFile trace.MemoryFile
	w.Hashes = &traceFile
	if w.Job, err = NewJob(c.ctx, c.runner, c.job, c.steps); err == nil {
		_, err = c.runner.Walk(c.ctx, w)
	}
	if err != nil {
		return nil, fmt.Errorf("the build for %s: %w", c.platform, err)
	}
	hashes = make([]byte, traceFile.Size())
	traceFile.ReadAt(hashes, 0)
	return hashes, nil
}

func (c *checker) repeat(w Walk, when, cause string) error {
	hashes, err := c.walk(w)
	if err != nil {
		return err
	}
	return c.compare(hashes, when, cause)
}

// compare compares the end of the first run with these hashes.
func (c *checker) compare(hashes []byte, when, cause string) error {
	for at := len(hashes); at > 0; at -= hashBytes {
		if !bytes.HasPrefix(c.hashes[len(c.hashes)-at:], hashes[len(hashes)-at:][:hashBytes]) {
			return &Flaw{c.platform, c.steps + 1 - uint64(at/hashBytes), when, cause}
		}
	}
	return nil
}
