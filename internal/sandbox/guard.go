package sandbox

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
)

const (
	// The guard looks this often. A module can fill memory at full speed. Native code is held
	// to its limit by the jail, so there the guard watches only our own code, and can disturb it less.
	moduleTick, nativeTick = 20 * time.Millisecond, 250 * time.Millisecond

	heartbeatGap, cleanupGap = time.Second, 2 * time.Second

	// For the child's own needs, and the stack of a module.
	spareBytes = 128 << 20
	// No operation holds more copies of a state than this.
	stateCopies = 8
	// An executable's folder and tables may take 150 MiB, and garbage as much again.
	folderBytes = 256 << 20
	// The index of a run's chunks takes less than this part of their size, unless they are tiny.
	indexShare = 256

	// The jail ends a slow step itself, with a better reason. For a native build, the guard's
	// limit on time is there to catch a loop in our own code, and comes this much later.
	jailsHeadStart = 5 * time.Second
)

// A guard ends the child when one call into the program goes on too long, or the
// process grows too large.
//
// It lives in the child and counts the child's processor time, so a machine that
// is overloaded, suspended or stopped makes no program fail.
type guard struct {
	bundle.Limits
	wire   *wire
	native bool
	lease  farLease

	crossings atomic.Uint64 // into the program and out, so odd while inside
	cleanup   atomic.Bool   // is due
}

func (g *guard) enter() { g.crossings.Add(1) }

func (g *guard) leave() {
	g.crossings.Add(1)
	if g.cleanup.Load() {
		g.cleanup.Store(false)
		runtime.GC()
	}
}

// watch guards one operation on a job.
//
// Go cannot interrupt a module. A collection that began during an endless loop
// would wait for it for ever, with the guard stopped too. So a module's garbage is
// collected only between calls.
func (g *guard) watch(job trace.Job) (stop func()) {
	spec, limit := job.Task.GetSpec(), time.Duration(g.StepMs)*time.Millisecond
	b := bounds{
		bytes: g.measure() + g.MemoryBytes + uint64(len(job.Input)) + stateCopies*spec.GetStateBytes() + spareBytes, time: limit,
		tooLarge: fmt.Sprintf("it needs more than its %d MiB of memory", g.MemoryBytes>>20),
		tooSlow:  fmt.Sprintf("one step took more than its %v, and may never end", limit),
	}
	if program.KindOf(spec) == program.Executable {
		// A submitter may declare any amount of disk, so the index has a second bound.
		b.bytes += folderBytes + min(uint64(trace.MaxFileBytes(spec))/indexShare, g.MemoryBytes)
	}
	over := make(chan struct{})
	if g.native {
		b.time += jailsHeadStart
		go g.patrol(over, b)
		return func() { close(over) }
	}
	percent := debug.SetGCPercent(-1)
	go g.patrol(over, b)
	return func() {
		close(over)
		debug.SetGCPercent(percent)
	}
}

// watchLoading guards the compiling of a module, or the reading of an executable. A small
// file can be written to cost minutes and gigabytes, so that has the program's own limit on memory.
func (g *guard) watchLoading(codeBytes int) (stop func()) {
	// Real modules take about a second for each megabyte. An executable's code is copied to be rewritten.
	const leastBytes, mostBytes, codeCopies, leastTime, timePerByte = 32 << 20, 1 << 30, 4, 5 * time.Second, 10 * time.Microsecond
	memory, limit := min(max(g.MemoryBytes, leastBytes)+codeCopies*uint64(codeBytes), mostBytes), leastTime+time.Duration(codeBytes)*timePerByte
	over := make(chan struct{})
	g.enter()
	go g.patrol(over, bounds{
		bytes: g.measure() + memory, time: limit,
		tooLarge: fmt.Sprintf("loading it needs more than %d MiB of memory", memory>>20),
		tooSlow:  fmt.Sprintf("loading it takes more than %v", limit.Round(time.Second)),
	})
	return func() {
		g.leave()
		close(over)
		debug.FreeOSMemory()
	}
}

// bounds are those of one call, with what to say if it passes them.
type bounds struct {
	bytes             uint64
	time              time.Duration
	tooLarge, tooSlow string
}

func (g *guard) patrol(over <-chan struct{}, b bounds) {
	tick := moduleTick
	if g.native {
		tick = nativeTick
	}
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var call uint64
	var used time.Duration // when this call was first seen
	for watched := tick; ; watched += tick {
		select {
		case <-over:
			return
		case <-ticker.C:
		}
		if watched%heartbeatGap == 0 && g.wire.send(heartbeat) != nil {
			os.Exit(1)
		}
		if watched%cleanupGap == 0 && !g.native {
			g.cleanup.Store(true)
		}
		if now := g.crossings.Load(); now != call || now%2 == 0 {
			call, used = now, ProcessorTime()
		}
		switch {
		case g.holdsMoreThan(b.bytes):
			g.halt(b.tooLarge)
		case call%2 == 1 && ProcessorTime()-used > b.time:
			g.halt(b.tooSlow)
		}
	}
}

// holdsMoreThan leaves out a native program's garbage. A referee makes much, as it reads a large program's code for each run.
func (g *guard) holdsMoreThan(bytes uint64) bool {
	if isOver := g.measure() > bytes; !isOver || !g.native {
		return isOver
	}
	debug.FreeOSMemory()
	return g.measure() > bytes
}

// measure returns the memory that the child holds, and tells its lease how much of that is its own.
func (g *guard) measure() uint64 {
	all, shared := residentBytes()
	g.lease.ownBytes.Store(all - shared)
	return all
}

func (g *guard) halt(reason string) {
	g.wire.fail(fmt.Errorf("%w: %s", trace.ErrProgram, reason))
	os.Exit(1)
}

type guardedProgram struct {
	program.Program
	guard *guard
}

func (p guardedProgram) StateSize(input []byte) (int, error) {
	p.guard.enter()
	defer p.guard.leave()
	return p.Program.StateSize(input)
}

func (p guardedProgram) Start(job program.Job) (program.Instance, error) {
	p.guard.enter()
	defer p.guard.leave()
	report := job.Rebuilt
	job.Rebuilt = func(state uint64) {
		p.guard.leave() // each step that is taken again has a limit of its own
		defer p.guard.enter()
		if report != nil {
			report(state)
		}
	}
	m, err := p.Program.Start(job)
	if err != nil {
		return nil, err
	}
	guarded := &guardedInstance{m, p.guard}
	if batching, ok := m.(batcher); ok {
		return struct {
			*guardedInstance
			batcher
		}{guarded, batching}, nil
	}
	return guarded, nil
}

// A batcher's methods take no step themselves, so they need no guard.
type batcher interface {
	program.Planner
	program.Marker
}

type guardedInstance struct {
	program.Instance
	guard *guard
}

func (m *guardedInstance) Step() error {
	m.guard.enter()
	defer m.guard.leave()
	return m.Instance.Step()
}

func (m *guardedInstance) Place() string { return program.PlaceOf(m.Instance) }

func (m *guardedInstance) StepWith(sums []byte) (bool, error) {
	m.guard.enter()
	defer m.guard.leave()
	return m.Instance.StepWith(sums)
}
