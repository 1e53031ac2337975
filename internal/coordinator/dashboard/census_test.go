package dashboard

import (
	"fmt"
	"slices"
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func fleetOf(workers uint32) (all []*pb.WorkerStatus) {
	for id := uint32(1); id <= workers; id++ {
		all = append(all, &pb.WorkerStatus{Worker: &pb.Worker{Id: id, Name: fmt.Sprint("w", id), Owner: fmt.Sprint("o", id%7), Vouched: uint64(id * 7919 % 1000)}})
	}
	return all
}

func TestMachinesThatLieDriftCrawlOrStallComeFirst(t *testing.T) {
	fleet := fleetOf(50)
	fleet[39].Worker.Drifts = 1
	c := newCensus(fleet, map[string]trouble{
		"mon": {slow: []*pb.SlowMachine{{Id: 30, TimesAsLong: 6}}, failing: []*pb.FailingMachine{{Id: 20, LostRuns: 2}, {Id: 21, LostRuns: 3}, {Id: 99, LostRuns: 9}}},
		"tue": {slow: []*pb.SlowMachine{{Id: 30, TimesAsLong: 2}}, failing: []*pb.FailingMachine{{Id: 20, LostRuns: 2}, {Id: 50, RefutedRuns: 1}}},
	}, basis{})
	for by, want := range map[string][]uint32{"": {50, 40, 30, 20, 21}, "lost": {20, 21, 50}, "slow": {30, 50}} {
		if got := c.workers.by(by)[:len(want)]; !slices.EqualFunc(got, want, func(w *tally, id uint32) bool { return w.id == id }) {
			t.Errorf("by %q, the first is %+v, want %v", by, got[0], want)
		}
	}
	if owner := c.owners.by("slow")[0]; owner.Name != "o2" || owner.TimesAsLong != 6 || c.total.Lost != 7 || c.workers.by("")[5].troubled() {
		t.Errorf("the slowest owner is %+v, of %+v", owner, c.total)
	}
}

func BenchmarkCensusOf100000Workers(b *testing.B) {
	fleet := fleetOf(100_000)
	b.Run("take", func(b *testing.B) {
		for b.Loop() {
			newCensus(fleet, nil, basis{})
		}
	})
	rows := newCensus(fleet, nil, basis{}).workers.by("")
	b.Run("sort", func(b *testing.B) {
		for b.Loop() {
			(&listing{sorted: map[string][]*tally{"": rows}}).by("vouched")
		}
	})
}
