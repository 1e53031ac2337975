package referee

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"math/bits"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/builtin/ocean"
	"github.com/twinstep/twinstep/internal/testbed/cheat"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	wrongStep = pb.VerdictKind_VERDICT_KIND_WRONG_STEP
	badProof  = pb.VerdictKind_VERDICT_KIND_BAD_PROOF
	retake    = pb.VerdictKind_VERDICT_KIND_RETAKE
	drift     = pb.VerdictKind_VERDICT_KIND_DRIFT
)

var (
	model  = ocean.Program{}
	honest = trace.Honest(model)
)

func thorough() bool { return os.Getenv("TWINSTEP_THOROUGH") == "1" }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// One worker signs everything: who that is never matters to the referee.
var (
	testCA          = sync.OnceValue(func() *identity.CA { return must(identity.NewCA()) })
	testKey         = ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	testPublicKey   = testKey.Public().(ed25519.PublicKey)
	testCertificate = sync.OnceValue(func() []byte {
		return must(testCA().CertifyWorker("mallory", "laptop", testPublicKey))
	})
)

func oceanJob(grid int, steps uint64) trace.Job {
	return jobOf(fmt.Sprintf("nx=%d ny=%d seed=7 wind=100", grid, grid), steps)
}

func jobOf(input string, steps uint64) trace.Job {
	size := must(model.StateSize([]byte(input)))
	spec := &pb.Spec{Program: []byte("ocean"), Input: content.Of([]byte(input)), Steps: steps, StateBytes: uint64(size)}
	return trace.Job{Task: &pb.Task{Attempt: 1, Spec: spec}, Input: []byte(input)}
}

// grained gives the job a layout of its own.
func laidOut(job trace.Job, stretchStates, fingerprintBytes uint32) trace.Job {
	job.Task.Spec.Layout = &pb.Layout{StretchStates: stretchStates, FingerprintBytes: fingerprintBytes}
	return job
}

// misbehaving returns the prover for a --misbehave plan.
func misbehaving(format string, args ...any) trace.Prover {
	wait := func(context.Context, time.Duration) error { return errors.New("it would wait") }
	return must(cheat.Parse(fmt.Sprintf(format, args...))).Prover(model, func(cheat.Misdeed) {}, wait)
}

// tampered is the ocean, with a hook that follows each step of a run.
type tampered struct {
	program.Program
	after func(step uint64, m program.Instance)
}

type tamperedInstance struct {
	program.Instance
	after func(uint64, program.Instance)
	steps uint64
}

func (p tampered) Start(job program.Job) (program.Instance, error) {
	m, err := p.Program.Start(job)
	return &tamperedInstance{Instance: m, after: p.after}, err
}

func (m *tamperedInstance) Step() error {
	err := m.Instance.Step()
	m.steps++
	m.after(m.steps, m.Instance)
	return err
}

// suffering returns an honest prover whose machine is upset once, after that
// step. Replays use StepWith or are checks, so it cannot reproduce the upset.
func suffering(p program.Program, step uint64, upset func(m program.Instance)) trace.Prover {
	return trace.Honest(soundInChecks{p, tampered{p, func(s uint64, m program.Instance) {
		if s == step {
			upset(m)
		}
	}}})
}

type soundInChecks struct {
	program.Program
	otherwise program.Program
}

func (p soundInChecks) Start(job program.Job) (program.Instance, error) {
	if job.Checking {
		return p.Program.Start(job)
	}
	return p.otherwise.Start(job)
}

// A side is one committed attempt.
type side struct {
	prover    trace.Prover
	job       trace.Job
	traceFile trace.MemoryFile
	root      []byte
}

func commit(p trace.Prover, job trace.Job) *side {
	s := &side{prover: p, job: job}
	s.root = must(p.Run(context.Background(), job, &s.traceFile, nil))
	return s
}

// outline returns that of an executable's trace, which a dispute starts from.
func (s *side) outline() trace.Outline {
	if program.KindOf(s.job.Task.Spec) == program.StepFunction {
		return nil
	}
	return must(trace.ReadOutline(s.job.Task.Spec, &s.traceFile, s.root))
}

// answer returns the side's reply to q, not yet signed.
func (s *side) answer(q *pb.Question) Case {
	ask := &pb.Ask{Attempt: s.job.Task.Attempt, Serial: 1, Root: s.root, Question: q}
	answer, states, err := s.prover.Reply(context.Background(), s.job, ask, &s.traceFile)
	if err != nil {
		answer = &pb.Answer{Unavailable: true}
	}
	if content.IsBlob(answer.Output) { // as an upload does
		output, draft := must(io.ReadAll(must(s.output()))), must(s.job.Disk.Draft())
		if must(draft.Write(output)); !content.Names(answer.Output, output) {
			panic("the trace gives another output than its answer names")
		}
		must(0, draft.Keep(answer.Output))
	}
	return Case{Job: s.job, Ask: ask, Answer: answer, Certificate: testCertificate(), Load: func(c *pb.Content) ([]byte, error) {
		for i, state := range answer.States {
			if string(state.Sha256) == string(c.Sha256) {
				return states[i], nil
			}
		}
		return nil, errors.New("no such blob")
	}}
}

func examine(c Case) *pb.Finding { return examineWith(model, c) }

func examineWith(p program.Program, c Case) *pb.Finding {
	f, _, err := Examine(context.Background(), p, c)
	return must(f, err)
}

// A dispute is a game that has been played to its end.
type dispute struct {
	rulings    [2]*pb.Ruling
	last       [2]Case
	rounds     int
	refereeing time.Duration
	transcript strings.Builder
}

func play(t testing.TB, left, right *side) *dispute { return playWith(t, model, left, right) }

func playWith(t testing.TB, p program.Program, left, right *side) *dispute {
	spec, d := left.job.Task.Spec, new(dispute)
	l, r := left.outline(), right.outline()
	for q := Opening(spec, l, r); q != nil; {
		if d.rounds++; d.rounds > bits.Len64(min(l.Steps(spec), r.Steps(spec)))+3 {
			t.Fatalf("too many rounds:\n%s", &d.transcript)
		}
		fmt.Fprintf(&d.transcript, "round %d: %s, states %d to %d\n", d.rounds, short(q.Kind), q.FirstState, q.LastState)
		d.last = [2]Case{left.answer(q), right.answer(q)}
		began := time.Now()
		findings := [2]*pb.Finding{examineWith(p, d.last[0]), examineWith(p, d.last[1])}
		over := false
		for i, f := range findings {
			if StandsAlone(f.Ruling) {
				d.rulings[i] = f.Ruling
			}
			over = over || f.Unavailable || d.rulings[i] != nil
		}
		if asked := q; over {
			q = nil
		} else {
			q, d.rulings[0], d.rulings[1] = Compare(spec, asked, findings[0], findings[1])
		}
		d.refereeing += time.Since(began)
		for i, c := range d.last {
			fmt.Fprintf(&d.transcript, "  %-5s %5d bytes of proof and %d state: %s\n",
				[]string{"left", "right"}[i], len(c.Answer.Statement), len(c.Answer.States), describe(findings[i]))
		}
	}
	fmt.Fprintf(&d.transcript, "verdicts: %s\n", d)
	return d
}

func short(enum fmt.Stringer) string {
	_, name, _ := strings.Cut(enum.String(), "_KIND_")
	return strings.ToLower(strings.ReplaceAll(name, "_", "-"))
}

func describe(f *pb.Finding) string {
	switch {
	case f.Unavailable:
		return "unavailable"
	case f.Ruling != nil:
		return verdict(f.Ruling)
	}
	return "in order"
}

func verdict(r *pb.Ruling) string {
	switch r.GetKind() {
	case wrongStep, retake, drift:
		return fmt.Sprintf("%s at %d", short(r.Kind), r.Step)
	case badProof:
		return short(r.Kind)
	}
	return "none"
}

// upsetAt returns the verdicts on an honest run and on one whose machine was upset in step s. Only in an executable does that machine retake the step.
func upsetAt(job trace.Job, s any) string {
	if program.KindOf(job.Task.Spec) == program.Executable {
		return fmt.Sprint("none, retake at ", s)
	}
	return fmt.Sprint("none, wrong-step at ", s)
}

// cheatingAt is the same for a plan of an executable's cheat. Two kinds go wrong only in their run, and then answer as an honest machine does.
func cheatingAt(plan string, s any) string {
	if strings.HasPrefix(plan, "flip") || strings.HasPrefix(plan, "early") {
		return fmt.Sprint("none, retake at ", s)
	}
	return fmt.Sprint("none, wrong-step at ", s)
}

func (d *dispute) String() string { return verdict(d.rulings[0]) + ", " + verdict(d.rulings[1]) }

// expect plays a dispute and checks its verdicts, as in "none, drift at 3".
func expect(t testing.TB, left, right *side, format string, args ...any) *dispute {
	t.Helper()
	d := play(t, left, right)
	if want := fmt.Sprintf(format, args...); d.String() != want {
		t.Fatalf("%v: want %s, after\n%s", left.job.Task.Spec, want, &d.transcript)
	}
	for _, r := range d.rulings {
		if r != nil && (r.Evidence == nil) != (r.Kind == drift) {
			t.Fatalf("evidence must come with faults and only with them: %v", r)
		}
	}
	return d
}
