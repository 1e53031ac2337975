package sandbox

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARetakeWithNoRoomMakesNoSearchButHeedsAnEarlierOne(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	code := staticBuild(jailtest.Compile(t, "jail/whole/testdata/model.c", "-static", "-lm"))
	l := labOf(t, &bundle.Bundle{Limits: bundle.Limits{MemoryBytes: 16 << 20, StepMs: 600_000, DiskBytes: 1 << 20}, Builds: map[string][]byte{bundle.Native: code}})
	judge := l.machine().(*guest)
	spec := &pb.Spec{Program: l.spec.Program, Bundle: l.spec.Bundle, Steps: 10, Args: []string{"approximate"}, Input: content.Of(nil)}
	job := must(NewJob(t.Context(), judge, trace.Job{Task: &pb.Task{Spec: spec}, Disk: pack.MemoryDisk{}}, spec.Steps))
	job.Task.Attempt = 1
	c := l.run(l.machine("flip:step=6"), job).answer(stepQuestion(6))
	c.NoRoom, c.Job.Disk = true, nil

	if f, _, err := judge.Examine(t.Context(), c); err != nil || !isRetake(f) || judge.checked {
		t.Errorf("it gives %v, %v, and the search counts as made: %t", f, err, judge.checked)
	}
	judge.checked, judge.flaw = true, &Flaw{judge.Platform, 3, "when it is taken on a fresh instance", hiddenStateCause}
	if f, _, err := judge.Examine(t.Context(), c); err != nil || f.Ruling != nil || f.Failure == "" {
		t.Errorf("for a program with a known flaw it gives %v, %v", f, err)
	}
}
