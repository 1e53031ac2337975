// Package whole makes a [program.Program] of an ordinary executable, which knows
// nothing of twinstep. Its state is the whole process: memory, registers and files.
// So no variable can be forgotten, and a restored run cannot differ from the first.
//
// The lab names the function that makes one of the model's time steps, and how many
// calls of it, n, make one of our steps:
//
//	state 0      before the first instruction
//	state s      about to enter the function for call number s*n + 1
//	last state   after the exit, when only the files are left
//
// Between two steps, whatever the calling convention says is dead gets cleared: the
// flags, the x87 stack, and the stack below its pointer. Those are where processors
// leave things that differ between Intel and AMD.
package whole

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/chunk"
	"github.com/twinstep/twinstep/program/folder"
)

// A Program is a build that is ready to run.
type Program struct {
	build     *Build
	image     *image.Image
	jail      *jail.Program
	boundary  uint64 // the address at which it stops between steps
	stepLimit time.Duration
	ctx       context.Context // kills its instances
}

// Load prepares a build. A step may take stepLimit of processor time.
func Load(b *Build, memoryBytes uint64, stepLimit time.Duration) (*Program, error) {
	img, boundary, err := b.layOut(memoryBytes)
	if err != nil {
		return nil, err
	}
	p := &Program{build: b, image: img, boundary: boundary, stepLimit: stepLimit, ctx: context.Background()}
	p.jail, err = jail.New(img)
	return p, err
}

// Use calls work with the program, whose instances are killed if ctx ends.
func (p *Program) Use(ctx context.Context, work func(program.Program)) { work(p.until(ctx)) }

func (p *Program) until(ctx context.Context) *Program {
	bound := *p
	bound.ctx = ctx
	return &bound
}

// Check returns an error if no process of the program can be started.
func (p *Program) Check(context.Context) error {
	process, err := p.jail.Start()
	if err == nil {
		process.Close()
	}
	return err
}

// Strict returns the same program, except that a step fails with an [*Unpinned] if
// it runs an instruction whose result can differ between machines.
func (p *Program) Strict() (_ *Program, err error) {
	strict := *p
	strict.image = p.image.Strict()
	strict.jail, err = jail.New(strict.image)
	return &strict, err
}

// An Unpinned is an instruction that a strict program has reached.
type Unpinned struct{ Instruction, Place string }

func (u *Unpinned) Error() string { return fmt.Sprintf("it runs %s, at %s", u.Instruction, u.Place) }

// StateSize returns the size of the reference that stands for a state.
func (p *Program) StateSize([]byte) (int, error) { return chunk.RefBytes, nil }

// Start implements [program.Program].
func (p *Program) Start(job program.Job) (program.Instance, error) {
	m, err := p.start(job)
	if err != nil {
		return nil, err
	}
	return m, nil
}

func (p *Program) start(job program.Job) (*instance, error) {
	if job.Files == nil {
		return nil, errors.New("an executable needs a job with files")
	}
	process, err := p.jail.Start()
	if err != nil {
		return nil, err
	}
	m := &instance{Program: p, job: job, process: process, release: context.AfterFunc(p.ctx, process.Kill)}
	m.kernel = kernel.New(p.image, process, kernel.Config{Args: job.Args, Stdin: job.Input, Files: job.Files})
	if err = m.kernel.Boot(&process.Regs); err == nil {
		err = m.settle()
	}
	if err != nil {
		m.Close()
		return nil, err
	}
	return m, nil
}

type instance struct {
	*Program
	job     program.Job
	process *jail.Process
	kernel  *kernel.Kernel
	release func() bool // from ctx
	header
}

// The header is the part of a state that has a fixed size.
type header struct {
	Steps  uint64 // taken so far
	Exited bool
	Regs   jail.Registers
	Floats jail.FloatRegisters
}

func (m *instance) Step() error {
	if m.Exited {
		return errors.New("it has already exited")
	}
	// What runs is rebuilt from the header, so that nothing outside the state can last.
	m.process.Regs = m.Regs
	if err := m.process.SetFloats(m.Floats); err != nil {
		return err
	}
	begun := min(m.Steps, 1) // every state but the first is at the start of a call
	m.Steps++
	last := m.Steps == m.job.Steps
	calls, err := m.run(m.build.Every - begun)
	exit, exited := errors.AsType[*kernel.Exit](err)
	switch {
	case err == nil && last && !m.job.Partial:
		return fmt.Errorf("it was still running after its last step, having called %s %d times: the job needs more steps",
			m.build.Function, m.Steps*m.build.Every)
	case err == nil:
		return m.settle()
	case !exited || exit.Status != 0:
		return m.explain(err)
	case !last:
		return m.explain(fmt.Errorf("it exited early, after %d calls of %s, so the job's steps should be %d and not %d",
			(m.Steps-1)*m.build.Every+begun+calls, m.build.Function, m.Steps, m.job.Steps))
	}
	m.header = header{Steps: m.Steps, Exited: true}
	m.clearMemory()
	return nil
}

// run lets this many calls of the function begin, and stops at the start of the next.
func (m *instance) run(wanted uint64) (calls uint64, err error) {
	counter, _ := m.process.Memory(image.CounterAddr, 8)
	binary.LittleEndian.PutUint64(counter, wanted+1)
	m.process.Allow(m.stepLimit)
	stop, err := m.process.Resume()
	for stop == jail.SystemCall {
		if err = m.kernel.Call(&m.process.Regs); err != nil {
			break
		}
		stop, err = m.process.Resume()
	}
	if stop == jail.Trap && m.process.Regs.Rip != m.boundary {
		err = &jail.Failure{Reason: "it crashed with a trap, at " + m.image.Locate(m.process.Regs.Rip)}
	}
	return min(wanted+1-binary.LittleEndian.Uint64(counter), wanted), err
}

// explain adds to an error of the program what will help its author.
func (m *instance) explain(err error) error {
	if crash, ok := errors.AsType[*jail.Failure](err); ok {
		if name := m.image.Forbidden(crash.Addr); name != "" {
			return &Unpinned{name, m.image.Locate(crash.Addr)}
		}
	}
	if words := m.kernel.LastWords(); words != "" {
		return fmt.Errorf("%w; its last words were: %s", err, words)
	}
	return err
}

// settle takes the registers into the header, and clears what is dead.
func (m *instance) settle() (err error) {
	const plainFlags = 0x202
	m.Regs = m.process.Regs
	m.Regs.Eflags, m.Regs.Orig_rax = plainFlags, 0
	m.Regs.Cs, m.Regs.Ss, m.Regs.Ds, m.Regs.Es, m.Regs.Fs, m.Regs.Gs = 0, 0, 0, 0, 0, 0
	if stack := m.image.Stack; stack.Holds(m.Regs.Rsp, 0) {
		// Freeing the pages instead would make every step fault them in again.
		for addr, run := range m.process.Touched(image.Span{Addr: stack.Addr, Size: image.RoundUp(m.Regs.Rsp - stack.Addr)}) {
			clear(run[:min(uint64(len(run)), m.Regs.Rsp-addr)])
		}
	}
	m.Floats, err = m.process.Floats()
	return err
}

func (m *instance) clearMemory() {
	for _, s := range m.image.Writable {
		m.process.Clear(s.Span)
	}
}

// Memory returns the longest stretch of memory that is in use, which is where a
// model has its fields. After the exit, it returns all that is left: some registers.
func (m *instance) Memory() []byte {
	var longest, current image.Span
	for addr, piece := range m.pieces() {
		if addr != current.End() {
			current = image.Span{Addr: addr}
		}
		if current.Size += uint64(len(piece)); current.Size > longest.Size && addr < m.image.Stack.Addr {
			if _, inOneSegment := m.process.Memory(current.Addr, current.Size); inOneSegment {
				longest = current
			}
		}
	}
	if memory, ok := m.process.Memory(longest.Addr, longest.Size); ok {
		return memory
	}
	return m.Floats.Lower[:]
}

func (m *instance) Sums() []byte                  { return nil }
func (m *instance) StepWith([]byte) (bool, error) { return true, m.Step() }
func (m *instance) Files() *folder.Folder         { return m.job.Files }

func (m *instance) Close() {
	m.release()
	m.process.Close()
}
