package whole

import (
	"errors"
	"fmt"
	"math/bits"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A Trial is what [Program.Try] saw.
type Trial struct {
	// Calls of the function were made. Exited says that those were all.
	Calls  uint64
	Exited bool
	// Call is the mean time from one call to the next.
	Call time.Duration
	// Extra is the most that anything took beyond the mean time of its calls: the start-up,
	// the exit, or work that is done only now and then.
	Extra time.Duration
	// MemoryBytes were not zero, at the most, and Commitment is what they cost after each step.
	MemoryBytes uint64
	Commitment  time.Duration
	// Limit is a limit on memory that would have done, with half as much again to spare.
	Limit uint64
	// For a build that names no function, Pace belongs in the build, and StepsTaken is about how many steps it
	// makes of the trial. Such a trial measures no calls and no commitment.
	Pace       Pace
	StepsTaken uint64
	Observed
	hasDeadline bool
}

// Every suggests how many calls should make one step: the first of 1, 2, 5, 10, 20...
// at which commitment adds at most 2%. More would only blur a verdict, and make the
// referee's re-runs longer.
func (t *Trial) Every() uint64 {
	const share = 0.02
	for power := uint64(1); ; power *= 10 {
		for _, n := range []uint64{power, 2 * power, 5 * power} {
			if float64(t.Commitment) <= share*float64(t.Call)*float64(n) || n >= t.Calls && t.Exited || n >= maxEvery/10 {
				return n
			}
		}
	}
}

// StepLimit returns the limit on a step's time for a build with the trial's pace.
func (t *Trial) StepLimit(memoryBytes uint64) time.Duration { return t.Pace.StepLimit(memoryBytes) }

// Steps returns how many steps the calls make, if this many make one.
func (t *Trial) Steps(every uint64) uint64 { return (t.Calls + every - 1) / every }

// LongestStep returns the time of the slowest of those steps.
func (t *Trial) LongestStep(every uint64) time.Duration {
	if t.Exited {
		every = min(every, t.Calls)
	}
	return t.Extra + t.Call*time.Duration(every)
}

// Try runs a job to its exit, or for about this long, and measures it. It does not use
// the job's number of steps. start must start the job on the program that it is given.
func (p *Program) Try(start func(program.Program) (program.Instance, error), patience time.Duration) (*Trial, error) {
	started, err := start(p) // which lays it out, if its code is stored
	if err != nil {
		return nil, err
	} else if p.build.Function == "" {
		started.Close()
		return p.findPace(start, patience)
	}
	m := started.(*instance)
	defer m.Close()
	t := new(Trial)
	// The first turn is the start-up. Each of the others makes twice as many calls as the last,
	// until it is long enough that the stop between two turns does not count.
	const longTurn = 10 * time.Millisecond
	var running time.Duration // since the first call
	for turn, calls := uint64(0), uint64(0); running < patience && !t.Exited; turn++ {
		begun, began := min(turn, 1), time.Now()
		m.allow(p.stepLimit)
		made, err := m.countCalls(calls - begun)
		took := time.Since(began)
		exit, exited := errors.AsType[*kernel.Exit](err)
		switch {
		case exited && exit.Status == 0:
			calls, t.Exited = begun+made, true
		case err != nil && turn == 0:
			return nil, m.explain(fmt.Errorf("before its first call of %s, %w", p.build.Function, err))
		case err != nil:
			return nil, m.explain(err)
		case turn > 0:
			running += took
			t.Call = running / time.Duration(t.Calls+calls)
		}
		t.Calls, t.Extra = t.Calls+calls, max(t.Extra, took-t.Call*time.Duration(calls))
		// To measure the state can take far longer than a turn, so that is done less and less often.
		if bits.OnesCount64(turn) == 1 && !t.Exited {
			if err := t.measure(m); err != nil {
				return nil, err
			}
		}
		if turn == 0 || took < longTurn {
			calls = max(2*calls, 1)
		}
	}
	if t.Call == 0 {
		return nil, m.explain(errors.New("it exited before its second call of " + p.build.Function + ", which should be called for each time step; if the compiler has inlined it, build with -fno-inline"))
	}
	t.Limit, t.Observed = m.enoughMemory(), m.observed()
	return t, nil
}

// measure times what a worker does to commit to a state.
func (t *Trial) measure(m *instance) error {
	// Every state gets a fingerprint. In a typical run, one in this many gets a digest.
	const stepsPerDigest = 32
	const stopCost = 50 * time.Microsecond
	size, began := m.lane.running.stateBytes(), time.Now()
	err := m.settle()
	m.Fingerprint()
	marked := time.Now()
	_, saveErr := m.Save(false)
	if size >= t.MemoryBytes {
		t.MemoryBytes, t.Commitment = size, stopCost+marked.Sub(began)+time.Since(marked)/stepsPerDigest
	}
	return errors.Join(err, saveErr)
}
