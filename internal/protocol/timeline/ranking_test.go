package timeline

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARankingKeepsTheFirstInBoundedRoom(t *testing.T) {
	var kept, all ranking
	random := rand.New(rand.NewPCG(1, 2))
	for index := range uint32(10 * RankedJobs) {
		amount := random.Int64N(3000)
		if kept, all = kept.with(index, amount), append(all, ranked{index, amount}); len(kept) > 2*RankedJobs {
			t.Fatal(len(kept))
		}
	}
	slices.SortStableFunc(all, func(a, b ranked) int { return cmp.Compare(b.amount, a.amount) })
	if !slices.Equal(kept.first(RankedJobs), all[:RankedJobs]) {
		t.Error("it has others than the first")
	}
}

func TestJobsAreSortedAlikeHoweverOftenTheyWereRead(t *testing.T) {
	n, watched := newNight(t, 5), new(Jobs)
	sorted := func(jobs *Jobs, order pb.JobOrder) []uint32 {
		return jobs.Sorted(n.Store, ledger.ReadBatchByID(n.Store, 1), order, n.NowMs)
	}
	n.usual(0)
	n.run(1, n.a, 1) // it stays open
	for job, seconds := range []float64{9, 4} {
		n.run(uint32(job+2), n.a, seconds)
		sorted(watched, pb.JobOrder_JOB_ORDER_TIME)
		n.run(uint32(job+2), n.b, 1)
		n.answer(0)
	}
	for order, want := range map[pb.JobOrder][]uint32{
		pb.JobOrder_JOB_ORDER_TIME: {1, 2, 3, 0}, pb.JobOrder_JOB_ORDER_END: {3, 2, 0}, pb.JobOrder_JOB_ORDER_ATTEMPTS: {0, 2, 3, 1},
	} {
		for _, jobs := range []*Jobs{watched, new(Jobs)} {
			if got := sorted(jobs, order); !slices.Equal(got, want) {
				t.Errorf("%v: %v, want %v", order, got, want)
			}
		}
	}
}

func TestAllFailingMachinesAreListed(t *testing.T) {
	const liars = namedMachines + 2
	n := newNight(t, liars)
	for job := range uint32(liars) {
		name := string(rune('k' + job))
		n.run(job, n.a, 1)
		n.run(job, n.Seat(name, name, ledgertest.Player{Kind: ledgertest.Lie, Step: 7}), 1)
		n.answer(0)
	}
	if _, failing := new(Jobs).Machines(n.Store, ledger.ReadBatchByID(n.Store, 1), n.NowMs); len(failing) != liars {
		t.Error(failing)
	}
}

func BenchmarkRankingAMillionJobs(b *testing.B) {
	for b.Loop() {
		var r ranking
		for index := range uint32(1e6) {
			r = r.with(index, int64(index+index*7919%5000))
		}
	}
}

func TestAMachineIsNotSlowBecauseAFewOfItsPartnersAreFast(t *testing.T) {
	n := newNight(t, 10)
	for job := range uint32(10) {
		n.run(job, n.a, 10)
		if job < 4 {
			n.run(job, n.c, 1)
		} else {
			n.run(job, n.b, 10)
		}
		n.answer(0)
	}
	if slow := n.timeline(new(Jobs)).SlowMachines; len(slow) > 0 {
		t.Error(slow)
	}
}
