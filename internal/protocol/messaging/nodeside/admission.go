package nodeside

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// An admitted worker is tested again this often, while it works on.
	retestAfter = 6 * time.Hour
	// The wait after a failed test doubles from the first of these to the second.
	firstRetry, lastRetry = 20 * time.Millisecond, 10 * time.Minute
)

// A Test is an admission test. It is there to catch honest workers whose
// arithmetic differs, not cheats, so many workers can sit the same one.
type Test struct {
	Probe *pb.Probe
	// Root is empty if the program cannot even start, and nor should it on the worker.
	Root []byte
	// Batch is that of the job whose first steps it runs. Its inputs may go once that has ended.
	Batch uint32
	// Job is that job in full, which may need more of a worker than its first steps do.
	Job *pb.Spec
}

// NewTest sets a test on the first steps of a real job, which is the one source
// of valid inputs that every program has. The caller has time for maxSteps.
func NewTest(ctx context.Context, prover trace.Prover, real trace.Job, maxSteps uint64, r *rand.Rand) (Test, error) {
	// A test takes at most a sixteenth of the job's steps, unless that is too few to tell anything.
	const fewestSteps, mostSteps, share, budgetBytes = 8, 512, 16, 256 << 20
	job := real.Task.Spec
	steps := min(job.Steps, maxSteps, max(fewestSteps, min(mostSteps, trace.ExpectedSteps(job)/share, budgetBytes/max(resources.StateBytes(job), 1))))
	spec := trace.Beginning(job, steps-r.Uint64N(steps/2+1))
	run := func() ([]byte, error) {
		return prover.Run(ctx, trace.Job{Task: &pb.Task{Spec: spec}, Input: real.Input, Disk: real.Disk}, trace.ForRootOnly(), func(uint64) {})
	}
	root, err := run()
	if errors.Is(err, trace.ErrProgram) {
		// Workers must be admitted for such a job to end. Having each of them
		// wait out an endless loop first would show nothing.
		spec = trace.Beginning(job, 0)
		root, err = run()
	}
	if err != nil && !errors.Is(err, trace.ErrProgram) {
		return Test{}, err
	}
	return Test{Probe: &pb.Probe{Id: r.Uint64(), Spec: trace.ForWorker(spec)}, Root: root, Job: job}, nil
}

// An examiner puts one test at a time to a worker.
type examiner struct {
	test    *Test
	afterMs int64 // the worker's last test on that program, when this one was set
	marked  bool  // and its result is on its way to the log
	sat     int   // tests so far, so that the next is another

	// When each program's test was last marked here. The ledger has that by the
	// leader's clock, which may be any distance from this node's.
	markedAt map[string]time.Time
}

// examine sets a test if one is due. Otherwise it returns when one will be.
func (e *examiner) examine(l *ledger.Ledger, w *ledger.Worker, tests []Test, c *pb.Capacity, now time.Time) (next time.Time) {
	if e.test != nil && e.stillDue(l, w, tests) {
		return next
	}
	e.test = nil
	if w.Owner == game.Referee || !l.MayWork(w) {
		return next
	}
	// In a fixed order, a worker that fails two or three tests of the stock might
	// never pass enough in a row.
	first := int(rand.NewPCG(uint64(w.Id), uint64(e.sat)).Uint64() >> 40)
	for i := range tests {
		test := &tests[(first+i)%len(tests)]
		if fit.OfMachine(c, test.Probe.Spec) < fit.Unadmitted {
			continue
		}
		admission := w.Admission(test.Probe.Spec.Program)
		if due := e.testDue(admission, now); due.After(now) {
			next = earliest(next, due)
			continue
		}
		e.sat++
		// Its own id, so that sitting the same test twice takes two runs.
		e.test = &Test{Probe: &pb.Probe{Id: test.Probe.Id + uint64(e.sat), Spec: test.Probe.Spec}, Root: test.Root, Batch: test.Batch}
		e.afterMs, e.marked = admission.GetTestedMs(), false
		return time.Time{}
	}
	return next
}

// stillDue reports whether the worker should carry on with its test. A test is withdrawn
// when its batch has left the stock, or an input is lost. The worker might otherwise wait for ever
// for the download, and it sits no other test meanwhile. One whose result is on its way to the log stays.
func (e *examiner) stillDue(l *ledger.Ledger, w *ledger.Worker, stock []Test) bool {
	spec := e.test.Probe.Spec
	possible := !l.Parked(spec) && slices.ContainsFunc(stock, func(t Test) bool { return t.Batch == e.test.Batch })
	return (possible || e.marked) && w.Admission(spec.Program).GetTestedMs() == e.afterMs
}

func (e *examiner) testDue(a *pb.Admission, now time.Time) time.Time {
	last, marked := e.markedAt[string(a.GetProgram())]
	if !marked {
		last = time.UnixMilli(a.GetTestedMs())
	}
	switch {
	case a == nil || last.After(now.Add(time.Second)): // by some leader's wrong clock
		return now
	case a.PassesNeeded == 0:
		return last.Add(retestAfter)
	}
	return last.Add(min(firstRetry<<min(a.Failures, 20), lastRetry))
}

// Probe returns the test that the worker is sitting, or nil.
func (e *examiner) Probe() *pb.Probe {
	if e.test == nil {
		return nil
	}
	return e.test.Probe
}

// mark returns the result of the test, if it is among these.
func (e *examiner) mark(worker uint32, results []*pb.ProbeResult, now time.Time) *ledgerpb.Tested {
	if e.test == nil || e.marked {
		return nil
	}
	i := slices.IndexFunc(results, func(r *pb.ProbeResult) bool { return r.Id == e.test.Probe.Id })
	if i < 0 {
		return nil
	}
	e.marked, e.markedAt[string(e.test.Probe.Spec.Program)] = true, now
	return &ledgerpb.Tested{
		Worker: worker, Program: e.test.Probe.Spec.Program, AfterMs: e.afterMs,
		Passed: bytes.Equal(results[i].Root, e.test.Root), Unfinished: len(results[i].Root) == 0 || len(e.test.Root) == 0,
	}
}
