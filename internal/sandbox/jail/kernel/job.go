package kernel

import (
	"bytes"
	"cmp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/asked"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/mail"
)

// A Job is the kernel of one run.
type Job struct {
	Config
	fs    *fileSystem
	lanes []*Lane // in order of their IDs
	doubts
	limitBytes uint64 // on the memory of all its processes

	// A state has these once the job has ranks. See [Job.QuietStandstills]. silentRings counts those in a row at which only time has passed.
	worlds             []*world
	quiet, silentRings uint64
	// isStarved says that a send cannot go on for lack of memory. See [Job.relieveSenders].
	isStarved bool

	// LastThread is the highest ID that it has given out.
	LastThread uint32
	Repetition Repetition
	// The ends of what it has printed. They are here so that a restored run explains a failure as the first did.
	LastOutput, LastError []byte

	observed Observed
}

// Observed is what a program has done since it started on this machine. That is no part of a state.
type Observed struct {
	AskedForRandomness, ReadInput bool
	// UsesStreams says that it has asked by name for a "stdout" or "stderr" that it was given.
	UsesStreams bool
	// HasDeadline says that it has set a timer that would stop something. See deadlines.go.
	HasDeadline bool
	// Threads is the most that a process has had at once, or zero if none has started any.
	Threads int
	// Processes is the most that it has had at once, or zero if it has started none.
	Processes int
	// Ranks is the most that it has had at once, or zero if it has launched none.
	Ranks int
	// MemoryBytes is the least limit on memory that would have done.
	MemoryBytes uint64
}

// Observed is for a trial's report.
func (j *Job) Observed() Observed {
	o := j.observed
	o.UsesStreams = j.fs.usesStreams
	for mm := range j.spaces {
		o.MemoryBytes = max(o.MemoryBytes, mm.neededBytes())
	}
	return o
}

// New returns the kernel of a job whose first process has not started.
func New(img *image.Image, memory Memory, cfg Config) *Job {
	cfg.Home = cmp.Or(cfg.Home, &home.Tree{Folder: usualFolder, Executable: usualFolder + "/" + programName, Args: []string{programName}})
	j := newJob(img, memory, cfg)
	if cfg.Files != nil {
		cfg.Files.Clock = j.fs.timeOfChange
	}
	return j
}

// newJob changes neither the memory nor the files.
func newJob(img *image.Image, memory Memory, cfg Config) *Job {
	j := &Job{Config: cfg, limitBytes: img.MemoryBytes}
	j.LastThread = j.processID()
	j.fs = &fileSystem{Config: &j.Config, doubts: &j.doubts, experiment: img.Experiment, processes: j.processes, Asked: asked.Nothing(), opened: newFileTable(cfg.Files != nil, j.processes)}
	l := newLane(j, 0)
	l.running = newProcess(l, j.processID(), newAddressSpace(img, memory, j.fs))
	l.processes, l.clock.mm = []*Process{l.running}, l.running.mm
	j.lanes, j.fs.clock = []*Lane{l}, l.clock
	return j
}

// isSound checks what the kernel relies on, in tables that may be hostile. state.go has bounded their sizes.
func (j *Job) isSound() bool {
	for i, l := range j.lanes {
		if !l.isSound() || i > 0 && l.id <= j.lanes[i-1].id {
			return false
		}
	}
	for p := range j.processes {
		if len(j.lanes) > 1 && j.process(p.group.id) != p {
			return false
		}
	}
	return j.LastThread <= maxThreadID && j.fs.isSound() && j.threadCount() <= maxThreads && j.rankCount() <= mail.MaxRanks &&
		!slices.ContainsFunc(j.worlds, func(w *world) bool { return !w.Recount() }) && j.chargedBytes() <= j.limitBytes
}

// Lane returns the job's first lane.
func (j *Job) Lane() *Lane { return j.lanes[0] }

// processes yields those of every lane, in an order that follows from the state.
func (j *Job) processes(yield func(*Process) bool) {
	for _, l := range j.lanes {
		for _, p := range l.processes {
			if !yield(p) {
				return
			}
		}
	}
}

// Lanes returns them in order. The caller may keep the list, but not change it.
func (j *Job) Lanes() []*Lane { return j.lanes }

// hasProcess reports whether any passes a test.
func (j *Job) hasProcess(test func(*Process) bool) bool {
	return slices.ContainsFunc(j.lanes, func(l *Lane) bool { return slices.ContainsFunc(l.processes, test) })
}

// process returns nil if there is none with this ID.
func (j *Job) process(id uint32) *Process {
	for p := range j.processes {
		if p.group.id == id {
			return p
		}
	}
	return nil
}

func (j *Job) processCount() (n int) {
	for _, l := range j.lanes {
		n += len(l.processes)
	}
	return n
}

// threads yields those of every process.
func (j *Job) threads(yield func(*thread) bool) {
	j.fs.opened.threads(func(_ *Lane, t *thread) bool { return yield(t) })
}

func (j *Job) threadCount() (n int) {
	for p := range j.processes {
		n += len(p.group.Threads)
	}
	return n
}

// newID returns that of a new thread or process.
func (j *Job) newID() (uint32, error) {
	if j.threadCount() == maxThreads || j.LastThread == maxThreadID {
		return 0, failure("it started more than %d threads at once, or a billion in all: they share one core, so use fewer", maxThreads)
	}
	j.LastThread++
	return j.LastThread, nil
}

// spaces yields each once, in the order of their processes.
func (j *Job) spaces(yield func(*addressSpace) bool) {
	j.processes(func(p *Process) bool { return p.Loan != nil || yield(p.mm) })
}

// Memories yields all that the job has of its [Host], in an order that follows from the state.
func (j *Job) Memories(yield func(Memory) bool) {
	j.spaces(func(mm *addressSpace) bool { return yield(mm.memory) })
}

// createOutputs waits for the first call, because state 0 may not touch the files.
func (j *Job) createOutputs() error {
	if j.fs.HasOutputs || j.Files == nil {
		return nil
	}
	err := cmp.Or(j.Files.Create(stdoutName), j.Files.Create(stderrName), j.Files.Mkdir(scratchDirectory), j.Files.Mkdir(home.SharedMemory))
	j.fs.HasOutputs = true
	if err := cmp.Or(err, j.fs.checkExecutable()); err != nil {
		return err
	}
	return j.fs.resume()
}

// LastWords returns, as one line, the end of what the program has printed as errors,
// or else as output.
func (j *Job) LastWords() string {
	text := keepEnd(nil, j.LastError)
	if len(bytes.TrimSpace(text)) == 0 {
		text = keepEnd(nil, j.LastOutput)
	}
	printable := strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return ' '
		}
		return r
	}, strings.ReplaceAll(strings.TrimSpace(string(text)), "\n", "; "))
	return strings.Join(strings.Fields(printable), " ")
}

const lastWordsBytes = 240

func keepEnd(end, more []byte) []byte {
	end = append(end, more[max(0, len(more)-lastWordsBytes):]...)
	return end[max(0, len(end)-lastWordsBytes):]
}
