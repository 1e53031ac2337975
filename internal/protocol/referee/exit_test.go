package referee

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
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
			if d.String() != cheatingAt(plan, step) || d.rounds != 2 {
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

// Its samples can fall only on the first stretch, and that is true.
func TestASampleCatchesATraceThatDoesNotEndWhereItsLastStateSays(t *testing.T) {
	job := bookJob(nil)
	q := Delivery(job.Task.Spec, 3, true, 0)
	c := commit(bookCheat("early:step=3"), job).answer(q)
	var theirs, truth pb.Statement
	proto.Unmarshal(c.Answer.Statement, &theirs)
	proto.Unmarshal(commit(trace.Honest(book), job).answer(q).Answer.Statement, &truth)
	theirs.Leaves[0] = truth.Leaves[0]

	const leaf, subtree = 0, 1
	hash := func(kind byte, left, right []byte) []byte {
		h := sha256.Sum256(slices.Concat([]byte{kind}, left, right))
		return h[:]
	}
	first, last := theirs.Leaves[0], theirs.Leaves[1]
	root := hash(leaf, first.MarksDigest, first.LastDigest)
	for _, sibling := range append(slices.Clone(theirs.Hashes), hash(leaf, last.MarksDigest, last.LastDigest)) {
		root = hash(subtree, root, sibling)
	}
	c.Ask.Root, c.Answer.Statement = root, must(proto.Marshal(&theirs))
	if f := examineWith(book, c); f.FailedCheck == nil {
		t.Errorf("it is found to be {%v}", f)
	}
}

func TestACheatWithNoStepCanLieAnywhereInAJobFarLongerThanItsTrial(t *testing.T) {
	job := bookJob(nil)
	job.Task.Spec.Steps, job.Task.Spec.Bundle.ExpectedSteps = trace.DefaultBound, 3
	truth := commit(trace.Honest(book), job)
	for _, kind := range []string{"lie", "early"} {
		var latest uint64
		for seed := range 16 {
			d := playWith(t, book, truth, commit(bookCheat(fmt.Sprintf("%s:seed=%d", kind, seed)), job))
			latest = max(latest, d.rulings[1].GetStep())
		}
		if latest < bookSteps/2 || latest >= bookSteps {
			t.Errorf("the latest step at which a cheat of the kind %s was named is %d", kind, latest)
		}
	}
}
