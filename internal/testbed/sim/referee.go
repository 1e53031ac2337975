package sim

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/view"
	"github.com/twinstep/twinstep/internal/sandbox/builtin"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The lab's job has 448 stretches in 56 sections, and the referee's checks are charged as if
// on that job. One stretch of the toy stands for either. That errs on the high side, since
// the lab's first and last stretches are shorter than the rest.
const labStretches, labSections = 448, 56

// examine returns what the referee makes of an answer, and what that costs with a worker of this speed.
func (n *Night) examine(task *pb.Task, ask *pb.Ask, answer *pb.Answer, accused *pb.Evidence, speed float64) (*pb.Finding, bill, error) {
	var steps atomic.Uint64
	finding, _, err := referee.Examine(context.Background(), builtin.Counted(ledgertest.Toy{}, &steps), referee.Case{
		Job: ledgertest.JobOf(task), Ask: ask, Answer: answer, Accused: accused,
	})
	size := n.sizesOf[string(task.Spec.Input.Sha256)]
	if ledgertest.Weigh(task.Spec, finding, uint64(size.stateBytes+size.outputBytes)); content.IsBlob(finding.GetOutput()) {
		size.outputBytes += size.stateBytes
	}
	if n.executables[string(task.Spec.Input.Sha256)] && !answer.Unavailable {
		if program.KindOf(task.Spec) == program.Executable && ask.Question.Kind == pb.QuestionKind_QUESTION_KIND_DELIVERY {
			return finding, deliveryBill(task, ask.Question, n.RunTime(task.Spec), speed, size), err
		}
		if finding.GetRuling().GetKind() == pb.VerdictKind_VERDICT_KIND_RETAKE {
			return finding, retakeBill(task.Spec, finding.Ruling.Step, n.RunTime(task.Spec), speed, cmp.Or(n.checkingTakes, usualCheckingTakes), size), err
		}
		return finding, executableBill(task.Spec, ask, n.RunTime(task.Spec), speed, size), err
	}
	parts := time.Duration(labStretches)
	if ask.Question.Kind == pb.QuestionKind_QUESTION_KIND_SECTION {
		parts = labSections
	}
	if ask.Question.Kind == pb.QuestionKind_QUESTION_KIND_STATE {
		return finding, bill{worker: n.RunTime(task.Spec) / labSections, uploadedBytes: size.stateBytes}, err
	}
	// The worker rebuilds as many stretches as the referee then re-runs.
	work := n.RunTime(task.Spec) / parts * time.Duration(steps.Load()) / stretchStates
	return finding, bill{work, work, size.stateBytes * int64(len(answer.States))}, err
}

// judge returns the finding on an answer, and the pieces of work that it takes, which may go side by side.
func (n *node) judge(a nodeside.Answer, speed float64) (*pb.Finding, []time.Duration, error) {
	if a.Ask.Question.Kind != pb.QuestionKind_QUESTION_KIND_PART || a.Unavailable {
		f, cost, err := n.examine(a.Task, a.Ask, a.Answer, n.ledger.Accused(n.store(), a.Ask), speed)
		if f = ledgertest.Defer(a.Ask, a.Answer, f); f.GetSigned() != nil {
			cost.referee = 0
		}
		return f, []time.Duration{cost.referee + n.searchOnce(a.Task.Spec, f)}, err
	}
	f := &pb.Finding{Part: a.Ask.Question.Part}
	work := []time.Duration{time.Duration(f.Part.GetSize()) * workPerByte}
	for _, side := range a.ToHear {
		heard, cost, err := n.examine(side.Task, side.Ask, side.Answer.Answer, nil, speed)
		if err != nil {
			return nil, nil, err
		}
		f.Heard, work = append(f.Heard, heard), append(work, cost.referee+n.searchOnce(side.Task.Spec, heard))
	}
	return f, work, nil
}

// searchOnce returns the work of the search for hidden state that comes before a node's first conviction. See package sandbox.
func (n *node) searchOnce(spec *pb.Spec, f *pb.Finding) time.Duration {
	kind := f.GetRuling().GetKind()
	if n.hasSearched || !n.executables[string(spec.Input.Sha256)] || kind != pb.VerdictKind_VERDICT_KIND_WRONG_STEP && kind != pb.VerdictKind_VERDICT_KIND_RETAKE {
		return 0
	}
	n.hasSearched = true
	return min(runsPerSearch*n.RunTime(spec), time.Duration(float64(searchTime)*n.cores().Speed))
}

// cores returns what the node has for the referee's work.
func (n *node) cores() Machine {
	if n.replays == nil {
		return Machine{Slots: 1, Speed: 1}
	}
	return n.replays.Machine
}

// queueCheck gives a check to the core that is free first, and returns how soon it will be done.
func (n *node) queueCheck(work time.Duration) time.Duration {
	if n.meter.checked += work; work == 0 {
		return 0
	}
	for len(n.coreFreeAt) < n.cores().Slots {
		n.coreFreeAt = append(n.coreFreeAt, 0)
	}
	first := &n.coreFreeAt[slices.Index(n.coreFreeAt, slices.Min(n.coreFreeAt))]
	*first = max(*first, n.now) + time.Duration(float64(work)/n.cores().Speed)
	return *first - n.now
}

// The referee's timing of a job is up to this share too long or too short, since it rests on a few steps.
const timingError = 0.2

// time has the real estimator time a job, on a clock that the job's steps advance. The
// scheduler hears of it once those steps have been taken.
func (n *node) time(job *view.Job) {
	if n.timing[job] {
		return
	}
	n.timing[job] = true
	var spent time.Duration
	steps := ledgertest.Length(job.Spec)
	step := float64(n.RunTime(job.Spec)) * float64(resources.Cores(job.Spec)) / float64(steps) / n.cores().Speed * (1 + timingError*(2*n.rand.Float64()-1))
	clock := func() time.Time { return epoch.Add(spent) }
	estimate, err := referee.Time(context.Background(), trace.ExpectedSteps(job.Spec), clock, func(ctx context.Context, progress func(uint64)) error {
		for s := uint64(1); s <= steps && ctx.Err() == nil; s++ {
			spent += time.Duration(step)
			progress(s)
		}
		_, err := trace.Honest(ledgertest.Toy{}).Run(ctx, ledgertest.JobOf(&pb.Task{Spec: job.Spec}), trace.ForRootOnly(), nil)
		return err
	})
	n.fail(err)
	n.meter.checked += time.Duration(float64(spent) * n.cores().Speed)
	n.later(spent, func() {
		if delete(n.timing, job); n.scheduler != nil {
			n.scheduler.Timed(job, estimate)
		}
	})
}

// setTest adds an admission test.
func (n *Night) setTest(spec *pb.Spec) {
	test, err := nodeside.NewTest(context.Background(), trace.Honest(ledgertest.Toy{}), ledgertest.JobOf(&pb.Task{Spec: spec}), spec.Steps, n.rand)
	n.fail(err)
	n.tests = append(n.tests, test)
	for _, node := range n.nodes {
		for _, s := range node.open() {
			node.ringBy(&s.alarm, 0, s.order)
		}
	}
}
