package kernel

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The program's clock is a word of its memory (see [image.Tick]). If every thread sleeps,
// it moves on to the end of the first sleep, and that takes no real time.

const realTimeClock, steadyClock = 0, 1

type timespec struct{ Seconds, Nanoseconds uint64 }

// findClock refuses a clock that Linux does not have. It returns the plain clock that stands for it, and the thread whose time it counts, if any.
func (k *Kernel) findClock(argument uint64) (clock uint64, of *thread, err error) {
	const processClock, threadClock, atomicClock = 2, 3, 11
	// A negative number holds the ID of a process or a thread, or zero for the caller's own.
	const kinds, ofThread = 3, 4
	n := int32(argument)
	switch id := uint32(^(n >> 3)); {
	case n == threadClock:
		return threadClock, k.running, nil
	case n >= 0 && (n <= image.LastPlainClock || n == atomicClock):
		return uint64(n), nil, nil
	case n >= 0 || n&kinds == kinds:
	case n&ofThread != 0:
		if i := slices.IndexFunc(k.Threads, func(t *thread) bool { return t.ID == cmp.Or(id, k.running.ID) }); i >= 0 {
			return threadClock, k.Threads[i], nil
		}
	case id == 0 || id == k.processID() || id == k.running.ID:
		return processClock, nil, nil
	}
	return 0, nil, invalid
}

// waited returns how much of the processor's time is not a thread's own.
func (k *Kernel) waited(t *thread) (nanoseconds uint64) {
	if t != nil {
		k.get(t.Context+image.WaitedOffset, &nanoseconds)
	}
	return nanoseconds
}

// noteWaits comes before any wait begins or ends. The clock of a thread that is ready runs, since at home each may have a core.
func (k *Kernel) noteWaits() {
	if len(k.Threads) == 1 {
		return
	}
	now := image.ProcessorTime(k.memory)
	for _, t := range k.Threads {
		if t.Wait != nil && now != k.WaitsNoted {
			k.put(t.Context+image.WaitedOffset, k.waited(t)+now-k.WaitsNoted)
		}
	}
	k.WaitsNoted = now
}

func (k *Kernel) readClock(call string, c image.ClockCall, a arguments) (result uint64, err error) {
	clock, of := a[0], (*thread)(nil)
	if call == "clock_gettime" {
		if clock, of, err = k.findClock(a[0]); err != nil {
			return 0, err
		}
	} else if c.Own != 0 && uint32(a[0]) == uint32(c.Own) {
		of = k.running
	}
	words := make([]uint64, max(c.Bytes/8, 2))
	now := k.image.Clock.ReadFor(k.memory, c)
	if words[0], words[1] = k.image.Clock.Answer(k.memory, c, clock, now+c.Shift(k.memory, clock)-k.waited(of)); c.ReturnsRealTime() {
		result, _ = k.image.Clock.Answer(k.memory, c, a[0], now+image.Shift(k.memory))
	} else if c.Fraction == 0 {
		result = words[0]
	}
	return result, k.putIfAsked(a[c.Argument], words[:c.Bytes/8])
}

// nanoseconds reads a time whose fraction has this unit. Programs give the largest time that they can
// where they mean no limit. So a null address, and a time beyond two centuries, are both never.
func (k *Kernel) nanoseconds(addr, unit uint64) (uint64, error) {
	const mostSeconds = 200 * 365 * 24 * 60 * 60
	var t timespec
	switch {
	case addr == 0:
		return never, nil
	case k.get(addr, &t) != nil:
		return 0, badAddress
	case int64(t.Seconds) < 0 || t.Nanoseconds >= uint64(time.Second)/unit:
		return 0, invalid
	case t.Seconds > mostSeconds:
		return never, nil
	}
	return t.Seconds*uint64(time.Second) + t.Nanoseconds*unit, nil
}

// timeAfter returns what the program's clock will show after the length of time at an address.
func (k *Kernel) timeAfter(addr uint64) (uint64, error) { return k.timeAfterIn(addr, 1) }

func (k *Kernel) timeAfterIn(addr, unit uint64) (uint64, error) {
	length, err := k.nanoseconds(addr, unit)
	return k.now() + min(length, never-k.now()), err
}

// timeAt returns what the program's clock will show when one of Linux's clocks shows the time at an address.
func (k *Kernel) timeAt(clock, addr uint64) (uint64, error) {
	const clockGettime = 228
	end, err := k.nanoseconds(addr, 1)
	call := image.ClockCalls[clockGettime]
	if startSeconds, _ := k.image.Clock.Answer(k.memory, call, clock, 0); end != never {
		end = uint64(max(int64(end-startSeconds*uint64(time.Second)-call.Shift(k.memory, clock)), 0))
	}
	return end, err
}

// sleep takes the results of one of those. Even the shortest sleep lets the other threads run.
func (k *Kernel) sleep(until uint64, err error) error {
	if err == nil {
		k.running.Wait = &wait{Until: until}
		k.endTurn()
	}
	return err
}

// alarm takes a long one for a safety net, which the program does not mean to reach. No handler ever runs,
// so a job that does reach it fails. A short one is meant to ring, and a job that only computes would wait for ever.
func (k *Kernel) alarm(seconds uint32) (secondsLeft uint64, err error) {
	const shortest = 60
	if k.Alarm != 0 {
		secondsLeft = (k.Alarm - k.now() + uint64(time.Second) - 1) / uint64(time.Second)
	}
	if k.Alarm = 0; seconds >= shortest {
		k.Alarm = k.now() + uint64(seconds)*uint64(time.Second)
	} else if seconds > 0 {
		return 0, unanswered("alarm, for under %d s", shortest)
	}
	return secondsLeft, nil
}

func (k *Kernel) checkAlarm() error {
	if k.Alarm != 0 && k.now() >= k.Alarm {
		return failure("its alarm would ring, and the jail sends no signals: give it a longer one, or none")
	}
	return nil
}

// MindsTime reports whether the program could tell that time has passed.
func (k *Kernel) MindsTime() bool {
	var hasRead bool
	k.get(image.ReadClockAddr, &hasRead)
	return hasRead || len(k.Threads) > 1
}

// Work is told, at the end of a step, the least time that one core could have taken for it. It returns by how much that has
// moved the clock. The running thread's turn ends if another's wait has run out, or if it has had its turn for too long.
func (k *Kernel) Work(r *jail.Registers, nanoseconds uint64, tooLong bool) (moved uint64, err error) {
	moved = image.PassWork(k.memory, nanoseconds/uint64(len(k.Threads))) // at home, each thread may have a core
	isDue := func(t *thread) bool { return t.Wait != nil && t.Wait.Until <= k.now() }
	if len(k.Threads) == 1 || !tooLong && !slices.ContainsFunc(k.Threads, isDue) {
		return moved, nil
	}
	// A switch of threads loses these, so it must wait for another step.
	if len(k.image.Constant(r.Rip)) == 0 || k.image.MayReadFlags(r.Rip) || k.image.MayReadX87Codes(r.Rip) {
		return moved, nil
	}
	if err := k.findRunning(); err != nil {
		return moved, err
	}
	k.endTurn()
	return moved, k.endCall(r)
}
