package kernel

import (
	"bytes"
	"encoding/json"
	"errors"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// MaxSavedBytes bounds what [Job.Save] returns.
const MaxSavedBytes = 16 << 20

// The tables are the kernel's part of a state.
type tables struct {
	Break  uint64       // the end of the memory that brk has given
	Mapped []image.Span // by mmap, in order of address, none touching another
	Shared []mapping    `json:",omitempty"` // in order of address
	// WereWritable are the parts of its private mappings that it may have written to, in order of address.
	WereWritable []image.Span `json:",omitempty"`
	// FromFiles are the parts of the heap that mmap has filled from any file.
	FromFiles []image.Span `json:",omitempty"`
	// Loaded are the addresses of the libraries that the dynamic linker has mapped, and not yet unmapped.
	Loaded []uint64 `json:",omitempty"`
	// Closed are the parts of its memory that the program has asked never to touch, in order of address.
	Closed []image.Span `json:",omitempty"`
	// ReadOnly are those that it has asked never to write to. Kept is shared memory with no file, which MADV_DONTNEED does not clear.
	ReadOnly, Kept []image.Span `json:",omitempty"`

	// Descriptors holds indexes into Open, or closed. Duplicates share an index.
	Descriptors []int
	Open        []*openFile
	Pipes       []*pipe `json:",omitempty"`
	Directory   []byte  // the working directory
	InHome      bool    `json:",omitempty"` // whether it has gone there by way of HOME
	HasOutputs  bool    // whether "stdout" and "stderr" have been created
	// MadeAtHome has the first names of the paths that it has made by way of HOME. HomeIsFolder is set once the jail can no longer tell those.
	// OnlyAtHome are those of them that the folder lacks.
	MadeAtHome, OnlyAtHome []string `json:",omitempty"`
	HomeIsFolder           bool     `json:",omitempty"`
	// Displaced says, for each of those, that the program has taken the name for a file of its own.
	Displaced [2]bool `json:",omitzero"`
	// Made counts the files and directories that it has made. FolderTime is when it last changed a name at the top of its folder.
	Made       uint64 `json:",omitempty"`
	FolderTime int64  `json:",omitempty"`
	// FilesEarly is how much of [image.Shift] the times of its files leave out.
	FilesEarly uint64 `json:",omitempty"`
	// Looks decide whether the job runs twice. Again is set in the second run.
	Looks home.Looks `json:",omitempty"`
	Again *SecondRun `json:",omitempty"`
	// ReadUser makes it run twice too. See [home.OtherUser].
	ReadUser bool `json:",omitempty"`

	EpollSets uint64 `json:",omitempty"` // how many there have been

	// InMPI is set between MPI_Init and MPI_Finalize, if the command had a launcher.
	InMPI bool `json:",omitempty"`

	// PythonHasCopied is set once Python has its copy of the variables. See package home.
	PythonHasCopied bool `json:",omitempty"`

	Umask   uint64
	OldName []byte `json:",omitempty"` // of a file that link has moved
	Child   *child `json:",omitempty"`

	// Modes are those that it has given to files which it has not changed, by their inodes.
	Modes map[uint64]uint32 `json:",omitempty"`
	// ModeTimes says when it did.
	ModeTimes map[uint64]int64 `json:",omitempty"`
	// Limits are those that it has set itself, by their numbers.
	Limits map[uint32]limit `json:",omitempty"`

	Actions map[uint32]action // by signal
	Alarm   uint64            `json:",omitempty"` // a time on the program's clock

	// Threads are in order of their IDs.
	Threads    []*thread
	LastThread uint32
	Tickets    uint64 // how many waits at a futex there have been
	CallsLeft  uint64 // in this turn
	// WaitsNoted is the processor's time up to which the threads' contexts say how long they have waited.
	WaitsNoted uint64 `json:",omitempty"`
	// Checks counts those since the last other call. Digest is that of memory at one of them, or zero.
	Checks, Digest uint64

	Unlinked, RandomCalls uint64 // how many there have been
	// The ends of what it has printed. They are here so that a restored run explains a failure as the first did.
	LastOutput, LastError []byte
}

// Save returns the kernel's tables. It does not save the files.
func (j *Job) Save() []byte {
	p := j.Lane().running
	saved, _ := json.Marshal(tables{
		Break:           p.mm.Break,
		Mapped:          p.mm.Mapped,
		Shared:          p.mm.Shared,
		WereWritable:    p.mm.WereWritable,
		FromFiles:       p.mm.FromFiles,
		Loaded:          p.mm.Loaded,
		Closed:          p.mm.Closed,
		ReadOnly:        p.mm.ReadOnly,
		Kept:            p.mm.Kept,
		Descriptors:     p.fds.Descriptors,
		Open:            p.fs.opened.Files,
		Pipes:           p.fs.opened.Pipes,
		EpollSets:       p.fs.opened.EpollSets,
		Directory:       p.paths.Directory,
		InHome:          p.paths.InHome,
		Umask:           p.paths.Umask,
		HasOutputs:      p.fs.HasOutputs,
		MadeAtHome:      p.fs.MadeAtHome,
		OnlyAtHome:      p.fs.OnlyAtHome,
		HomeIsFolder:    p.fs.HomeIsFolder,
		Displaced:       p.fs.Displaced,
		Made:            p.fs.Made,
		FolderTime:      p.fs.FolderTime,
		OldName:         p.fs.OldName,
		Modes:           p.fs.Modes,
		ModeTimes:       p.fs.ModeTimes,
		Unlinked:        p.fs.Unlinked,
		FilesEarly:      p.lane.clock.FilesEarly,
		Looks:           p.job.Looks,
		Again:           p.job.Again,
		ReadUser:        p.job.ReadUser,
		LastThread:      p.job.LastThread,
		LastOutput:      p.job.LastOutput,
		LastError:       p.job.LastError,
		InMPI:           p.InMPI,
		PythonHasCopied: p.PythonHasCopied,
		Child:           p.Child,
		Actions:         p.Actions,
		Alarm:           p.Alarm,
		Limits:          p.limits.Set,
		Threads:         p.group.Threads,
		WaitsNoted:      p.group.WaitsNoted,
		Tickets:         p.lane.Tickets,
		CallsLeft:       p.lane.CallsLeft,
		Checks:          p.lane.Checks,
		Digest:          p.lane.Digest,
		RandomCalls:     p.lane.RandomCalls,
	})
	return saved
}

func (j *Job) set(t *tables) {
	p := j.Lane().running
	p.mm.Break = t.Break
	p.mm.Mapped = t.Mapped
	p.mm.Shared = t.Shared
	p.mm.WereWritable = t.WereWritable
	p.mm.FromFiles = t.FromFiles
	p.mm.Loaded = t.Loaded
	p.mm.Closed = t.Closed
	p.mm.ReadOnly = t.ReadOnly
	p.mm.Kept = t.Kept
	p.fds.Descriptors = t.Descriptors
	p.fs.opened.Files = t.Open
	p.fs.opened.Pipes = t.Pipes
	p.fs.opened.EpollSets = t.EpollSets
	p.paths.Directory = t.Directory
	p.paths.InHome = t.InHome
	p.paths.Umask = t.Umask
	p.fs.HasOutputs = t.HasOutputs
	p.fs.MadeAtHome = t.MadeAtHome
	p.fs.OnlyAtHome = t.OnlyAtHome
	p.fs.HomeIsFolder = t.HomeIsFolder
	p.fs.Displaced = t.Displaced
	p.fs.Made = t.Made
	p.fs.FolderTime = t.FolderTime
	p.fs.OldName = t.OldName
	p.fs.Modes = t.Modes
	p.fs.ModeTimes = t.ModeTimes
	p.fs.Unlinked = t.Unlinked
	p.lane.clock.FilesEarly = t.FilesEarly
	p.job.Looks = t.Looks
	p.job.Again = t.Again
	p.job.ReadUser = t.ReadUser
	p.job.LastThread = t.LastThread
	p.job.LastOutput = t.LastOutput
	p.job.LastError = t.LastError
	p.InMPI = t.InMPI
	p.PythonHasCopied = t.PythonHasCopied
	p.Child = t.Child
	p.Actions = t.Actions
	p.Alarm = t.Alarm
	p.limits.Set = t.Limits
	p.group.Threads = t.Threads
	p.group.WaitsNoted = t.WaitsNoted
	p.lane.Tickets = t.Tickets
	p.lane.CallsLeft = t.CallsLeft
	p.lane.Checks = t.Checks
	p.lane.Digest = t.Digest
	p.lane.RandomCalls = t.RandomCalls
	p.mm.forbidden = nil
}

// Restore sets the tables. After an error, the kernel is as it was.
func (j *Job) Restore(saved []byte) error {
	var t tables
	errUnsound := errors.New("the state's tables of memory, files and threads make no sense")
	// A few bytes of JSON make a much larger record, so those are counted first.
	if len(saved) > MaxSavedBytes || bytes.Count(saved, []byte(",")) > 2*(maxMapped+4*maxForbidden)+2*maxModes+16*(maxDescriptors+maxThreads+home.MaxLooks) ||
		json.Unmarshal(saved, &t) != nil {
		return errUnsound
	}
	mm := j.Lane().running.mm
	trial := newJob(mm.image, mm.memory, j.Config)
	if trial.set(&t); !trial.isSound() {
		return errUnsound
	}
	j.set(&t)
	return nil
}
