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

// findLoaded asks the process which thread it has switched to.
func (tg *threadGroup) findLoaded() error {
	context := tg.mm.word(image.RunningAddr)
	i := slices.IndexFunc(tg.Threads, func(t *thread) bool { return t.Context == context })
	if i < 0 {
		return spoiledRing()
	}
	tg.running = tg.Threads[i]
	return nil
}

func spoiledRing() error {
	return failure("it wrote over the memory in which the jail keeps its threads: look for a stray pointer")
}

// findRunning is [threadGroup.findLoaded] for a process that has just run.
func (tg *threadGroup) findRunning() error {
	if tg.findLoaded() != nil || tg.running.Wait != nil {
		return spoiledRing()
	}
	tg.noteWaits()
	return tg.checkStacks(tg.running)
}

// changeAnswer sets the result of a waiting thread's call, and takes the thread back by some bytes. The last
// thread that ran in a process still has its registers there, and the others have theirs in their contexts.
func (tg *threadGroup) changeAnswer(t *thread, result, back uint64) {
	place := t.Context + uint64(unsafe.Offsetof(image.Context{}.Rip))
	if r := tg.mm.memory.Registers(); t.Context != tg.mm.word(image.RunningAddr) || image.IsSwitching(r.Rip) && r.Rip != image.SwitchAddr {
		tg.mm.put(t.Context+uint64(unsafe.Offsetof(image.Context{}.Rax)), result)
	} else if r.Rax, place = result, image.ResumeAddr; r.Rip != image.SwitchAddr {
		r.Rip -= back
		return
	}
	tg.mm.put(place, tg.mm.word(place)-back)
}

// interrupt has a waiting thread make its call again, at which it finds its signal.
func (tg *threadGroup) interrupt(t *thread) {
	if t.Wait.Call != 0 {
		tg.changeAnswer(t, t.Wait.Call, callBytes)
		t.Begun = &begun{Until: t.Wait.Until}
	}
	t.Wait = nil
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
	for t := range tg.lane.threads { // a shared futex has the same bit in every process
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

// goOn prepares a process that has these registers, and a thread that is ready, for its turn.
func (tg *threadGroup) goOn(r *jail.Registers) error {
	if tg.arrangeRing(); r.Rip == image.LoadAddr && tg.mm.word(image.RunningAddr) == 0 { // its last thread to run has ended
		return tg.mm.put(image.RunningAddr, tg.nextReady(&thread{ID: uint32(r.Rax)}).Context)
	}
	if err := tg.findLoaded(); err != nil || tg.running.Wait == nil || image.IsSwitching(r.Rip) {
		return err
	}
	return tg.switchThreads(r)
}

// contextOf returns a copy, which may hold anything.
func (tg *threadGroup) contextOf(t *thread) (c image.Context) {
	stored, _ := tg.mm.memory.Memory(t.Context, uint64(len(c.Bytes())))
	copy(c.Bytes(), stored)
	return c
}

// switchThreads has the process save its running thread, and go on with the next one in its ring.
func (tg *threadGroup) switchThreads(r *jail.Registers) error {
	if err := tg.mm.dropFlags(r); err != nil {
		return err
	}
	tg.mm.put(image.ResumeAddr, r.Rip)
	r.Rip = image.SwitchAddr
	return nil
}

// dropFlags is for registers that are about to be kept. Some of the arithmetic flags may be undefined, and differ between processors.
func (mm *addressSpace) dropFlags(r *jail.Registers) error {
	if mm.code().MayReadFlags(r.Rip) {
		return failure("it may read the processor's flags after a system call, at %s, and they are lost when threads switch: run it with one thread", mm.image.Locate(r.Rip))
	}
	r.Eflags &^= image.ArithmeticFlags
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
