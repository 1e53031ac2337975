package native

import (
	"bytes"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Starting a process and its C library takes 5 ms, which is 30 times what the referee
// spends on accepting a small job. So a process is set back to how it was at the start
// of main, and used again.

// A process that has touched more memory than this is not kept. Starting another
// costs little beside what it did.
const maxKeptBytes = 4 << 20

// take returns a process that is at the start of main.
func (e *Executable) take(r room, checking bool) (*process, error) {
	usual := r == usualRoom && !checking
	if p := e.spare; p != nil && usual {
		e.spare = nil
		if p.jailed.Alive() && p.jailed.SetFloats(p.fresh.floats) == nil {
			return p, nil
		}
		p.jailed.Close()
	}
	p, err := e.start(r, checking)
	if err == nil && usual {
		p.fresh = p.snapshot()
	}
	return p, err
}

// Close keeps the process as its executable's spare, if it can.
func (p *process) Close() {
	if p.executable.spare == nil && !p.failed && p.fresh != nil && p.reset() {
		p.executable.spare = p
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
