package sandbox

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/sandbox/jail/whole"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func staticBuild(executable string) []byte {
	return (&whole.Build{Files: image.Files{Executable: must(os.ReadFile(executable))}, Function: "advance", Every: 1}).Pack()
}

// With this argument, the model runs an rcpps in its third step.
func TestAnUnmodifiedExecutableConvictsOnEveryStep(t *testing.T) {
	convictModel(t, "approximate")
}

// With this one, it leaves the rest of its run to a child.
func TestALiarInsideAChildIsNamedAtItsStep(t *testing.T) { convictModel(t, "child") }

func convictModel(t *testing.T, argument string) {
	jailtest.Require(t, jail.Probe())
	limits := bundle.Limits{MemoryBytes: 16 << 20, StepMs: 10_000, DiskBytes: 1 << 20}
	convictOnEveryStep(t, staticBuild(jailtest.Compile(t, "jail/whole/testdata/model.c", "-static", "-lm")), limits, argument, 10)
}

func convictOnEveryStep(t *testing.T, code []byte, limits bundle.Limits, argument string, bound uint64) {
	l := labOf(t, &bundle.Bundle{Limits: limits, Builds: map[string][]byte{bundle.Native: code}})
	judge := l.machine()
	spec := &pb.Spec{Program: l.spec.Program, Bundle: l.spec.Bundle, Steps: bound, Args: []string{argument}, Input: content.Of(nil)}
	job := must(NewJob(t.Context(), judge, trace.Job{Task: &pb.Task{Spec: spec}, Disk: pack.MemoryDisk{}, Cores: int(limits.Cores)}, spec.Steps))
	if job.Task.Attempt = 1; job.Cores != int(limits.Cores) {
		t.Fatalf("the job has %d of its %d cores", job.Cores, limits.Cores)
	}
	honest, last := l.run(judge, job), must(judge.(*guest).Walk(t.Context(), Walk{Job: job})).Step
	for misdeed, want := range map[string]*pb.Ruling{
		"lie:step=1":                  {Kind: fault, Step: 1},
		"lie:step=3":                  {Kind: fault, Step: 3},
		fmt.Sprint("lie:step=", last): {Kind: fault, Step: last},
		"flip:step=6":                 {Kind: pb.VerdictKind_VERDICT_KIND_RETAKE, Step: 6},
		"lazy:step=8":                 {Kind: fault, Step: 8},
	} {
		onHonest, onCheat := dispute(judge, honest, l.run(l.machine(misdeed), job))
		if onHonest != nil || onCheat.GetKind() != want.Kind || onCheat.GetStep() != want.Step {
			t.Errorf("%s: the rulings are %v and %v at step %d", misdeed, onHonest, onCheat.GetKind(), onCheat.GetStep())
		}
	}
}

// The program keeps a random number outside its state, and prints it steps later. The referee always gets zero for it.
func TestAnInstructionThatASubmitterHasHiddenConvictsNobody(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	executable := must(os.ReadFile(jailtest.Compile(t, "jail/whole/testdata/hides.c", "-static")))
	code := (&whole.Build{Files: image.Files{Executable: executable}, Pace: whole.Pace{Speed: 32_000, Step: 10 * time.Microsecond}}).Pack()
	l := labOf(t, &bundle.Bundle{Limits: bundle.Limits{MemoryBytes: 16 << 20, StepMs: 600_000, DiskBytes: 1 << 20}, Builds: map[string][]byte{bundle.Native: code}})
	judge := l.machine().(*guest)
	spec := &pb.Spec{Program: l.spec.Program, Bundle: l.spec.Bundle, Steps: 100, Args: []string{"stash"}, Input: content.Of(nil)}
	job := must(NewJob(t.Context(), judge, trace.Job{Task: &pb.Task{Spec: spec}, Disk: pack.MemoryDisk{}}, spec.Steps))
	job.Task.Attempt = 1
	// These are the builds alone, without the quick searches for hidden state, which a longer run outlasts.
	honest := l.run(must(judge.buildFor(job.Task)), job)
	var failures []string
	for s := range must(judge.Walk(t.Context(), Walk{Job: job})).Step {
		f := honest.finding(honest.by, stepQuestion(s+1))
		if failures = append(failures, f.Failure); f.Ruling != nil {
			t.Errorf("an honest worker is convicted at step %d", s+1)
		}
	}
	if !strings.Contains(strings.Join(failures, ""), "no part of its state") {
		t.Errorf("the referee found %q", failures)
	}
}

// A worker that rebuilds the state before a step may get the other draw, and take that step for a fault of its own.
func TestADrawThatChangesNoFingerprintConvictsNobody(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	code := staticBuild(jailtest.Compile(t, "jail/whole/testdata/draws.c", "-static"))
	l := labOf(t, &bundle.Bundle{Limits: bundle.Limits{MemoryBytes: 16 << 20, StepMs: 600_000, DiskBytes: 1 << 20}, Builds: map[string][]byte{bundle.Native: code}})
	judge := l.machine().(*guest)
	for arg, shownAt := range map[string]uint64{"2": 3, "10": 11, "12": 13} { // in the first stretch, in the second, and at the exit
		spec := &pb.Spec{Program: l.spec.Program, Bundle: l.spec.Bundle, Steps: 100, Args: []string{arg}, Input: content.Of(nil)}
		job := must(NewJob(t.Context(), judge, trace.Job{Task: &pb.Task{Spec: spec}, Disk: pack.MemoryDisk{}}, spec.Steps))
		job.Task.Attempt = 1
		honest, refused := l.run(must(judge.buildFor(job.Task)), job), false
		for try := 0; try < 64 && !refused; try++ {
			f := honest.finding(honest.by, stepQuestion(shownAt))
			if refused = strings.Contains(f.Excuse, "it ran rdrand"); f.Ruling != nil {
				t.Fatalf("an honest worker is convicted at step %d", shownAt)
			}
		}
		if !refused {
			t.Errorf("step %d: the worker never met the other draw", shownAt)
		}
	}
}

// The draw is in the very step, so the worker gets another mark every time.
func TestAWorkerRetakesNoStepThatDrawsARandomNumber(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	code := staticBuild(jailtest.Compile(t, "jail/whole/testdata/draws.c", "-static"))
	l := labOf(t, &bundle.Bundle{Limits: bundle.Limits{MemoryBytes: 16 << 20, StepMs: 600_000, DiskBytes: 1 << 20}, Builds: map[string][]byte{bundle.Native: code}})
	judge := l.machine().(*guest)
	for _, s := range []uint64{1, 5, 8} { // first in the run, within a stretch, and first in one
		spec := &pb.Spec{Program: l.spec.Program, Bundle: l.spec.Bundle, Steps: 100, Args: []string{fmt.Sprint(s), "at once"}, Input: content.Of(nil)}
		job := must(NewJob(t.Context(), judge, trace.Job{Task: &pb.Task{Spec: spec}, Disk: pack.MemoryDisk{}}, spec.Steps))
		job.Task.Attempt = 1
		honest, met := l.run(must(judge.buildFor(job.Task)), job), false
		for try := 0; try < 64 && !met; try++ {
			f := honest.finding(honest.by, stepQuestion(s))
			if met = strings.Contains(f.Failure, "it ran rdrand"); f.Ruling != nil {
				t.Fatalf("an honest worker is convicted at step %d", s)
			}
		}
		if !met {
			t.Errorf("step %d: the referee never met the draw", s)
		}
	}
}

func TestARerunOfAnExecutableIsUnsureIfItMayHaveAnotherResult(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	code := staticBuild(jailtest.Compile(t, "jail/whole/testdata/hides.c", "-static"))
	l := labOf(t, &bundle.Bundle{Limits: bundle.Limits{MemoryBytes: 16 << 20, StepMs: 600_000, DiskBytes: 1 << 20}, Builds: map[string][]byte{bundle.Native: code}})
	judge := l.machine()
	for deed, want := range map[string]string{"rdrand": "it ran rdrand", "nothing": ""} {
		spec := &pb.Spec{Program: l.spec.Program, Bundle: l.spec.Bundle, Steps: 100, Args: []string{deed}, Input: content.Of(nil)}
		job := must(NewJob(t.Context(), judge, trace.Job{Task: &pb.Task{Spec: spec}, Disk: pack.MemoryDisk{}}, spec.Steps))
		job.Task.Attempt = 1
		layout, _ := trace.LayoutOf(job.Task.Spec)
		liar := l.run(l.machine("lie:step=1"), job)
		for _, q := range []*pb.Question{referee.Section(layout.Sections()[0]), referee.Delivery(job.Task.Spec, 3, true, 0)} {
			f := liar.finding(judge, q)
			if f.Summary == nil && f.FailedCheck == nil || !strings.Contains(f.Unsure, want) || want == "" && f.Unsure != "" {
				t.Errorf("%s: the finding on %v is %v", deed, q, f)
			}
		}
	}
}

// Going back can take hours. The guard would fail the job, and the leader would take the run back for its silence.
func TestGoingBackToTakeAStepInTranslationIsProgressAndNotOneLongStep(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	const code = "\xb9\x00\x00\x10\x00\x81\xe9\x01\x00\x00\x00\x75\xf8" + // mov $turns, %ecx; metered: sub $1, %ecx; jnz metered
		"\xb9\x00\x00\x00\x01\xff\xc9\x75\xfc\xb8\xe7\x00\x00\x00\x0f\x05" // mov $more, %ecx; again: dec %ecx; jnz again; exit_group(0)
	limits, g := bundle.Bundle{Limits: bundle.Limits{MemoryBytes: 1 << 20, DiskBytes: 1 << 20}}, &guard{native: true}
	p := must(whole.Load(&whole.Build{
		Files: image.Files{Executable: jailtest.Executable(code)},
		Pace:  whole.Pace{Meters: []image.Meter{{Addr: jailtest.CodeAddr + 5, Weight: 4}}, Step: 10 * time.Microsecond},
	}, limits.MemoryBytes, time.Hour))
	guarded := guardedProgram{p, g}
	runner := local{proverOf(guarded, nil), guarded}
	job := must(NewJob(t.Context(), runner, trace.Job{Task: &pb.Task{Spec: &pb.Spec{Bundle: limits.Describe(0)}}, Disk: pack.MemoryDisk{}}, trace.DefaultBound))
	var reported []uint64
	must(runner.Run(t.Context(), job, trace.ForRootOnly(), func(step uint64) {
		if reported = append(reported, step); g.crossings.Load()%2 != 0 {
			t.Errorf("at state %d, the guard was still timing a step", step)
		}
	}))
	// The meter ends about 30 steps, which are too quick to be reported the first time.
	for state := uint64(1); state < 8; state++ {
		if !slices.Contains(reported, state) {
			t.Fatalf("it reported only %v", reported)
		}
	}
}

// rewritten is a trace file that counts the writes over its old bytes.
type rewritten struct {
	trace.MemoryFile
	writes int
}

func (f *rewritten) WriteAt(p []byte, offset int64) (int, error) {
	f.writes++
	return f.MemoryFile.WriteAt(p, offset)
}

func TestAConfinedRunResumesFromACheckpointThatItWroteOverAnother(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	limits := bundle.Limits{MemoryBytes: 12 << 20, StepMs: 10_000, DiskBytes: 1 << 20} // small enough for two checkpoints at once
	path := jailtest.Compile(t, "jail/whole/testdata/model.c", "-static", "-lm")
	l := labOf(t, &bundle.Bundle{Limits: limits, Builds: map[string][]byte{bundle.Native: staticBuild(path)}})
	machine := l.machine()
	spec := &pb.Spec{Program: l.spec.Program, Bundle: l.spec.Bundle, Steps: 10, Args: []string{"approximate"}, Input: content.Of(nil)}
	job := must(NewJob(t.Context(), machine, trace.Job{Task: &pb.Task{Spec: spec}, Disk: pack.MemoryDisk{}}, spec.Steps))
	job.Task.Attempt, job.Task.Platform, job.Checkpoints = 1, bundle.Native, 1
	job.Task.Spec.Layout = &pb.Layout{StretchStates: 2, FingerprintBytes: 4}
	var traceFile rewritten
	root := must(machine.Run(t.Context(), job, &traceFile, nil))
	if traceFile.writes == 0 {
		t.Fatal("it wrote over nothing")
	}
	var reported []uint64
	again := must(machine.Run(t.Context(), job, &traceFile, func(step uint64) { reported = append(reported, step) }))
	if !slices.Equal(again, root) || len(reported) == 0 || reported[0] < 3 {
		t.Errorf("it reported the steps %v, and came to the root %x in place of %x", reported, again, root)
	}
}

// The workers run its ranks in parallel, and the referee in turns.
func TestALiarInsideARankIsNamedAtItsStep(t *testing.T) {
	jailtest.Require(t, jail.Probe())
	executable := must(os.ReadFile(jailtest.Compile(t, "jail/whole/testdata/ranks.c", "-static", "-w")))
	code := (&whole.Build{Files: image.Files{Executable: executable}, Pace: whole.Pace{Step: 20 * time.Microsecond}}).Pack()
	convictOnEveryStep(t, code, bundle.Limits{MemoryBytes: 128 << 20, StepMs: 600_000, DiskBytes: 1 << 20, Cores: 4}, "pry", 1000)
}
