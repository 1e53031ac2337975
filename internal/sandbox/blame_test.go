package sandbox

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/wasm"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	drift = pb.VerdictKind_VERDICT_KIND_DRIFT
	fault = pb.VerdictKind_VERDICT_KIND_WRONG_STEP
)

// discordant has a native build that differs from its module at step 1.
func discordant(t *testing.T) *lab {
	return newLab(t, map[string][]byte{bundle.Wasm: wasmOf("rogue"), bundle.Native: executableOf(t, rogueSource, "-DSTRIDE=2")})
}

func TestBuildsThatDisagreeBlameNobody(t *testing.T) {
	l := discordant(t)
	sandboxed, native := l.on(Config{WasmOnly: true}), l.machine()
	job := l.job(native, "nothing", 100)
	byModule, byNative := l.run(sandboxed, job), l.run(native, job)

	onNative, onModule := dispute(native, byNative, byModule)
	if onNative != nil || onModule.GetKind() != drift || !onModule.BuildsDiffer || onModule.Evidence != nil {
		t.Errorf("the rulings are %v and %v", onNative, onModule)
	}
	// A referee that cannot run the worker's build rules nothing.
	if f, _, err := sandboxed.Examine(t.Context(), byNative.answer(stepQuestion(1))); !errors.Is(err, ErrNoBuild) {
		t.Errorf("without the build, it finds %v, %v", f, err)
	}
	// Nor can anyone make evidence of an honest answer, by judging it with the other build.
	if f, _, err := l.sandbox(Config{}).Retry(t.Context(), byModule.answer(stepQuestion(1))); err != nil || f.Ruling != nil {
		t.Errorf("as evidence, it gives %v, %v", f, err)
	}
}

func TestALiarIsJudgedByItsOwnBuild(t *testing.T) {
	l := discordant(t)
	judge := l.machine()
	job := l.job(judge, "nothing", 100)
	honest, liar := l.run(l.on(Config{WasmOnly: true}), job), l.run(l.on(Config{WasmOnly: true, ChildArgs: []string{"lie:step=40"}}), job)
	if onHonest, onLiar := dispute(judge, honest, liar); onHonest.GetKind() == fault || onLiar.GetKind() != fault || onLiar.Step != 40 {
		t.Errorf("the rulings are %v and %v", onHonest, onLiar)
	}
}

func TestNativeEvidenceNeedsTheJail(t *testing.T) {
	l := discordant(t)
	liar := l.machine("lie:step=40")
	c := l.run(liar, l.job(liar, "nothing", 100)).answer(stepQuestion(40))
	if _, _, err := l.sandbox(Config{WasmOnly: true}).Retry(t.Context(), c); !errors.Is(err, ErrNoBuild) {
		t.Errorf("without it: %v", err)
	}
	if f, _, err := l.sandbox(Config{}).Retry(t.Context(), c); err != nil || f.Ruling.GetKind() != fault {
		t.Errorf("with it: %v, %v", f, err)
	}
}

func TestALiarCannotPickItsBuildAfterTheFact(t *testing.T) {
	l := discordant(t)
	judge, liar := l.on(Config{WasmOnly: true}), l.on(Config{WasmOnly: true, ChildArgs: []string{"lie:step=40"}})
	c := l.run(liar, l.job(judge, "nothing", 100)).answer(stepQuestion(40))
	const formerPlatformField = 10
	c.Answer.Statement = protowire.AppendString(protowire.AppendTag(c.Answer.Statement, formerPlatformField, protowire.BytesType), bundle.Native)
	if f, _, err := judge.Examine(t.Context(), c); err != nil || f.Ruling.GetKind() != fault {
		t.Errorf("the finding is %v, %v", f, err)
	}
}

func TestAWorkerKeepsToTheBuildThatItWasGranted(t *testing.T) {
	l := discordant(t)
	before, after := l.on(Config{WasmOnly: true}), l.machine()
	a := l.run(before, l.job(before, "nothing", 1000))
	if root := must(after.Run(t.Context(), a.job, new(trace.MemoryFile), nil)); !bytes.Equal(root, a.root) {
		t.Error("it ran the build that it now prefers")
	}
	restarted := *a
	restarted.by = after
	if f := restarted.finding(before, stepQuestion(500)); f.Ruling != nil || f.Unavailable {
		t.Errorf("for an answer from its old trace file, the finding is %v", f)
	}
	must(0, a.traceFile.Truncate(a.traceFile.Size()*3/4))
	if root := must(after.Run(t.Context(), a.job, a.traceFile, nil)); !bytes.Equal(root, a.root) {
		t.Error("it carried on from a checkpoint with the other build")
	}
	a = l.run(after, a.job)
	if _, err := before.Run(t.Context(), a.job, a.traceFile, nil); !errors.Is(err, ErrNoBuild) {
		t.Errorf("without the build, the error is %v", err)
	}
}

func TestHiddenStateBlamesNobody(t *testing.T) {
	bothWays(t, "rogue", rogueSource, func(t *testing.T, l *lab) {
		machine := l.machine().(*guest)
		honest := l.run(machine, l.job(machine, "saved", 20))
		honest.by = machine.build // which signs without looking for hidden state
		if c := honest.answer(stepQuestion(10)); c.Answer.Unavailable {
			t.Fatal("the worker has no answer to be blamed for")
		}
		if f := honest.finding(machine, stepQuestion(10)); f.Ruling != nil || !strings.Contains(f.Failure, "not deterministic") {
			t.Errorf("the finding is %v", f)
		}
	})
}

func TestTheRefereeLooksForHiddenStateOnceForAProgram(t *testing.T) {
	l := newLab(t, map[string][]byte{bundle.Wasm: wasmOf("rogue")})
	judge, liar := l.machine().(*guest), l.machine("lie:step=40")
	if f := l.run(liar, l.job(judge, "nothing", 100)).finding(judge, stepQuestion(40)); f.Ruling.GetKind() != fault {
		t.Fatalf("the first finding is %v", f)
	}
	// Any further search would find this input's hidden state, and withhold the ruling.
	second := l.run(judge, l.job(judge, "saved", 20))
	second.by = judge.build
	if f := second.finding(judge, stepQuestion(10)); f.Ruling.GetKind() != fault {
		t.Errorf("the second finding is %v", f)
	}
}

func TestHiddenStateThatShowsLateBlamesNobody(t *testing.T) {
	for name, c := range map[string]struct {
		lab   func(t *testing.T) *lab
		input string
		step  uint64
	}{
		"a count of calls":        {func(t *testing.T) *lab { return newLab(t, map[string][]byte{bundle.Wasm: wasmOf("rogue")}) }, "hidden", 700},
		"the last tendency":       {func(t *testing.T) *lab { return late(t, "-DSAVED") }, "", 501},
		"a sum used now and then": {func(t *testing.T) *lab { return late(t, "-DPERIODIC") }, "", 600},
	} {
		t.Run(name, func(t *testing.T) {
			l := c.lab(t)
			worker := l.machine()
			honest := l.run(worker, l.job(worker, c.input, c.step+1))
			ask := &pb.Ask{Attempt: 1, Serial: 1, Root: honest.root, Question: stepQuestion(c.step)}
			answer, _, err := worker.Reply(t.Context(), honest.job, ask, honest.traceFile)
			if _, flawed := errors.AsType[*Flaw](err); !flawed || answer != nil {
				t.Errorf("the worker answers %v, %v", answer, err)
			}
		})
	}
}

func late(t *testing.T, flaw string) *lab {
	return newLab(t, map[string][]byte{bundle.Native: executableOf(t, "testdata/late.c", flaw, "-lm")})
}

// The jail gives every machine the same libm, and makes it choose the same code.
func TestALiarIsConvictedOnABuildThatCallsTheCLibrarysMathematics(t *testing.T) {
	l := late(t, "-DLIBM")
	judge, liar := l.machine(), l.machine("lie:step=600")
	if f := l.run(liar, l.job(judge, "", 1000)).finding(judge, stepQuestion(600)); f.Ruling.GetKind() != fault {
		t.Errorf("the finding is %v", f)
	}
}

// Many a Fortran model fails if it is started twice in one process.
func TestALiarIsConvictedOnAProgramThatCanStartOnlyOnce(t *testing.T) {
	l := late(t, "-DONCE")
	judge, liar := l.machine(), l.machine("lie:step=600")
	job := l.job(judge, "", 1000)
	if onHonest, onLiar := dispute(judge, l.run(judge, job), l.run(liar, job)); onHonest != nil || onLiar.GetKind() != fault {
		t.Errorf("the rulings are %v and %v", onHonest, onLiar)
	}
}

// poisoner is a cheat's program. Its states make the real one do its worst.
type poisoner struct {
	program.Program
	poison byte
}

func (p poisoner) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return poisoned{m, p.poison}, err
}

type poisoned struct {
	program.Instance
	poison byte
}

func (m poisoned) Step() error {
	const poisonAt = 8
	m.Memory()[0]++
	m.Memory()[poisonAt] = m.poison
	return nil
}

func (m poisoned) StepWith([]byte) (bool, error) { return true, m.Step() }

func TestAHostileStateHarmsOnlyItsMaker(t *testing.T) {
	real := must(wasm.Compile(wasmOf("rogue"), testLimits.MemoryBytes))
	defer real.Close()
	bothWays(t, "rogue", rogueSource, func(t *testing.T, l *lab) {
		judge := l.machine()
		job := l.job(judge, "nothing", 20)
		for poison, effect := range map[byte]string{1: "loop", 2: "bomb", 3: "trap"} {
			p := poisoner{real, poison}
			f := l.run(local{trace.Honest(p), p}, job).finding(judge, stepQuestion(10))
			// To go on from a state on which the program fails is a wrong step. A loop proves nothing.
			if effect != "loop" && !wrongStep(f) || effect == "loop" && (!f.Unavailable || f.Ruling != nil || f.Failure == "") {
				t.Errorf("%s: the finding is %v", effect, f)
			}
		}
		if f := l.run(judge, job).finding(judge, referee.Delivery(job.Task.Spec, job.Task.Spec.Steps, false, 0)); f.Output == nil {
			t.Errorf("afterwards, an honest delivery gives %v", f)
		}
	})
}

// forgetful is the ocean with a pointer outside its state, which a restore does not bring back.
type forgetful struct{ ocean.Program }

type forgetfulInstance struct {
	program.Instance
	restored bool
}

func (p forgetful) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return &forgetfulInstance{Instance: m}, err
}

func (m *forgetfulInstance) Restore(from io.Reader) error {
	m.restored = true
	return m.Instance.Restore(from)
}

func (m *forgetfulInstance) Step() error {
	if m.restored {
		return errors.New("it crashed")
	}
	return m.Instance.Step()
}

// The referee would take that crash for the true state, and an honest worker's step for wrong.
func TestACrashThatComesOnlyAfterARestoreIsAFlaw(t *testing.T) {
	runner := local{trace.Honest(forgetful{}), forgetful{}}
	err := Check(t.Context(), map[string]Runner{"any": runner}, trace.Job{Input: []byte("nx=2 ny=2 seed=7 wind=100")}, 10)
	if _, flawed := errors.AsType[*Flaw](err); !flawed {
		t.Errorf("got %v", err)
	}
}

func requireNoAnswer(t *testing.T, a *attempt, step uint64) {
	t.Helper()
	ask := &pb.Ask{Attempt: 1, Serial: 1, Root: a.root, Question: stepQuestion(step)}
	answer, _, err := a.by.Reply(t.Context(), a.job, ask, a.traceFile)
	if _, flawed := errors.AsType[*Flaw](err); !flawed || answer != nil {
		t.Errorf("the worker signs an answer that convicts it: %v", err)
	} else if !errors.Is(err, trace.ErrProgram) {
		t.Errorf("it does not put that down to the program, so the job would go from worker to worker: %v", err)
	}
}

// This run is too long for any of the quick searches, on any machine.
func TestHiddenStateThatShowsOnceInALongRunBlamesNobody(t *testing.T) {
	long.Test(t)
	const year = MaxCheckedSteps + 1
	l := late(t, fmt.Sprint("-DYEARLY=", year)).patient()
	worker := l.machine()
	requireNoAnswer(t, l.run(worker, l.job(worker, "", year)), year)
}

func TestHiddenStateThatShowsOnlyAfterTheWorkersOwnRestartBlamesNobody(t *testing.T) {
	const step = 500 + 7*4000
	l := late(t, fmt.Sprint("-DTOGGLE=", step)).patient()
	worker := l.machine()
	a := l.run(worker, l.job(worker, "", step))
	unbroken := a.root
	for range 2 { // the second time, it goes on from a checkpoint at which it has resumed before
		must(0, a.traceFile.Truncate(a.traceFile.Size()/2))
		a.root = must(worker.Run(t.Context(), a.job, a.traceFile, nil))
	}
	if bytes.Equal(a.root, unbroken) {
		t.Fatal("the restart has changed nothing")
	}
	requireNoAnswer(t, a, step)
}

func TestARestartAloneExcusesNoWrongStep(t *testing.T) {
	const step = 9000
	l := late(t, "-DLIBM").patient()
	worker := l.machine().(*guest)
	a := l.run(worker, l.job(worker, "", step))
	must(0, a.traceFile.Truncate(a.traceFile.Size()/2))
	a.root = must(worker.Run(t.Context(), a.job, a.traceFile, nil))
	if at, err := trace.Resumptions(a.job.Task.Spec, a.traceFile, step); len(at) == 0 || err != nil {
		t.Fatalf("it has not resumed: %v", err)
	}
	// The run is made to seem to have ended in another state.
	last := sha256.Sum256(must(worker.Walk(t.Context(), Walk{Job: a.job})).State)
	file := must(io.ReadAll(io.NewSectionReader(a.traceFile, 0, a.traceFile.Size())))
	must(a.traceFile.WriteAt([]byte{^last[0]}, int64(bytes.LastIndex(file, last[:]))))
	if err := worker.repeatOwnRun(t.Context(), a.job, a.traceFile, step); err != nil {
		t.Error(err)
	}
}

// Each program is one of late.c's. Those that draw random numbers need luck, and so get more tries.
func TestAHostileStepFunctionGetsNoHonestWorkerConvicted(t *testing.T) {
	const step = 1900
	for flaw, tries := range map[string]int{"LUCKY": 100, "UNLUCKY": 50, "AFTERWARDS": 25, "FORGED": 1, "PEEK": 1} {
		t.Run(flaw, func(t *testing.T) {
			t.Parallel()
			l := late(t, fmt.Sprintf("-D%s=%d", flaw, step)).patient()
			worker, judge := l.machine(), l.machine()
			for range tries {
				a := l.run(worker, l.job(worker, "", step+2*searchSteps))
				ask := &pb.Ask{Attempt: 1, Serial: 1, Root: a.root, Question: stepQuestion(step)}
				answer, states, err := worker.Reply(t.Context(), a.job, ask, a.traceFile)
				if errors.Is(err, trace.ErrProgram) {
					continue
				}
				must(0, err)
				before := func(*pb.Content) ([]byte, error) { return states[0], nil }
				if f, _, _ := judge.Examine(t.Context(), referee.Case{Job: a.job, Ask: ask, Answer: answer, Load: before}); wrongStep(f) {
					t.Fatal("the worker is convicted")
				}
			}
		})
	}
}

func TestAHostileErrorFunctionGetsNoHonestWorkerConvicted(t *testing.T) {
	t.Parallel()
	const step, tries = 27_500, 60
	l := late(t, fmt.Sprint("-DPARTING=", step)).patient()
	worker, forged := l.machine(), 0
	for range tries {
		job := l.job(worker, "", 500_000)
		job.Task.Attempt = 1 // so that it commits to the failure
		a := l.run(worker, job)
		ask := &pb.Ask{Attempt: 1, Serial: 1, Root: a.root, Question: stepQuestion(step)}
		answer, states, err := worker.Reply(t.Context(), a.job, ask, a.traceFile)
		if errors.Is(err, trace.ErrProgram) {
			forged++
			continue
		}
		must(0, err)
		before := func(*pb.Content) ([]byte, error) { return states[0], nil }
		if f, _, _ := worker.Examine(t.Context(), referee.Case{Job: a.job, Ask: ask, Answer: answer, Load: before}); wrongStep(f) {
			t.Fatal("the worker is convicted")
		}
	}
	if forged == 0 {
		t.Error("the program has never forged a mark")
	}
}

func TestASpotCheckIsMadeWithTheWorkersOwnBuild(t *testing.T) {
	l := discordant(t)
	native := l.machine()
	job := l.job(native, "nothing", 100)
	byModule := l.run(l.on(Config{WasmOnly: true}), job)
	if f := byModule.finding(native, referee.SpotCheck(job.Task.Spec, 1, 0)); f.FailedCheck != nil {
		t.Errorf("the module's honest steps %v count as garbage", f.FailedCheck)
	}
}
