package cheat

import (
	"bytes"
	"encoding/binary"
	"errors"

	"github.com/twinstep/twinstep/program"
)

// A forgery is a program that goes wrong at one step.
//
// A run finds that step by counting. A replay starts from a checkpoint and does
// not know where it is, so it looks out for the state that came before.
type forgery struct {
	program.Program
	deed
	lazy      bool
	replaying bool
	cue       [8]byte // the fingerprint of the state before the step
}

func (f *forgery) Start(job program.Job) (program.Instance, error) {
	m, err := f.Program.Start(job)
	if err != nil {
		return nil, err
	}
	if f.step == 0 {
		flipBit(m.Memory(), f.bit)
	}
	return &forger{Instance: m, forgery: f}, nil
}

type forger struct {
	program.Instance
	forgery *forgery
	taken   uint64
	touched bool
}

// Expect passes on the honest steps of a run, up to the one that it gets wrong.
func (m *forger) Expect(plan program.Plan) {
	f := m.forgery
	if m.taken < f.step {
		plan.Steps = min(plan.Steps, f.step-1-m.taken)
	} else if f.lazy {
		return
	}
	if !f.replaying {
		program.Expect(m.Instance, plan)
	}
}

func (m *forger) Step() error { return m.step(m.Instance.Step) }

func (m *forger) StepWith(sums []byte) (plausible bool, err error) {
	err = m.step(func() (err error) {
		plausible, err = m.Instance.StepWith(sums)
		return err
	})
	return plausible, err
}

func (m *forger) step(honestly func() error) error {
	due := m.due()
	if due && m.forgery.lazy {
		return m.skip(honestly)
	}
	err := honestly()
	if due {
		flipBit(m.Memory(), m.forgery.bit)
	}
	return err
}

// skip leaves the state as it is. To defend that it must still hand over the chunks
// that the step would have touched, or the referee would only find it silent.
func (m *forger) skip(honestly func() error) error {
	if !m.forgery.replaying || m.Files() == nil || m.touched {
		return nil
	}
	m.touched = true
	before, err := m.Save(true)
	if err != nil {
		return err
	}
	before = bytes.Clone(before)
	return errors.Join(honestly(), m.Restore(bytes.NewReader(before)))
}

func (m *forger) fingerprint() (cue [8]byte) {
	binary.LittleEndian.PutUint64(cue[:], m.Fingerprint())
	return cue
}

// due reports whether the next step is one to get wrong.
func (m *forger) due() bool {
	f := m.forgery
	if f.replaying {
		return m.fingerprint() == f.cue
	}
	if m.taken++; m.taken == f.step {
		f.cue = m.fingerprint()
	}
	return m.taken == f.step || f.lazy && m.taken > f.step
}

// flipBit flips the bit that draw picks in the second half of data.
func flipBit(data []byte, draw uint64) {
	if half := 4 * uint64(len(data)); half > 0 {
		bit := half + draw%half
		data[bit/8] ^= 1 << (bit % 8)
	}
}
