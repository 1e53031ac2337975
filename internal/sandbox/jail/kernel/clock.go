package kernel

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// The program's clock is a word of its memory (see [image.Tick]). time.go has the rule by which it moves.

// A clock is that of a lane.
type clock struct {
	*Config
	job *Job
	mm  *addressSpace // that of the running process, which has its words
}

func (c *clock) now() uint64 { return image.PassTime(c.mm.memory, 0) }

// dateOfFiles returns the time that a file gets, when the clock shows this.
func (c *clock) dateOfFiles(now uint64) int64 {
	return c.mm.image.Clock.Date(now + c.shiftOfFiles())
}

// shiftOfFiles is that of the first lane, so that of two changes the second is the later one, whichever ranks make them.
func (c *clock) shiftOfFiles() uint64 { return image.Shift(c.job.lanes[0].clock.mm.memory) }

// pass moves the clock on, and returns what it then shows.
func (c *clock) pass(nanoseconds uint64) uint64 { return image.PassTime(c.mm.memory, nanoseconds) }

const realTimeClock, steadyClock = 0, 1

type timespec struct{ Seconds, Nanoseconds uint64 }

// findClock refuses a clock that Linux does not have. It returns the plain clock that stands for it, and the thread whose time it counts, if any.
func (tg *threadGroup) findClock(argument uint64) (clock uint64, of *thread, err error) {
	const processClock, threadClock, atomicClock = 2, 3, 11
	// A negative number holds the ID of a process or a thread, or zero for the caller's own.
	const kinds, ofThread = 3, 4
	n := int32(argument)
	switch id := uint32(^(n >> 3)); {
	case n == threadClock:
		return threadClock, tg.running, nil
	case n >= 0 && (n <= image.LastPlainClock || n == atomicClock):
		return uint64(n), nil, nil
	case n >= 0 || n&kinds == kinds:
	case n&ofThread != 0:
		if i := slices.IndexFunc(tg.Threads, func(t *thread) bool { return t.ID == cmp.Or(id, tg.running.ID) }); i >= 0 {
			return threadClock, tg.Threads[i], nil
		}
	case id == 0 || id == tg.id || id == tg.running.ID:
		return processClock, nil, nil
	}
	return 0, nil, invalid
}

// waited returns how much of the processor's time is not a thread's own.
func (tg *threadGroup) waited(t *thread) (nanoseconds uint64) {
	if t != nil {
		tg.mm.get(t.Context+image.WaitedOffset, &nanoseconds)
	}
	return nanoseconds
}

// noteWaits comes before any wait begins or ends. The clock of a thread that is ready runs, since at home each may have a core.
func (tg *threadGroup) noteWaits() {
	if len(tg.Threads) == 1 {
		return
	}
	now := image.ProcessorTime(tg.mm.memory)
	for _, t := range tg.Threads {
		if t.Wait != nil && now != tg.WaitsNoted {
			tg.mm.put(t.Context+image.WaitedOffset, tg.waited(t)+now-tg.WaitsNoted)
		}
	}
	tg.WaitsNoted = now
}

func (tg *threadGroup) readClock(call string, c image.ClockCall, a arguments) (result uint64, err error) {
	clock, of := a[0], (*thread)(nil)
	if call == "clock_gettime" {
		if clock, of, err = tg.findClock(a[0]); err != nil {
			return 0, err
		}
	} else if c.Own != 0 && uint32(a[0]) == uint32(c.Own) {
		of = tg.running
	}
	words := make([]uint64, max(c.Bytes/8, 2))
	tg.mm.image.Experiment.PassExtraTime(tg.mm.memory, uint64(tg.id))
	now := tg.mm.image.Clock.ReadFor(tg.mm.memory, c)
	if words[0], words[1] = tg.mm.image.Clock.Answer(c, clock, now+c.Shift(tg.mm.memory, clock)-tg.waited(of)); c.ReturnsRealTime() {
		result, _ = tg.mm.image.Clock.Answer(c, a[0], now+image.Shift(tg.mm.memory))
	} else if c.Fraction == 0 {
		result = words[0]
	}
	if call == "getrusage" {
		const peak = 4 // in KiB, and zero except in an experiment
		words[peak] = tg.mm.image.Experiment.ExtraBytes(uint64(tg.id)) >> 10
	}
	return result, tg.mm.putIfAsked(a[c.Argument], words[:c.Bytes/8])
}

// nanoseconds reads a time whose fraction has this unit. Programs give the largest time that they can
// where they mean no limit. So a null address, and a time beyond two centuries, are both never.
func (c *clock) nanoseconds(addr, unit uint64) (uint64, error) {
	const mostSeconds = 200 * 365 * 24 * 60 * 60
	var t timespec
	switch {
	case addr == 0:
		return never, nil
	case c.mm.get(addr, &t) != nil:
		return 0, badAddress
	case int64(t.Seconds) < 0 || t.Nanoseconds >= uint64(time.Second)/unit:
		return 0, invalid
	case t.Seconds > mostSeconds:
		return never, nil
	}
	return t.Seconds*uint64(time.Second) + t.Nanoseconds*unit, nil
}

// timeAfter returns what the program's clock will show after the length of time at an address.
func (c *clock) timeAfter(addr uint64) (uint64, error) { return c.timeAfterIn(addr, 1) }

func (c *clock) timeAfterIn(addr, unit uint64) (uint64, error) {
	length, err := c.nanoseconds(addr, unit)
	return c.now() + min(length, never-c.now()), err
}

// timeAt returns what the program's clock will show when one of Linux's clocks shows the time at an address.
func (c *clock) timeAt(clock, addr uint64) (uint64, error) {
	const clockGettime = 228
	end, err := c.nanoseconds(addr, 1)
	call := image.ClockCalls[clockGettime]
	if startSeconds, _ := c.mm.image.Clock.Answer(call, clock, 0); end != never {
		end = uint64(max(int64(end-startSeconds*uint64(time.Second)-call.Shift(c.mm.memory, clock)), 0))
	}
	return end, err
}

// sleep takes the results of one of those. Even the shortest sleep lets the other threads run.
func (tg *threadGroup) sleep(until uint64, err error) error {
	if err == nil {
		tg.running.Wait = &wait{Until: tg.running.deadline(until)}
		tg.lane.endTurn()
	}
	return err
}

// workUntil is [catchUp] for a process that has used the processor meanwhile.
func workUntil(m image.Memory, time uint64) { image.PassTime(m, time-min(time, image.PassTime(m, 0))) }

// catchUp moves the clock in a memory on to a time, unless it is past that. Its process has been idle meanwhile.
func catchUp(m image.Memory, time uint64) {
	image.PassIdleTime(m, time-min(time, image.PassTime(m, 0)))
}
