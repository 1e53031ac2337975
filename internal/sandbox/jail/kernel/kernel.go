// Package kernel answers a jailed program's system calls, as a small Linux would
// that has one process, one core, a clock of its own and no network.
//
// It makes no system call of its own. Every answer follows from the program's
// memory, its job's files and the few tables that [Kernel.Save] returns, so the
// same state always gets the same answers. The calls and the saved tables may both
// be hostile.
package kernel

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Memory is what the kernel uses of a [jail.Process].
type Memory interface {
	image.Memory
	Clear(image.Span)
	Touched(image.Span) iter.Seq2[uint64, []byte]
	Floats() (jail.FloatRegisters, error)
}

// Config is what a run is given.
type Config struct {
	// Args do not include the program's name.
	Args  []string
	Stdin []byte
	// Seed sets all that is left to chance. See chance.go.
	Seed uint64
	// Submitted is when its batch was, in seconds since 1970, or zero.
	Submitted uint32
	// Files are the program's working directory, where what it prints becomes the files
	// "stdout" and "stderr". With none, it can open nothing but its libraries.
	Files *folder.Folder
	// Home is nil for a program that has had no trial: a step function, or the golden trace. It finds nothing outside its folder.
	Home *home.Tree
	// Print, unless it is nil, is told of each write to "stdout" or "stderr", as stream 1 or 2. It changes no state.
	Print func(stream int, offset uint64, data []byte)
}

// A Kernel serves one process.
type Kernel struct {
	Config
	image  *image.Image
	memory Memory
	tables
	running *thread // whose call is being answered
	// forbidden is what [Kernel.Forbidden] last returned, unless the tables of memory may have changed since.
	forbidden []image.Span
	// links follow from the program alone, so they are no part of the state.
	links []home.LinkedDirectory

	// MostHeapBytes is the most of its heap that the program has had at once, since it started here.
	MostHeapBytes uint64
	// AskedForRandomness and ReadInput say whether it has done so since then.
	AskedForRandomness, ReadInput bool
}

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

// An Exit is the end of the program.
type Exit struct{ Status uint8 }

func (e *Exit) Error() string { return fmt.Sprint("it exited with status ", e.Status) }

// New returns the kernel of a process that has not started.
func New(img *image.Image, memory Memory, cfg Config) *Kernel {
	k := &Kernel{Config: cfg, image: img, memory: memory}
	k.Home = cmp.Or(k.Home, &home.Tree{Folder: usualFolder, Executable: usualFolder + "/" + programName, Args: []string{programName}})
	k.tables = tables{
		Break: img.Heap.Addr, Directory: []byte(k.Home.Folder), Descriptors: []int{0, 1, 2}, Umask: 0o22,
		Actions: map[uint32]action{},
		Threads: []*thread{{ID: k.processID(), Context: image.FirstContextAddr}}, LastThread: k.processID(), CallsLeft: callsInTurn,
		Open: []*openFile{
			{Kind: standardInput},
			{Kind: regular, Name: []byte(stdoutName), Flags: writeOnly},
			{Kind: regular, Name: []byte(stderrName), Flags: writeOnly},
		},
	}
	if cfg.Files == nil {
		k.Open[1].Kind, k.Open[2].Kind = null, null
	} else {
		cfg.Files.Clock = k.timeOfChange
	}
	return k
}

// The first is the process's name. Both are the command and folder of a program that has had no trial.
const programName, usualFolder = "model", "/job"

// Environment is that of every program, except for the variables that the lab has named.
var Environment = []string{
	// A missing symbol then fails the job at once. Binding a function at its first call would
	// also write over the stack, where old Fortran keeps variables.
	"LD_BIND_NOW=1",
	"MALLOC_ARENA_MAX=1",         // or glibc would take 128 MiB of the heap for each thread
	"GFORTRAN_ERROR_BACKTRACE=0", // it would push the error itself out of the last words
	"GODEBUG=asyncpreemptoff=1",  // or Go would interrupt its own threads with signals
	"PYTHONDONTWRITEBYTECODE=1",  // Python's compiled modules would count as outputs
	"TZ=UTC0",
}

// Variables returns the environment of a program with this tree.
func Variables(tree *home.Tree) []string {
	all := append(slices.Clone(Environment), "HOME="+tree.Home())
	if tree.Began != 0 {
		all = append(all, "PWD="+tree.Folder)
	}
	if tree.UTF8 {
		all = append(all, "LC_CTYPE=C.UTF-8")
	}
	all = append(all, tree.Variables...)
	values := map[string]string{}
	for _, variable := range all {
		name, _, _ := strings.Cut(variable, "=")
		values[name] = variable
	}
	return slices.Sorted(maps.Values(values))
}

// command returns all of the program's arguments, its name first.
func (k *Kernel) command() []string { return slices.Concat(k.Home.Args, k.Args) }

// Boot puts on the stack what Linux would: arguments, environment and auxiliary vector.
func (k *Kernel) Boot(r *jail.Registers) error {
	if k.Home.Script != "" && len(k.Args) == 0 {
		return failure(`it has no arguments, but its trial had %.200q among them: a job's "args" replace all of the trial's, so repeat those that it needs`, k.Home.Script)
	}
	k.setClocks(0)
	image.AddProcessorTime(k.memory, k.startUpTime())
	args, variables := k.command(), Variables(k.Home)
	text := k.firstRandomBytes() + strings.Join(slices.Concat(args, variables), "\x00") + "\x00"
	textAddr := k.image.Stack.End() - uint64(len(text))
	const randomBytes = 16
	withheld, err := k.placeWithheld()
	if err != nil {
		return err
	}
	words, next := []uint64{uint64(len(args))}, textAddr+randomBytes
	for i, list := range [][]string{args, variables} {
		for _, s := range list {
			words, next = append(words, next), next+uint64(len(s))+1
		}
		if i == 1 {
			words = append(words, withheld...)
		}
		words = append(words, 0)
	}
	const (
		atPhdr, atPhent, atPhnum, atPagesz, atBase, atEntry = 3, 4, 5, 6, 7, 9
		atUID, atEUID, atGID, atEGID                        = 11, 12, 13, 14
		atClktck, atSecure, atRandom                        = 17, 23, 25
	)
	exe := k.image.Executable
	if k.image.Linker != nil {
		words = append(words, atBase, k.image.Linker.Base)
	}
	words = append(words, atPhdr, exe.Headers, atPhent, 56, atPhnum, exe.HeaderCount, atPagesz, image.PageBytes, atEntry, exe.Entry,
		atUID, user, atEUID, user, atGID, user, atEGID, user, atClktck, 100, atSecure, 0, atRandom, textAddr, 0, 0)
	r.Rsp = (textAddr - uint64(8*len(words))) &^ 15
	if k.put(textAddr, []byte(text)) != nil || k.put(r.Rsp, words) != nil {
		return &jail.Failure{Reason: "its arguments do not fit on its stack"}
	}
	return nil
}

// Call answers the system call at which the process has stopped. It returns an
// [*Exit] if the program has ended, a [*jail.Failure] if it has asked for what it
// can never have, and any error of the files that is more than a refusal.
func (k *Kernel) Call(r *jail.Registers) error {
	if r.Orig_rax == image.CheckCall {
		return k.check()
	}
	if err := cmp.Or(k.createOutputs(), k.findRunning(), k.checkAlarm()); err != nil {
		return err
	}
	result, err := k.answer(r, arguments{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9})
	err = answerForHome(cmp.Or(k.checkLimits(), err))
	if refusal, ok := errors.AsType[folder.Error](err); ok {
		err = answerTo(refusal)
	}
	if number, ok := err.(errno); ok {
		result, err = -uint64(number), nil
	}
	if err == errAgain {
		const callBytes = 2
		result, r.Rip, err = r.Orig_rax, r.Rip-callBytes, nil
	} else {
		k.running.Begun = nil
	}
	if r.Rax = result; err != nil || k.inChild() { // no other thread gets a turn before the child has ended
		return err
	}
	return k.endCall(r)
}

// MaxSavedBytes bounds what [Kernel.Save] returns.
const MaxSavedBytes = 16 << 20

// Save returns the kernel's tables. It does not save the files.
func (k *Kernel) Save() []byte {
	saved, _ := json.Marshal(k.tables)
	return saved
}

// Restore sets the tables. After an error, the kernel is as it was.
func (k *Kernel) Restore(saved []byte) error {
	var t tables
	// A few bytes of JSON make a much larger record, so those are counted first.
	if len(saved) > MaxSavedBytes || bytes.Count(saved, []byte(",")) > 2*(maxMapped+4*maxForbidden)+2*maxModes+16*(maxDescriptors+maxThreads+home.MaxLooks) ||
		json.Unmarshal(saved, &t) != nil || !t.soundMemory(k.image) || !k.soundFiles(&t) || !t.soundPipes() ||
		!t.soundThreads(k.image.Heap) || t.Actions == nil || len(t.Actions) > maxSignal || len(t.Loaded) > len(k.image.Libraries) || len(t.Limits) > limitKinds || max(len(t.Modes), len(t.ModeTimes)) > maxModes || len(t.Looks) > home.MaxLooks || max(len(t.MadeAtHome), len(t.OnlyAtHome)) > maxMadeAtHome {
		return errors.New("the state's tables of memory, files and threads make no sense")
	}
	k.tables, k.forbidden = t, nil
	return nil
}

// LastWords returns, as one line, the end of what the program has printed as errors,
// or else as output.
func (k *Kernel) LastWords() string {
	text := keepEnd(nil, k.LastError)
	if len(bytes.TrimSpace(text)) == 0 {
		text = keepEnd(nil, k.LastOutput)
	}
	printable := strings.Map(func(r rune) rune {
		if r < ' ' || r > '~' {
			return ' '
		}
		return r
	}, strings.ReplaceAll(strings.TrimSpace(string(text)), "\n", "; "))
	return strings.Join(strings.Fields(printable), " ")
}

func keepEnd(end, more []byte) []byte {
	const keptBytes = 240
	end = append(end, more[max(0, len(more)-keptBytes):]...)
	return end[max(0, len(end)-keptBytes):]
}

// writable returns n bytes of the program's memory, to be changed.
func (k *Kernel) writable(addr, n uint64) ([]byte, error) {
	if view, ok := k.memory.Memory(addr, n); ok || n == 0 {
		return view, nil
	}
	return nil, badAddress
}

// readable returns n bytes of the program's memory or of its constants.
func (k *Kernel) readable(addr, n uint64) ([]byte, error) {
	if constant := k.image.Constant(addr); uint64(len(constant)) >= n {
		return constant[:n], nil
	}
	return k.writable(addr, n)
}

// put writes a value of fixed size to the program's memory.
func (k *Kernel) put(addr uint64, value any) error {
	view, err := k.writable(addr, uint64(binary.Size(value)))
	if err == nil {
		binary.Encode(view, binary.LittleEndian, value)
	}
	return err
}

// putIfAsked is for a result that the program may decline, by giving no address for it.
func (k *Kernel) putIfAsked(addr uint64, value any) error {
	if addr == 0 {
		return nil
	}
	return k.put(addr, value)
}

// get reads a value of fixed size from the program's memory.
func (k *Kernel) get(addr uint64, value any) error {
	view, err := k.readable(addr, uint64(binary.Size(value)))
	if err == nil {
		binary.Decode(view, binary.LittleEndian, value)
	}
	return err
}

// text reads a string that ends in a zero byte.
func (k *Kernel) text(addr uint64) (string, error) {
	var text []byte
	for ; len(text) < maxPathBytes; addr++ {
		if _, err := k.ReadsVariable(addr); err != nil {
			return "", err
		}
		next, err := k.readable(addr, 1)
		if err != nil || next[0] == 0 {
			return string(text), err
		}
		text = append(text, next[0])
	}
	return "", nameTooLong
}
