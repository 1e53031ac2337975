package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAWaitingBatchIsToldWhatHoldsItUp(t *testing.T) {
	type online struct {
		owner    string
		capacity *pb.Capacity
	}
	pair := []online{{owner: "ada"}, {owner: "bob"}}
	for _, c := range []struct {
		want    string
		fleet   []online
		program string // if not the one that workers are admitted for
		bundle  *pb.Bundle
		options *pb.BatchOptions
		rival   *pb.BatchOptions // of a large batch beside it
		run     bool             // workers finish what they are given
	}{
		{want: "", fleet: pair},
		{want: "", fleet: pair, rival: &pb.BatchOptions{}},
		{want: "no worker is online"},
		{want: "only one party is online", fleet: []online{{owner: "ada"}, {owner: "ada"}}},
		{want: "only one party is online", fleet: []online{{owner: "ada"}}, run: true},
		{want: "only one party has a worker that may run it", fleet: []online{{owner: "ada"}, {"bob", &pb.Capacity{Draining: true}}}},
		{want: "every worker that is online is draining or kept from work", fleet: []online{{"ada", &pb.Capacity{Draining: true}}}},
		{want: "no worker may run a build of its program, which is for plan9/arm", fleet: pair, bundle: &pb.Bundle{Platforms: []string{"plan9/arm"}}},
		{want: "no worker with room for it has passed the admission test for its program", fleet: pair, program: "other"},
		{want: "no worker has room for a job that needs 4.0 kB of memory and 6.7 kB of disk", fleet: []online{{"ada", &pb.Capacity{MemoryBytes: 999}}}},
		{want: "no worker has room for a job that needs 4.0 kB of memory and 6.7 kB of disk", fleet: []online{{"ada", &pb.Capacity{MemoryBytes: 999}}}, program: "other"},
		{want: "it is behind rival, which has a higher priority", fleet: pair, rival: &pb.BatchOptions{Priority: 1}},
		{want: "3 jobs are waiting for a trusted replay", fleet: pair, options: &pb.BatchOptions{TrustedShare: 1}, run: true},
	} {
		table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
		d := schedule.New(table.Ledger, timeouts, [32]byte{})
		table.Applied = func(_ ledger.Entry, changes ledger.Changes) { d.Notice(changes) }
		submit := func(name string, jobs int, options *pb.BatchOptions) {
			var specs []*pb.Spec
			for i := range jobs {
				spec := ledgertest.Spec(ledgertest.Lasting, uint16(i), 4)
				spec.Bundle = c.bundle
				if !c.run {
					spec.StateBytes = 1000
				}
				if c.program != "" {
					spec.Program = []byte(c.program)
				}
				specs = append(specs, spec)
			}
			table.Do(ledgertest.Command(ledgertest.Stage(name, options, specs...)))
		}
		submit("night", 3, c.options)
		if c.rival != nil {
			submit("rival", 100, c.rival)
		}
		var heartbeats []*ledgerpb.Heartbeat
		for i, m := range c.fleet {
			id := table.Seat(m.owner, string(rune('a'+i)), ledgertest.Player{Kind: ledgertest.Honest})
			heartbeats = append(heartbeats, &ledgerpb.Heartbeat{Worker: id, Capacity: m.capacity})
		}
		if waits := d.Waits(table.Store); len(waits) > 0 {
			t.Errorf("a leader that has heard from nobody yet says %v", waits)
		}
		for range 2 * time.Second / schedule.MaxTick {
			d.Hear(1, heartbeats)
			table.Do(d.Plan(table.Store, schedule.MaxTick, table.NowMs)...)
			for _, w := range table.Workers() {
				if queue := w.Queue(); c.run && len(queue) > 0 {
					table.Do(table.Run(queue[0]))
				}
			}
		}
		if got := d.Waits(table.Store)["night"]; got != c.want {
			t.Errorf("got %q, want %q", got, c.want)
		}
	}
}

func TestANewLeaderDoesNotSayWhoIsOnlineUntilTheNodesHaveToldIt(t *testing.T) {
	s := newShift(t, manyJobs("night", 1))
	if s.pass(beat); s.scheduler.KnowsWhoIsOnline(2) || !s.scheduler.KnowsWhoIsOnline(1) {
		t.Error("it has heard from one node")
	}
	if s.pass(time.Second); !s.scheduler.KnowsWhoIsOnline(2) {
		t.Error("it still waits for a node that is down")
	}
}
