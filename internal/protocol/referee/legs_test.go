package referee

import (
	"bytes"
	"errors"
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func withSpec(job trace.Job, spec *pb.Spec) trace.Job {
	job.Task = &pb.Task{Attempt: 1, Spec: spec}
	return job
}

func deliverBook(job trace.Job) *pb.Finding {
	return examineWith(book, commit(trace.Honest(book), job).answer(Delivery(job.Task.Spec, 0, false, 0)))
}

// bookLeg returns a leg of a job, having run those before it. Only its own start is left on the disk.
func bookLeg(whole trace.Job, steps uint64, number int) trace.Job {
	job := withSpec(whole, trace.FirstLeg(whole.Task.Spec, steps))
	for range number - 1 {
		f := deliverBook(job)
		delete(job.Disk.(pack.MemoryDisk), string(job.Task.Spec.Leg.Start.GetSha256()))
		job = withSpec(job, trace.NextLeg(job.Task.Spec, steps, f.Output, f.PausedState))
	}
	return job
}

func TestLegsOfAnyLengthGiveTheOutputOfOneRun(t *testing.T) {
	for _, bound := range []uint64{bookSteps - 50, bookSteps, 1000} {
		whole := bookJob(nil)
		whole.Task.Spec.Steps = bound
		want := deliverBook(whole)
		for _, steps := range []uint64{23, 50, 150, 249, 299, 1000} {
			last := bookLeg(whole, steps, int((min(bound, bookSteps)+steps-1)/steps))
			f := deliverBook(last)
			if !proto.Equal(f.Output, want.Output) || !proto.Equal(f.Files, want.Files) || f.PausedState != nil || (f.FailedStep == nil) != (want.FailedStep == nil) {
				t.Errorf("with a bound of %d, legs of %d give {%v}, and one run {%v}", bound, steps, f, want)
			}
		}
	}
}

func TestEveryCheatIsNamedAtItsStepOfTheWholeRun(t *testing.T) {
	const steps, after = 70, 140
	job := bookLeg(bookJob(nil), steps, 3)
	truth := commit(trace.Honest(book), job)
	for _, kind := range []string{"lie", "flip", "fail", "early"} {
		for _, s := range []uint64{1, 2, 9, steps - 1, steps} {
			d := playWith(t, book, truth, commit(bookCheat(fmt.Sprintf("%s:step=%d", kind, after+s)), job))
			if d.String() != cheatingAt(kind, s) {
				t.Fatalf("%s in step %d of the leg:\n%s", kind, s, &d.transcript)
			}
			d.rulings[1].Step += after
			fileWithChunks(t, d.last[1], d.rulings[1])
		}
	}
}

func TestALegThatStartsFromAnotherStateIsWrongAtOnce(t *testing.T) {
	job := bookLeg(bookJob(nil), 70, 2)
	fromScratch := withSpec(job, trace.FirstLeg(trace.WholeRun(job.Task.Spec), 70))
	liar := commit(trace.Honest(book), fromScratch).answer(question(step, trace.Span{}))
	if liar.Job = job; examineWith(book, liar).Ruling.GetKind() != pb.VerdictKind_VERDICT_KIND_WRONG_STEP {
		t.Error("it is not")
	}
}

func TestALegsDeliveryCanGiveNoOtherStart(t *testing.T) {
	job := bookLeg(bookJob(nil), 70, 2)
	for name, spoil := range map[string]func(*pb.Answer){
		"another state":           func(a *pb.Answer) { a.PausedState = job.Task.Spec.Leg.State },
		"another blob":            func(a *pb.Answer) { a.Output = job.Task.Spec.Leg.Start },
		"no state, as at an exit": func(a *pb.Answer) { a.PausedState = nil },
	} {
		c := commit(trace.Honest(book), job).answer(Delivery(job.Task.Spec, 0, false, 0))
		if spoil(c.Answer); !examineWith(book, c).Unavailable {
			t.Errorf("it may give %s", name)
		}
	}
}

func TestAStartThatDoesNotLoadGivesNoRoot(t *testing.T) {
	job := bookLeg(bookJob(nil), 70, 2)
	job.Task.Spec.Leg.State = bytes.Repeat([]byte{0xff}, len(job.Task.Spec.Leg.State))
	if root, err := trace.Honest(book).Run(t.Context(), job, new(trace.MemoryFile), nil); !errors.Is(err, trace.ErrProgram) {
		t.Errorf("it gives %x, %v", root, err)
	}
}
