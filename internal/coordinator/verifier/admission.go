package verifier

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	testsPerProgram = 8
	// A test is meant to take the first of these, and one of several steps is given up after the second.
	testTime, maxTestTime = time.Second / 2, 2 * time.Second
	// A test is replaced this often, unless tests are so dear that this would
	// take over a hundredth of a core.
	refreshAfter = 20 * time.Second
)

// Tests returns the admission tests in stock, for each program that is in demand.
func (b *Verifier) Tests() []nodeside.Test { return *b.tests.Load() }

// Restock says that other programs may be in demand now.
func (b *Verifier) Restock() { b.restock.Notify() }

// A stock is one program's tests, the oldest first.
type stock struct {
	tests     []nodeside.Test
	refreshAt time.Time
	retryAt   time.Time
	failed    bool     // to set the latest test
	setting   *setting // nil unless a test is being set
}

// A sample is the job on which a test is to be set.
type sample struct {
	spec  *pb.Spec
	batch uint32
	lab   labs.Lab
	drawn bool // at random, and not for its size
}

// A setting is a test that is being set.
type setting struct {
	sample
	began  time.Time
	cancel context.CancelFunc
	done   chan *nodeside.Test // gets nil if that fails
}

// SetTests keeps tests in stock until ctx ends, and calls announce when there is one
// that a worker may be waiting for. It sets each program's tests apart, so that one
// that hangs delays another only by a turn.
func (b *Verifier) SetTests(ctx context.Context, announce func()) {
	var running sync.WaitGroup
	defer running.Wait()
	r, stocks := newRand(), map[string]*stock{}
	var demand fit.Demand
	for notify.Sleep(ctx, demand.Rest()) && b.restock.Wait(ctx, time.Second) {
		var samples map[string][]*sample
		b.ledger.View(func(l *ledger.Ledger, store ledger.Reader) {
			demand = demand.Refreshed(l, store)
			samples = sampleJobs(l, store, demand, r)
		})
		for digest := range samples {
			stocks[digest] = cmp.Or(stocks[digest], new(stock))
		}
		var tests []nodeside.Test
		news := false
		for _, digest := range slices.Sorted(maps.Keys(stocks)) {
			s := stocks[digest]
			b.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { s.forgetStale(l) })
			news = s.collect() || news
			tests = append(tests, s.tests...)
			job := s.choose(samples[digest])
			if job == nil && s.setting == nil && len(s.tests) == 0 {
				delete(stocks, digest)
			}
			if job == nil || !s.wants(job.spec) || b.hasFarInput(job.spec) && !s.wantsFar(job.spec, b.far.isRested(job.spec)) {
				continue
			}
			ctx, cancel := context.WithCancel(ctx)
			done := make(chan *nodeside.Test, 1)
			s.setting = &setting{sample: *job, began: time.Now(), cancel: cancel, done: done}
			running.Go(func() {
				defer b.restock.Notify()
				defer cancel()
				done <- b.setTest(ctx, job)
			})
		}
		b.tests.Store(&tests)
		if news {
			announce()
		}
	}
}

// setTest returns nil if it fails.
func (b *Verifier) setTest(ctx context.Context, job *sample) *nodeside.Test {
	test, err := b.newTest(ctx, job)
	switch {
	case err == nil:
		test.Batch = job.batch
	case ctx.Err() == nil:
		b.log.Warn("cannot set an admission test", "error", err)
		// An input may have rotted. No worker would find that out, since none is admitted yet.
		if errors.Is(err, program.ErrUnfit) && b.mendInputs(ctx, job.spec) == nil {
			b.outages.Failed(outage.Running(job.spec.Program), err)
		}
	}
	return test
}

// forgetStale removes all that came from jobs which are parked, or whose batch has no more work. Their
// inputs may be gone, and a job that hangs must not keep the corrected batch from getting a test.
func (s *stock) forgetStale(l *ledger.Ledger) {
	stale := func(job sample) bool {
		b := l.Batch(job.batch)
		return b == nil || !ledger.Working(b.Batch) || l.Parked(job.spec)
	}
	s.tests = slices.DeleteFunc(s.tests, func(t nodeside.Test) bool { return stale(sample{spec: t.Probe.Spec, batch: t.Batch}) })
	if s.setting != nil && stale(s.setting.sample) {
		s.setting.cancel()
		s.setting = nil
	}
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// lacks reports whether a worker may have room for this job, and none for the tests in stock.
func (s *stock) lacks(spec *pb.Spec) bool {
	size := resources.SizeOf(spec)
	return !slices.ContainsFunc(s.tests, func(t nodeside.Test) bool {
		return resources.SizeOf(t.Probe.Spec).Within(size) || resources.SizeOf(t.Job).Within(size)
	})
}

// choose returns the sample on which to set the next test, or nil if there are none. It is a smallest one, so that large
// jobs shut no small worker out. But it is left to chance where size does not matter, or one bad job could spoil every test.
func (s *stock) choose(samples []*sample) (chosen *sample) {
	choice := slices.DeleteFunc(slices.Clone(samples), func(job *sample) bool { return !s.lacks(job.spec) })
	if len(choice) == 0 || len(s.tests) == 0 || s.failed {
		choice = slices.DeleteFunc(slices.Clone(samples), func(job *sample) bool { return !job.drawn })
	}
	for _, job := range choice {
		if chosen == nil || !s.failed && resources.SizeOf(job.spec).Within(resources.SizeOf(chosen.spec)) {
			chosen = job
		}
	}
	return chosen
}

// wants reports whether to set a test on this job now.
func (s *stock) wants(spec *pb.Spec) bool {
	if s.setting != nil || time.Now().Before(s.retryAt) {
		return false
	}
	dear := memoryBytes(spec) > maxMediumBytes // and so one will do
	return s.lacks(spec) || !dear && (len(s.tests) < testsPerProgram || time.Now().After(s.refreshAt))
}

// wantsFar is the further condition for a job whose input is far (far.go). One test will do, if it takes a step.
func (s *stock) wantsFar(spec *pb.Spec, isRested bool) bool {
	return s.lacks(spec) || stepless(s.tests[0]) && isRested
}

func stepless(t nodeside.Test) bool { return t.Probe.Spec.Steps == 0 }

// collect takes in the test that was being set, if it is ready, and reports
// whether some worker may have been waiting for it.
func (s *stock) collect() (awaited bool) {
	if s.setting == nil || len(s.setting.done) == 0 {
		return false
	}
	test, took := <-s.setting.done, time.Since(s.setting.began)
	s.setting, s.refreshAt = nil, time.Now().Add(max(refreshAfter, 100*took))
	// A test of no steps is kept only for want of any other.
	if s.failed = test == nil || stepless(*test) && len(s.tests) > 0 && !stepless(s.tests[0]); s.failed {
		s.retryAt = time.Now().Add(max(time.Second, 10*took))
		return false
	}
	if !stepless(*test) {
		s.tests = slices.DeleteFunc(s.tests, stepless)
	}
	awaited = s.lacks(test.Probe.Spec)
	s.tests = append(s.tests[max(0, len(s.tests)+1-testsPerProgram):], *test)
	return awaited
}

// sampleJobs returns, by program and in random order, the smallest jobs of some working batches and one that it draws from each.
// It reads the store while the log waits. So it takes only a few batches of a program, and those that have the smallest jobs of all.
func sampleJobs(l *ledger.Ledger, store ledger.Reader, demand fit.Demand, r *rand.Rand) map[string][]*sample {
	samples := map[string][]*sample{}
	batches := l.Batches()
	r.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
	hasSmallest, draws := map[uint32]bool{}, map[string]int{}
	for _, job := range demand.Overall() {
		hasSmallest[job.Batch] = true
	}
	for _, batch := range batches {
		if !hasSmallest[batch.Id] && !slices.ContainsFunc(batch.Programs, func(program []byte) bool { return draws[string(program)] < testsPerProgram }) {
			continue
		}
		drawn := map[string]bool{}
		add := func(index uint32, atRandom bool) bool {
			job := ledger.ReadJob(store, ledger.JobID{Batch: batch.Id, Index: index})
			spec, program := trace.WholeRun(job.Spec), string(job.Spec.Program)
			usable := !l.Parked(spec) && ledger.InputsKept(store, job)
			if usable && !drawn[program] {
				samples[program], drawn[program] = append(samples[program], &sample{spec, batch.Id, labs.Of(batch.Name), atRandom}), atRandom
				if atRandom {
					draws[program]++
				}
			}
			return usable
		}
		for _, job := range demand.Smallest(batch.Id) {
			add(job.Index, false)
		}
		lacking := func(program []byte) bool { return !drawn[string(program)] }
		// Nearly always the first job read will do.
		for i, from := uint32(0), r.Uint32N(batch.Jobs); ledger.Working(batch.Batch) && i < batch.Jobs && slices.ContainsFunc(batch.Programs, lacking); i++ {
			if !add((from+i)%batch.Jobs, true) {
				break // the next draw may do better, and a search could read the whole batch
			}
		}
	}
	return samples
}

func (b *Verifier) newTest(ctx context.Context, job *sample) (*nodeside.Test, error) {
	var test nodeside.Test
	far := b.hasFarInput(job.spec)
	if far {
		defer b.far.begin(job.spec)()
	}
	err := b.lines.inTurns(ctx, job.lab, job.spec, func(ctx context.Context, enter entrance) error {
		s, err := b.sit(ctx, job.spec, enter)
		if err != nil {
			return err
		}
		defer s.leave()
		if far {
			test, err = b.far.newTest(ctx, s.program, s.job(&pb.Task{Spec: job.spec}))
		} else {
			test, err = newShortTest(ctx, s.program, s.job(&pb.Task{Spec: job.spec}))
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &test, nil
}

// newShortTest sets a test that takes about testTime, or one step if that is longer. No job
// of a new program starts until a test has been set and sat, so the whole fleet waits for both.
func newShortTest(ctx context.Context, prover trace.Prover, job trace.Job) (nodeside.Test, error) {
	began := time.Now()
	oneStep, err := nodeside.NewTest(ctx, prover, job, 1, newRand())
	affordable := uint64(testTime / max(time.Since(began), 1))
	if err != nil || oneStep.Probe.Spec.Steps == 0 || affordable < 2 {
		return oneStep, err
	}
	// Later steps may be far slower than the first, or may fail.
	hurried, cancel := context.WithTimeout(ctx, maxTestTime)
	defer cancel()
	longer, err := nodeside.NewTest(hurried, prover, job, affordable, newRand())
	if errors.Is(err, context.DeadlineExceeded) || err == nil && longer.Probe.Spec.Steps == 0 {
		return oneStep, ctx.Err()
	}
	return longer, err
}
