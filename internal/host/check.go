package host

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/trace"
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

// NewJob returns the job of running r on an input.
func NewJob(ctx context.Context, r Runner, input []byte, steps uint64) (trace.Job, error) {
	size, err := r.StateSize(ctx, input)
	return trace.Job{Task: &pb.Task{Spec: &pb.Spec{Steps: steps, StateBytes: uint64(size)}}, Input: input}, err
}

// Check does to each build what workers and referees will, and returns a [*Flaw]
// unless every state is always the same.
func Check(ctx context.Context, builds map[string]Runner, input []byte, steps uint64) error {
	var first *checker
	for _, platform := range slices.Sorted(maps.Keys(builds)) {
		c := &checker{ctx: ctx, runner: builds[platform], platform: platform, input: input, steps: steps}
		if err := c.check(); err != nil {
			return err
		}
		if first == nil {
			first = c
		}
		if err := c.compare(first.hashes, 0, "from the build for "+first.platform,
			"Fused multiply-add, fast math and the system's exp, sin or pow all change bits."); err != nil {
			return err
		}
	}
	return nil
}

type checker struct {
	ctx      context.Context
	runner   Runner
	platform string
	input    []byte
	steps    uint64
	hashes   []byte // of the first run
}

func (c *checker) check() (err error) {
	if c.hashes, _, err = c.walk(Walk{}, c.steps); err != nil {
		return err
	}
	if err := c.repeat(Walk{}, "when it is run again",
		"It may read a clock, an address, a random source or memory that it never set."); err != nil {
		return err
	}
	// Hidden state that a step sets shows at once, and what builds up shows later.
	for _, step := range slices.Compact([]uint64{min(1, c.steps), c.steps / 2}) {
		_, checkpoint, err := c.walk(Walk{}, step)
		if err != nil {
			return err
		}
		if err := c.repeat(Walk{From: checkpoint, FromStep: step}, fmt.Sprint("when it is restored from state ", step),
			"Something outside the state lasts from step to step: a static, a SAVE, or a generator's seed."); err != nil {
			return err
		}
	}
	return c.repeat(Walk{WithSums: true}, "when each step is taken again with its own sums",
		"twinstep_step_with must do just what twinstep_step does.")
}

func (c *checker) walk(w Walk, steps uint64) (hashes, last []byte, err error) {
	var tape trace.MemoryTape
	w.Hashes = &tape
	if w.Job, err = NewJob(c.ctx, c.runner, c.input, steps); err == nil {
		last, err = c.runner.Walk(c.ctx, w)
	}
	if err != nil {
		return nil, nil, fmt.Errorf("the build for %s: %w", c.platform, err)
	}
	hashes = make([]byte, tape.Size())
	tape.ReadAt(hashes, 0)
	return hashes, last, nil
}

func (c *checker) repeat(w Walk, when, cause string) error {
	hashes, _, err := c.walk(w, c.steps)
	if err != nil {
		return err
	}
	return c.compare(hashes, c.steps+1-uint64(len(hashes)/hashBytes), when, cause)
}

// compare compares the first run with hashes that start at this state.
func (c *checker) compare(hashes []byte, step uint64, when, cause string) error {
	for hash := range slices.Chunk(hashes, hashBytes) {
		if !bytes.HasPrefix(c.hashes[step*hashBytes:], hash) {
			return &Flaw{c.platform, step, when, cause}
		}
		step++
	}
	return nil
}
