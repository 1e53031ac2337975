package cheat

import (
	"io"

	"github.com/twinstep/twinstep/internal/protocol/program"
)

// Faltering is a program on an honest machine where one call fails, and does nothing.
// A test that counts CallsLeft up from 0 has every call fail in turn.
type Faltering struct {
	program.Program
	CallsLeft int // before the one that fails
	Failure   error
	Open      int // instances that have not been closed
}

// Failed reports whether the call that fails has been reached.
func (p *Faltering) Failed() bool { return p.CallsLeft < 0 }

// Call counts a call, and makes it unless it is the one that fails.
func (p *Faltering) Call(do func() error) error {
	if p.CallsLeft--; p.CallsLeft == -1 {
		return p.Failure
	}
	return do()
}

// Start implements [program.Program].
func (p *Faltering) Start(job program.Job) (m program.Instance, err error) {
	err = p.Call(func() error {
		inner, err := p.Program.Start(job)
		if err == nil {
			m, p.Open = falteringInstance{inner, p}, p.Open+1
		}
		return err
	})
	return m, err
}

type falteringInstance struct {
	program.Instance
	of *Faltering
}

func (m falteringInstance) Close() {
	m.of.Open--
	m.Instance.Close()
}

func (m falteringInstance) Step() error { return m.of.Call(m.Instance.Step) }

func (m falteringInstance) Restore(from io.Reader) error {
	return m.of.Call(func() error { return m.Instance.Restore(from) })
}

func (m falteringInstance) StepWith(sums []byte) (plausible bool, err error) {
	err = m.of.Call(func() (err error) { plausible, err = m.Instance.StepWith(sums); return err })
	return plausible, err
}

func (m falteringInstance) Save(keep bool) (state []byte, err error) {
	err = m.of.Call(func() (err error) { state, err = m.Instance.Save(keep); return err })
	return state, err
}
