package whole

import (
	"math/bits"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A lane is what one core runs of a job. It has its own budget for each step.
type lane struct {
	kernel  *kernel.Lane
	running *process
	progress

	// These say how its automatic steps are computed here, and are no part of the state. See pace.go.
	// translateFor is how many more steps are taken in translation, and caution is how many that was at first.
	translateFor, caution int
	stepBegan             time.Duration // what had elapsed before the last step
}

// resume runs the lane and answers its system calls, until it stops for another reason.
// After so many of them, it also stops at the first after which a step may end.
func (l *lane) resume(mostCalls int64) (jail.Stop, error) {
	stop, err := l.running.runToStop()
	for stop == jail.SystemCall {
		r := &l.running.Regs
		if err = l.kernel.Call(r); err != nil {
			break
		}
		if mostCalls--; mostCalls <= 0 && l.running.image.MayEndStepAt(r.Rip) {
			r.Eflags &^= image.ArithmeticFlags // processors may differ in them, and the next instruction sets them
			break
		}
		stop, err = l.running.runToStop()
	}
	return stop, err
}

// runCalls lets this many calls of the named function begin, and stops at the start of the next, which is at the boundary.
func (l *lane) runCalls(wanted, boundary uint64) (calls uint64, err error) {
	l.running.setCounter(int64(wanted + 1))
	stop, err := l.resume(unlimited)
	if stop == jail.Trap && l.running.Regs.Rip != boundary {
		err = l.running.strayTrap()
	}
	return min(wanted+1-uint64(l.running.counter()), wanted), err
}

// runMetered runs the process until its meters have taken this weight, until it has
// made so many system calls, or until it stops for another reason.
func (l *lane) runMetered(weight, calls int64) (jail.Stop, error) {
	l.running.setCounter(weight)
	stop, err := l.resume(calls)
	if stop == jail.Trap && !l.running.image.IsAfterMeter(l.running.Regs.Rip) {
		err = l.running.strayTrap()
	}
	return stop, err
}

// spendBudget takes the automatic step that follows this many. If it is timed, it may return errTooLong.
func (l *lane) spendBudget(pace Pace, steps uint64, stepLimit time.Duration, timed bool) error {
	l.stepBegan = l.Elapsed
	budget := pace.budget(steps, l.running.stateBytes())
	patience := pace.patience(budget, l.running.image.MemoryBytes)
	weight, instructions := pace.instructions(budget), mostInstructionsPerNanosecond*patience.Nanoseconds()
	counted := l.Counted || len(pace.Meters) == 0
	if counted {
		weight, instructions = unlimited, weight
	} else {
		weight <<= min(int(l.Doublings), bits.LeadingZeros64(uint64(weight))-2)
	}
	if err := l.running.begin(stepLimit); err != nil {
		return err
	}
	var translator *image.Translator
	checksMeters := !counted && ((steps+1)%stepsPerCheck == 0 || l.needsExcess())
	if counted || checksMeters || l.translateFor > 0 {
		l.translateFor, translator = max(l.translateFor-1, 0), l.running.Translate(false)
		translator.Allow(instructions)
	} else if l.running.StopTranslating(); timed {
		l.running.Alarm = l.running.OwnTime() + patience
	}
	calls := int64(unlimited)
	if !counted && !checksMeters {
		calls = int64(callsPerStep * budget / pace.step())
	}
	stop, err := l.runMetered(weight, calls)
	alarm := l.running.Alarm
	if l.running.Alarm = 0; alarm != 0 && l.running.OwnTime() > alarm {
		return errTooLong
	}
	if err != nil {
		return err
	}
	weighed := uint64(max(weight-l.running.counter(), 0))
	ran := weighed / max(l.Excess, 1)
	if counted || checksMeters {
		ran = uint64(max(instructions-translator.Left(), 1))
	}
	if checksMeters {
		l.Doublings, l.Excess = doublingsFor(int64(weighed), int64(ran)), max((weighed+ran/2)/ran, 1)
	}
	if err := l.passWork(ran, !counted && l.Excess == 0); err != nil {
		return err
	}
	l.Elapsed += budget
	l.Counted = l.Counted || stop == jail.Counted
	l.running.setCounter(0)
	return nil
}

// doublingsFor returns those that suit a step in which the meters took this weight for this many instructions.
// One step may not be typical, so it leaves a small excess alone, and corrects only a part of a large one.
func doublingsFor(weight, instructions int64) uint8 {
	const leastExcess, excessLeft = 16, 4
	excess := weight / max(instructions, 1)
	if excess < leastExcess {
		return 0
	}
	return uint8(bits.Len64(uint64(excess/excessLeft)) - 1)
}
