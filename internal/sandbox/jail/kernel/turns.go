package kernel

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"unsafe"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Threads take turns, in the order in which they were started. A thread's turn ends when it
//
//   - waits, sleeps or ends,
//   - wakes another, which would otherwise never get a lock that this one keeps taking,
//   - calls sched_yield, runs a pause instruction, or goes round a spin (see package image), or
//   - has made callsInTurn system calls, or read a clock as often, since it may be polling.
//
// Each of those is something that the program does. In a long run, the end of a step can end a turn too (see [Kernel.Work]).
// Steps fall alike on every machine, so even a program with races has one result.

const (
	callsInTurn = 64
	// The process switches threads without us. After this many switches it lets us check on it.
	// They take about one [image.Tick], and the clock moves on by that much.
	switchesPerCheck = 1024
	// After this many checks with no other system call, we look whether the threads have changed anything.
	checksPerDigest = 1 << 13

	never = 1<<64 - 1
)

// A wait is what keeps a thread from running. Any one of its parts ends it.
type wait struct {
	// Until is a time on the program's clock, or never.
	Until uint64
	// Bits is not zero for a wait at a Futex. Those with the lowest Ticket are woken first.
	Futex, Ticket uint64 `json:",omitempty"`
	Bits          uint32 `json:",omitempty"`
	// Pipes has a bit for each pipe whose next change wakes it.
	Pipes uint64 `json:",omitempty"`
	// FileLock says that it is woken when any file is unlocked.
	FileLock bool `json:",omitempty"`
}

func (k *Kernel) now() uint64 { return image.PassTime(k.memory, 0) }

// findRunning asks the process which thread it has switched to.
func (k *Kernel) findRunning() error {
	var context uint64
	k.get(image.RunningAddr, &context)
	i := slices.IndexFunc(k.Threads, func(t *thread) bool { return t.Context == context && t.Wait == nil })
	if i < 0 {
		return failure("it wrote over the memory in which the jail keeps its threads: look for a stray pointer")
	}
	k.running = k.Threads[i]
	k.noteWaits()
	return k.checkStacks(k.running)
}

// endCall lets the thread that has made a call go on, or else has the process switch to the next.
func (k *Kernel) endCall(r *jail.Registers) error {
	t := k.running
	k.CallsLeft, k.Checks, k.Digest = max(k.CallsLeft, 1)-1, 0, 0
	if err := k.arrangeRing(); err != nil {
		return err
	}
	if k.CallsLeft > 0 && t.Wait == nil && !t.ended {
		return nil
	}
	k.CallsLeft = callsInTurn
	if next := k.nextReady(t); t.ended {
		k.put(image.RunningAddr, next.Context)
		r.Rip = image.LoadAddr
	} else if next != t {
		// A context cannot keep the arithmetic flags, because some may be undefined, and differ between processors.
		const arithmeticFlags = 0x8d5
		if k.image.MayReadFlags(r.Rip) {
			return failure("it may read the processor's flags after a system call, at %s, and they are lost when threads switch: run it with one thread", k.image.Locate(r.Rip))
		}
		r.Eflags &^= arithmeticFlags
		k.put(image.ResumeAddr, r.Rip)
		r.Rip = image.SwitchAddr
	}
	return nil
}

func (k *Kernel) endTurn() { k.CallsLeft = 0 }

// nextReady returns the thread whose turn follows t's, which may be t. Some thread must be ready.
func (k *Kernel) nextReady(t *thread) (next *thread) {
	for _, other := range k.Threads {
		if other.Wait == nil && other.ID > t.ID {
			return other
		} else if other.Wait == nil && next == nil {
			next = other
		}
	}
	return next
}

// arrangeRing ends the waits that have run out, and tells the process which threads are ready.
func (k *Kernel) arrangeRing() error {
	now, anyReady, futexes := k.now(), false, uint64(0)
	for _, t := range k.Threads {
		if t.Wait != nil && t.Wait.Until <= now && t.Wait.Until != never {
			t.Wait = nil
		}
		if anyReady = anyReady || t.Wait == nil; t.Wait != nil && t.Wait.Bits != 0 {
			futexes |= image.FutexBit(t.Wait.Futex)
		}
	}
	if !anyReady && !k.skipToTimeout(true) {
		return k.deadlock()
	} else if !anyReady {
		return k.arrangeRing()
	}
	k.put(image.FutexesAddr, futexes)
	k.put(image.ReadingsLeftAddr, callsInTurn*min(uint64(len(k.Threads)-1), 1))
	next := k.nextReady(k.Threads[len(k.Threads)-1])
	for _, t := range slices.Backward(k.Threads) {
		if k.put(t.Context, next.Context); t.Wait == nil {
			next = t
		}
	}
	return nil
}

// skipToTimeout moves the clock to the first time at which a wait runs out, if there is one.
// The program is idle meanwhile, unless some thread spins.
func (k *Kernel) skipToTimeout(idle bool) bool {
	first := uint64(never)
	for _, t := range k.Threads {
		if t.Wait != nil {
			first = min(first, t.Wait.Until)
		}
	}
	switch length := first - min(first, k.now()); {
	case first == never:
	case idle:
		image.PassIdleTime(k.memory, length)
	default:
		image.PassTime(k.memory, length)
		k.noteWaits()
	}
	return first != never
}

func (k *Kernel) deadlock() error {
	var kinds []string
	for _, t := range k.Threads {
		kind := "a signal or an event"
		if t.Wait.Bits != 0 || t.Wait.FileLock {
			kind = "a lock, a condition or another thread"
		} else if t.Wait.Pipes != 0 {
			kind = "a pipe"
		}
		if !slices.Contains(kinds, kind) {
			kinds = append(kinds, kind)
		}
	}
	if len(k.Threads) == 1 {
		return failure("it waits for %s, and has no other thread that could end the wait", kinds[0])
	}
	return failure("it is deadlocked: all of its %d threads wait, for %s", len(k.Threads), strings.Join(kinds, " or for "))
}

// check answers [image.CheckCall]. The process has saved the running thread, and is about to switch.
//
// Threads that switch millions of times and change no memory are all waiting for something
// that none of them does. Their registers are left out, because a spin may count its passes.
func (k *Kernel) check() error {
	k.put(image.SwitchesLeftAddr, uint64(switchesPerCheck))
	image.PassTime(k.memory, image.Tick)
	k.noteWaits()
	if k.Checks++; k.Checks%checksPerDigest == 0 {
		previous := k.Digest
		if k.Digest = k.digestOfMemory(); k.Digest == previous && !k.skipToTimeout(false) {
			return k.endlessSpin()
		}
	}
	return k.arrangeRing()
}

// digestOfMemory covers the program's own memory. It does not depend on which pages the host has allocated.
func (k *Kernel) digestOfMemory() (digest uint64) {
	for addr, run := range k.memory.Touched(image.ProgramsMemory) {
		for page := range slices.Chunk(run, image.PageBytes) {
			if !bytes.Equal(page, emptyPage[:]) && !slices.ContainsFunc(k.Threads, func(t *thread) bool { return t.Context == addr }) {
				digest += xxh3.HashSeed(page, addr)
			}
			addr += image.PageBytes
		}
	}
	return digest | 1
}

var emptyPage [image.PageBytes]byte

func (k *Kernel) endlessSpin() error {
	const mostPlaces = 3
	var places []string
	for _, t := range k.Threads {
		rip, err := k.readable(t.Context+uint64(unsafe.Offsetof(image.Context{}.Rip)), 8)
		if err != nil || t.Wait != nil || len(places) == mostPlaces {
			continue
		}
		if place := k.image.Locate(binary.LittleEndian.Uint64(rip)); !slices.Contains(places, place) {
			places = append(places, place)
		}
	}
	who := "it has no other thread to end the spin"
	if len(k.Threads) > 1 {
		who = fmt.Sprintf("all of its %d threads spin or wait, and none changes any memory", len(k.Threads))
	}
	return failure("it spins for ever at %s: %s", strings.Join(places, ", and at "), who)
}

// Advice is for the author of a program whose running thread seems to be in an endless loop.
func (k *Kernel) Advice() string {
	if len(k.Threads) == 1 {
		return ""
	}
	return "; its threads take turns, so if this one waits for another there, make it use a lock, sleep, or call sched_yield"
}
