package trace

import (
	"bytes"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// counting is the ocean, with a count of the steps taken.
type counting struct {
	ocean.Program
	steps *uint64
}

type countingInstance struct {
	program.Instance
	steps *uint64
}

func (p counting) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return countingInstance{m, p.steps}, err
}

func (m countingInstance) Step() error {
	*m.steps++
	return m.Instance.Step()
}

// resume runs r's job on what is left of a trace file, and returns how many steps that
// took. The result must be the same as r's in every byte.
func (r run) resume(t *testing.T, left []byte) (steps uint64) {
	t.Helper()
	traceFile := &MemoryFile{data: bytes.Clone(left)}
	root, err := Honest(counting{steps: &steps}).Run(t.Context(), r.job, traceFile, nil)
	if err != nil || !bytes.Equal(root, r.root) || !bytes.Equal(traceFile.data, r.traceFile.data) {
		t.Fatalf("resuming from %d bytes gave another trace: %v", len(left), err)
	}
	return steps
}

func TestARunResumesFromTheLastCheckpointBeforeAnyDamage(t *testing.T) {
	long.Test(t)
	r := newRun(t, laidOut(140, 4, 0))
	l, intact := newFileLayout(layoutOf(r.job), 4), r.traceFile.data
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

func TestARunDoesNotResumeFromPiecesOfAnotherJobsTraceFile(t *testing.T) {
	r, other := newRun(t, laidOut(40, 4, 4)), laidOut(40, 4, 4)
	other.Input = []byte("nx=2 ny=2 seed=8 wind=100")
	other.Task.Spec.Input.Sha256[0]++
	foreign := newRun(t, other).traceFile.data
	for i := range foreign {
		r.resume(t, slices.Concat(r.traceFile.data[:i], foreign[i:]))
		r.resume(t, slices.Concat(foreign[:i], r.traceFile.data[i:]))
	}
}

// fickle is a trace file that reads wrongly whenever it is asked for just so many bytes.
type fickle struct {
	File
	sizeBytes int
}

func (t fickle) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	if len(p) == t.sizeBytes {
		p[0] ^= 1
	}
	return n, err
}

// A run from a state that nobody checked would be a fault of the worker's.
func TestARunDoesNotResumeFromACheckpointThatChangesOnceItIsChecked(t *testing.T) {
	r := newRun(t, laidOut(140, 4, 4))
	traceFile := fickle{&MemoryFile{data: bytes.Clone(r.traceFile.data)}, int(r.job.Task.Spec.StateBytes)}
	if root, err := Honest(ocean.Program{}).Run(t.Context(), r.job, traceFile, nil); err == nil && !bytes.Equal(root, r.root) {
		t.Error("it committed to a wrong trace")
	}
}
