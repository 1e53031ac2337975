package kernel

import "time"

// Nothing outside the program sends it a signal, and a crash ends it whatever handler it has.
// So its handlers never run, and are kept only to be given back.

const maxSignal = 64

// ignored is the handler SIG_IGN.
const ignored = 1

// An action is Linux's struct sigaction. It begins with the handler.
type action [4]uint64

func (p *Process) sigaction(signal uint32, from, oldTo uint64) error {
	if signal == 0 || signal > maxSignal {
		return invalid
	}
	old, next := p.Actions[signal], p.Actions[signal]
	if from != 0 {
		if err := p.mm.get(from, &next); err != nil {
			return err
		}
		p.Actions[signal] = next
	}
	return p.mm.putIfAsked(oldTo, old)
}

func (tg *threadGroup) sigprocmask(how uint32, from, oldTo uint64) error {
	const block, unblock, set = 0, 1, 2
	old, signals := tg.running.BlockedSignals, uint64(0)
	switch {
	case from == 0:
	case tg.mm.get(from, &signals) != nil:
		return badAddress
	case how == block:
		tg.running.BlockedSignals |= signals
	case how == unblock:
		tg.running.BlockedSignals &^= signals
	case how == set:
		tg.running.BlockedSignals = signals
	default:
		return invalid
	}
	return tg.mm.putIfAsked(oldTo, old)
}

func (p *Process) raise(target uint64, signal uint32) error {
	const abort, cancel = 6, 32
	switch {
	case signal == 0 && int32(target) > 1 && uint32(target) != p.group.id && !p.group.hasThread(uint32(target)):
		return noSuchProcess
	case signal == abort:
		return failure("it aborted")
	case signal == cancel:
		return failure("it called pthread_cancel on a thread that was waiting, and the jail cannot interrupt one: wake the thread and let it return")
	case signal == 0 || p.Actions[signal][0] == ignored:
		return nil
	}
	return failure("it raised signal %d, and the jail runs no handler", signal)
}

// alarm takes a long one for a safety net, which the program does not mean to reach. No handler ever runs,
// so a job that does reach it fails. A short one is meant to ring, and a job that only computes would wait for ever.
func (p *Process) alarm(seconds uint32) (secondsLeft uint64, err error) {
	const shortest = 60
	if p.Alarm != 0 {
		secondsLeft = (p.Alarm - p.lane.clock.now() + uint64(time.Second) - 1) / uint64(time.Second)
	}
	if p.Alarm = 0; seconds >= shortest {
		p.Alarm = p.lane.clock.now() + uint64(seconds)*uint64(time.Second)
	} else if seconds > 0 {
		return 0, unanswered("alarm, for under %d s", shortest)
	}
	return secondsLeft, nil
}

func (p *Process) checkAlarm() error {
	if p.Alarm != 0 && p.lane.clock.now() >= p.Alarm {
		return failure("its alarm would ring, and the jail sends no signals: give it a longer one, or none")
	}
	return nil
}
