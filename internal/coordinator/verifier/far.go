package verifier

import (
	"bytes"
	"cmp"
	"context"
	"io"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A new batch brings a dozen trials of its jobs' first steps, for admission tests and timings, and then a test every 20 s.
// If its inputs are far, which means large and only in the bucket, each of those would fetch what it reads again. So there
// one test will do, it is the first timing too, and each trial is followed by a rest. See journal/inputs-in-the-bucket.md.
const (
	farBytesPerSecond = 1 << 20
	longestRest       = 10 * time.Minute
	// A timing waits this long for a test to begin.
	testsHeadStart = 2 * time.Second
	// A trial may read as much as a run does. With fewer jobs than this, one trial serves for all of a batch's timings.
	// Only an executable has files, and its steps take about the same time in every job.
	jobsForMoreTrials = 100
)

func (b *Verifier) hasFarInput(spec *pb.Spec) bool {
	return slices.ContainsFunc(spec.Files, func(m *pb.Mount) bool { return b.blobs.IsFar(m.Pack) })
}

// hasFewJobs is about all the batches that are working with a program.
func (b *Verifier) hasFewJobs(program []byte) bool {
	var jobs uint64
	b.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) {
		for batch := range l.LiveBatches() {
			if ledger.Working(batch.Batch) && slices.ContainsFunc(batch.Programs, func(p []byte) bool { return bytes.Equal(p, program) }) {
				jobs += uint64(batch.Jobs)
			}
		}
	})
	return jobs < jobsForMoreTrials
}

// farTrials paces those trials, for each program. The zero value is ready for use.
type farTrials struct {
	mu       sync.Mutex
	programs map[string]*farProgram
}

type farProgram struct {
	running  int
	restedAt time.Time
	step     time.Duration // as a test has just found; zero once a timing has used it
	// timed has the batches that have had a timing, by when they were submitted, and the time of a step if it found one.
	timed map[uint32]time.Duration
}

func (p *farProgram) isRested() bool { return p.running == 0 && time.Now().After(p.restedAt) }

func (t *farTrials) with(spec *pb.Spec, use func(*farProgram)) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.programs == nil {
		t.programs = map[string]*farProgram{}
	}
	maps.DeleteFunc(t.programs, func(_ string, p *farProgram) bool { return p.isRested() })
	p := cmp.Or(t.programs[string(spec.Program)], &farProgram{timed: map[uint32]time.Duration{}})
	t.programs[string(spec.Program)] = p
	use(p)
}

func (t *farTrials) isRested(spec *pb.Spec) (rested bool) {
	t.with(spec, func(p *farProgram) { rested = p.isRested() })
	return rested
}

func (t *farTrials) begin(spec *pb.Spec) (end func()) {
	t.with(spec, func(p *farProgram) { p.running++ })
	return func() { t.with(spec, func(p *farProgram) { p.running-- }) }
}

// charge begins the rest after a trial.
func (t *farTrials) charge(spec *pb.Spec, m *meter, step time.Duration) {
	rest := min(time.Second+time.Duration(m.bytes.Load()/farBytesPerSecond)*time.Second, longestRest)
	t.with(spec, func(p *farProgram) { p.restedAt, p.step = time.Now().Add(rest), step })
}

// awaitTiming returns either the time of a run, from an earlier trial, or the end of a trial that has
// begun. A batch's first timing waits for no rest, since until then none of its runs can time out.
func (t *farTrials) awaitTiming(ctx context.Context, spec *pb.Spec, hasFewJobs bool) (run time.Duration, end func(run time.Duration), _ error) {
	steps := time.Duration(max(1, trace.ExpectedSteps(spec)))
	for began := time.Now(); run == 0 && end == nil; {
		if !notify.Sleep(ctx, 50*time.Millisecond) {
			return 0, nil, ctx.Err()
		}
		t.with(spec, func(p *farProgram) {
			switch step, again := p.timed[spec.Submitted]; {
			case p.step > 0:
				run, p.timed[spec.Submitted], p.step = p.step*steps, p.step, 0
			case step > 0 && hasFewJobs:
				run = step * steps
			case time.Since(began) > testsHeadStart && (p.isRested() || !again && p.running == 0):
				p.running, p.timed[spec.Submitted] = p.running+1, 0
				end = func(run time.Duration) {
					t.with(spec, func(p *farProgram) { p.running, p.timed[spec.Submitted] = p.running-1, run/steps })
				}
			}
		})
	}
	return run, end, nil
}

// newTest sets a test of two or three steps, which is just enough to time one without the program's start.
func (t *farTrials) newTest(ctx context.Context, prover trace.Prover, job trace.Job) (nodeside.Test, error) {
	m := &meter{Disk: job.Disk}
	job.Disk = m
	timed := &timedProver{Prover: prover, now: m.now}
	test, err := nodeside.NewTest(ctx, timed, job, 3, newRand())
	t.charge(job.Task.Spec, m, timed.step)
	return test, err
}

// A timedProver notes how long a step of its latest run took.
type timedProver struct {
	trace.Prover
	now  func() time.Time
	step time.Duration
}

func (p *timedProver) Run(ctx context.Context, job trace.Job, file trace.File, _ func(uint64)) (root []byte, err error) {
	steps := job.Task.Spec.Steps
	run, _ := referee.Time(ctx, steps, p.now, func(_ context.Context, progress func(uint64)) error {
		root, err = p.Prover.Run(ctx, job, file, progress)
		return err
	})
	if p.step = 0; steps > 0 {
		p.step = run / time.Duration(min(steps, max(1, job.Task.Spec.Bundle.GetExpectedSteps())))
	}
	return root, err
}

// A meter counts what is read from a disk. Its clock stands meanwhile, since a worker has the inputs at hand.
type meter struct {
	pack.Disk
	bytes, waitedNs atomic.Int64
}

func (m *meter) now() time.Time { return time.Now().Add(-time.Duration(m.waitedNs.Load())) }

func (m *meter) Open(c *pb.Content) (io.ReaderAt, error) {
	from, err := m.Disk.Open(c)
	return metered{from, m}, err
}

type metered struct {
	from  io.ReaderAt
	meter *meter
}

func (r metered) ReadAt(p []byte, offset int64) (int, error) {
	began := time.Now()
	n, err := r.from.ReadAt(p, offset)
	r.meter.bytes.Add(int64(n))
	r.meter.waitedNs.Add(int64(time.Since(began)))
	return n, err
}
