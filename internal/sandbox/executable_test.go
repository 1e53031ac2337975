package sandbox

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/pack"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAnUnmodifiedExecutableConvictsOnEveryStep(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	limits := bundle.Limits{MemoryBytes: 16 << 20, StepMs: 10_000, DiskBytes: 1 << 20}
	path := jailtest.Compile(t, "jail/whole/testdata/model.c", "-static", "-lm")
	code := must(whole.Gather(path, nil, "advance", 1, limits.MemoryBytes)).Pack()
	l := labOf(t, &bundle.Bundle{Limits: limits, Builds: map[string][]byte{bundle.Native: code}})
	judge := l.machine()
	// With this argument, the model runs an rcpps in its third step.
	spec := &pb.Spec{Program: l.spec.Program, Bundle: l.spec.Bundle, Steps: 10, Args: []string{"approximate"}, Input: content.Of(nil)}
	job := must(NewJob(t.Context(), judge, trace.Job{Task: &pb.Task{Spec: spec}, Disk: pack.MemoryDisk{}}, spec.Steps))
	job.Task.Attempt = 1
	honest := l.run(judge, job)
	for misdeed, want := range map[string]*pb.Ruling{
		"lie:step=1":  {Kind: fault, Step: 1},
		"lie:step=3":  {Kind: fault, Step: 3},
		"lie:step=10": {Kind: fault, Step: 10},
		"flip:step=6": {Kind: fault, Step: 6},
		"lazy:step=8": {Kind: fault, Step: 8},
	} {
		onHonest, onCheat := dispute(judge, honest, l.run(l.machine(misdeed), job))
		if onHonest != nil || onCheat.GetKind() != want.Kind || onCheat.GetStep() != want.Step {
			t.Errorf("%s: the rulings are %v and %v at step %d", misdeed, onHonest, onCheat.GetKind(), onCheat.GetStep())
		}
	}
}
