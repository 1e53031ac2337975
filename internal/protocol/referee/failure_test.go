package referee

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// falteringFile counts its writes among the program's calls.
type falteringFile struct {
	*trace.MemoryFile
	*cheat.Faltering
}

func (f falteringFile) Write(p []byte) (n int, err error) {
	err = f.Call(func() (err error) { n, err = f.MemoryFile.Write(p); return err })
	return n, err
}

// A worker that carried on past a failure would sign a wrong root, and be convicted.
func TestAFailureAtAnyPointOfARunGivesNoRoot(t *testing.T) {
	job := laidOut(oceanJob(3, 11), 4, 4)
	whole := commit(honest, job)
	for _, kept := range []int64{0, whole.traceFile.Size() * 2 / 3} {
		for call := 0; ; call++ {
			p := &cheat.Faltering{Program: model, CallsLeft: call, Failure: errors.New("it broke")}
			file := falteringFile{new(trace.MemoryFile), p}
			must(io.Copy(file.MemoryFile, io.NewSectionReader(&whole.traceFile, 0, kept)))
			root, err := trace.Honest(p).Run(t.Context(), job, file, nil)
			if p.Failed() != (err != nil) || err == nil && !bytes.Equal(root, whole.root) || p.Open != 0 {
				t.Fatalf("from %d bytes of trace, a failure of call %d gave %v, and left %d instances open", kept, call, err, p.Open)
			}
			if err == nil {
				break
			}
		}
	}
}

func TestAFailureAtAnyPointOfAReplyMakesItUnavailable(t *testing.T) {
	job := laidOut(oceanJob(3, 270), 2, 0) // so that most stretches have no checkpoint
	s := commit(honest, job)
	for _, q := range []*pb.Question{question(step, trace.Span{First: 101, Last: 101}), Delivery(job.Task.Spec, job.Task.Spec.Steps, true, 51)} {
		for call := 0; ; call++ {
			p := &cheat.Faltering{Program: model, CallsLeft: call, Failure: errors.New("it broke")}
			s.prover = trace.Honest(p)
			if answer := s.answer(q).Answer; answer.Unavailable != p.Failed() || p.Open != 0 {
				t.Fatalf("%v: a failure of call %d gave %v, and left %d instances open", q, call, answer, p.Open)
			}
			if !p.Failed() {
				break
			}
		}
	}
}

// Every call that the referee makes to the program fails in turn.
func TestAFailureAtAnyPointOfAnExaminationDecidesNothing(t *testing.T) {
	job := laidOut(oceanJob(3, 11), 4, 4)
	spec := job.Task.Spec
	g, _ := trace.LayoutOf(spec)
	questions := []*pb.Question{
		question(step, trace.Span{}), question(step, trace.Span{First: 6, Last: 6}),
		Delivery(spec, spec.Steps, true, 0), SpotCheck(spec, 4, 0), Section(g.Sections()[1]),
	}
	for name, prover := range map[string]trace.Prover{"honest": honest, "drifting": nudged(6, 1), "lying": misbehaving("lie:step=6")} {
		s := commit(prover, job)
		for _, q := range questions {
			c := s.answer(q)
			for _, failure := range []error{fmt.Errorf("%w: it hung", program.ErrUnrepeatable), fmt.Errorf("%w: no memory", program.ErrUnfit)} {
				for call := 0; ; call++ {
					p := &cheat.Faltering{Program: model, CallsLeft: call, Failure: failure}
					f, output, err := Examine(t.Context(), p, c)
					if p.Open != 0 {
						t.Fatalf("%s, %v: an instance was left open", name, q)
					}
					if !p.Failed() {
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

// An error that looks like the program's own result, but that only this referee meets, once.
func TestAFalseFailureInTheRefereeChangesNoFinding(t *testing.T) {
	job := laidOut(oceanJob(3, 11), 4, 4)
	spec := job.Task.Spec
	g, _ := trace.LayoutOf(spec)
	for name, prover := range map[string]trace.Prover{"honest": honest, "drifting": nudged(6, 1), "lying": misbehaving("lie:step=6")} {
		s := commit(prover, job)
		for _, q := range []*pb.Question{
			question(step, trace.Span{}), question(step, trace.Span{First: 6, Last: 6}),
			Delivery(spec, spec.Steps, true, 0), SpotCheck(spec, 4, 0), Section(g.Sections()[1]),
		} {
			c := s.answer(q)
			want := examine(c)
			for call := 0; ; call++ {
				p := &cheat.Faltering{Program: model, CallsLeft: call, Failure: errors.New("it trapped")}
				f := examineWith(p, c)
				if p.Open != 0 || !proto.Equal(f, want) && !proto.Equal(f, &pb.Finding{Unavailable: true, Failure: f.Failure}) {
					t.Fatalf("%s, %v: a failure of call %d gave %v, and left %d instances open", name, q, call, f, p.Open)
				}
				if !p.Failed() {
					break
				}
			}
		}
	}
}

func TestAnExaminationThatIsCutShortFindsNothing(t *testing.T) {
	job := oceanJob(3, 11)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if f, _, err := Examine(ctx, model, commit(honest, job).answer(Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0))); err == nil {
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

// dividing is the ocean, which crashes if it is given sums that are zero. It also fails
// by itself in one step, but only with its own sums.
type dividing struct {
	program.Program
	failsAt uint32
}

type dividingInstance struct {
	program.Instance
	failsAt uint32
}

func (p dividing) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return dividingInstance{m, p.failsAt}, err
}

func (m dividingInstance) Step() error {
	const stepsTakenAt = 8
	if binary.LittleEndian.Uint32(m.Memory()[stepsTakenAt:])+1 == m.failsAt {
		return errors.New("its energy is too high")
	}
	return m.Instance.Step()
}

func (m dividingInstance) StepWith(sums []byte) (bool, error) {
	if bytes.Equal(sums, make([]byte, len(sums))) {
		return true, errors.New("it divided by zero")
	}
	return m.Instance.StepWith(sums)
}

// The mark of a failed step has zeros for its sums, and with those this program does fail.
func TestAFalseFailureNeverPassesForDrift(t *testing.T) {
	job := oceanJob(3, 11)
	d := playWith(t, dividing{Program: model}, commit(honest, job), commit(misbehaving("fail:step=6"), job))
	if d.String() != "none, wrong-step at 6" {
		t.Error(&d.transcript)
	}
}

func TestASpotCheckFindsNoGarbageInATrueFailure(t *testing.T) {
	job, p := laidOut(oceanJob(3, 11), 4, 4), dividing{model, 6}
	s := commit(trace.Honest(p), job)
	for draw := range uint64(2) { // the stretch that fails, and the one after it
		if f := examineWith(p, s.answer(SpotCheck(job.Task.Spec, 4, draw))); !proto.Equal(f, new(pb.Finding)) {
			t.Errorf("got %v", f)
		}
	}
}
