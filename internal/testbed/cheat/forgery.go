package cheat

import (
	"crypto/sha256"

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
	cue       [sha256.Size]byte // the digest of the state before the step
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
		return nil
	}
	err := honestly()
	if due {
		flipBit(m.Memory(), m.forgery.bit)
	}
	return err
}

// due reports whether the next step is one to get wrong.
func (m *forger) due() bool {
	f := m.forgery
	if f.replaying {
		return sha256.Sum256(m.Memory()) == f.cue
	}
	if m.taken++; m.taken == f.step {
		f.cue = sha256.Sum256(m.Memory())
	}
	return m.taken == f.step || f.lazy && m.taken > f.step
}

func flipBit(data []byte, bit uint64) {
	if bit/8 < uint64(len(data)) {
		data[bit/8] ^= 1 << (bit % 8)
	}
}
