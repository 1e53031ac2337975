package referee

import (
	"context"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// faltering is the ocean on a referee where one call fails, and does nothing.
type faltering struct {
	program.Program
	callsLeft, open int
	failure         error
}

func (p *faltering) call(do func() error) error {
	if p.callsLeft--; p.callsLeft == -1 {
		return p.failure
	}
	return do()
}

func (p *faltering) Start(job program.Job) (m program.Instance, err error) {
	err = p.call(func() error {
		inner, err := p.Program.Start(job)
		m, p.open = falteringInstance{inner, p}, p.open+1
		return err
	})
	return m, err
}

type falteringInstance struct {
	program.Instance
	*faltering
}

func (m falteringInstance) Close()      { m.open-- }
func (m falteringInstance) Step() error { return m.call(m.Instance.Step) }

func (m falteringInstance) Restore(from io.Reader) error {
	return m.call(func() error { return m.Instance.Restore(from) })
}

func (m falteringInstance) StepWith(sums []byte) (plausible bool, err error) {
	err = m.call(func() (err error) { plausible, err = m.Instance.StepWith(sums); return err })
	return plausible, err
}

func (m falteringInstance) Save(keep bool) (state []byte, err error) {
	err = m.call(func() (err error) { state, err = m.Instance.Save(keep); return err })
	return state, err
}

// Every call that the referee makes to the program fails in turn.
func TestAFailureAtAnyPointOfAnExaminationDecidesNothing(t *testing.T) {
	job := laidOut(oceanJob(3, 11), 4, 4)
	spec := job.Task.Spec
	g, _ := trace.LayoutOf(spec)
	questions := []*pb.Question{
		question(step, trace.Span{}), question(step, trace.Span{First: 6, Last: 6}),
		Delivery(spec, true, 0), SpotCheck(spec, 4, 0), Section(g.Sections()[1]),
	}
	for name, prover := range map[string]trace.Prover{"honest": honest, "drifting": nudged(6, 1), "lying": misbehaving("lie:step=6")} {
		s := commit(prover, job)
		for _, q := range questions {
			c := s.answer(q)
			for _, failure := range []error{errors.New("it trapped"), fmt.Errorf("%w: no memory", program.ErrUnfit)} {
				for call := 0; ; call++ {
					p := &faltering{Program: model, callsLeft: call, failure: failure}
					f, output, err := Examine(t.Context(), p, c)
					if p.open != 0 {
						t.Fatalf("%s, %v: an instance was left open", name, q)
					}
					if p.callsLeft >= 0 {
						break
					}
					// The machine's failure loses the answer, so that it is sent again. The program's ends the question.
					lost := errors.Is(failure, program.ErrUnfit)
					if (err != nil) != lost || !lost && (f.Failure == "" || !f.Unavailable) || output != nil || f.GetRuling() != nil || f.GetFailedCheck() != nil {
						t.Fatalf("%s, %v: %q in call %d gave %v, %v", name, q, failure, call, f, err)
					}
				}
			}
		}
	}
}

func TestAnExaminationThatIsCutShortFindsNothing(t *testing.T) {
	job := oceanJob(3, 11)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if f, _, err := Examine(ctx, model, commit(honest, job).answer(Delivery(job.Task.Spec, false, 0))); err == nil {
		t.Errorf("got %v", f)
	}
}

func TestAnAnswerToAQuestionThatNoRefereeAsksProvesNothing(t *testing.T) {
	c := lastRound(t, oceanJob(3, 11), 6)
	c.Ask.Question.LastState++
	if f := examine(c); !f.Unavailable || f.Ruling != nil {
		t.Errorf("got %v", f)
	}
}

// Evidence goes into the log, so an answer that is too large must not even be a bad proof.
func TestAnAnswerWithTooMuchInItIsLost(t *testing.T) {
	job := oceanJob(3, 11)
	small, large := content.Of(nil), content.Of(make([]byte, job.Task.Spec.StateBytes+1))
	for _, states := range [][]*pb.Content{{large}, {small, small, small, small}} {
		c := lastRound(t, job, 6)
		c.Answer.States = states
		if f, _, err := Examine(t.Context(), model, c); err == nil {
			t.Errorf("got %v", f)
		}
	}
}

func TestFindingsThatNameNoStateGiveNoRulings(t *testing.T) {
	spec, blame := oceanJob(3, 11).Task.Spec, &pb.Ruling{Kind: wrongStep}
	for kind, summary := range map[pb.QuestionKind][]byte{step: nil, delivery: []byte("same")} {
		f := &pb.Finding{Summary: summary, Ruling: blame}
		if _, left, right := Compare(spec, question(kind, trace.Span{First: 6, Last: 6}), f, f); left != nil || right != nil {
			t.Errorf("a %v question gave rulings", kind)
		}
	}
}

func TestARulingSaysWhatWasClaimedAndOnWhichState(t *testing.T) {
	job := oceanJob(3, 11)
	for _, plan := range []string{"lie:step=6", "flip:step=6"} {
		d := expect(t, commit(honest, job), commit(misbehaving("%s", plan), job), "none, wrong-step at 6")
		if r := d.rulings[1]; string(r.Before) != string(d.last[0].Answer.States[0].Sha256) || len(r.Claimed) == 0 {
			t.Errorf("%s gave %v", plan, r)
		}
	}
}
