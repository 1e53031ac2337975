// Package kernel answers a jailed program's system calls, as a small Linux would
// whose processes and threads take turns, with a clock of its own and no network.
//
// It makes no system call of its own. Every answer follows from the program's
// memory, its job's files and the few tables that [Job.Save] returns, so the
// same state always gets the same answers. The calls and the saved tables may both
// be hostile.
//
// Its objects have Linux's names, where Linux has them:
//
//	Job                        all that one run has                                     job.go
//	├─ fileSystem              files by their paths: the job's own, over the lab's      filesystem.go
//	│  └─ fileTable            open files and pipes, which descriptors stand for        filetable.go
//	└─ Lane                    one core's worth: it says whose turn it is               lane.go
//	   ├─ clock                                                                         clock.go
//	   └─ Process              it answers the calls, with the help of its parts         process.go
//	      ├─ threadGroup       its threads, and what each waits for                     threads.go
//	      ├─ addressSpace      the memory that it has been given, and what that maps    addressspace.go
//	      ├─ descriptorTable                                                            descriptors.go
//	      ├─ fsContext         its working directory, and the calls that take a path    paths.go
//	      └─ limits                                                                     limits.go
//
// A job has one lane, and one more for each rank of MPI (see standstill.go). Whatever Linux shares between processes is in an object above them,
// and reaches them only through [Job.processes].
//
// In each object, the fields with a capital letter are its part of a state. See state.go.
package kernel

import (
	"fmt"
	"iter"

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
	Registers() *jail.Registers
	Floats() (jail.FloatRegisters, error)
	SetFloats(jail.FloatRegisters) error
}

// A Host gives each address space of a job a [jail.Process]. Its errors never reach the program.
type Host interface {
	// Image lays out the executable that the program has at a path.
	Image(path string) (*image.Image, error)
	// Start takes one of those, or the job's first, for the lane with this [Lane.ID].
	Start(lane uint32, img *image.Image) (Memory, error)
	End(Memory)
	// Wake asks for a [Lane.TryAgain] before the next standstill. Any lane's goroutine may call it.
	Wake(lane uint32)
}

// Config is what a run is given.
type Config struct {
	// Host is nil for a step function, which has one process.
	Host Host
	// LacksUname is for the program of an earlier release, whose trial was told that the machine has no such command.
	LacksUname bool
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

// An Exit is the end of the program.
type Exit struct{ Status uint8 }

func (e *Exit) Error() string { return fmt.Sprint("it exited with status ", e.Status) }
