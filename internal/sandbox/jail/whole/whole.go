// Package whole makes a [program.Program] of an ordinary executable, which knows
// nothing of twinstep. Its state is the whole process: memory, registers and files.
// So no variable can be forgotten, and a restored run cannot differ from the first.
//
// Usually twinstep chooses the steps (see pace.go). But the lab may name the function that makes one
// of the model's time steps, and how many calls of it, n, make one of our steps:
//
//	state 0      before the first instruction
//	state s      about to enter the function for call number s*n + 1
//	last state   after the exit, when only the files are left
//
// Nothing is cleared between two steps, not even the stack below its pointer, where old Fortran
// keeps variables that it has forgotten to SAVE. So the result does not depend on where the steps fall, except as work.go says.
package whole

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/kernel"
)

// A Program is a build that is ready to run.
type Program struct {
	build     *Build
	image     *image.Image
	jail      *jail.Program
	boundary  uint64 // the address at which it stops between steps
	stepLimit time.Duration
}

// Load prepares a build. A step may take stepLimit of processor time.
func Load(b *Build, memoryBytes uint64, stepLimit time.Duration) (*Program, error) {
	return LoadExperiment(b, memoryBytes, stepLimit, "")
}

// LoadExperiment is [Load] with one thing about the jail changed.
func LoadExperiment(b *Build, memoryBytes uint64, stepLimit time.Duration, e image.Experiment) (*Program, error) {
	img, boundary, err := b.layOut(memoryBytes, e)
	if err != nil {
		return nil, err
	}
	p := &Program{build: b, image: img, boundary: boundary, stepLimit: stepLimit}
	p.jail, err = jail.New(img)
	return p, err
}

// Check returns an error if no process of the program can be started.
func (p *Program) Check() error {
	process, err := p.jail.Start()
	if err == nil {
		process.Close()
	}
	return err
}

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
	files, err := job.Files.Save(false)
	if err != nil {
		return nil, err
	}
	m := &instance{Program: p, job: job, firstFiles: files}
	if job.Checking {
		if err := m.beginChecking(); err != nil {
			return nil, err
		}
	}
	if err := m.reboot(); err != nil {
		return nil, err
	}
	return m, nil
}

// beginChecking has the instance's next process run in a checking translation.
func (m *instance) beginChecking() (err error) {
	checked := *m.Program
	if checked.jail, err = m.jail.ForChecking(); err == nil {
		m.Program, m.translateFor, checked.stepLimit = &checked, math.MaxInt, image.CheckingIsSlower*m.stepLimit
	}
	return err
}

// reboot gives the instance a new process at state 0, and leaves its files as they are.
func (m *instance) reboot() error {
	p, job := m.Program, m.job
	process, err := p.jail.Start()
	if err != nil {
		return err
	}
	if m.process != nil {
		m.Close()
	}
	m.process, m.header = process, header{}
	m.kernel = kernel.New(p.image, process, kernel.Config{Args: job.Args, Stdin: job.Input, Seed: job.Seed, Submitted: job.Submitted, Files: job.Files, Home: p.build.Home, Print: job.Print})
	// State 0 is never read from the process, whose registers are at first as the host has left them.
	m.Regs, m.Floats = jail.Registers{Rip: p.image.Entry, Eflags: fixedFlags}, jail.InitialFloats
	process.Regs = m.Regs
	if err = m.kernel.Boot(&process.Regs); err != nil {
		m.Close()
		return err
	}
	m.Regs.Rsp = process.Regs.Rsp
	return nil
}

type instance struct {
	*Program
	job     program.Job
	process *jail.Process
	kernel  *kernel.Kernel
	header
	firstFiles []byte // the folder's state 0

	// These say how automatic steps are computed here, and are no part of the state. See pace.go.
	origin     origin
	named      named
	rebuilding bool
	// translateFor is how many more steps are taken in translation, and caution is how many that was at first.
	translateFor, caution int
	stepBegan             time.Duration // what had elapsed before the last step
}

// The header is the part of a state that has a fixed size.
type header struct {
	Steps  uint64 // taken so far
	Exited bool
	Regs   jail.Registers
	Floats jail.FloatRegisters
	progress
}

func (m *instance) Step() error {
	if m.Exited {
		return errors.New("it has already exited")
	}
	run := m.runCalls
	if m.image.Translation.Size > 0 {
		run = m.runPaced
	}
	if err := run(); err == nil {
		return nil
	} else if !isCleanExit(err) {
		return m.blame(err)
	}
	return m.conclude()
}

// begin sets the process up for a step. It does that from the header, so that nothing outside the state can last.
func (m *instance) begin() error {
	m.Steps++
	m.process.Regs = m.Regs
	m.process.Allow(m.stepLimit)
	return m.process.SetFloats(m.Floats)
}

// runCalls takes a step of a build that names a function. An experiment that names none runs to its exit.
func (m *instance) runCalls() error {
	begun := min(m.runSteps(), 1) // every state but the first is at the start of a call
	if err := m.begin(); err != nil {
		return err
	}
	if m.job.Checking {
		m.process.Translate(false).Allow(image.NeverReached)
	}
	if _, err := m.run(m.build.Every - begun); err != nil {
		return m.locateIfOutOfTime(err)
	}
	return m.settle()
}

// run lets this many calls of the function begin, and stops at the start of the next.
func (m *instance) run(wanted uint64) (calls uint64, err error) {
	m.setCounter(int64(wanted + 1))
	stop, err := m.resume(unlimited)
	if stop == jail.Trap && m.process.Regs.Rip != m.boundary {
		err = m.strayTrap()
	}
	return min(wanted+1-uint64(m.counter()), wanted), err
}

// resume runs the process and answers its system calls, until it stops for another reason.
// After so many of them, it also stops at the first after which a step may end.
func (m *instance) resume(mostCalls int64) (jail.Stop, error) {
	stop, err := m.resumeOnce()
	for stop == jail.SystemCall {
		r := &m.process.Regs
		if err = m.kernel.Call(r); err != nil {
			break
		}
		if mostCalls--; mostCalls <= 0 && m.image.MayEndStepAt(r.Rip) {
			r.Eflags &^= image.ArithmeticFlags // processors may differ in them, and the next instruction sets them
			break
		}
		stop, err = m.resumeOnce()
	}
	return stop, err
}

// resumeOnce runs the process to its next stop, with only the memory that it has been given.
func (m *instance) resumeOnce() (jail.Stop, error) {
	for {
		m.process.Protect(jail.Protection{Forbidden: m.kernel.Forbidden(), ReadOnly: m.kernel.ReadOnly})
		stop, err := m.process.Resume()
		failure, ok := errors.AsType[*jail.Failure](err)
		if !ok || !failure.BadAddress {
			return stop, err
		}
		if isVariable, refusal := m.kernel.ReadsVariable(failure.Page); !isVariable || refusal != nil {
			if failure.MayBeTheCopys {
				return stop, err
			}
			return stop, cmp.Or(refusal, m.kernel.ExplainCrash(m.process.Regs.Rsp), err)
		}
	}
}

func (m *instance) strayTrap() error {
	return &jail.Failure{Reason: "it crashed with a trap, at " + m.image.Locate(m.process.Regs.Rip)}
}

// explain adds to an error of the program what will help its author.
func (m *instance) explain(err error) error {
	if words := m.kernel.LastWords(); words != "" {
		return fmt.Errorf("%w; its last words were: %s", err, words)
	}
	return err
}

// Of the flags, some are always set, and the program can change the arithmetic ones and
// that for direction. The rest are the host's business.
const fixedFlags, programsFlags = 0x202, 0xcd5

// settle takes the registers into the header.
func (m *instance) settle() (err error) {
	m.Regs = m.process.Regs
	m.Regs.Eflags, m.Regs.Orig_rax = m.Regs.Eflags&programsFlags|fixedFlags, 0
	m.Regs.Cs, m.Regs.Ss, m.Regs.Ds, m.Regs.Es, m.Regs.Fs, m.Regs.Gs = 0, 0, 0, 0, 0, 0
	m.Floats, err = m.process.Floats()
	return err
}

// Observed is what a run has done that can make its result differ from one outside the jail.
type Observed struct {
	ReadClock, AskedForRandomness bool
	// Replaced is the last approximate instruction that ran, or nil. The jail gives it an exact result.
	Replaced *Place
}

// A Place is an instruction, and where it is.
type Place struct{ Instruction, Place string }

// observed reads the process's memory, which is cleared when the last step has ended.
func (m *instance) observed() Observed {
	readClock, _ := m.process.Memory(image.ReadClockAddr, 1)
	replaced, _ := m.process.Memory(image.ReplacedAddr, 4)
	o := Observed{ReadClock: readClock[0] != 0, AskedForRandomness: m.kernel.AskedForRandomness}
	if name, place, ok := m.image.Replaced(binary.LittleEndian.Uint32(replaced)); ok {
		o.Replaced = &Place{name, place}
	}
	return o
}

func (m *instance) clearMemory() {
	for _, s := range m.image.Writable {
		m.process.Release(s.Span)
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
func (m *instance) Close()                        { m.process.Close() }
