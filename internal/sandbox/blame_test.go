package sandbox

import (
	"bytes"
	"errors"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/native"
	"github.com/twinstep/twinstep/program/wasm"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	drift = pb.VerdictKind_VERDICT_KIND_DRIFT
	fault = pb.VerdictKind_VERDICT_KIND_WRONG_STEP
)

// discordant has a native build that differs from its module at step 1.
func discordant(t *testing.T) *lab {
	return newLab(t, map[string][]byte{bundle.Wasm: module("rogue"), here: library(t, rogueSource, "-DSTRIDE=2")})
}

func TestBuildsThatDisagreeBlameNobody(t *testing.T) {
	l := discordant(t)
	sandboxed, native := l.on(Config{}), l.machine()
	job := l.job(native, "nothing", 100)
	byModule, byLibrary := l.run(sandboxed, job), l.run(native, job)

	// The first referee can run the worker's build, and the second cannot.
	if onLibrary, onModule := dispute(native, byLibrary, byModule); onLibrary != nil || onModule.GetKind() != drift || onModule.Evidence != nil {
		t.Errorf("a native referee rules %v and %v", onLibrary, onModule)
	}
	if onLibrary, onModule := dispute(sandboxed, byLibrary, byModule); onModule != nil || onLibrary.GetKind() != drift || onLibrary.Evidence != nil {
		t.Errorf("a sandboxed referee rules %v and %v", onLibrary, onModule)
	}
	// Nor can anyone make evidence of an honest answer, by judging it with the other build.
	if f, _, err := l.sandbox(Config{Native: true}).Retry(t.Context(), byModule.answer(stepQuestion(1))); err != nil || f.Ruling != nil {
		t.Errorf("as evidence, it gives %v, %v", f, err)
	}
}

func TestALiarIsJudgedByItsOwnBuild(t *testing.T) {
	l := discordant(t)
	judge := l.machine()
	job := l.job(judge, "nothing", 100)
	honest, liar := l.run(l.on(Config{}), job), l.run(l.on(Config{ChildArgs: []string{"lie:step=40"}}), job)
	if onHonest, onLiar := dispute(judge, honest, liar); onHonest.GetKind() == fault || onLiar.GetKind() != fault || onLiar.Step != 40 {
		t.Errorf("the rulings are %v and %v", onHonest, onLiar)
	}
}

func TestNativeEvidenceIsRunOnlyWithLeave(t *testing.T) {
	l := discordant(t)
	liar := l.machine("lie:step=40")
	c := l.run(liar, l.job(liar, "nothing", 100)).answer(stepQuestion(40))
	if _, _, err := l.sandbox(Config{}).Retry(t.Context(), c); !errors.Is(err, ErrNoBuild) {
		t.Errorf("without leave: %v", err)
	}
	if f, _, err := l.sandbox(Config{Native: true}).Retry(t.Context(), c); err != nil || f.Ruling.GetKind() != fault {
		t.Errorf("with leave: %v, %v", f, err)
	}
}

func TestAWorkerThatChangesBuildDisownsItsTraceFiles(t *testing.T) {
	l := discordant(t)
	before, after := l.on(Config{}), l.machine()
	a := l.run(before, l.job(before, "nothing", 1000))
	ask := &pb.Ask{Attempt: 1, Serial: 1, Root: a.root, Question: stepQuestion(1)}
	if answer, _, err := after.Reply(t.Context(), a.job, ask, a.traceFile); err == nil {
		t.Errorf("it answers %v", answer)
	}
	if root := must(after.Run(t.Context(), a.job, a.traceFile, nil)); !bytes.Equal(root, l.run(after, a.job).root) {
		t.Error("it carried on from the other build's checkpoint")
	}
}

func TestHiddenStateBlamesNobody(t *testing.T) {
	bothWays(t, "rogue", rogueSource, func(t *testing.T, l *lab) {
		instance := l.machine()
		honest := l.run(instance, l.job(instance, "saved", 20))
		if c := honest.answer(stepQuestion(10)); c.Answer.Unavailable {
			t.Fatal("the worker has no answer to be blamed for")
		}
		if f := honest.finding(instance, stepQuestion(10)); f.Ruling != nil || !f.Unavailable {
			t.Errorf("the finding is %v", f)
		}
	})
}

func TestHiddenStateThatShowsLateBlamesNobody(t *testing.T) {
	for name, c := range map[string]struct {
		lab   func(t *testing.T) *lab
		input string
		step  uint64
	}{
		"a count of calls":        {func(t *testing.T) *lab { return newLab(t, map[string][]byte{bundle.Wasm: module("rogue")}) }, "hidden", 700},
		"the last tendency":       {func(t *testing.T) *lab { return late(t, "-DSAVED") }, "", 501},
		"a sum used now and then": {func(t *testing.T) *lab { return late(t, "-DPERIODIC") }, "", 600},
	} {
		t.Run(name, func(t *testing.T) {
			l, flaws := c.lab(t), 0
			judge := l.on(Config{Native: native.Supported, Flawed: func([]byte, *Flaw) { flaws++ }})
			honest := l.run(judge, l.job(judge, c.input, c.step+1))
			if honest.answer(stepQuestion(c.step)).Answer.Unavailable {
				t.Fatal("the worker has no answer to be blamed for")
			}
			if f := honest.finding(judge, stepQuestion(c.step)); f.Ruling != nil || flaws != 1 {
				t.Errorf("the finding is %v, with %d flaws", f, flaws)
			}
		})
	}
}

func late(t *testing.T, flaw string) *lab {
	return newLab(t, map[string][]byte{here: library(t, "testdata/late.c", flaw, "-lm")})
}

// A wrong step cannot be told from the work of another version of libm.
func TestABuildThatCallsTheSystemsMathematicsConvictsNobody(t *testing.T) {
	for flaw, want := range map[string]pb.VerdictKind{"-DLIBM": drift, "-DSOUND": fault} {
		l := late(t, flaw)
		judge, other := l.machine(), l.machine("lie:step=600")
		if f := l.run(other, l.job(judge, "", 1000)).finding(judge, stepQuestion(600)); f.Ruling.GetKind() != want {
			t.Errorf("with %s the finding is %v", flaw, f)
		}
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

func TestAHostileStateBringsNoVerdictAndNoFailure(t *testing.T) {
	real := must(wasm.Compile(module("rogue"), testLimits.MemoryBytes))
	defer real.Close()
	bothWays(t, "rogue", rogueSource, func(t *testing.T, l *lab) {
		judge := l.machine()
		job := l.job(judge, "nothing", 20)
		for poison, effect := range map[byte]string{1: "loop", 2: "bomb", 3: "trap"} {
			p := poisoner{real, poison}
			if f := l.run(local{trace.Honest(p), p}, job).finding(judge, stepQuestion(10)); !f.Unavailable || f.Ruling != nil {
				t.Errorf("%s: the finding is %v", effect, f)
			}
		}
		if f := l.run(judge, job).finding(judge, referee.Delivery(job.Task.Spec, false, 0)); f.Output == nil {
			t.Errorf("afterwards, an honest delivery gives %v", f)
		}
	})
}
