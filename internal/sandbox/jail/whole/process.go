package whole

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A process is an address space of a job's, and the host's process that runs it. It is the kernel's [kernel.Memory].
type process struct {
	*jail.Process
	image *image.Image
	lane  *lane
	gait
	// saved has its registers between two steps. The floating-point ones are in the host's process only while it isLoaded.
	saved    registers
	isLoaded bool
	// known is dropped whenever it runs, and whenever any of its memory is handed out.
	known summary
	// looseBytes is how much of its heap the kernel has cleared or used in this turn. See [lane.limitLoose].
	looseBytes uint64
	// worked is how many instructions it is known to have run in this step.
	worked  uint64
	reached reached
}

// A summary is what has been worked out from a process's memory. Most of a script's processes sleep through most of its steps.
type summary struct {
	stateBytes            uint64
	fingerprints, digests []byte
}

type registers struct {
	Regs   jail.Registers
	Floats jail.FloatRegisters
}

func (p *process) Registers() *jail.Registers { return &p.Regs }

func (p *process) Floats() (floats jail.FloatRegisters, err error) {
	if !p.isLoaded {
		return p.saved.Floats, nil
	}
	p.lane.core.do(func() { floats, err = p.Process.Floats() })
	return floats, err
}

func (p *process) SetFloats(floats jail.FloatRegisters) error {
	p.saved.Floats, p.isLoaded = floats, false
	return nil
}

func (p *process) Memory(addr, n uint64) ([]byte, bool) {
	if p.known = (summary{}); p.image.Heap.Holds(addr, n) {
		p.looseBytes += n + image.PageBytes
	}
	memory, ok := p.Process.Memory(addr, n)
	if ok {
		p.reached.add(addr, n)
	}
	return memory, ok
}

func (p *process) Clear(span image.Span) {
	p.known, p.looseBytes = summary{}, p.looseBytes+span.Size
	p.Process.Clear(span)
}

// settle saves its registers. It goes on from those, so that nothing outside the state can last.
func (p *process) settle() error {
	p.Regs = p.Regs.Canonical()
	floats, err := p.Floats()
	p.saved.Regs = p.Regs
	return cmp.Or(err, p.SetFloats(floats))
}

// runToStop runs it to its next stop, with only the memory that it has been given.
func (p *process) runToStop(k *kernel.Process) (jail.Stop, error) {
	if p.known = (summary{}); !p.isLoaded {
		if err := p.Process.SetFloats(p.saved.Floats); err != nil {
			return 0, err
		}
	}
	p.isLoaded = true
	protection := k.Protection()
	p.reached.addAllBut(protection.Forbidden, p.CopiedBytes())
	p.Protect(protection)
	return p.Resume()
}

// afterFault takes an error of that. It returns nil if the process may go on. No other lane may be running.
func (p *process) afterFault(k *kernel.Process, err error) error {
	failure, ok := errors.AsType[*jail.Failure](err)
	if !ok || !failure.BadAddress {
		return err
	}
	mayGoOn, refusal := k.ReadsVariable(failure.Page)
	if !mayGoOn && failure.Page != 0 {
		mayGoOn, refusal = k.GrowStack()
	}
	if mayGoOn && refusal == nil {
		return nil
	} else if failure.MayBeTheCopys {
		return err
	}
	return cmp.Or(refusal, k.ExplainCrash(failure, p.Regs.Rsp))
}

func (p *process) strayTrap() error {
	return &jail.Failure{Reason: "it crashed with a trap, at " + p.image.Locate(p.Regs.Rip)}
}

// locateIfOutOfTime adds the function in which a process that is not translated has used up its time.
func (p *process) locateIfOutOfTime(err error, advice string) error {
	if failure, ok := errors.AsType[*jail.Failure](err); ok && failure.OutOfTime {
		if function := p.image.Function(p.Regs.Rip); function != "" {
			failure.Reason += "; it was in " + function + advice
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
	p.known = summary{}
	for _, s := range p.image.Writable {
		p.Release(s.Span)
	}
	p.reached.begin(p.reached.total, p.image)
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
				piece, _ := p.Process.Memory(span.Addr, span.Size)
				if !bytes.Equal(piece, zeros[:len(piece)]) && !yield(span.Addr, piece) {
					return
				}
			}
		}
	}
}

// stateBytes returns the size of the memory that is not zero.
func (p *process) stateBytes() uint64 {
	if p.known.stateBytes == 0 {
		for _, piece := range p.pieces() {
			p.known.stateBytes += uint64(len(piece))
		}
	}
	return p.known.stateBytes
}

// touchedBytes returns the size of the memory that the host has handed out.
func (p *process) touchedBytes() (size uint64) {
	for _, run := range p.Touched(image.Span{Size: p.image.Stack.End()}) {
		size += uint64(len(run))
	}
	return size
}

// releaseZeros gives the host back the pages of its heap that are zero.
func (p *process) releaseZeros() {
	for addr, run := range p.Touched(p.image.Heap) {
		span := image.Span{Addr: addr}
		for page := range slices.Chunk(run, image.PageBytes) {
			if addr += uint64(len(page)); bytes.Equal(page, zeros[:len(page)]) {
				span.Size = addr - span.Addr
				continue
			} else if span.Size > 0 {
				p.Release(span)
			}
			span = image.Span{Addr: addr}
		}
		p.Release(span)
	}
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
