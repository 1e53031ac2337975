package referee

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/program"
)

func TestALieAboutTheEndIsNamedAtItsStepInTwoRoundsWhateverTheBound(t *testing.T) {
	const exitAt = 40
	for _, bound := range []uint64{exitAt + 1, trace.DefaultBound, 1 << 40} {
		job := bookJob(nil)
		spec := job.Task.Spec
		spec.Steps, spec.Args[2], spec.Bundle.ExpectedSteps = bound, fmt.Sprint(exitAt), 2*exitAt
		truth := commit(trace.Honest(book), job)
		lies := map[string]int{"early:step=1": 1, "early:step=39": 39, "lazy:step=40": exitAt, "lazy:step=41": exitAt, "lie:step=41": exitAt, "fail:step=41": exitAt}
		if bound == exitAt+1 {
			lies["endless:step=40"] = exitAt
		}
		for plan, step := range lies {
			d := playWith(t, book, truth, commit(bookCheat(plan), job))
			if d.String() != fmt.Sprint("none, wrong-step at ", step) || d.rounds != 2 {
				t.Fatalf("%s, with a bound of %d:\n%s", plan, bound, &d.transcript)
			}
			fileWithChunks(t, d.last[1], d.rulings[1])
		}
	}
}

// undead is the logbook, but it shows its true end as its state, and goes on to exit much later.
type undead struct {
	program.Program
	end    []byte
	exitAt uint64
}

type undeadInstance struct {
	program.Instance
	undead
	taken uint64
	ended bool
}

func (p undead) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return &undeadInstance{Instance: m, undead: p}, err
}

func (m *undeadInstance) Step() error {
	if m.taken++; m.taken == m.exitAt {
		return program.ErrExited
	}
	m.ended = m.ended || m.Instance.Step() != nil
	return nil
}

func (m *undeadInstance) Fingerprint() uint64 {
	if m.ended {
		return program.Declared(m.end).Fingerprint()
	}
	return m.Instance.Fingerprint()
}

func (m *undeadInstance) Save(keep bool) ([]byte, error) {
	if m.ended {
		return m.end, nil
	}
	return m.Instance.Save(keep)
}

// Its first wrong state can be as deep in the tree as it likes, and to find that would take more rounds than the run allows.
func TestATraceThatGoesOnLongAfterItsTrueEndIsCaughtInOneRound(t *testing.T) {
	job := bookJob(nil)
	spec := job.Task.Spec
	spec.Steps, spec.Args[2] = 1<<40, "1"
	truth := commit(trace.Honest(book), job)
	end := examineWith(book, truth.answer(Delivery(spec, 1, false, 0))).LastState
	liar := commit(trace.Honest(undead{book, end, 100_000}), job)

	q := Opening(spec, truth.outline(), liar.outline())
	if f := examineWith(book, truth.answer(q)); q.Kind != step || f.Unavailable || f.Ruling != nil {
		t.Fatalf("to {%v}, the honest side's answer is %s", q, describe(f))
	}
	// The liar can only sign a bad proof (see package trace), or be silent. Then the honest side is the witness.
	g, _ := trace.LayoutOf(spec)
	ours, theirs := truth.outline().Whole(spec), liar.outline().Whole(spec)
	i := ours.Shared(theirs)
	if f := examineWith(book, truth.answer(Section(g.Sections()[i]))); !bytes.Equal(f.Summary, ours.Section(i)) {
		t.Errorf("the witness's section is found to be %s", describe(f))
	}
}

// If either of these took a step for each state of the padding, this test would never end.
func TestNoAnswerTakesTimeInProportionToTheBound(t *testing.T) {
	job := bookJob(nil)
	spec := job.Task.Spec
	spec.Steps, spec.Args[2] = 1<<48, "40"
	s := commit(trace.Honest(book), job)
	g, _ := trace.LayoutOf(spec)
	longest := len(g.Sections()) - 2
	if f := examineWith(book, s.answer(Section(g.Sections()[longest]))); !bytes.Equal(f.Summary, s.outline().Whole(spec).Section(longest)) {
		t.Errorf("its longest section is found to be %s", describe(f))
	}
	s.traceFile.Truncate(s.traceFile.Size() - 1)
	if f := examineWith(book, s.answer(Delivery(spec, 40, false, 0))); !f.Unavailable {
		t.Errorf("from a trace file with no end, the delivery is %s", describe(f))
	}
}
