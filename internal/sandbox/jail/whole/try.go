package whole

import (
	"context"
	"errors"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
	"github.com/twinstep/twinstep/program"
)

// A Trial is what [Program.Try] saw.
type Trial struct {
	// Calls of the function were made. Exited says that those were all.
	Calls  uint64
	Exited bool
	// Call is the mean time from one call to the next.
	Call time.Duration
	// MemoryBytes were not zero, at the most, and Commitment is what they cost after each step.
	MemoryBytes uint64
	Commitment  time.Duration
	// Limit is a limit on memory that would have done, with half as much again to spare.
	Limit uint64
	// Unpinned is the first such instruction that ran, or nil.
	Unpinned *Unpinned
}

// Every suggests how many calls should make one step: the first of 1, 2, 5, 10, 20...
// at which commitment adds at most 3%. More would only blur a verdict, and make the
// referee's re-runs longer.
func (t *Trial) Every() uint64 {
	const share = 0.03
	for power := uint64(1); ; power *= 10 {
		for _, n := range []uint64{power, 2 * power, 5 * power} {
			if t.Overhead(n) <= share || n >= t.Calls && t.Exited || n >= maxEvery/10 {
				return n
			}
		}
	}
}

// Overhead is the share that commitment adds if this many calls make one step.
func (t *Trial) Overhead(every uint64) float64 {
	return float64(t.Commitment) / (float64(t.Call) * float64(every))
}

// Try runs a job to its exit, or for about this long, and measures it. It does not use
// the job's number of steps. start must start the job on the program that it is given.
func (p *Program) Try(ctx context.Context, start func(program.Program) (program.Instance, error), patience time.Duration) (*Trial, error) {
	strict, err := p.Strict()
	if err != nil {
		return nil, err
	}
	t, err := strict.try(ctx, start, patience)
	if unpinned, ok := errors.AsType[*Unpinned](err); ok {
		if t, err = p.try(ctx, start, patience); err == nil {
			t.Unpinned = unpinned
		}
	}
	return t, err
}

func (p *Program) try(ctx context.Context, start func(program.Program) (program.Instance, error), patience time.Duration) (*Trial, error) {
	started, err := start(p.until(ctx))
	if err != nil {
		return nil, err
	}
	m := started.(*instance)
	defer m.Close()
	t := new(Trial)
	var running time.Duration // since the first call
	// The first turn is the start-up. Each of the others makes twice as many calls as the last, until that is long.
	for calls, begun := uint64(0), uint64(0); running < patience && !t.Exited; begun = 1 {
		began := time.Now()
		made, err := m.run(calls - begun)
		took := time.Since(began)
		exit, exited := errors.AsType[*kernel.Exit](err)
		switch {
		case exited && exit.Status == 0:
			t.Calls, t.Exited = t.Calls+begun+made, true
		case err != nil:
			return nil, m.explain(err)
		case calls > 0:
			t.Calls, running = t.Calls+calls, running+took
			t.Call = running / time.Duration(t.Calls)
			if err := t.measure(m); err != nil {
				return nil, err
			}
		}
		if calls == 0 || took < p.stepLimit/10 {
			calls = max(2*calls, 1)
		}
	}
	if t.Call == 0 {
		return nil, m.explain(errors.New("it exited before its second call of " + p.build.Function + ", which should be called for each time step"))
	}
	t.Limit = m.enoughMemory()
	return t, nil
}

func (m *instance) enoughMemory() uint64 {
	const unit = 16 << 20
	var stackBytes uint64
	for addr := range m.process.Touched(m.image.Stack) {
		stackBytes = max(stackBytes, m.image.Stack.End()-addr)
	}
	staticBytes := m.image.MemoryBytes - m.image.Heap.Size - m.image.Stack.Size
	needed := max((staticBytes+m.kernel.MostHeapBytes)*image.StackShare/(image.StackShare-1), stackBytes*image.StackShare)
	return (needed*3/2 + unit - 1) / unit * unit
}

// measure times what a worker does to commit to a state.
func (t *Trial) measure(m *instance) error {
	// Every state gets a fingerprint. In a typical run, one in this many gets a digest.
	const stepsPerDigest = 10
	const stopCost = 50 * time.Microsecond
	var size uint64
	for _, piece := range m.pieces() {
		size += uint64(len(piece))
	}
	began := time.Now()
	err := m.settle()
	m.Fingerprint()
	marked := time.Now()
	_, saveErr := m.Save(false)
	if size >= t.MemoryBytes {
		t.MemoryBytes, t.Commitment = size, stopCost+marked.Sub(began)+time.Since(marked)/stepsPerDigest
	}
	return errors.Join(err, saveErr)
}
