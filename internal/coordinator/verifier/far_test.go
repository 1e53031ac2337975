package verifier

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A distantDisk takes a second for each read.
type distantDisk struct{ pack.Disk }

func (d distantDisk) Open(*pb.Content) (io.ReaderAt, error) { return d, nil }

func (distantDisk) ReadAt(p []byte, _ int64) (int, error) {
	time.Sleep(time.Second)
	return len(p), nil
}

// A greedyReader reads 50 MiB in each step, and computes for a tenth of a second.
type greedyReader struct{ trace.Prover }

func (greedyReader) Run(_ context.Context, job trace.Job, _ trace.File, progress func(uint64)) ([]byte, error) {
	input, err := job.Disk.Open(nil)
	for step := range job.Task.Spec.Steps {
		input.ReadAt(make([]byte, 50<<20), 0)
		time.Sleep(time.Second / 10)
		progress(step + 1)
	}
	return []byte("root"), err
}

func TestOnFarInputsATestIsTheFirstTimingAndOtherTrialsWaitTheirTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var trials farTrials
		spec := &pb.Spec{Steps: 1000, Submitted: 1, Bundle: &pb.Bundle{DiskBytes: 1, ExpectedSteps: 1000}}
		if _, err := trials.newTest(t.Context(), greedyReader{}, trace.Job{Task: &pb.Task{Spec: spec}, Disk: distantDisk{}}); err != nil {
			t.Fatal(err)
		}
		hasFewJobs := false
		await := func() (run, waited time.Duration) {
			began := time.Now()
			run, end, _ := trials.awaitTiming(t.Context(), spec, hasFewJobs)
			if end != nil {
				end(7 * time.Second)
			}
			return run, time.Since(began)
		}
		if run, waited := await(); run != 100*time.Second || waited > time.Second || trials.isRested(spec) {
			t.Errorf("the first timing gave %v after %v", run, waited)
		}
		hasFewJobs = true
		if run, waited := await(); run != 100*time.Second || waited > time.Second {
			t.Errorf("a small batch's second timing gave %v after %v", run, waited)
		}
		spec.Submitted++
		if run, waited := await(); run != 0 || waited > 2*testsHeadStart {
			t.Errorf("another batch's first timing gave %v after %v", run, waited)
		}
		if run, _ := await(); run != 7*time.Second {
			t.Errorf("its second gave %v", run)
		}
		hasFewJobs = false
		if _, waited := await(); waited < 90*time.Second || waited > 160*time.Second {
			t.Errorf("a second timing waited for %v", waited)
		}
	})
}
