package verifier

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// paced is a program whose steps only take time.
type paced struct {
	trace.Prover
	first, later time.Duration
}

func (p paced) time(steps uint64) time.Duration { return p.first + time.Duration(steps-1)*p.later }

func (p paced) Run(ctx context.Context, job trace.Job, _ trace.File, _ func(uint64)) ([]byte, error) {
	notify.Sleep(ctx, p.time(job.Task.Spec.Steps))
	return []byte("root"), ctx.Err()
}

func TestAnAdmissionTestTakesSecondsWhateverTheModel(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		paced
		fewestSteps uint64
	}{
		"quick steps":       {paced{first: ms / 1000, later: ms / 1000}, 256},
		"steps of 10 ms":    {paced{first: 10 * ms, later: 10 * ms}, 25},
		"steps of 2 s":      {paced{first: 2000 * ms, later: 2000 * ms}, 1},
		"a quick first one": {paced{first: ms, later: 2000 * ms}, 1},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			test, err := newShortTest(t.Context(), c.paced, trace.Job{Task: &pb.Task{Spec: &pb.Spec{Steps: 1 << 20, StateBytes: 64}}})
			steps := test.Probe.GetSpec().GetSteps()
			if toSet := time.Since(began); err != nil || steps < c.fewestSteps || toSet+c.time(steps) > 4*time.Second {
				t.Errorf("%s: a test of %d steps takes %v to set and %v to sit: %v", name, steps, toSet, c.time(steps), err)
			}
		})
	}
}

func TestAJobWithSmallerInputsGetsATestOfItsOwn(t *testing.T) {
	bundle := &pb.Bundle{MemoryBytes: 1 << 30, DiskBytes: 1 << 20, StepMs: 1000}
	small := &pb.Spec{Steps: 100, StateBytes: 40, Bundle: bundle}
	big := &pb.Spec{Steps: 100, StateBytes: 40, Bundle: bundle, Files: []*pb.Mount{{Pack: &pb.Content{Sha256: make([]byte, 32), Size: 400e6}}}}
	stockOf := func(job *pb.Spec) *stock {
		return &stock{tests: []nodeside.Test{{Probe: &pb.Probe{Spec: job}, Job: job}}}
	}
	if !stockOf(big).wants(small) || stockOf(small).wants(big) || stockOf(small).wants(small) {
		t.Error("want a second test of a large program only for workers that have no room for the first")
	}
}

func TestOneTestThatTakesAStepWillDoForAFarInput(t *testing.T) {
	job := &pb.Spec{Steps: 100, StateBytes: 40, Bundle: &pb.Bundle{MemoryBytes: 1 << 20, DiskBytes: 1 << 20}}
	with := func(steps uint64) *stock {
		return &stock{tests: []nodeside.Test{{Probe: &pb.Probe{Spec: trace.Beginning(job, steps)}, Job: job}}}
	}
	if !new(stock).wantsFar(job, false) || with(2).wantsFar(job, true) || with(0).wantsFar(job, false) || !with(0).wantsFar(job, true) {
		t.Error("want the first test at once, and another only after a rest, in the place of one with no steps")
	}
}
