package sandbox

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// hashBytes is what a [Walk] writes for each state.
const hashBytes = 8

// A Walk is plain steps, up to the last of a job. A child gets its options as JSON.
type Walk struct {
	Job trace.Job `json:"-"`
	// From, unless it is empty, is state FromStep, and the walk starts there.
	From     []byte `json:"-"`
	FromStep uint64
	// Hashes, unless it is nil, gets a hash of each state that the walk makes, and
	// of the sums that came with it. Such a walk does not return its last state.
	Hashes trace.File `json:"-"`
	// WithSums takes each step a second time, with the sums that the first gave.
	WithSums bool
	// The walk moves to a fresh instance after state MoveAt, unless that is 0.
	MoveAt uint64
	// Output packs the files that the job has written, if it has any.
	Output bool
}

// An Ending is where a walk led.
type Ending struct {
	State []byte
	// Step is the number of that state.
	Step uint64
	// As in a [pb.Finding], if the walk was to pack files. The job's disk has the pack.
	Output *pb.Content
	Files  *pb.Files
	// Failure says why the program failed, if it did and there are files all the same.
	Failure string
}

func (l local) Walk(ctx context.Context, w Walk) (end Ending, err error) {
	chunked, last := program.KindOf(w.Job.Task.Spec) == program.Executable, w.Job.Task.Spec.Steps
	if chunked {
		if w.Job, err = w.Job.WithChunks(w.Job.Scratch()); err != nil {
			return end, err
		}
	}
	if w.MoveAt > 0 {
		if end, err = l.walk(ctx, w, w.MoveAt, false); err != nil {
			return end, err
		}
		w.From, w.FromStep, w.MoveAt = end.State, w.MoveAt, 0
	}
	return l.walk(ctx, w, last, chunked && w.Output)
}

// walk takes one instance up to state last.
func (l local) walk(ctx context.Context, w Walk, last uint64, output bool) (end Ending, err error) {
	p := l.program
	if w.WithSums {
		p = steppingTwice{p}
	}
	m, err := trace.Start(p, w.Job)
	if err != nil {
		return end, err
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
		err = m.Restore(w.FromStep, w.From)
	} else {
		err = hash(nil)
	}
	if err != nil {
		return end, err
	}
	m.Expect(program.Plan{Steps: last - w.FromStep})
	// Walks are compared hash for hash, so one with hashes goes on after an exit, which then repeats.
	for end.Step = w.FromStep; end.Step < last && (m.End() == nil || w.Hashes != nil && m.Err() == nil); end.Step++ {
		if err := m.Step(); err != nil {
			return end, err
		}
		if err := errors.Join(hash(m.Sums()), ctx.Err()); err != nil {
			return end, err
		}
	}
	if failure := m.Err(); failure != nil && !output {
		return end, failure
	} else if failure != nil {
		end.Failure = failure.Error()
	}
	if w.Hashes != nil && w.MoveAt == 0 && !output {
		return end, nil
	}
	state, err := m.Save(w.MoveAt > 0)
	if end.State = bytes.Clone(state); err == nil && output {
		end.Output, end.Files, err = pack.Output(w.Job.Disk, m.Files())
	}
	return end, err
}

type steppingTwice struct{ program.Program }

func (p steppingTwice) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return &twice{Instance: m}, err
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
