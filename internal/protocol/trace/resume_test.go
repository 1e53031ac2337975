package trace

import (
	"bytes"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/ocean"
)

// counting is the ocean, with a count of the steps taken.
type counting struct {
	ocean.Program
	steps *uint64
}

type countingMachine struct {
	program.Machine
	steps *uint64
}

func (p counting) Start(input []byte) (program.Machine, error) {
	m, err := p.Program.Start(input)
	return countingMachine{m, p.steps}, err
}

func (m countingMachine) Step() error {
	*m.steps++
	return m.Machine.Step()
}

// resume runs r's job on what is left of a tape, and returns how many steps that
// took. The result must be the same as r's in every byte.
func (r run) resume(t *testing.T, left []byte) (steps uint64) {
	t.Helper()
	tape := &MemoryTape{data: bytes.Clone(left)}
	root, err := Honest(counting{steps: &steps}).Run(t.Context(), r.job, tape, nil)
	if err != nil || !bytes.Equal(root, r.root) || !bytes.Equal(tape.data, r.tape.data) {
		t.Fatalf("resuming from %d bytes gave another trace: %v", len(left), err)
	}
	return steps
}

func TestARunResumesFromTheLastCheckpointBeforeAnyDamage(t *testing.T) {
	r := newRun(t, grained(140, 4, 0))
	l, intact := newLayout(grainOf(r.job), 4), r.tape.data
	for i := range intact {
		want := l.steps
		for stretch := range l.stretches() {
			if l.isCheckpoint(stretch) && l.stretchAt(stretch+1) <= int64(i) {
				want = l.steps - l.states(stretch).Last
			}
		}
		flipped := bytes.Clone(intact)
		flipped[i] ^= 1 << (i % 8)
		if torn, flipped := r.resume(t, intact[:i]), r.resume(t, flipped); torn != want || flipped != want {
			t.Fatalf("byte %d: %d steps after a tear and %d after a flip, not %d", i, torn, flipped, want)
		}
	}
	if steps := r.resume(t, append(bytes.Clone(intact), "and more"...)); steps != l.Ending().Len() {
		t.Errorf("a finished run took %d steps more", steps)
	}
}

func TestARunDoesNotResumeFromPiecesOfAnotherJobsTape(t *testing.T) {
	r, other := newRun(t, grained(40, 4, 4)), grained(40, 4, 4)
	other.Input = []byte("nx=2 ny=2 seed=8 wind=100")
	other.Task.Spec.Input.Sha256[0]++
	foreign := newRun(t, other).tape.data
	for i := range foreign {
		r.resume(t, slices.Concat(r.tape.data[:i], foreign[i:]))
		r.resume(t, slices.Concat(foreign[:i], r.tape.data[i:]))
	}
}

// fickle is a tape that reads wrongly whenever it is asked for just so many bytes.
type fickle struct {
	Tape
	sizeBytes int
}

func (t fickle) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.Tape.ReadAt(p, offset)
	if len(p) == t.sizeBytes {
		p[0] ^= 1
	}
	return n, err
}

// A run from a state that nobody checked would be a fault of the worker's.
func TestARunDoesNotResumeFromACheckpointThatChangesOnceItIsChecked(t *testing.T) {
	r := newRun(t, grained(140, 4, 4))
	tape := fickle{&MemoryTape{data: bytes.Clone(r.tape.data)}, int(r.job.Task.Spec.StateBytes)}
	if root, err := Honest(ocean.Program{}).Run(t.Context(), r.job, tape, nil); err == nil && !bytes.Equal(root, r.root) {
		t.Error("it committed to a wrong trace")
	}
}
