package sim

import (
	"encoding/binary"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A batch may stand for the lab's executable. Its jobs are still the toy's, and are judged
// by a step function's rules, but each answer is charged what the executable's would cost.
// The figures are from BenchmarkLargeExecutable in package sandbox; see journal/delivery.md.

var labExecutable = &pb.Spec{Steps: 1000, StateBytes: 40, Bundle: &pb.Bundle{MemoryBytes: 128 << 20, DiskBytes: 16 << 20, StepMs: 10_000}}

const (
	stateBytes, outputBytes = 100_000_000, 10_000_000
	// All the slots of a machine share one uplink of 20 Mbit/s.
	uplinkBytesPerSecond = 20_000_000 / 8

	// The processor time, at speed 1, to pack an output, and for all nodes to receive, check and copy a byte.
	packingWork = time.Duration(meanSpeed * float64(400*time.Millisecond))
	workPerByte = time.Duration(meanSpeed * float64(20*time.Nanosecond))
	// The referee may take a disputed step twice, and hashes the state each time.
	stepsPerRuling = 4
)

// A bill is what an answer costs. Work is in time at speed 1.
type bill struct {
	worker, referee time.Duration
	uploadedBytes   int64
}

// executableBill returns the cost of an answer about a run that takes this long at speed 1, on a worker of this speed.
func executableBill(ask *pb.Ask, run time.Duration, speed float64) (b bill) {
	layout, _ := trace.LayoutOf(labExecutable)
	middle := layout.Stretch(labExecutable.Steps / 2)
	step := run / time.Duration(labExecutable.Steps)
	stretch := step * time.Duration(middle.Len())
	// On average the last checkpoint is half as far back as it can be.
	longestReplay := trace.ReplayTime(labExecutable, referee.Section(middle), time.Duration(float64(run)/speed))
	replay := time.Duration(float64(longestReplay)*speed/2) + stretch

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
	}
	b.referee += time.Duration(b.uploadedBytes) * workPerByte
	return b
}

// upload puts some bytes on the worker's uplink, behind any that are there, and calls done when they have gone.
func (w *Worker) upload(bytes int64, done func()) {
	if bytes == 0 || w.home != nil {
		done()
		return
	}
	w.uplinkFreeAt = max(w.uplinkFreeAt, w.now) + time.Duration(bytes)*time.Second/uplinkBytesPerSecond
	w.ending(w.uplinkFreeAt-w.now, done)
}
