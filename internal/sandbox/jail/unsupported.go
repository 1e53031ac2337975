//go:build !linux || !amd64

package jail

import (
	"fmt"
	"iter"
	"runtime"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Probe says that this kind of machine has no jail.
func Probe() error {
	return fmt.Errorf("%w: the jail needs Linux on x86-64, and this is %s on %s", program.ErrUnfit, runtime.GOOS, runtime.GOARCH)
}

// New always fails here, so nothing below is ever called.
func New(*image.Image) (*Program, error) { return nil, Probe() }

type Program struct{}

type Process struct {
	Regs  Registers
	Alarm time.Duration
	*Allowance
}

type Allowance struct{ Stay *Stay }

type Stay struct{}

func (*Program) Start() (*Process, error)                     { return nil, Probe() }
func (*Program) StartWithin(*Allowance) (*Process, error)     { return nil, Probe() }
func (*Program) Close()                                       {}
func (*Process) Resume() (Stop, error)                        { return 0, Probe() }
func (*Process) Floats() (FloatRegisters, error)              { return FloatRegisters{}, Probe() }
func (*Process) SetFloats(FloatRegisters) error               { return Probe() }
func (*Process) Memory(_, _ uint64) ([]byte, bool)            { return nil, false }
func (*Process) Touched(image.Span) iter.Seq2[uint64, []byte] { return nil }
func (*Process) Release(image.Span)                           {}
func (*Process) Clear(image.Span)                             {}
func (*Process) Protect(Protection)                           {}
func (*Allowance) Allow(time.Duration)                        {}
func (*Allowance) Count(func())                               {}
func (*Allowance) CatchUp(*Allowance)                         {}
func Yield()                                                  {}
func (*Process) Empty()                                       {}
func (*Process) Renew()                                       {}
func (*Process) DoubtFlags() error                            { return nil }
func (*Process) DropCopies()                                  {}
func (*Process) CopiedBytes() uint64                          { return 0 }
func (*Process) OwnTime() time.Duration                       { return 0 }
func (*Process) Translate(bool) *image.Translator             { return nil }
func (*Process) TranslateFromAlarm() *image.Translator        { return nil }
func (*Process) StopTranslating()                             {}
func (*Process) Alive() bool                                  { return false }
func (*Process) Close()                                       {}

func (prog *Program) ForChecking() (*Program, error) { return prog, nil }
