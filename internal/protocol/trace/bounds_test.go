package trace

import (
	"errors"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Every signature and every piece of evidence depends on the layout, so it must never change by accident.
func TestLayoutsStayAsTheyAre(t *testing.T) {
	for _, c := range []struct{ steps, stateBytes, head, stretch, tail uint64 }{
		{1, 80, 2, 2, 1}, {74, 80, 2, 8, 1}, {1000, 80, 14, 62, 13}, {200_000, 3104, 65, 447, 64},
		{1 << 20, 80, 65, 512, 64}, {1 << 20, 4 << 20, 65, 256, 64}, {1 << 20, 1 << 30, 65, 64, 64},
	} {
		g, _ := LayoutOf(&pb.Spec{Steps: c.steps, StateBytes: c.stateBytes})
		if g.headStates != c.head || g.stretchStates != c.stretch || g.tailStates != c.tail {
			t.Errorf("%+v is now %+v", c, g)
		}
	}
}

// withSums is the ocean, with so many bytes of sums at first and after a step.
type withSums struct {
	ocean.Program
	first, later int
}

type withSumsInstance struct {
	program.Instance
	now, later int
}

func (p withSums) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return &withSumsInstance{m, p.first, p.later}, err
}

func (m *withSumsInstance) Sums() []byte { return make([]byte, m.now) }

func (m *withSumsInstance) Step() error {
	m.now = m.later
	return m.Instance.Step()
}

// Any answer about such a trace would be a bad proof, so an honest worker must not commit to one.
func TestAProgramThatDoesNotFitTheFormatGivesNoRoot(t *testing.T) {
	resized := oceanJob(2, 5)
	resized.Task.Spec.StateBytes++
	for what, c := range map[string]struct {
		program program.Program
		job     Job
	}{
		"a state of another size": {ocean.Program{}, resized},
		"too many sums":           {withSums{first: MaxSumsBytes + 1, later: MaxSumsBytes + 1}, oceanJob(2, 5)},
		"sums that change size":   {withSums{first: 4, later: 8}, oceanJob(2, 5)},
	} {
		if _, err := Honest(c.program).Run(t.Context(), c.job, new(MemoryFile), nil); !errors.Is(err, ErrProgram) {
			t.Errorf("%s gave %v", what, err)
		}
	}
}

func TestAnOutlineSharesAllOfItselfAndIsNeverReadFromTheWrongTrace(t *testing.T) {
	r := newRun(t, laidOut(30, 2, 4))
	outline, err := ReadOutline(r.job.Task.Spec, r.traceFile, r.root)
	if err != nil || outline.Shared(outline) != len(layoutOf(r.job).Sections()) || outline.Shared(nil)+Outline(nil).Shared(outline) != 0 {
		t.Errorf("it shares %d sections with itself: %v", outline.Shared(outline), err)
	}
	if _, err := ReadOutline(r.job.Task.Spec, r.traceFile, make([]byte, len(r.root))); err == nil {
		t.Error("it was read for another root")
	}
	if _, err := ReadOutline(r.job.Task.Spec, &MemoryFile{r.traceFile.data[:50]}, r.root); err == nil {
		t.Error("it was read from a file that is cut short")
	}
}

// A machine that has flipped a bit checks its stretch's earlier steps before it answers, which took about seven times as long as they ran.
func TestTheLastAnswerAboutAnExecutableHasTimeForItsCheck(t *testing.T) {
	const run = time.Minute
	spec := &pb.Spec{Steps: DefaultBound, StateBytes: uint64(chunk.RefBytes), Bundle: &pb.Bundle{DiskBytes: 1 << 20}}
	allowed := func(s uint64) time.Duration {
		return ReplayTime(spec, &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_STEP, FirstState: s, LastState: s}, run)
	}
	if got := allowed(7); got < run+7*run*6/7 {
		t.Errorf("the last of seven steps has %v", got)
	}
	if got := allowed(2000); got == 0 || got > run*5/4 {
		t.Errorf("a step of a long run has %v", got)
	}
}
