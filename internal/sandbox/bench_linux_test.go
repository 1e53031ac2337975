package sandbox

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// spentSoFar returns that of this process, and of its children that have ended.
func spentSoFar() (total time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		must(0, syscall.Getrusage(who, &usage))
		total += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return total
}

// charge does some work on a fresh machine, and adds the processor time that it took to an account.
func (l *lab) charge(account *time.Duration, misbehave []string, work func(Runner)) {
	began, machine := spentSoFar(), l.sandbox(Config{ChildArgs: misbehave})
	work(must(machine.Open(l.spec, l.load)))
	machine.Close()
	*account += spentSoFar() - began
}

// BenchmarkLargeExecutable measures what each kind of question about an executable of 100 MB
// costs the workers and the referee. The runbook's sizing rests on it. It takes about four minutes.
func BenchmarkLargeExecutable(b *testing.B) {
	const steps, wrongStep = 1000, 500
	jailtest.Require(b, jail.Probe())
	limits := bundle.Limits{MemoryBytes: 128 << 20, StepMs: 10_000, DiskBytes: 16 << 20}
	code := staticBuild(jailtest.Compile(b, "testdata/large.c", "-static"))
	l := labOf(b, &bundle.Bundle{Limits: limits, Builds: map[string][]byte{bundle.Native: code}})
	spec := &pb.Spec{Program: l.spec.Program, Bundle: l.spec.Bundle, Steps: steps, Args: []string{fmt.Sprint(steps)}, Input: content.Of(nil)}
	job := must(NewJob(b.Context(), l.machine(), trace.Job{Task: &pb.Task{Spec: spec}, Disk: pack.MemoryDisk{}}, steps))
	job.Task.Attempt, spec = 1, job.Task.Spec

	var run time.Duration
	var honest, liar *attempt
	lie := []string{fmt.Sprint("lie:step=", wrongStep)}
	l.charge(&run, nil, func(r Runner) { honest = l.run(r, job) })
	l.charge(new(time.Duration), lie, func(r Runner) { liar = l.run(r, job) }) // or its child would end on another's account

	var workers, judge time.Duration
	var uploaded, kept uint64
	hear := func(a *attempt, misbehave []string, q *pb.Question) (f *pb.Finding) {
		var c referee.Case
		l.charge(&workers, misbehave, func(r Runner) { a.by = r; c = a.answer(q) })
		l.charge(&judge, nil, func(r Runner) {
			finding, _, err := r.Examine(b.Context(), c)
			f = must(finding, err)
		})
		if f.Unavailable {
			b.Fatalf("the answer to {%v} is found to be {%v}", q, f)
		}
		uploaded += c.Answer.Chunks.GetSize() + c.Answer.Output.GetSize()
		kept += f.Output.GetSize() + f.Ruling.GetEvidence().GetChunks().GetSize()
		return f
	}
	layout, _ := trace.LayoutOf(spec)
	sections := layout.Sections()
	for name, ask := range map[string]func(){
		"delivery": func() { hear(honest, nil, referee.Delivery(spec, spec.Steps, false, 0)) },
		"sample":   func() { hear(honest, nil, referee.Delivery(spec, spec.Steps, true, 8)) },
		"section":  func() { hear(honest, nil, referee.Section(sections[len(sections)/2])) },
		"dispute": func() {
			for q := referee.Opening(spec, nil, nil); q != nil; {
				q, _, _ = referee.Compare(spec, q, hear(honest, nil, q), hear(liar, lie, q))
			}
		},
	} {
		b.Run(name, func(b *testing.B) {
			workers, judge, uploaded, kept = 0, 0, 0, 0
			for b.Loop() {
				ask()
			}
			n := float64(b.N)
			b.ReportMetric(run.Seconds(), "run-cpu-s")
			b.ReportMetric(workers.Seconds()/n, "workers-cpu-s")
			b.ReportMetric(judge.Seconds()/n, "referee-cpu-s")
			b.ReportMetric(float64(uploaded)/1e6/n, "uploaded-MB")
			b.ReportMetric(float64(kept)/1e6/n, "kept-MB")
		})
	}
}
