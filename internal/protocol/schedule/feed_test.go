package schedule_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var honestPlayer = ledgertest.Player{Kind: ledgertest.Honest}

// until passes time until a batch has ended, and returns how long that took.
func (s *shift) until(t *testing.T, batch string) time.Duration {
	t.Helper()
	began := s.beats
	for ledger.ReadBatch(s.Store, batch).EndedMs == 0 {
		if s.pass(beat); s.beats-began > 6000 {
			t.Fatalf("the batch does not end: %v", ledger.ReadBatch(s.Store, batch))
		}
	}
	return time.Duration(s.beats-began) * beat
}

// newLeader replaces the scheduler, as an election does.
func (s *shift) newLeader(seed byte) {
	s.scheduler = schedule.New(s.Ledger, timeouts, [32]byte{seed})
}

// pairs returns the two workers that each job of a batch was first given to.
func (s *shift) pairs(batch string) (pairs [][2]uint32) {
	for _, job := range ledger.ReadJobs(s.Store, ledger.ReadBatch(s.Store, batch), nil) {
		pairs = append(pairs, [2]uint32{job.Attempts[0].Worker, job.Attempts[1].Worker})
	}
	return pairs
}

func TestPairingIsAsFastAsTheOwnersSharesAllow(t *testing.T) {
	long.Test(t)
	const jobs = 1200
	for _, shares := range [][]int{{4, 4}, {1, 1, 1, 1, 1, 1, 1, 1}, {3, 3, 2}, {4, 2, 1, 1}, {6, 1, 1}, {20, 2, 2}} {
		s, fleet := newShift(t, blind(manyJobs("night", jobs))), 0
		for owner, machines := range shares {
			for range machines {
				fleet++
				s.Seat(fmt.Sprint("owner", owner), fmt.Sprint("w", fleet), honestPlayer)
			}
		}
		// Every job needs two workers, and one of them outside the largest owner.
		ideal := jobs * beat / time.Duration(min(fleet/2, fleet-slices.Max(shares)))
		allowed := time.Second
		// An owner with half of the fleet must be in every pair, but the draw pairs the others
		// with each other until it has work waiting. That costs one filling of the queues.
		if len(shares) > 2 && 2*slices.Max(shares) == fleet {
			allowed = ideal / 12
		}
		if took := s.until(t, "night"); took > ideal+allowed {
			t.Errorf("owners of %v took %v, and %v is possible", shares, took, ideal)
		}
	}
}

func TestNeighboursMeetNoMoreOftenThanStrangers(t *testing.T) {
	const fleet, jobs = 10, 1500
	s := newShift(t, blind(manyJobs("night", jobs)))
	s.hire(fleet) // they report, and finish, in the same order at every beat
	s.until(t, "night")
	met := map[[2]uint32]int{}
	for _, pair := range s.pairs("night") {
		met[[2]uint32{min(pair[0], pair[1]), max(pair[0], pair[1])}]++
	}
	const couples = fleet * (fleet - 1) / 2
	for pair, times := range met {
		if times > 2*jobs/couples || len(met) < couples {
			t.Errorf("workers %v met %d times in %d jobs, of %d pairs that met at all", pair, times, jobs, len(met))
		}
	}
}

func TestOnlyTheLeadersSecretSaysWhoMeetsWhom(t *testing.T) {
	const jobs = 200
	var nights [2][][2]uint32
	for seed := range nights {
		s := newShift(t, blind(manyJobs("night", jobs)))
		s.hire(10)
		s.newLeader(byte(seed))
		s.until(t, "night")
		nights[seed] = s.pairs("night")
	}
	same := 0
	for i := range jobs {
		if nights[0][i] == nights[1][i] {
			same++
		}
	}
	if same > jobs/20 {
		t.Errorf("with the same fleet doing the same, %d of %d jobs had the same pair", same, jobs)
	}
}

func TestASmallBatchDoesNotWaitBehindALargeOne(t *testing.T) {
	s := newShift(t, blind(manyJobs("night", 2000)))
	s.hire(8)
	s.pass(5 * time.Second) // every worker now has seconds of work queued
	s.Do(ledgertest.Command(manyJobs("small", 8)))
	if took := s.until(t, "small"); took > time.Second {
		t.Errorf("two runs for each worker took %v", took)
	}
}

func TestBatchesShareTheFleetUnlessOneHasPriority(t *testing.T) {
	for priority, want := range map[int32][2]uint32{0: {180, 220}, 1: {340, 400}} {
		s := newShift(t, blind(manyJobs("first", 2000)))
		s.hire(8)
		s.pass(5 * time.Second)
		second := manyJobs("second", 2000)
		second.Batch.Options = &pb.BatchOptions{Priority: priority}
		s.Do(ledgertest.Command(second))
		s.pass(5 * time.Second)
		before := ledger.ReadBatch(s.Store, "second").Accepted
		s.pass(10 * time.Second)
		if got := ledger.ReadBatch(s.Store, "second").Accepted - before; got < want[0] || got > want[1]+20 {
			t.Errorf("with priority %d it got %d of the fleet's 400 jobs", priority, got)
		}
	}
}

func TestADeadlineEndsWhatIsLeftOfABatch(t *testing.T) {
	night := manyJobs("night", 1000)
	night.Batch.Options = &pb.BatchOptions{DeadlineAfterMs: 2000}
	s := newShift(t, night)
	s.hire(2)
	if took, b := s.until(t, "night"), ledger.ReadBatch(s.Store, "night"); took != 2*time.Second || b.Accepted == 0 || b.Unresolved == 0 {
		t.Errorf("after %v: %v", took, b)
	}
}

func TestAJobIsGivenOnlyToMachinesThatHaveRoomForIt(t *testing.T) {
	s := newShift(t, blind(manyJobs("night", 50)))
	small := s.hire(1)
	s.stalling[small] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
		if p.Capacity.MemoryBytes = 1; len(held) > 0 {
			t.Fatal("it was given a job that is too large for it")
		}
	}
	s.hire(2)
	s.until(t, "night")
}

func TestJobsThatFitNobodyDoNotHoldUpThoseBehindThem(t *testing.T) {
	long.Test(t)
	for _, c := range []struct {
		large, small int
		options      *pb.BatchOptions
	}{{200, 50, &pb.BatchOptions{}}, {200, 50, &pb.BatchOptions{BothAtOnce: true}}, {3000, 5, &pb.BatchOptions{}}, {3000, 0, &pb.BatchOptions{}}} {
		var specs []*pb.Spec
		for i := range c.large + c.small {
			if specs = append(specs, ledgertest.Spec(ledgertest.Lasting, uint16(i), 10)); i < c.large {
				specs[i].Files = []*pb.Mount{{Pack: &pb.Content{Sha256: make([]byte, 32), Size: 1 << 40}}}
			}
		}
		s := newShift(t, ledgertest.Stage("night", c.options, specs...))
		for range 2 {
			w := s.Worker(s.hire(1))
			s.stalling[w.Id] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) {
				p.Capacity.MemoryBytes, p.Capacity.DiskBytes = 1<<30, 1<<30
				s.work(w)
			}
		}
		s.withoutReplays()
		s.pass(4 * time.Minute)
		if b := ledger.ReadBatch(s.Store, "night"); int(b.Accepted) != c.small {
			t.Errorf("%d of the %d small jobs behind %d large ones are accepted", b.Accepted, c.small, c.large)
		} else if c.small == 0 && b.Started > 300 {
			t.Errorf("%d jobs were brought into memory for nothing", b.Started)
		}
	}
}

// Otherwise each worker would begin another of the night's runs before its grant came.
func TestASmallBatchIsNextOnEveryMachineBeforeAnyRunEnds(t *testing.T) {
	s := newShift(t, blind(manyJobs("night", 2000)))
	s.hire(8)
	s.pass(5 * time.Second)
	machines := s.Workers()[1:]
	for _, w := range machines {
		s.stalling[w.Id] = stuck
	}
	s.Do(ledgertest.Command(manyJobs("small", 50)))
	s.pass(2 * beat)
	for _, w := range machines {
		// The rest of the batch is kept for whichever workers turn out to be free.
		if next := slices.IndexFunc(w.Queue(), func(h ledger.Held) bool { return h.Job.Batch == 1 }); next != 2 {
			t.Errorf("worker %d has %d of its attempts ahead of the night's", w.Id, next)
		}
	}
}

func TestOneSmallMachineDoesNotSlowTheDrawsForJobsOfManySizes(t *testing.T) {
	var specs []*pb.Spec
	for i := range 200 {
		specs = append(specs, ledgertest.Spec(ledgertest.Lasting, uint16(i), 10))
		specs[i].Files = []*pb.Mount{{Pack: &pb.Content{Sha256: make([]byte, 32), Size: uint64(1<<20 + i)}}}
	}
	s := newShift(t, blind(ledgertest.Stage("night", nil, specs...)))
	s.stalling[s.hire(1)] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Capacity.MemoryBytes = 1 }
	s.hire(20)
	if took, ideal := s.until(t, "night"), 20*beat; took > 2*ideal {
		t.Errorf("it took %v, and %v is possible", took, ideal)
	}
}

func TestABatchThatWaitsForTrustedReplaysLeavesTheFleetToOthers(t *testing.T) {
	audited := manyJobs("audited", 200)
	audited.Batch.Options = &pb.BatchOptions{TrustedShare: 1}
	s := newShift(t, audited)
	s.withoutReplays()
	for range 4 {
		s.Do(ledgertest.Command(&ledgerpb.SetOwner{Name: s.Worker(s.hire(1)).Owner, Slots: new(uint32(1))}))
	}
	s.pass(20 * time.Second)
	s.Do(ledgertest.Command(blind(manyJobs("other", 20))))
	if took := s.until(t, "other"); took > 3*time.Second {
		t.Errorf("a second of work took %v", took)
	}
}

func TestANewLeaderWaitsForTheRollCallBeforeItDrawsALiarsPartyAgain(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	liar := ledgertest.Player{Kind: ledgertest.Lie, Step: 5}
	ada, eve := s.hire(1), s.Seat("eve", "first", liar)
	s.Seat("eve", "second", liar)
	third := s.hire(1)
	job := s.commitOn(time.Millisecond, ada, eve)
	for s.Worker(eve).Faults == 0 {
		s.work(s.Worker(ada))
		s.work(s.Worker(eve))
	}
	s.newLeader(0)
	s.stalling[third] = gone
	s.pass(time.Second / 2)
	delete(s.stalling, third)
	if s.until(t, "night"); len(job.Attempts) != 3 || job.Attempts[2].Worker != third {
		t.Error(ledgertest.Describe(job))
	}
}
