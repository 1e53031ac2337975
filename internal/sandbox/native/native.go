// Package native runs programs that are written to twinstep.h and linked with
// twinstep.c, in the jail.
//
// Each instance is a process of its own (process.go). Its state lies in memory that
// it shares with this one, so reading and setting the state cost nothing. A call
// costs a stop of the process, so an instance that knows which steps are coming
// takes them in batches (batch.go). A start costs a hundred stops, so processes are
// reset and used again (reuse.go).
package native

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/abi"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
)

// Probe returns nil if this machine can run native programs, or else says why not.
func Probe() error { return whole.Probe() }

// ProbeAgain is [whole.ProbeAgain].
func ProbeAgain() error { return whole.ProbeAgain() }

// An Executable is a [program.Program]. Only the goroutine that starts a process can
// control it, so an executable and all its instances belong to one goroutine.
type Executable struct {
	image     *image.Image
	stepLimit time.Duration
	spare     *process // one that is ready to be used again, or nil
}

const howToLink = "a model that is written to twinstep.h must be linked with twinstep.c and -static; give any other as a command, after --"

// Load checks an executable, and runs none of it. Each instance may use memoryBytes
// beyond its input and its state, and stepLimit of processor time for each step.
func Load(code []byte, memoryBytes uint64, stepLimit time.Duration) (*Executable, error) {
	img, err := image.Load(image.Files{Executable: code}, memoryBytes)
	if err != nil {
		return nil, fmt.Errorf("%w (%s)", err, howToLink)
	}
	return &Executable{image: img, stepLimit: stepLimit}, nil
}

// Check starts the program, and returns an error unless it has all its functions.
func (e *Executable) Check() error {
	p, err := e.take(usualRoom, false)
	if err != nil {
		return fmt.Errorf("%w (%s)", err, howToLink)
	}
	p.Close()
	return nil
}

// StateSize implements [program.Program].
func (e *Executable) StateSize(input []byte) (int, error) {
	p, err := e.take(roomFor(input), false)
	if err != nil {
		return 0, err
	}
	return abi.SizeOf(p, input)
}

// Start implements [program.Program].
func (e *Executable) Start(job program.Job) (program.Instance, error) {
	needed := roomFor(job.Input)
	for range 2 { // The first try finds the size of a state that is too large for the usual room.
		p, err := e.take(needed, job.Checking)
		if err != nil {
			return nil, err
		}
		m, err := abi.NewInstance(p, job.Input)
		if large, ok := errors.AsType[tooLarge](err); ok {
			needed[stateArea] = uint64(large)
			continue
		} else if err != nil {
			return nil, err
		}
		return &batching{Instance: m, process: p, report: job.Rebuilt, checking: job.Checking}, nil
	}
	return nil, errors.New("it gives different sizes for the states of one input")
}

// An area is memory that twinstep gives to a process, beside the program's own.
// They are in the order in which package abi asks for them.
const (
	inputArea = iota
	stateArea
	sumsArea
	batchArea
	areas
)

// A room is the least size of each area.
type room [areas]uint64

var usualRoom = room{inputArea: 64 << 10, stateArea: 1 << 20, sumsArea: image.PageBytes, batchArea: batchBytes}

func roomFor(input []byte) room {
	r := usualRoom
	r[inputArea] = max(r[inputArea], padded(len(input)+1))
	return r
}

// A layout is the program's image with the areas added. They lie far apart, so
// that a program which overruns its state crashes at once.
type layout struct {
	*jail.Program
	image *image.Image
	areas [areas]image.Span
}

func (e *Executable) layOut(r room, checking bool) (l *layout, err error) {
	const spacing = 1 << 40
	img := *e.image
	if checking {
		img = *img.ForChecking()
	}
	l = &layout{image: &img}
	segments := make([]image.Segment, areas)
	for i, size := range r {
		l.areas[i] = image.Span{Addr: img.Stack.End() + uint64(i+1)*spacing, Size: image.RoundUp(size)}
		segments[i].Span = l.areas[i]
	}
	img.Writable = slices.Concat(img.Writable, segments)
	l.Program, err = jail.New(&img)
	return l, err
}
