package native

import (
	"bytes"
	"errors"
	"fmt"
	"time"
	"unsafe"

	"github.com/twinstep/twinstep/internal/protocol/program/fingerprint"
	"github.com/twinstep/twinstep/internal/sandbox/abi"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A request is twinstep.c's struct of that name. It is at the start of the batch area.
// The program can write to it, so nothing that is read from it may be trusted.
type request struct {
	function, a, b, c uint64

	steps, taken          uint64
	stateBytes, sumsBytes uint64
	marks, givenSums      uint64
	copies                uint64
	firstCopy, copyEvery  uint64
}

// version is in rdx whenever twinstep.c stops the process.
const version = 0x327473206e697774

// A process is an [abi.Instance] in the jail.
type process struct {
	*layout
	executable *Executable
	jailed     *jail.Process
	kernel     *kernel.Job
	fresh      *snapshot // nil if it is used only once
	failed     bool
	stepLimit  time.Duration
	// movedOn is nil except in a batch. It reports whether a step has ended since it was last called.
	movedOn func() bool

	functions uint64 // a bit for each that it has
	allocated [batchArea]uint64
	nextArea  int
	batchArea []byte
	request   *request
}

// start returns a process that has reached the main function of twinstep.c. One that is
// checking runs in a checking translation (see package image), from its first instruction on.
func (e *Executable) start(r room, checking bool) (_ *process, err error) {
	p := &process{executable: e, stepLimit: e.stepLimit}
	if p.layout, err = e.layOut(r, checking); err != nil {
		return nil, err
	}
	defer p.layout.Close() // it serves only this process
	if p.jailed, err = p.layout.Start(); err != nil {
		return nil, err
	}
	p.batchArea, _ = p.jailed.Memory(p.areas[batchArea].Addr, batchBytes)
	p.request = (*request)(unsafe.Pointer(&p.batchArea[0]))
	p.kernel = kernel.New(p.image, p.jailed, kernel.Config{Args: []string{"--in-the-jail"}})

	if checking {
		p.jailed.Translate(false).Allow(image.NeverReached)
		p.stepLimit *= image.CheckingIsSlower
	}
	if err = p.kernel.Lane().Running().Boot(&p.jailed.Regs); err == nil {
		p.functions, err = p.resume(max(p.stepLimit, time.Second))
	}
	if err == nil {
		err = p.clearUnusedFloats()
	}
	if err == nil {
		err = abi.CheckExports(p.Has)
	}
	if err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

// clearUnusedFloats drops what a snapshot would, so that a program cannot tell a new process from one that has been reset.
func (p *process) clearUnusedFloats() error {
	floats, err := p.jailed.Floats()
	if err != nil {
		return err
	}
	return p.jailed.SetFloats(floats)
}

// resume runs the process until twinstep.c has a result. The limit is for each step, if it takes several.
func (p *process) resume(limit time.Duration) (result uint64, err error) {
	p.jailed.Allow(limit)
	for regs := &p.jailed.Regs; err == nil; {
		var stop jail.Stop
		stop, err = p.jailed.Resume()
		failure, failed := errors.AsType[*jail.Failure](err)
		switch paused := stop == jail.Alarm || failed && failure.OutOfTime; {
		case paused && p.movedOn != nil && p.movedOn():
			p.jailed.Allow(limit)
			err = nil
		case paused, err != nil:
		case stop == jail.SystemCall:
			err = p.kernel.Lane().Call(regs)
		case regs.Rdx == version:
			return regs.Rax, nil
		default:
			err = fmt.Errorf("it stopped at a breakpoint at %s, or has another version's twinstep.c", p.image.Locate(regs.Rip))
		}
	}
	p.failed = true
	if words := p.kernel.LastWords(); words != "" {
		err = fmt.Errorf("%w, after printing %q", err, words)
	}
	return 0, err
}

// post makes this the request that the process carries out when it resumes.
func (p *process) post(r request) {
	*p.request, p.jailed.Regs.Rax = r, p.areas[batchArea].Addr
}

func (p *process) Has(f abi.Func) bool { return p.functions>>f&1 != 0 }

func (p *process) Call(f abi.Func, a, b, c uint64) (uint64, error) {
	p.post(request{function: uint64(f), a: a, b: b, c: c})
	return p.resume(p.stepLimit)
}

// tooLarge is the room that something needs, and its area does not have.
type tooLarge uint64

func (t tooLarge) Error() string { return fmt.Sprintf("it needs an area of %d bytes", uint64(t)) }

// padded adds the zeros that a fingerprint takes in.
func padded(size int) uint64 {
	return uint64(size/fingerprint.StripeBytes+1) * fingerprint.StripeBytes
}

// Alloc takes the end of the next area.
func (p *process) Alloc(size int) ([]byte, uint64, error) {
	area := p.areas[p.nextArea]
	if padded(size) > area.Size {
		return nil, 0, tooLarge(padded(size))
	}
	address := area.End() - padded(size)
	p.allocated[p.nextArea] = address
	p.nextArea++
	memory, _ := p.jailed.Memory(address, uint64(size))
	return memory, address, nil
}

func (p *process) Text(address uint64) string {
	text := p.image.Constant(address)
	for n := uint64(abi.MaxErrorBytes); text == nil && n > 0; n-- {
		text, _ = p.jailed.Memory(address, n)
	}
	text, _, _ = bytes.Cut(text[:min(len(text), abi.MaxErrorBytes)], []byte{0})
	return string(bytes.ToValidUTF8(text, []byte("?")))
}
