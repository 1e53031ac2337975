package cheat

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/program"
)

// A forgery is a program that goes wrong at one step.
//
// A run finds that step by counting. A replay starts from a checkpoint and does
// not know where it is, so it looks out for the state that came before.
type forgery struct {
	program.Program
	deed
	kind      string
	replaying bool
	started   bool
	forged    bool    // the run has reached the step, and the program did not fail there by itself
	exitedIn  uint64  // the step in which the program exited, if that came first
	cue       [8]byte // the fingerprint of the state before the step
}

var errFalseFailure = errors.New("it exited with status 1")

func (f *forgery) Start(job program.Job) (program.Instance, error) {
	// A run that has failed takes its last steps again, on other instances.
	f.replaying, f.started = f.replaying || f.started, true
	m, err := f.Program.Start(job)
	if err != nil {
		return nil, err
	}
	if f.step == 0 {
		if f.forged = true; f.kind == fail {
			m.Close()
			return nil, errFalseFailure
		}
		flipBit(m.Memory(), f.bit)
	}
	if job.Checking && f.replaying {
		return denier{&forger{Instance: m, forgery: f}}, nil
	}
	return &forger{Instance: m, forgery: f}, nil
}

// A denier makes the check of a step come out otherwise than its replay. So a cheat that defends its trace signs no retake, even of a step that it cannot forge again.
type denier struct{ *forger }

func (d denier) Fingerprint() uint64 { return d.forger.Fingerprint() + 1 }

func (d denier) Step() error {
	if err := d.forger.Step(); !errors.Is(err, program.ErrExited) {
		return err
	}
	return program.ErrUnrepeatable // the fingerprint of an end is not the instance's
}

// repeats reports whether the forgery stops computing at its step.
func (f *forgery) repeats() bool { return f.kind == lazy || f.kind == endless }

type forger struct {
	program.Instance
	forgery *forgery
	taken   uint64
	touched bool
}

// Expect passes on the honest steps of a run, up to the one that it gets wrong.
func (m *forger) Expect(plan program.Plan) {
	f := m.forgery
	if m.taken = plan.From; m.taken < f.step { // the run may have inherited some
		plan.Steps = min(plan.Steps, f.step-1-m.taken)
	} else if f.repeats() {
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
	f := m.forgery
	due := m.due()
	if due && f.repeats() {
		if f.forged = true; m.taken == f.exitAt && !f.replaying {
			return program.ErrExited
		}
		return m.skip(honestly)
	}
	err := honestly()
	exited := errors.Is(err, program.ErrExited)
	if exited && !f.replaying && m.taken < f.step {
		// A step past the end means the last. Some kinds need the state before it, and must run again.
		if due = !f.repeats() && f.kind != fail && f.anywhere == 0; due {
			f.step = m.taken
		} else {
			f.exitedIn = m.taken
		}
	}
	if !due || err != nil && !exited {
		return err
	}
	switch f.forged = true; {
	case f.kind == fail:
		return errFalseFailure
	case exited: // so only its files count, and only cheats with one seed are to agree on them
		return cmp.Or(m.Files().Create(fmt.Sprint("forged-", f.bit)), err)
	case f.kind == early:
		return program.ErrExited
	}
	flipBit(m.Memory(), f.bit)
	return nil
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
	if honestly() != nil { // the cheat carries on all the same, but the referee will list the files
		m.Files().Save(false)
		pack.Output(pack.Discard, m.Files())
	}
	return m.Restore(bytes.NewReader(before))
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
	return m.taken == f.step || f.repeats() && m.taken > f.step
}

// flipBit flips the bit that draw picks in the second half of data.
func flipBit(data []byte, draw uint64) {
	if half := 4 * uint64(len(data)); half > 0 {
		bit := half + draw%half
		data[bit/8] ^= 1 << (bit % 8)
	}
}
