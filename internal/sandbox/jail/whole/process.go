package whole

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A process is one of a job's, and the host's process that runs it.
type process struct {
	*jail.Process
	image  *image.Image
	kernel *kernel.Process
	// saved has its registers between two steps.
	saved registers
}

type registers struct {
	Regs   jail.Registers
	Floats jail.FloatRegisters
}

// boot puts it before its first instruction.
func (p *process) boot() error {
	// State 0 is never read from the process, whose registers are at first as the host has left them.
	p.saved = registers{jail.Registers{Rip: p.image.Entry, Eflags: fixedFlags}, jail.InitialFloats}
	p.Regs = p.saved.Regs
	err := p.kernel.Boot(&p.Regs)
	p.saved.Regs.Rsp = p.Regs.Rsp
	return err
}

// begin sets it up for a step. It does that from the saved registers, so that nothing outside the state can last.
func (p *process) begin(stepLimit time.Duration) error {
	p.Regs = p.saved.Regs
	p.Allow(stepLimit)
	return p.SetFloats(p.saved.Floats)
}

// Of the flags, some are always set, and the program can change the arithmetic ones and
// that for direction. The rest are the host's business.
const fixedFlags, programsFlags = 0x202, 0xcd5

// settle saves its registers.
func (p *process) settle() (err error) {
	r := p.Regs
	r.Eflags, r.Orig_rax = r.Eflags&programsFlags|fixedFlags, 0
	r.Cs, r.Ss, r.Ds, r.Es, r.Fs, r.Gs = 0, 0, 0, 0, 0, 0
	p.saved.Regs = r
	p.saved.Floats, err = p.Floats()
	return err
}

// runToStop runs it to its next stop, with only the memory that it has been given.
func (p *process) runToStop() (jail.Stop, error) {
	for {
		p.Protect(p.kernel.Protection())
		stop, err := p.Resume()
		failure, ok := errors.AsType[*jail.Failure](err)
		if !ok || !failure.BadAddress {
			return stop, err
		}
		if isVariable, refusal := p.kernel.ReadsVariable(failure.Page); !isVariable || refusal != nil {
			if failure.MayBeTheCopys {
				return stop, err
			}
			return stop, cmp.Or(refusal, p.kernel.ExplainCrash(failure, p.Regs.Rsp))
		}
	}
}

func (p *process) strayTrap() error {
	return &jail.Failure{Reason: "it crashed with a trap, at " + p.image.Locate(p.Regs.Rip)}
}

// locateIfOutOfTime adds the function in which a process that is not translated has used up its time.
func (p *process) locateIfOutOfTime(err error) error {
	if failure, ok := errors.AsType[*jail.Failure](err); ok && failure.OutOfTime {
		if function := p.image.Function(p.Regs.Rip); function != "" {
			failure.Reason += "; it was in " + function + p.kernel.Advice()
		}
	}
	return err
}

// function names the one in which the last step ended.
func (p *process) function() string { return p.image.Function(p.saved.Regs.Rip) }

func (p *process) counter() int64 {
	counter, _ := p.Memory(image.CounterAddr, 8)
	return int64(binary.LittleEndian.Uint64(counter))
}

func (p *process) setCounter(n int64) {
	counter, _ := p.Memory(image.CounterAddr, 8)
	binary.LittleEndian.PutUint64(counter, uint64(n))
}

func (p *process) clearMemory() {
	for _, s := range p.image.Writable {
		p.Release(s.Span)
	}
}

// pieceAt returns the piece that holds an address, or an empty span.
func (p *process) pieceAt(addr uint64) image.Span {
	i := image.Find(p.image.Writable, addr)
	if i < 0 {
		return image.Span{}
	}
	segment, aligned := p.image.Writable[i], addr&^(pieceBytes-1)
	from := max(aligned, segment.Addr)
	return image.Span{Addr: from, Size: min(aligned+pieceBytes, segment.End()) - from}
}

// pieces yields those that are not all zeros, in order of address.
func (p *process) pieces() iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		var span image.Span
		for addr, run := range p.Touched(image.Span{Size: p.image.Stack.End()}) {
			for max(addr, span.End()) < addr+uint64(len(run)) {
				span = p.pieceAt(max(addr, span.End()))
				piece, _ := p.Memory(span.Addr, span.Size)
				if !bytes.Equal(piece, zeros[:len(piece)]) && !yield(span.Addr, piece) {
					return
				}
			}
		}
	}
}

// stateBytes returns the size of the memory that is not zero.
func (p *process) stateBytes() (size uint64) {
	for _, piece := range p.pieces() {
		size += uint64(len(piece))
	}
	return size
}

// touchedBytes returns the size of the memory that the host has handed out.
func (p *process) touchedBytes() (size uint64) {
	for _, run := range p.Touched(image.Span{Size: p.image.Stack.End()}) {
		size += uint64(len(run))
	}
	return size
}

func (p *process) enoughMemory() uint64 {
	const unit = 16 << 20
	return (p.neededMemory()*3/2 + unit - 1) / unit * unit
}

func (p *process) neededMemory() uint64 {
	var stackBytes uint64
	for addr := range p.Touched(p.image.Stack) {
		stackBytes = max(stackBytes, p.image.Stack.End()-addr)
	}
	staticBytes := p.image.MemoryBytes - p.image.Heap.Size - p.image.Stack.Size
	return max((staticBytes+p.kernel.MostHeapBytes())*image.StackShare/(image.StackShare-1), stackBytes*image.StackShare)
}

func (p *process) longestStretch() []byte {
	var longest, current image.Span
	for addr, piece := range p.pieces() {
		if addr != current.End() {
			current = image.Span{Addr: addr}
		}
		if current.Size += uint64(len(piece)); current.Size > longest.Size && addr < p.image.Stack.Addr {
			if _, inOneSegment := p.Memory(current.Addr, current.Size); inOneSegment {
				longest = current
			}
		}
	}
	if memory, ok := p.Memory(longest.Addr, longest.Size); ok {
		return memory
	}
	return p.saved.Floats.Lower[:]
}
