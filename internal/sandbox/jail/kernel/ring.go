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

// The process switches between the threads that are ready without us: their contexts are a ring. This file keeps that ring.

// findRunning asks the process which thread it has switched to.
func (tg *threadGroup) findRunning() error {
	var context uint64
	tg.mm.get(image.RunningAddr, &context)
	i := slices.IndexFunc(tg.Threads, func(t *thread) bool { return t.Context == context && t.Wait == nil })
	if i < 0 {
		return failure("it wrote over the memory in which the jail keeps its threads: look for a stray pointer")
	}
	tg.running = tg.Threads[i]
	tg.noteWaits()
	return tg.checkStacks(tg.running)
}

// nextReady returns the thread whose turn follows t's, which may be t. Some thread must be ready.
func (tg *threadGroup) nextReady(t *thread) (next *thread) {
	for _, other := range tg.Threads {
		if other.Wait == nil && other.ID > t.ID {
			return other
		} else if other.Wait == nil && next == nil {
			next = other
		}
	}
	return next
}

// arrangeRing tells the process which threads are ready. One must be.
func (tg *threadGroup) arrangeRing() {
	var futexes uint64
	for _, t := range tg.Threads {
		if t.Wait != nil && t.Wait.Bits != 0 {
			futexes |= image.FutexBit(t.Wait.Futex)
		}
	}
	tg.mm.put(image.FutexesAddr, futexes)
	tg.mm.put(image.ReadingsLeftAddr, callsInTurn*min(uint64(len(tg.Threads)-1), 1))
	next := tg.nextReady(tg.Threads[len(tg.Threads)-1])
	for _, t := range slices.Backward(tg.Threads) {
		if tg.mm.put(t.Context, next.Context); t.Wait == nil {
			next = t
		}
	}
}

// switchThreads sends the process, which has stopped with these registers, on to the next thread that is ready.
func (tg *threadGroup) switchThreads(r *jail.Registers) error {
	if next := tg.nextReady(tg.running); tg.running.ended {
		tg.mm.put(image.RunningAddr, next.Context)
		r.Rip = image.LoadAddr
	} else if next != tg.running {
		// A context cannot keep the arithmetic flags, because some may be undefined, and differ between processors.
		if img := tg.mm.image; img.MayReadFlags(r.Rip) {
			return failure("it may read the processor's flags after a system call, at %s, and they are lost when threads switch: run it with one thread", img.Locate(r.Rip))
		}
		r.Eflags &^= image.ArithmeticFlags
		tg.mm.put(image.ResumeAddr, r.Rip)
		r.Rip = image.SwitchAddr
	}
	return nil
}

// digestOfMemory covers the program's own memory. It does not depend on which pages the host has allocated.
func (tg *threadGroup) digestOfMemory() (digest uint64) {
	for addr, run := range tg.mm.memory.Touched(image.ProgramsMemory) {
		for page := range slices.Chunk(run, image.PageBytes) {
			if !bytes.Equal(page, emptyPage[:]) && !slices.ContainsFunc(tg.Threads, func(t *thread) bool { return t.Context == addr }) {
				digest += xxh3.HashSeed(page, addr)
			}
			addr += image.PageBytes
		}
	}
	return digest | 1
}

var emptyPage [image.PageBytes]byte

func (tg *threadGroup) endlessSpin() error {
	const mostPlaces = 3
	var places []string
	for _, t := range tg.Threads {
		rip, err := tg.mm.readable(t.Context+uint64(unsafe.Offsetof(image.Context{}.Rip)), 8)
		if err != nil || t.Wait != nil || len(places) == mostPlaces {
			continue
		}
		if place := tg.mm.image.Locate(binary.LittleEndian.Uint64(rip)); !slices.Contains(places, place) {
			places = append(places, place)
		}
	}
	who := "it has no other thread to end the spin"
	if len(tg.Threads) > 1 {
		who = fmt.Sprintf("all of its %d threads spin or wait, and none changes any memory", len(tg.Threads))
	}
	return failure("it spins for ever at %s: %s", strings.Join(places, ", and at "), who)
}

// Advice is for the author of a program whose running thread seems to be in an endless loop.
func (p *Process) Advice() string {
	if len(p.group.Threads) == 1 {
		return ""
	}
	return "; its threads take turns, so if this one waits for another there, make it use a lock, sleep, or call sched_yield"
}
