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

	// A call that uses no processor is given this many times its limit.
	blockedFactor = 12
	// For the child's own needs, and the stack of a module.
	spareBytes = 128 << 20
)

// A guard ends the child when one call into the program goes on too long, or the
// process grows too large.
//
// It lives in the child and counts the child's processor time, so an instance that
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
	go g.patrol(over, residentBytes()+g.MemoryBytes+extraBytes+spareBytes)
	return func() {
		close(over)
		debug.SetGCPercent(percent)
	}
}

func (g *guard) patrol(over <-chan struct{}, limitBytes uint64) {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	limit := time.Duration(g.StepMs) * time.Millisecond
	var call uint64
	var used, waited time.Duration // when this call was first seen, and since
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
		waited += tick
		if now := g.crossings.Load(); now != call || now%2 == 0 {
			call, used, waited = now, processorTime(), 0
		}
		switch {
		case call%2 == 0:
		case residentBytes() > limitBytes:
			g.halt("it needs more than its %d MiB of memory", g.MemoryBytes>>20)
		case processorTime()-used > limit:
			g.halt("one step took more than its %v, and may never end", limit)
		case waited > max(blockedFactor*limit, time.Minute):
			g.halt("one step has been waiting for something for %v", waited.Round(time.Second))
		}
	}
}

func (g *guard) halt(format string, args ...any) {
	g.wire.send(programFailed, fmt.Appendf(nil, "%v: %s", trace.ErrProgram, fmt.Sprintf(format, args...)))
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
