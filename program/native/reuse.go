package native

import (
	"bytes"
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/program"
)

const (
	maxIdleTime = 10 * time.Second
	// A process that has touched more memory than this is not kept. Starting another
	// costs little beside what it did.
	maxKeptBytes = 4 << 20
)

// A supervisor is a goroutine with a process to spare.
//
// Starting a process and its C library takes 5 ms, which is 30 times what the referee
// spends on accepting a small job. So a process is set back to how it was at the start
// of main, and used again. It can be controlled only by the goroutine that started it.
type supervisor struct {
	*Executable
	ctx   context.Context // of the work in hand
	spare *process
}

// Use calls work on another goroutine, and waits for it. The program and its
// instances are for that goroutine alone, and are killed if ctx ends.
func (e *Executable) Use(ctx context.Context, work func(program.Program)) {
	done := make(chan struct{})
	task := func(s *supervisor) {
		defer close(done)
		s.ctx = ctx
		work(s)
	}
	select {
	case e.idle <- task:
	default:
		go e.supervise(task)
	}
	<-done
}

func (e *Executable) supervise(task func(*supervisor)) {
	s := &supervisor{Executable: e}
	timeout := time.NewTimer(maxIdleTime)
	for task(s); s.spare != nil; task(s) {
		timeout.Reset(maxIdleTime)
		select {
		case task = <-e.idle:
		case <-timeout.C:
			s.spare.jailed.Close()
			return
		}
	}
}

// take returns a process that is at the start of main.
func (s *supervisor) take(r room) (*process, error) {
	if p := s.spare; p != nil && r == usualRoom {
		s.spare = nil
		// This also finds a process that the machine has killed meanwhile.
		if p.jailed.SetFloats(p.fresh.floats) == nil {
			p.release = context.AfterFunc(s.ctx, p.jailed.Kill)
			return p, nil
		}
		p.jailed.Close()
	}
	p, err := s.start(r)
	if err == nil && r == usualRoom {
		p.fresh = p.snapshot()
	}
	return p, err
}

// Close keeps the process as its supervisor's spare, if it can.
func (p *process) Close() {
	if p.release() && p.supervisor.spare == nil && !p.failed && p.fresh != nil && p.reset() {
		p.supervisor.spare = p
	} else {
		p.jailed.Close()
	}
}

// A snapshot is everything that a jailed process can change. Its code is read-only.
type snapshot struct {
	registers jail.Registers
	floats    jail.FloatRegisters
	kernel    []byte
	memory    map[uint64][]byte // by address
}

var allMemory = image.Span{Size: 1 << 47}

// snapshot returns nil if the process is not worth keeping.
func (p *process) snapshot() *snapshot {
	floats, err := p.jailed.Floats()
	s, size := &snapshot{p.jailed.Regs, floats, p.kernel.Save(), map[uint64][]byte{}}, 0
	for address, run := range p.jailed.Touched(allMemory) {
		if size += len(run); size > maxKeptBytes || err != nil {
			return nil
		}
		s.memory[address] = bytes.Clone(run)
	}
	return s
}

// reset restores all of the snapshot but its floating-point registers.
func (p *process) reset() (ok bool) {
	size := 0
	for _, run := range p.jailed.Touched(allMemory) {
		if size += len(run); size > maxKeptBytes {
			return false
		}
		clear(run)
	}
	for address, saved := range p.fresh.memory {
		run, _ := p.jailed.Memory(address, uint64(len(saved)))
		copy(run, saved)
	}
	p.jailed.Regs, p.nextArea = p.fresh.registers, inputArea
	return p.kernel.Restore(p.fresh.kernel) == nil
}
