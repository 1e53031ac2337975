package sandbox

import (
	"io"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/sandbox/native"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	modules     = "wasm/testdata/"
	rogueSource = modules + "rogue.c"
	oceanSource = "../../examples/c/ocean.c"
)

// TestMain lets this binary be its own child, which misbehaves if it is told how.
func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != ChildCommand {
		os.Exit(m.Run())
	}
	must(0, Serve(func(p program.Program, _ io.Writer) trace.Prover { return proverOf(p, os.Args[2:]) }))
}

func proverOf(p program.Program, misbehave []string) trace.Prover {
	if len(misbehave) == 0 {
		return trace.Honest(p)
	}
	if bug, ok := strings.CutPrefix(misbehave[0], "bug:"); ok {
		return trace.Honest(buggy{p, bug})
	}
	return must(cheat.Parse(misbehave[0])).Prover(p, func(cheat.Misdeed) {}, cheat.Sleep)
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func wasmOf(name string) []byte { return must(os.ReadFile(modules + name + ".wasm")) }

// compile returns the path of a native build, or skips the test if it could not run here.
func compile(t testing.TB, args ...string) string {
	jailtest.Require(t, native.Probe())
	return jailtest.Compile(t, "../../program/twinstep.c", append(args, "-static", "-ffp-contract=off", "-I../../program")...)
}

// compiled holds each native build by its compiler's arguments.
var compiled sync.Map

func executableOf(t testing.TB, args ...string) []byte {
	key := strings.Join(args, " ")
	if code, ok := compiled.Load(key); ok {
		return code.([]byte)
	}
	code := must(os.ReadFile(compile(t, args...)))
	compiled.Store(key, code)
	return code
}

// bothWays runs a test on a program as WebAssembly, and as native code.
func bothWays(t *testing.T, name, source string, test func(*testing.T, *lab)) {
	t.Run("wasm", func(t *testing.T) { test(t, newLab(t, map[string][]byte{bundle.Wasm: wasmOf(name)})) })
	t.Run("native", func(t *testing.T) { test(t, newLab(t, map[string][]byte{bundle.Native: executableOf(t, source)})) })
}

// A lab has one program, and machines to run it on.
type lab struct {
	t    testing.TB
	file []byte
	spec *pb.Spec
}

var testLimits = bundle.Limits{MemoryBytes: 16 << 20, StepMs: 500}

func newLab(t testing.TB, builds map[string][]byte) *lab {
	return labOf(t, &bundle.Bundle{Limits: testLimits, Builds: builds})
}

// patient returns the same program with an hour for each step.
func (l *lab) patient() *lab {
	b := must(bundle.Unpack(l.file))
	b.StepMs = time.Hour.Milliseconds()
	return labOf(l.t, b)
}

func labOf(t testing.TB, b *bundle.Bundle) *lab {
	file := must(b.Pack())
	return &lab{t, file, &pb.Spec{Program: content.Of(file).Sha256, Bundle: b.Describe(uint64(len(file)))}}
}

func (l *lab) load(*pb.Content) ([]byte, error) { return l.file, nil }

func (l *lab) sandbox(cfg Config) *Sandbox {
	h := New(cfg, func(p program.Program) trace.Prover { return proverOf(p, cfg.ChildArgs) })
	l.t.Cleanup(h.Close)
	return h
}

func (l *lab) on(cfg Config) Runner { return must(l.sandbox(cfg).Open(l.spec, l.load)) }

// machine allows any build, and misbehaves if it is told how.
func (l *lab) machine(misbehave ...string) Runner {
	return l.on(Config{ChildArgs: misbehave})
}

func (l *lab) job(r Runner, input string, steps uint64) trace.Job {
	job := must(NewJob(l.t.Context(), r, trace.Job{Input: []byte(input)}, steps))
	spec := job.Task.Spec
	job.Task.Attempt, spec.Program, spec.Bundle, spec.Input = 1, l.spec.Program, l.spec.Bundle, content.Of(job.Input)
	return job
}

// An attempt is a finished run.
type attempt struct {
	*lab
	by        Runner
	job       trace.Job
	traceFile *trace.MemoryFile
	root      []byte
}

func (l *lab) run(by Runner, job trace.Job) *attempt {
	if g, ok := by.(*guest); ok {
		job.Task = &pb.Task{Attempt: job.Task.Attempt, Spec: job.Task.Spec, Platform: g.Platform} // as a grant does
	}
	traceFile := new(trace.MemoryFile)
	return &attempt{l, by, job, traceFile, must(by.Run(l.t.Context(), job, traceFile, nil))}
}

func (a *attempt) answer(q *pb.Question) referee.Case {
	ask := &pb.Ask{Attempt: 1, Serial: 1, Root: a.root, Question: q}
	answer, states, err := a.by.Reply(a.t.Context(), a.job, ask, a.traceFile)
	must(0, err)
	job := a.job
	job.Cores = 0 // as on a node
	return referee.Case{Job: job, Ask: ask, Answer: answer, Load: func(c *pb.Content) ([]byte, error) {
		for _, state := range states {
			if content.Names(c, state) {
				return state, nil
			}
		}
		return a.file, nil
	}}
}

func (a *attempt) finding(judge Runner, q *pb.Question) *pb.Finding {
	f, _, err := judge.Examine(a.t.Context(), a.answer(q))
	return must(f, err)
}

// dispute plays a dispute to its end.
func dispute(judge Runner, left, right *attempt) (onLeft, onRight *pb.Ruling) {
	spec := left.job.Task.Spec
	for q := referee.Opening(spec, nil, nil); q != nil; {
		l, r := left.finding(judge, q), right.finding(judge, q)
		if referee.StandsAlone(r.Ruling) {
			return l.Ruling, r.Ruling
		}
		q, onLeft, onRight = referee.Compare(spec, q, l, r)
	}
	return onLeft, onRight
}

func stepQuestion(s uint64) *pb.Question {
	return &pb.Question{Kind: pb.QuestionKind_QUESTION_KIND_STEP, FirstState: s, LastState: s}
}
