package sandbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/program"
)

// hashBytes is what a [Walk] writes for each state.
const hashBytes = 8

// A Walk is plain steps, up to the last of a job.
type Walk struct {
	Job trace.Job
	// From, unless it is empty, is state FromStep, and the walk starts there.
	From     []byte
	FromStep uint64
	// Hashes, unless it is nil, gets a hash of each state that the walk makes, and
	// of the sums that came with it.
	Hashes trace.File
	// WithSums takes each step a second time, with the sums that the first gave.
	WithSums bool
}

func (l local) Walk(ctx context.Context, w Walk) ([]byte, error) {
	m, err := trace.Start(l.program, w.Job)
	if err != nil {
		return nil, err
	}
	defer m.Close()
	var scratch []byte
	hash := func(sums []byte) (err error) {
		if w.Hashes != nil {
			scratch = binary.LittleEndian.AppendUint64(scratch[:0], xxh3.HashSeed(sums, m.Fingerprint()))
			_, err = w.Hashes.Write(scratch)
		}
		return err
	}
	if len(w.From) > 0 {
		err = m.Restore(bytes.NewReader(w.From))
	} else {
		err = hash(nil)
	}
	if err != nil {
		return nil, err
	}
	if w.WithSums && !trace.Chunked(w.Job.Task.Spec) {
		m = &twice{Instance: m}
	}
	for s := w.FromStep + 1; s <= w.Job.Task.Spec.Steps; s++ {
		if err := m.Step(); err != nil {
			return nil, fmt.Errorf("%w at step %d: %w", trace.ErrProgram, s, err)
		}
		if err := errors.Join(hash(m.Sums()), ctx.Err()); err != nil {
			return nil, err
		}
	}
	last, err := m.Save(true)
	return bytes.Clone(last), err
}

// twice is an instance that steps as a worker's does when it rebuilds a state.
type twice struct {
	program.Instance
	before, sums []byte
}

func (m *twice) Step() error {
	m.before = append(m.before[:0], m.Memory()...)
	if err := m.Instance.Step(); err != nil {
		return err
	}
	m.sums = append(m.sums[:0], m.Instance.Sums()...)
	copy(m.Memory(), m.before)
	plausible, err := m.StepWith(m.sums)
	if err == nil && !plausible {
		return errors.New("twinstep_step_with finds the program's own sums implausible")
	}
	return err
}

func (m *twice) Sums() []byte { return m.sums }
