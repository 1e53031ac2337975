package sim

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A batch may stand for the lab's executable. Its jobs are still the toy's, and are judged
// by a step function's rules, but each answer is charged what the executable's would cost.
// The figures are from BenchmarkLargeExecutable in package sandbox; see journal/delivery.md.

var labExecutable = &pb.Spec{Steps: 1000, StateBytes: 40, Bundle: &pb.Bundle{MemoryBytes: 128 << 20, DiskBytes: 16 << 20, StepMs: 10_000}}

// sizes are those of one job.
type sizes struct{ stateBytes, outputBytes int64 }

var labSizes = sizes{stateBytes: 100_000_000, outputBytes: 10_000_000}

const (
	// The processor time, at speed 1, to pack a byte of output, and for all nodes to receive, check and copy one.
	packingPerByte = time.Duration(meanSpeed * float64(40*time.Nanosecond))
	workPerByte    = time.Duration(meanSpeed * float64(20*time.Nanosecond))
	// The referee may take a disputed step twice, and hashes the state each time.
	stepsPerRuling = 4
	// A step in the checking translation takes as long as this many, unless the night's model has been measured. The leader allows for twice that.
	usualCheckingTakes = 4
	// As in package sandbox.
	searchTime, runsPerSearch = 3 * time.Second, 3
)

// A bill is what an answer costs. Work is in time at speed 1.
type bill struct {
	worker, referee time.Duration
	uploadedBytes   int64
}

// executableBill returns the cost of an answer about a run that takes this long at speed 1, on a worker of this speed.
func executableBill(spec *pb.Spec, ask *pb.Ask, run time.Duration, speed float64, of sizes) (b bill) {
	stateBytes, outputBytes, packingWork := of.stateBytes, of.outputBytes, time.Duration(of.outputBytes)*packingPerByte
	layout, _ := trace.LayoutOf(labExecutable)
	middle := layout.Stretch(labExecutable.Steps / 2)
	step := run / time.Duration(labExecutable.Steps)
	stretch := step * time.Duration(middle.Len())
	// On average the last checkpoint is half as far back as it can be.
	furthestBack := max(run/trace.MaxCheckpoints, time.Duration(float64(trace.CheckpointGap(uint64(stateBytes+leastStateBytes)))*speed))
	replay := min(furthestBack, run)/2 + stretch
	if program.KindOf(spec) == program.Executable { // the question is then a real one
		layout, _ := trace.LayoutOf(spec)
		states := layout.Stretch(ask.Question.FirstState)
		switch states.First = max(states.First, 1) - 1; ask.Question.Kind {
		case pb.QuestionKind_QUESTION_KIND_STATE:
			states = trace.Span{First: ask.Question.LastState, Last: ask.Question.LastState}
		case pb.QuestionKind_QUESTION_KIND_SECTION:
			states.Last = ask.Question.LastState
		}
		replay = timeToRebuild(spec, states, run, speed, stateBytes)
	}

	switch ask.Question.Kind {
	case pb.QuestionKind_QUESTION_KIND_DELIVERY:
		b = bill{worker: packingWork, uploadedBytes: outputBytes}
		if binary.BigEndian.Uint32(ask.Root)%uint32(referee.SampleOneIn(labExecutable, labExecutable.Steps)) == 0 {
			b = bill{packingWork + replay, stretch, outputBytes + stateBytes}
		}
	case pb.QuestionKind_QUESTION_KIND_DIGESTS:
		b = bill{worker: replay}
	case pb.QuestionKind_QUESTION_KIND_STEP:
		b = bill{replay, stepsPerRuling * step, stateBytes}
	case pb.QuestionKind_QUESTION_KIND_SECTION:
		b = bill{replay, stretch, stateBytes}
	case pb.QuestionKind_QUESTION_KIND_STATE:
		b = bill{worker: replay + time.Duration(stateBytes)*packingPerByte, uploadedBytes: stateBytes + outputBytes/2}
	}
	b.referee += time.Duration(b.uploadedBytes) * workPerByte
	return b
}

// retakeBill is for a worker that cannot repeat its own step s, as after a flipped bit. It comes to that step, and takes the stretch so far
// again in the checking translation. Then it searches for hidden state by two runs from the start, until its time for that is up.
func retakeBill(spec *pb.Spec, s uint64, run time.Duration, speed, checkingTakes float64, of sizes) bill {
	layout, _ := trace.LayoutOf(spec)
	start, step := max(layout.Stretch(s).First, 1)-1, run/time.Duration(ledgertest.Length(spec))
	checking := time.Duration(checkingTakes * float64(step) * float64(s-start))
	searching := min(2*step*time.Duration(s), time.Duration(float64(searchTime)*speed/2)) // beside a run, on half a core
	return bill{worker: timeToRebuild(spec, trace.Span{First: start, Last: s}, run, speed, of.stateBytes) + checking + searching}
}

// deliveryBill is executableBill for the delivery of a job that does run to its exit. The ledger has then drawn the sample
// at an executable's rate.
func deliveryBill(task *pb.Task, q *pb.Question, run time.Duration, speed float64, of sizes) bill {
	b := bill{worker: time.Duration(of.outputBytes) * packingPerByte, uploadedBytes: of.outputBytes}
	if len(q.Reruns) > 0 {
		first, last := q.Reruns[0].FirstState, q.Reruns[0].LastState
		b.referee = run / time.Duration(ledgertest.Length(task.Spec)) * time.Duration(last-first+1)
		b.worker += timeToRebuild(task.Spec, trace.Span{First: max(first, 1) - 1, Last: last}, run, speed, of.stateBytes)
		b.uploadedBytes += of.stateBytes
	}
	b.referee += time.Duration(b.uploadedBytes) * workPerByte
	return b
}

// allowForRebuilding stops the leader's clock on an answer while it is made, if its job only stands for an executable.
// The leader allows a real one the time to rebuild a state from far back, but takes this job for a step function.
func (w *Worker) allowForRebuilding(task *pb.Task, making time.Duration) {
	if w.executables[string(task.Spec.Input.Sha256)] && program.KindOf(task.Spec) == program.StepFunction {
		w.rebuilding = append(w.rebuilding, task.Attempt)
		w.After(making, func() {
			w.rebuilding = slices.DeleteFunc(w.rebuilding, func(id uint64) bool { return id == task.Attempt })
		})
	}
}
