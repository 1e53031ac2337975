package coordinator

import (
	"bytes"
	"context"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/desk"
	"github.com/twinstep/twinstep/internal/ledger"
	"github.com/twinstep/twinstep/internal/room"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	testsPerProgram = 8
	// A test is replaced this often, unless tests are so dear that this would
	// take over a hundredth of a core.
	refreshAfter = 20 * time.Second
)

// admission is this node's stock of tests, for each program that is in demand.
type admission struct {
	tests *atomic.Pointer[[]desk.Test]
	bell  bell // a batch has come
}

func newAdmission() admission {
	a := admission{tests: new(atomic.Pointer[[]desk.Test]), bell: newBell()}
	a.tests.Store(new([]desk.Test))
	return a
}

func (a admission) current() []desk.Test { return *a.tests.Load() }

func (n *node) setTests(ctx context.Context) {
	r := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	refreshAt := time.Now()
	for n.admission.bell.wait(ctx, time.Second) {
		began, refresh := time.Now(), time.Now().After(refreshAt)
		samples := n.sampleJobs(r)
		tests := slices.DeleteFunc(slices.Clone(n.admission.current()), func(t desk.Test) bool {
			return samples[string(t.Probe.Spec.Program)] == nil
		})
		for _, spec := range samples {
			same := func(t desk.Test) bool { return bytes.Equal(t.Probe.Spec.Program, spec.Program) }
			// A machine may have room for this job, and none for the tests in stock.
			smaller := !slices.ContainsFunc(tests, func(t desk.Test) bool {
				return same(t) && room.MemoryBytes(t.Probe.Spec) <= room.MemoryBytes(spec)
			})
			stock := len(tests) - len(slices.DeleteFunc(slices.Clone(tests), same))
			dear := room.DataBytes(spec) > maxMediumBytes // and so one will do
			if !smaller && (dear || stock == testsPerProgram && !refresh) {
				continue
			}
			test, err := n.newTest(ctx, spec, r)
			if err != nil {
				n.log.Warn("cannot set an admission test", "error", err)
				continue
			}
			if stock == testsPerProgram {
				oldest := slices.IndexFunc(tests, same)
				tests = slices.Delete(tests, oldest, oldest+1)
			} else {
				n.admission.bell.ring() // for the next
			}
			tests = append(tests, test)
			if smaller {
				n.admission.tests.Store(new(slices.Clone(tests)))
				n.attendees.each((*attendee).wake)
			}
		}
		n.admission.tests.Store(&tests)
		if refresh {
			refreshAt = time.Now().Add(max(refreshAfter, 100*time.Since(began)))
		}
	}
}

// sampleJobs draws a job for each program of each running batch, and returns each
// program's smallest, so that a batch of large jobs shuts no small machine out.
func (n *node) sampleJobs(r *rand.Rand) map[string]*pb.Spec {
	samples := map[string]*pb.Spec{}
	n.view(func(l *ledger.Ledger, store ledger.Reader) {
		batches := l.Batches()
		r.Shuffle(len(batches), func(i, j int) { batches[i], batches[j] = batches[j], batches[i] })
		for _, b := range batches {
			drawn := map[string]bool{}
			lacking := func(program []byte) bool { return !drawn[string(program)] }
			// Nearly always the first job read will do.
			for i, from := uint32(0), r.Uint32N(b.Jobs); ledger.Running(b.Batch) && i < b.Jobs && slices.ContainsFunc(b.Programs, lacking); i++ {
				spec := ledger.ReadJob(store, ledger.JobID{Batch: b.Id, Index: (from + i) % b.Jobs}).Spec
				program := string(spec.Program)
				if other := samples[program]; other == nil || room.MemoryBytes(spec) < room.MemoryBytes(other) {
					samples[program] = spec
				}
				drawn[program] = true
			}
		}
	})
	return samples
}

func (n *node) newTest(ctx context.Context, spec *pb.Spec, r *rand.Rand) (desk.Test, error) {
	leave, err := n.bench.enter(ctx, spec)
	if err != nil {
		return desk.Test{}, err
	}
	defer leave()
	p, err := n.program(ctx, spec)
	if err != nil {
		return desk.Test{}, err
	}
	input, err := n.read(ctx, spec.Input)
	if err != nil {
		return desk.Test{}, err
	}
	return desk.NewTest(ctx, p, spec, input, r)
}
