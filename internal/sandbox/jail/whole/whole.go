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
	"path"
	"runtime"
	"strconv"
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
	build       *Build
	image       *image.Image
	jail        *jail.Program
	boundary    uint64 // the address at which it stops between steps
	others      *executables
	stepLimit   time.Duration
	memoryBytes uint64
	experiment  image.Experiment
	reach       *reach
}

// Load prepares a build. A step may take stepLimit of processor time.
func Load(b *Build, memoryBytes uint64, stepLimit time.Duration) (*Program, error) {
	return LoadExperiment(b, memoryBytes, stepLimit, "")
}

// LoadExperiment is [Load] with one thing about the jail changed.
func LoadExperiment(b *Build, memoryBytes uint64, stepLimit time.Duration, e image.Experiment) (*Program, error) {
	p := &Program{others: newExecutables(cmp.Or(b.Sweeps, new(image.Sweeps))), build: b, stepLimit: stepLimit, memoryBytes: memoryBytes, experiment: e, reach: new(reach)}
	if b.hasStoredCode() && len(b.Executable) == 0 {
		return p, nil
	}
	return p, p.layOut()
}

func (p *Program) layOut() (err error) {
	b := *p.build
	b.Sweeps = p.others.sweeps
	if p.image, p.boundary, err = b.layOut(p.memoryBytes, p.experiment); err == nil {
		p.jail, err = jail.New(p.image)
	}
	return err
}

// readStoredCode lays the program out when its first job starts. A later job reads the code again only so that evidence gets those chunks.
func (p *Program) readStoredCode(job program.Job) error {
	if !job.NotesChunks && p.jail != nil || !p.build.hasStoredCode() {
		return nil
	}
	files, err := p.build.Home.ForJob(nil, job.Chunks).CodeOf(p.build.Home.Executable, p.memoryBytes)
	if err != nil || p.jail != nil {
		return err
	}
	p.build.Files = files
	return p.layOut()
}

// Check returns an error if no process of the program can be started.
func (p *Program) Check() error {
	if p.jail == nil {
		return nil
	}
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
	if err := cmp.Or(err, p.readStoredCode(job)); err != nil {
		return nil, err
	}
	m := &instance{Program: p, job: job, firstFiles: files, host: host{total: p.reach}}
	if m.most, m.spin = min(job.Cores, runtime.GOMAXPROCS(0)), usualSpin; job.Checking {
		m.beginChecking()
	}
	if err := m.reboot(); err != nil {
		return nil, err
	}
	return m, nil
}

// beginChecking has the instance's next processes run in a checking translation.
func (m *instance) beginChecking() {
	checked := *m.Program
	m.Program, m.isChecking, m.translateFor, checked.stepLimit = &checked, true, math.MaxInt, image.CheckingIsSlower*m.stepLimit
}

// reboot gives the instance a new process at state 0, and leaves its files as they are.
func (m *instance) reboot() error {
	job := m.job
	tree := m.build.Home.ForJob(job.Variables, job.Chunks)
	isNoted := map[string]bool{}
	m.find = func(path string) (executable, error) {
		e, err := m.executable(tree, path, job.NotesChunks && !isNoted[path])
		if err == nil {
			isNoted[path] = true
		}
		return e, err
	}
	m.close()
	m.add()
	first, err := m.startIn(m.laneWith(0), m.image)
	if err != nil {
		return err
	}
	m.kernel = kernel.New(m.image, first, kernel.Config{
		Host: &m.host, LacksUname: m.build.lacksUname, Args: job.Args, Stdin: job.Input, Seed: job.Seed, Submitted: job.Submitted, Files: job.Files, Home: tree, Print: job.Print,
	})
	m.Steps, m.Exited, m.progress = 0, false, progress{}
	m.follow()
	m.allow(m.stepLimit)
	// State 0 is never read from the process, whose registers are at first as the host has left them.
	first.Regs = jail.Registers{Rip: m.image.Entry}
	if err = cmp.Or(m.lane.kernel.Running().Boot(&first.Regs), first.settle()); err != nil {
		m.Close()
	}
	return err
}

// An instance is a job that runs here. As in package kernel, it has each [lane], and that has each [process].
// It makes the steps, saves and restores the states, and goes back to an earlier state when a lane must.
type instance struct {
	*Program
	job    program.Job
	kernel *kernel.Job
	host
	// lane is the one that has ended the last step, or failed in it.
	lane       *lane
	firstFiles []byte // the folder's state 0

	Steps  uint64 // taken so far
	Exited bool
	progress

	// These say how automatic steps are computed here, and are no part of the state. See pace.go.
	origin     origin
	named      named
	rebuilding bool
	// translateFor is how many more steps are taken in translation. So are those that should end before cautiousUntil.
	translateFor  int
	cautiousUntil time.Time
	wentBack      int           // how often a step has been taken again
	stepBegan     time.Duration // what had elapsed before the last step
}

func (m *instance) Step() error {
	if m.Exited {
		return errors.New("it has already exited")
	}
	run := m.runCalls
	if m.image.IsPaced {
		run = m.runPaced
	}
	if err := run(); err == nil {
		return nil
	} else if !isCleanExit(err) {
		return m.blame(err)
	}
	return m.conclude()
}

// runCalls takes a step of a build that names a function. An experiment that names none runs to its exit.
func (m *instance) runCalls() error {
	begun := min(m.runSteps(), 1) // every state but the first is at the start of a call
	m.Steps++
	m.allow(m.stepLimit)
	if _, err := m.countCalls(m.build.Every - begun); err != nil {
		return m.lane.running.locateIfOutOfTime(err, m.lane.kernel.Running().Advice())
	}
	return m.settle()
}

// inChild puts the name of the running executable into a text, with its rank. That is empty for the program's first, outside a rank.
func (m *instance) inChild(format string) string {
	file := m.lane.kernel.Running().Executable()
	name := strconv.QuoteToASCII(path.Base(file))
	if rank, isRank := m.lane.kernel.Rank(); isRank {
		return fmt.Sprintf(format, fmt.Sprintf("rank %d of %s", rank, name))
	} else if file != m.image.Path {
		return fmt.Sprintf(format, name)
	}
	return ""
}

// explain adds to an error of the program what will help its author.
func (m *instance) explain(err error) error {
	if _, failed := errors.AsType[*jail.Failure](err); failed && m.inChild("%s") != "" {
		err = fmt.Errorf("%w%s", err, m.inChild("; that was in %s"))
	}
	if words := m.kernel.LastWords(); words != "" {
		return fmt.Errorf("%w; its last words were: %s", err, words)
	}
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

// observed reads the memory of the processes, which is cleared when the last step has ended.
func (m *instance) observed() Observed {
	o := m.ended
	for p := range m.processes {
		o = p.observed(o)
	}
	o.AskedForRandomness = m.kernel.Observed().AskedForRandomness
	return o
}

// observed adds to what others have done.
func (p *process) observed(o Observed) Observed {
	readClock, _ := p.Memory(image.ReadClockAddr, 1)
	replaced, _ := p.Memory(image.ReplacedAddr, 4)
	o.ReadClock = o.ReadClock || readClock[0] != 0
	if name, place, ok := p.image.Replaced(binary.LittleEndian.Uint32(replaced)); ok {
		o.Replaced = &Place{name, place}
	}
	return o
}

// enoughMemory returns a limit that would have done, with half as much again to spare.
func (m *instance) enoughMemory() uint64 {
	const unit = 16 << 20
	return (m.kernel.Observed().MemoryBytes*3/2 + unit - 1) / unit * unit
}

// Memory returns the longest stretch of memory that is in use, which is where a
// model has its fields. After the exit, it returns all that is left: some registers.
func (m *instance) Memory() []byte { return m.lane.running.longestStretch() }

func (m *instance) Sums() []byte                  { return nil }
func (m *instance) StepWith([]byte) (bool, error) { return true, m.Step() }
func (m *instance) Files() *folder.Folder         { return m.job.Files }
func (m *instance) Close()                        { m.close() }
