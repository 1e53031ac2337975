package whole

import (
	"cmp"
	"errors"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A lane is a part of a job that can run on a core of its own. It has its own budget for each step.
type lane struct {
	id        uint32
	kernel    *kernel.Lane
	core      *core
	processes []*process
	running   *process
	// looseBytes are those of all turns since it last looked.
	looseBytes uint64

	// The rest is for one step. It has a budget only while the job runs.
	budget *budget
	jail.Allowance
	// stop is set while it may not go on until the next standstill, and err while it has met that.
	stop jail.Stop
	err  error
	// isAlone says that the job has no other lane, hasCalled that it has since the last standstill, and isDue that its core is going to advance it.
	isAlone, hasCalled, isDue bool
	// These count the instructions of all its processes, and those of them that are more than a guess.
	ran, known uint64
}

// resume follows a standstill.
func (l *lane) resume(quiet uint64, isAlone bool) {
	b := l.budget
	l.stop, l.isAlone, b.calls, b.slice = 0, isAlone, b.calls-l.kernel.TakeCost(), 0
	if !isAlone {
		b.slice = b.sliceAfter(quiet)
	}
	if l.kernel.MayGoOn() {
		b.turnTo(l.running)
	}
	if l.kernel.CanRun() {
		l.core.crew.wake(l)
	}
}

// pause is for a standstill. It reports whether the lane has spent its budget.
func (l *lane) pause() bool {
	b := l.budget
	isPastLimit := l.stop == jail.Counted && !b.current.counts
	if b.turnTo(nil); l.stop != 0 || !l.hasCalled { // so that no step has standstills without end
		b.calls--
	}
	b.calls, l.hasCalled = b.calls-l.kernel.TakeCost(), false
	return b.calls <= 0 || isPastLimit || l.stop != 0 && (b.slice == 0 || b.work == 1)
}

// advance answers the lane's system calls, until one must wait for a standstill, or a process stops for another reason.
// When it has made the budget's calls, it also stops at the first after which a step may end.
func (l *lane) advance() {
	if len(l.processes) == 0 || l.stop != 0 || l.err != nil {
		return
	} else if !l.kernel.CanRun() {
		if l.kernel.TryAgain(); !l.goesOn() {
			return
		}
	}
	for {
		p, b := l.running, l.budget
		stop, err := p.runToStop(l.kernel.Running())
		if err != nil && l.isAlone {
			if err = p.afterFault(l.kernel.Running(), err); err == nil {
				continue
			}
		}
		if _, hasFailed := errors.AsType[*jail.Failure](err); err == nil && stop != jail.Alarm || hasFailed && !errors.Is(err, program.ErrUnrepeatable) {
			err = cmp.Or(l.kernel.Flush(), err)
		}
		switch {
		case err != nil:
			l.err = err
		case stop == jail.SystemCall:
			b.calls, l.hasCalled = b.calls-1, true
			if l.err = l.kernel.Call(&p.Regs); l.err == nil && l.goesOn() {
				continue
			}
		case stop == jail.Alarm && b.current.bound != nil && b.current.bound.goesOn():
			continue
		case stop == jail.Trap && !b.mayTrap(p):
			l.err = p.strayTrap()
		case stop == jail.Trap:
			l.stop, l.err = stop, p.DoubtFlags()
		default:
			l.stop, p.Counted = stop, p.Counted || stop == jail.Counted
		}
		return
	}
}

// goesOn follows each try at a call. It does nothing until the call is over, since the number of tries depends on the schedule.
func (l *lane) goesOn() bool {
	if !l.kernel.CanRun() {
		return false
	}
	p, b := l.running, l.budget
	if b.afterCall != nil && l.isAlone {
		b.afterCall()
	}
	b.calls -= l.kernel.TakeCost()
	switch l.follow(); {
	case l.running != p && b.calls <= 0: // it has waited, so it has only what a state may have
		l.stop = jail.SystemCall
	case l.running != p:
		b.turnTo(l.running)
	case b.calls <= 0 && p.image.MayEndStepAt(p.Regs.Rip):
		p.Regs.Eflags &^= image.ArithmeticFlags // processors may differ in them, and the next instruction sets them
		l.stop = jail.SystemCall
	case l.core.crew.shuffle != nil && !l.isAlone:
		l.core.crew.wake(l)
		return false
	}
	return l.stop == 0
}

func (l *lane) takeError() (err error) {
	err, l.err = l.err, nil
	return err
}

// follow finds the process to which the kernel has given the turn.
func (l *lane) follow() {
	last := l.running
	if l.running = l.kernel.Running().Memory().(*process); last != nil && last != l.running {
		l.limitLoose(last)
		l.limitCopies()
	}
}
