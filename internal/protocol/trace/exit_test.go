package trace

import (
	"errors"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func executableSpec(bound uint64) *pb.Spec {
	return &pb.Spec{Steps: bound, StateBytes: 1, Bundle: &pb.Bundle{MemoryBytes: 176 << 20, DiskBytes: 1 << 20, StepMs: 5000}}
}

// A script is an executable that exits in a given step. From step poseAt on, its states are the bytes of pose.
type script struct {
	exitAt, poseAt uint64
	pose           []byte
}

type scriptInstance struct {
	script
	program.Declared
	files *folder.Folder
	taken uint64
}

func (script) StateSize([]byte) (int, error) { return 1, nil }

func (p script) Start(job program.Job) (program.Instance, error) {
	return &scriptInstance{script: p, Declared: []byte{0}, files: job.Files}, nil
}

func (m *scriptInstance) Step() error {
	if m.taken++; m.taken == m.exitAt {
		return program.ErrExited
	}
	if m.taken == m.poseAt {
		m.Declared = m.pose
	}
	return nil
}

func (m *scriptInstance) StepWith([]byte) (bool, error) { return true, m.Step() }
func (m *scriptInstance) Sums() []byte                  { return nil }
func (m *scriptInstance) Files() *folder.Folder         { return m.files }
func (m *scriptInstance) Close()                        {}

func (p script) run(t testing.TB, bound uint64) (run, Outline) {
	r := run{job: Job{Task: &pb.Task{Attempt: 1, Spec: executableSpec(bound)}, Disk: pack.MemoryDisk{}}, traceFile: new(MemoryFile)}
	var err error
	if r.root, err = Honest(p).Run(t.Context(), r.job, r.traceFile, nil); err != nil {
		t.Fatal(err)
	}
	outline, err := ReadOutline(r.job.Task.Spec, r.traceFile, r.root)
	if err != nil {
		t.Fatal(err)
	}
	return r, outline
}

// endIn returns the last state of a script that exits in this step.
func endIn(t testing.TB, step uint64) []byte {
	r, outline := script{exitAt: step}.run(t, DefaultBound)
	_, e, _ := outline.cutEnd(layoutOf(r.job))
	return layoutOf(r.job).encodeEnd(e)
}

func TestABoundChangesNoStretchOrSectionAndCostsNoDisk(t *testing.T) {
	widest, _ := LayoutOf(executableSpec(MaxSteps))
	sections := widest.Sections()
	for i, s := range sections[1 : len(sections)-1] {
		oneStretch := s == widest.Stretch(s.First)
		if s.First != sections[i].Last+1 || s.Len() > s.First || !oneStretch && s.Len() > s.First/16 {
			t.Errorf("section %v follows %v", s, sections[i])
		}
	}
	for _, bound := range []uint64{1, 7, 8, 100, 5000, DefaultBound, 1 << 40} {
		g, _ := LayoutOf(executableSpec(bound))
		these := g.Sections()
		last := len(these) - 1
		if !slices.Equal(these[:last], sections[:last]) || these[last] != (Span{g.steps, g.steps}) || g.steps <= bound {
			t.Errorf("a bound of %d has the sections %v", bound, these)
		}
	}
	if usual, most := MaxFileBytes(executableSpec(DefaultBound)), MaxFileBytes(executableSpec(1<<40)); most != usual {
		t.Errorf("the default bound sets %d bytes aside, and the highest %d", usual, most)
	}
}

func TestThePaddingIsWhatTakingEveryStepWouldGive(t *testing.T) {
	const bound = 20_000 // which spans several bands
	for _, exitAt := range []uint64{1, 7, 8, 31, 32, 4095, 4096, bound, bound + 1} {
		r, outline := script{exitAt: exitAt}.run(t, bound)
		g := layoutOf(r.job)
		job, _ := r.job.WithChunks(r.job.Scratch())
		m, _ := Start(script{exitAt: exitAt}, job)
		var tree frontier
		for stretch := range g.stretches() {
			leaf, _ := g.Rerun(t.Context(), m, g.states(stretch))
			tree.add(leaf.hash(), nil)
		}
		if tree.root() != Hash(r.root) || outline.Steps(job.Task.Spec) != min(exitAt, bound) || m.End().Failed != (exitAt > bound) {
			t.Errorf("a run that exits in step %d has another root, or the end %+v", exitAt, m.End())
		}
	}
}

// Otherwise the first worker to commit the true root could choose its length, and with that its sample and its pay.
func TestARootHasOnlyOneOutline(t *testing.T) {
	const bound = 100
	r, outline := script{exitAt: 20}.run(t, bound)
	spec, whole := r.job.Task.Spec, outline.Whole(r.job.Task.Spec)
	for step := uint64(1); step <= bound; step++ {
		for sections := range len(whole)/len(Hash{}) + 1 {
			other := Outline(appendEnd(slices.Clone(whole[:sections*len(Hash{})]), endIn(t, step)))
			if other.Fits(spec, r.root) != slices.Equal(other, outline) {
				t.Errorf("%d sections and an end in step %d are taken amiss", sections, step)
			}
		}
	}
	for i := range outline {
		other := slices.Clone(outline)
		if other[i] ^= 1; other.Fits(spec, r.root) || outline[:i].Fits(spec, r.root) {
			t.Errorf("it fits when changed or cut at byte %d", i)
		}
	}
}

// Such traces cost nothing to make, and would pass any sample, since an end repeats.
func TestOpeningAStateThatNoRunCouldHaveIsABadProof(t *testing.T) {
	const bound, opened = 100, 63
	for name, c := range map[string]struct {
		script
		state []byte
		fits  bool
	}{
		"its own end":                    {script{exitAt: 5}, endIn(t, 5), true},
		"an end that it has yet to make": {script{90, 5, endIn(t, 90)}, endIn(t, 90), false},
		"an end that it went on from":    {script{90, 5, endIn(t, 5)}, endIn(t, 5), false},
	} {
		r, _ := c.script.run(t, bound)
		g := layoutOf(r.job)
		ask, answer := &pb.Ask{Root: r.root, Question: question(pb.QuestionKind_QUESTION_KIND_SECTION, opened+1, g.Stretch(opened+1).Last)}, new(pb.Answer)
		// This is Reply without the check that keeps an honest worker from signing.
		if _, err := (honest{c.script}).compose(t.Context(), r.job, ask.Question, r.traceFile, answer); err != nil {
			t.Fatal(name, err)
		}
		answer.States = []*pb.Content{content.Of(c.state)}
		if _, err := Check(r.job.Task.Spec, ask, answer, [][]byte{c.state}); errors.Is(err, ErrBadProof) == c.fits {
			t.Errorf("%s: %v", name, err)
		}
	}
	if g, _ := LayoutOf(executableSpec(bound)); g.mayHold(bound, []byte{0}, Hash{}) || !g.mayHold(bound-1, []byte{0}, Hash{}) {
		t.Error("a run may go on up to its bound, and no further")
	}
}

func FuzzOutlineOfAnExecutable(f *testing.F) {
	r, outline := script{exitAt: 40}.run(f, DefaultBound)
	f.Add([]byte(outline))
	f.Fuzz(func(t *testing.T, other []byte) {
		spec := r.job.Task.Spec
		if Outline(other).Fits(spec, r.root) != slices.Equal(other, outline) || Outline(other).Whole(spec) != nil && Outline(other).Steps(spec) > DefaultBound {
			t.Fatal("it is taken for an outline")
		}
	})
}

func BenchmarkCheckingAnExecutablesOutline(b *testing.B) {
	r, outline := script{exitAt: 1000}.run(b, DefaultBound)
	for b.Loop() {
		outline.Fits(r.job.Task.Spec, r.root)
	}
}
