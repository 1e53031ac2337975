package kernel

import (
	"cmp"
	"slices"
)

// Only the job's own processes and timers send it signals, and a crash ends it whatever handler it has. A signal that
// ends a process does so at once. A handler runs at its thread's next call, or in a long run at the end of a step.

const (
	abortSignal, killSignal, pipeSignal, alarmSignal, childSignal, stopSignal, cancelSignal = 6, 9, 13, 14, 17, 19, 32

	// Signals from firstQueued on are not merged while they wait. A process or a thread has at most maxPending.
	firstQueued, maxSignal, maxPending = 32, 64, 128

	// These are sets of signals.
	unblockable    = 1<<(killSignal-1) | 1<<(stopSignal-1)
	usuallyIgnored = 1<<(childSignal-1) | 1<<(18-1) | 1<<(23-1) | 1<<(28-1) // and SIGCONT, SIGURG and SIGWINCH
	stopping       = 0xf << (stopSignal - 1)

	// byDefault and ignored are the handlers SIG_DFL and SIG_IGN.
	byDefault, ignored = 0, 1

	// Values of a signal's Code.
	fromUser, fromKernel, fromTimer, toThread = 0, 0x80, 1<<32 - 2, 1<<32 - 6
)

// causes explain the signals that end a program which did not ask for them.
var causes = map[uint32]string{pipeSignal: ": it wrote to a pipe that nothing reads", alarmSignal: ": its alarm rang"}

// An action is Linux's struct sigaction.
type action struct{ Handler, Flags, Restorer, Mask uint64 }

// A signal is one that has been sent. Its Sender is a process or a timer.
type signal struct {
	Number, Code, Sender uint32
	Value                uint64
}

func (s signal) isIn(set uint64) bool { return set>>(s.Number-1)&1 != 0 }

// A signalInfo is Linux's siginfo_t.
type signalInfo struct {
	Number, _, Code, _, Sender, User uint32
	Value                            uint64
	_                                [96]byte
}

func (p *Process) infoOn(s signal) signalInfo {
	info := signalInfo{Number: s.Number, Code: s.Code, Sender: s.Sender, Value: s.Value}
	if s.Code != fromTimer && s.Code != fromKernel {
		info.User = p.fs.user()
	}
	return info
}

func (p *Process) sigaction(number uint32, from, oldTo uint64) error {
	if number == 0 || number > maxSignal || from != 0 && (signal{Number: number}).isIn(unblockable) {
		return invalid
	}
	old, next := p.Actions[number], action{}
	if from != 0 {
		if err := p.mm.get(from, &next); err != nil {
			return err
		}
		p.Actions[number] = next
		isDropped := func(s signal) bool { return s.Number == number && p.ignores(s) }
		p.Pending = slices.DeleteFunc(p.Pending, isDropped)
		for _, t := range p.group.Threads {
			t.Pending = slices.DeleteFunc(t.Pending, isDropped)
		}
	}
	return p.mm.putIfAsked(oldTo, old)
}

// resetHandlers is for a process whose handlers are no longer in its memory.
func (p *Process) resetHandlers() {
	for number, a := range p.Actions {
		if p.Actions[number] = (action{Handler: ignored}); a.Handler != ignored {
			delete(p.Actions, number)
		}
	}
}

func (tg *threadGroup) sigprocmask(how uint32, from, oldTo uint64) error {
	const block, unblock, set = 0, 1, 2
	old, signals := tg.running.BlockedSignals, uint64(0)
	switch {
	case from == 0:
	case tg.mm.get(from, &signals) != nil:
		return badAddress
	case how == block:
		tg.running.BlockedSignals |= signals &^ unblockable
	case how == unblock:
		tg.running.BlockedSignals &^= signals
	case how == set:
		tg.running.BlockedSignals = signals &^ unblockable
	default:
		return invalid
	}
	return tg.mm.putIfAsked(oldTo, old)
}

// maskDuringCall reads the signals that the thread blocks while this call waits, in place of its own.
func (tg *threadGroup) maskDuringCall(addr uint64) error {
	if addr == 0 {
		return nil
	}
	tg.running.mask = new(uint64)
	err := tg.mm.get(addr, tg.running.mask)
	*tg.running.mask &^= unblockable
	return err
}

func setOf(signals []signal) (set uint64) {
	for _, s := range signals {
		set |= 1 << (s.Number - 1)
	}
	return set
}

func (p *Process) pendingSignals() uint64 {
	return (setOf(p.Pending) | setOf(p.group.running.Pending)) & p.group.running.BlockedSignals
}

// kill takes a process, or a group of them, as Linux names it.
func (p *Process) kill(who int32, number uint32) error {
	if number > maxSignal {
		return invalid
	} else if who == initID && number != 0 {
		return failure("it raised signal %d for its parent, which is outside the job", number)
	}
	isMeant := func(id, group uint32) bool {
		return uint32(who) == id || who == -1 && id != p.group.id || cmp.Or(uint32(-who), p.Group) == group
	}
	isFound := who == initID
	for other := range p.job.processes {
		isFound = isFound || slices.ContainsFunc(other.Zombies, func(z zombie) bool { return isMeant(z.ID, z.Group) })
		if !other.hasEnded && (isMeant(other.group.id, other.Group) || other.group.hasThread(uint32(who))) {
			if isFound = true; number == 0 {
				continue
			}
			if err := other.send(signal{Number: number, Code: fromUser, Sender: p.group.id}, nil); err != nil {
				return err
			}
		}
	}
	if !isFound {
		return noSuchProcess
	}
	return nil
}

func (p *Process) killThread(id, number uint32) error {
	if number > maxSignal {
		return invalid
	} else if number == cancelSignal {
		return failure("it called pthread_cancel on a thread that was waiting, and the jail cannot interrupt one: wake the thread and let it return")
	}
	for other := range p.job.processes {
		if i := slices.IndexFunc(other.group.Threads, func(t *thread) bool { return t.ID == id }); i >= 0 && number == 0 {
			return nil
		} else if i >= 0 {
			return other.send(signal{Number: number, Code: toThread, Sender: p.group.id}, other.group.Threads[i])
		}
	}
	return noSuchProcess
}

func (p *Process) ignores(s signal) bool {
	handler := p.Actions[s.Number].Handler
	return handler == ignored || handler == byDefault && s.isIn(usuallyIgnored)
}

// send gives a signal to one thread, or with nil to the first that would take it.
func (p *Process) send(s signal, to *thread) error {
	if s.Number == abortSignal && s.Sender == p.group.id {
		return failure("it aborted")
	} else if err := p.noteSignal(s); err != nil {
		return err
	}
	takes := func(t *thread) bool {
		return t.Wait == nil && !s.isIn(t.BlockedSignals) || t.Wait != nil && s.isIn(t.Wait.Signals)
	}
	if i := slices.IndexFunc(p.group.Threads, takes); to == nil && i >= 0 {
		to = p.group.Threads[i]
	}
	queue := &p.Pending
	if to != nil {
		queue = &to.Pending
		switch {
		case s.isIn(to.BlockedSignals):
		case p.ignores(s):
			return nil
		case p.Actions[s.Number].Handler == byDefault && !p.hasLent:
			return p.succumb(s)
		}
		if to.Wait != nil && takes(to) {
			p.group.interrupt(to)
		}
	}
	if s.Number < firstQueued && slices.ContainsFunc(*queue, func(other signal) bool { return other.Number == s.Number }) {
		return nil
	} else if len(*queue) >= maxPending {
		return failure("it has more than %d signals waiting for one process", maxPending)
	}
	*queue = append(*queue, s)
	return nil
}

// succumb is for a signal that has no handler, and is not ignored.
func (p *Process) succumb(s signal) error {
	if s.isIn(stopping) {
		return failure("it sent signal %d, to stop a process for a while, which the jail cannot do", s.Number)
	}
	return p.end(s.Number)
}

// takeSignal removes the lowest of these that waits for the running thread.
func (p *Process) takeSignal(set uint64) (signal, bool) {
	for _, queue := range [...]*[]signal{&p.group.running.Pending, &p.Pending} {
		lowest := -1
		for i, s := range *queue {
			if s.isIn(set) && (lowest < 0 || s.Number < (*queue)[lowest].Number) {
				lowest = i
			}
		}
		if lowest >= 0 {
			s := (*queue)[lowest]
			*queue = slices.Delete(*queue, lowest, lowest+1)
			return s, true
		}
	}
	return signal{}, false
}

// nextSignal is [Process.takeSignal], but drops those that the process ignores.
func (p *Process) nextSignal(set uint64) (signal, bool) {
	for {
		if s, ok := p.takeSignal(set); !ok || !p.ignores(s) {
			return s, ok
		}
	}
}

// awaitSignal is rt_sigtimedwait.
func (p *Process) awaitSignal(setAddr, infoTo, timeout uint64) (uint64, error) {
	var set uint64
	t := p.group.running
	until, err := p.lane.clock.timeAfter(timeout)
	if err := cmp.Or(err, p.mm.get(setAddr, &set)); err != nil {
		return 0, err
	}
	if s, ok := p.takeSignal(set &^ unblockable); ok {
		return uint64(s.Number), p.mm.putIfAsked(infoTo, p.infoOn(s))
	}
	if until = t.deadline(until); until <= p.lane.clock.now() && until != never {
		return 0, tryAgain
	}
	t.Begun, t.Wait = &begun{Until: until}, &wait{Until: until, Signals: set}
	return 0, errAgain
}
