package kernel

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Timers follow the lane's clock. See time.go.

// alarmID is the timer of alarm and setitimer. The others are numbered from zero.
const maxTimers, alarmID = 32, maxTimers

type timer struct {
	ID, Signal uint32
	// Thread is the one that gets the signal, or zero for any.
	Thread uint32
	// Until is never unless it is set.
	Until, Interval, Value uint64
	effort
}

func timespecOf(nanoseconds uint64, unit time.Duration) timespec {
	return timespec{nanoseconds / uint64(time.Second), nanoseconds % uint64(time.Second) / uint64(unit)}
}

func (p *Process) timer(id uint32) *timer {
	if i := slices.IndexFunc(p.Timers, func(t timer) bool { return t.ID == id }); i >= 0 {
		return &p.Timers[i]
	}
	return nil
}

func (p *Process) alarmTimer() *timer {
	if p.timer(alarmID) == nil {
		p.Timers = append(p.Timers[:min(len(p.Timers), maxTimers)], timer{ID: alarmID, Signal: alarmSignal, Until: never})
	}
	return p.timer(alarmID)
}

// left returns zero only for a timer that is not set.
func (t *timer) left(now uint64) uint64 {
	if t.Until == never {
		return 0
	}
	return max(t.Until-min(t.Until, now), uint64(time.Microsecond))
}

func (p *Process) alarm(seconds uint32) (secondsLeft uint64, err error) {
	t, now, until := p.alarmTimer(), p.lane.clock.now(), uint64(never)
	secondsLeft = (t.left(now) + uint64(time.Second) - 1) / uint64(time.Second)
	if seconds > 0 {
		until = now + uint64(seconds)*uint64(time.Second)
	}
	return secondsLeft, p.arm(t, until, 0)
}

// setTimer reads an interval and a first time, unless from is null, and gives back those that the timer had.
func (p *Process) setTimer(t *timer, from, oldTo uint64, unit time.Duration) error {
	const firstTimeOffset = 16
	now := p.lane.clock.now()
	old := [2]timespec{timespecOf(t.Interval, unit), timespecOf(t.left(now), unit)}
	if from != 0 {
		interval, err := p.lane.clock.nanoseconds(from, uint64(unit))
		until, untilErr := p.lane.clock.timeAfterIn(from+firstTimeOffset, uint64(unit))
		if err := cmp.Or(err, untilErr); err != nil {
			return err
		}
		if until == now {
			until, interval = never, 0
		}
		if err := p.arm(t, until, interval); err != nil {
			return err
		}
	}
	return p.mm.putIfAsked(oldTo, old)
}

func (p *Process) onIntervalTimer(which uint32, from, oldTo uint64) error {
	const realTime = 0
	if which == realTime {
		return p.setTimer(p.alarmTimer(), from, oldTo, time.Microsecond)
	}
	unused := timer{Until: never}
	if err := p.setTimer(&unused, from, oldTo, time.Microsecond); unused.Until == never {
		return err
	}
	return unanswered("setitimer, for the processor's time, as a build with -pg does")
}

func (p *Process) createTimer(clock uint32, eventAddr, idTo uint64) error {
	const bySignal, silent, toOneThread, bootClock = 0, 1, 4, 7
	t := timer{Until: never}
	for p.timer(t.ID) != nil {
		t.ID++
	}
	event := struct {
		Value               uint64
		Signal, How, Thread uint32
	}{Value: uint64(t.ID), Signal: alarmSignal}
	switch {
	case eventAddr != 0 && p.mm.get(eventAddr, &event) != nil:
		return badAddress
	case event.How != silent && event.Signal-1 >= maxSignal:
		return invalid
	case len(p.Timers) >= maxTimers || clock > steadyClock && clock != bootClock:
		return unanswered("timer_create, for the processor's time or for more than %d timers", maxTimers)
	case event.How == toOneThread:
		t.Thread = event.Thread
		fallthrough
	case event.How == bySignal:
		t.Signal, t.Value = event.Signal, event.Value
	}
	p.Timers = append(p.Timers, t)
	return p.mm.put(idTo, t.ID)
}

func (p *Process) onTimer(call string, a arguments) error {
	id := uint32(a[0])
	switch t := p.timer(id); {
	case t == nil || id == alarmID:
		return invalid
	case call == "timer_gettime":
		return p.setTimer(t, 0, a[1], time.Nanosecond)
	case call == "timer_delete":
		err := p.arm(t, never, 0)
		p.Timers = slices.DeleteFunc(p.Timers, func(t timer) bool { return t.ID == id })
		return err
	default:
		if err := p.setTimer(t, a[2], a[3], time.Nanosecond); uint32(a[1]) == 0 || t.Until == never || err != nil {
			return err
		}
		return unanswered("timer_settime with TIMER_ABSTIME")
	}
}

// ringTimers sends the signals of those that have run out.
func (p *Process) ringTimers(now uint64) error {
	for i := range p.Timers {
		t := &p.Timers[i]
		if t.Until > now || t.Until == never || p.hasEnded {
			continue
		}
		if t.Interval == 0 {
			t.Until = never
		} else {
			t.Until = now + min(t.Interval-(now-t.Until)%t.Interval, never-now)
		}
		s, to := signal{Number: t.Signal, Code: fromTimer, Sender: t.ID, Value: t.Value}, (*thread)(nil)
		if t.ID == alarmID {
			s = signal{Number: t.Signal, Code: fromKernel}
		}
		if i := slices.IndexFunc(p.group.Threads, func(other *thread) bool { return other.ID == t.Thread }); i >= 0 {
			to = p.group.Threads[i]
		}
		if p.mm.put(image.ReadClockAddr, true); s.Number == 0 {
			continue
		} else if err := p.send(s, to); err != nil {
			return err
		}
	}
	return nil
}
