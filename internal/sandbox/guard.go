package sandbox

import (
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/program"
)

const (
	tick            = 20 * time.Millisecond
	ticksAHeartbeat = 50
	ticksACleanup   = 100

	// For the child's own needs, and the stack of a module.
	spareBytes = 128 << 20
)

// A guard ends the child when one call into the program goes on too long, or the
// process grows too large.
//
// It lives in the child and counts the child's processor time, so a machine that
// is overloaded, suspended or stopped makes no program fail.
type guard struct {
	bundle.Limits
	wire *wire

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

// watch guards one operation, which needs so much memory beside the program's own.
//
// Go cannot interrupt a module. A collection that began during an endless loop
// would wait for it for ever, with the guard stopped too. So garbage is collected
// only between calls.
func (g *guard) watch(extraBytes uint64) (stop func()) {
	percent, over := debug.SetGCPercent(-1), make(chan struct{})
	limit := time.Duration(g.StepMs) * time.Millisecond
	go g.patrol(over, bounds{
		bytes: residentBytes() + g.MemoryBytes + extraBytes + spareBytes, time: limit,
		tooLarge: fmt.Sprintf("it needs more than its %d MiB of memory", g.MemoryBytes>>20),
		tooSlow:  fmt.Sprintf("one step took more than its %v, and may never end", limit),
	})
	return func() {
		close(over)
		debug.SetGCPercent(percent)
	}
}

// watchCompiler guards the compiling of a module. A small one can be written to cost
// the compiler minutes and gigabytes, so that has the program's own limit on memory.
func (g *guard) watchCompiler(codeBytes int) (stop func()) {
	// Real modules take about a second for each megabyte.
	const leastBytes, mostBytes, leastTime, timePerByte = 32 << 20, 1 << 30, 5 * time.Second, 10 * time.Microsecond
	memory, limit := min(max(g.MemoryBytes, leastBytes), mostBytes), leastTime+time.Duration(codeBytes)*timePerByte
	over := make(chan struct{})
	g.enter()
	go g.patrol(over, bounds{
		bytes: residentBytes() + memory, time: limit,
		tooLarge: fmt.Sprintf("compiling it needs more than %d MiB of memory", memory>>20),
		tooSlow:  fmt.Sprintf("compiling it takes more than %v", limit.Round(time.Second)),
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
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	var call uint64
	var used time.Duration // when this call was first seen
	for ticks := 1; ; ticks++ {
		select {
		case <-over:
			return
		case <-ticker.C:
		}
		if ticks%ticksAHeartbeat == 0 && g.wire.send(heartbeat, nil) != nil {
			os.Exit(1)
		}
		if ticks%ticksACleanup == 0 {
			g.cleanup.Store(true)
		}
		if now := g.crossings.Load(); now != call || now%2 == 0 {
			call, used = now, processorTime()
		}
		switch {
		case call%2 == 0:
		case residentBytes() > b.bytes:
			g.halt(b.tooLarge)
		case processorTime()-used > b.time:
			g.halt(b.tooSlow)
		}
	}
}

func (g *guard) halt(reason string) {
	g.wire.send(programFailed, fmt.Appendf(nil, "%v: %s", trace.ErrProgram, reason))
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
	m, err := p.Program.Start(job)
	if err != nil {
		return nil, err
	}
	return &guardedInstance{m, p.guard}, nil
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

func (m *guardedInstance) StepWith(sums []byte) (bool, error) {
	m.guard.enter()
	defer m.guard.leave()
	return m.Instance.StepWith(sums)
}
