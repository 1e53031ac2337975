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
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	testsPerProgram = 8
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
	setting   chan *nodeside.Test // while one is being set; it gets nil if that fails
	began     time.Time
	retryAt   time.Time
}

// SetTests keeps tests in stock until ctx ends, and calls announce when there is one
// that a worker may be waiting for. It sets each program's tests apart, so that one
// that hangs delays no other.
func (b *Verifier) SetTests(ctx context.Context, announce func()) {
	var setting sync.WaitGroup
	defer setting.Wait()
	r, stocks := newRand(), map[string]*stock{}
	for b.restock.Wait(ctx, time.Second) {
		samples := b.sampleJobs(r)
		maps.DeleteFunc(stocks, func(program string, s *stock) bool {
			return samples[program] == nil && (s.setting == nil || len(s.setting) > 0)
		})
		var tests []nodeside.Test
		news := false
		for _, digest := range slices.Sorted(maps.Keys(samples)) {
			s, spec := cmp.Or(stocks[digest], new(stock)), samples[digest]
			stocks[digest] = s
			news = s.collect() || news
			tests = append(tests, s.tests...)
			if !s.wants(spec) {
				continue
			}
			set := make(chan *nodeside.Test, 1)
			s.setting, s.began = set, time.Now()
			setting.Go(func() {
				defer b.restock.Notify()
				test, err := b.newTest(ctx, spec)
				if err != nil && ctx.Err() == nil {
					b.log.Warn("cannot set an admission test", "error", err)
				}
				if errors.Is(err, program.ErrUnfit) {
					b.outages.Failed(outage.Running(spec.Program), err)
				}
				set <- test
			})
		}
		b.tests.Store(&tests)
		if news {
			announce()
		}
	}
}

func newRand() *rand.Rand { return rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())) }

// lacks reports whether a worker may have room for this job, and none for the tests in stock.
func (s *stock) lacks(spec *pb.Spec) bool {
	return !slices.ContainsFunc(s.tests, func(t nodeside.Test) bool { return resources.DataBytes(t.Probe.Spec) <= resources.DataBytes(spec) })
}

// wants reports whether to set a test on this job now.
func (s *stock) wants(spec *pb.Spec) bool {
	if s.setting != nil || time.Now().Before(s.retryAt) {
		return false
	}
	dear := memoryBytes(spec) > maxMediumBytes // and so one will do
	return s.lacks(spec) || !dear && (len(s.tests) < testsPerProgram || time.Now().After(s.refreshAt))
}

// collect takes in the test that was being set, if it is ready, and reports
// whether some worker may have been waiting for it.
func (s *stock) collect() (awaited bool) {
	if len(s.setting) == 0 {
		return false
	}
	test := <-s.setting
	s.setting, s.refreshAt = nil, time.Now().Add(max(refreshAfter, 100*time.Since(s.began)))
	// A test of no steps is kept only for want of any other.
	stepless := func(t nodeside.Test) bool { return t.Probe.Spec.Steps == 0 }
	if test == nil || stepless(*test) && len(s.tests) > 0 && !stepless(s.tests[0]) {
		s.retryAt = time.Now().Add(max(time.Second, 10*time.Since(s.began)))
		return false
	}
	if !stepless(*test) {
		s.tests = slices.DeleteFunc(s.tests, stepless)
	}
	awaited = s.lacks(test.Probe.Spec)
	s.tests = append(s.tests[max(0, len(s.tests)+1-testsPerProgram):], *test)
	return awaited
}

// sampleJobs draws a job for each program of each running batch, and returns each
// program's smallest, so that a batch of large jobs shuts no small worker out.
func (b *Verifier) sampleJobs(r *rand.Rand) map[string]*pb.Spec {
	samples := map[string]*pb.Spec{}
	b.ledger.View(func(l *ledger.Ledger, store ledger.Reader) {
		batches := l.Batches()
		r.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
		for _, batch := range batches {
			drawn := map[string]bool{}
			lacking := func(program []byte) bool { return !drawn[string(program)] }
			// Nearly always the first job read will do.
			for i, from := uint32(0), r.Uint32N(batch.Jobs); ledger.Working(batch.Batch) && i < batch.Jobs && slices.ContainsFunc(batch.Programs, lacking); i++ {
				spec := ledger.ReadJob(store, ledger.JobID{Batch: batch.Id, Index: (from + i) % batch.Jobs}).Spec
				program := string(spec.Program)
				if other := samples[program]; other == nil || resources.DataBytes(spec) < resources.DataBytes(other) {
					samples[program] = spec
				}
				drawn[program] = true
			}
		}
	})
	return samples
}

func (b *Verifier) newTest(ctx context.Context, spec *pb.Spec) (*nodeside.Test, error) {
	s, err := b.sit(ctx, spec, b.lines.enterToSetTest)
	if err != nil {
		return nil, err
	}
	defer s.leave()
	// A test is sized by its states, and a lab's model may take seconds over a small one.
	const timeout, fewSteps = 3 * time.Second, 8
	hurried := ctx
	if spec.Bundle != nil && spec.Steps > fewSteps {
		var cancel func()
		hurried, cancel = context.WithTimeout(ctx, timeout)
		defer cancel()
	}
	test, err := nodeside.NewTest(hurried, s.program, s.job(&pb.Task{Spec: spec}), newRand())
	if errors.Is(err, context.DeadlineExceeded) {
		test, err = nodeside.NewTest(ctx, s.program, s.job(&pb.Task{Spec: trace.Beginning(spec, fewSteps)}), newRand())
	}
	if err != nil {
		return nil, err
	}
	return &test, nil
}
