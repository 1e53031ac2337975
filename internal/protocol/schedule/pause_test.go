package schedule_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// All that the workers, the lab and the operator do here is logged in the middle of the scheduler's work.
func TestEveryBatchEndsThoughTheLedgerChangesInTheSchedulersPauses(t *testing.T) {
	for seed := range uint64(10) {
		r, table := rand.New(rand.NewPCG(seed, 0)), ledgertest.NewTable(func(err error) { t.Fatal(seed, err) })
		s := schedule.New(table.Ledger, schedule.DefaultTimeouts, [32]byte{})
		var news []ledger.Changes
		table.Applied = func(_ ledger.Entry, changes ledger.Changes) { news = append(news, changes) }
		var heartbeats []*ledgerpb.Heartbeat
		enrol := func(owner string) {
			id := uint32(len(heartbeats) + 1)
			table.Do(ledgertest.Command(&ledgerpb.Enrol{Owner: owner, Name: fmt.Sprint("w", id)}),
				ledgertest.Command(&ledgerpb.Tested{Worker: id, Program: []byte("toy"), Passed: true}))
			heartbeats = append(heartbeats, &ledgerpb.Heartbeat{Worker: id, Capacity: &pb.Capacity{Slots: 2}})
		}
		for _, owner := range []string{ledger.Referee, "x", "y", "z"} {
			enrol(owner)
		}
		var submitted int
		var stray []*ledgerpb.Command
		s.Pause = func() {
			live := table.Batches()
			switch event := r.IntN(100); {
			case event == 0 && len(heartbeats) < 24:
				enrol(fmt.Sprint("owner", r.IntN(100)))
			case event <= 2 && submitted < 12:
				submitted++
				table.Do(ledgertest.Command(blind(manyJobs(fmt.Sprint("batch", submitted), 1+r.IntN(16)))))
			case event == 3 && len(live) > 0 && r.IntN(2) == 0:
				table.Do(ledgertest.Command(&ledgerpb.Stop{Batch: live[r.IntN(len(live))].Id}))
			case event < 20:
				table.Do(stray...)
				stray = nil
			}
			if held := table.Workers()[r.IntN(len(heartbeats))].Held; len(held) > 0 {
				switch h := held[r.IntN(len(held))]; {
				case game.Awaited(h.Attempt):
					table.Do(table.Answer(h))
				case h.State == ledger.Granted && r.IntN(20) == 0:
					table.Do(ledgertest.Command(&ledgerpb.Close{Attempt: h.Id, Reason: ledgerpb.Close_REASON_LATE}))
				case h.State == ledger.Granted:
					table.Cast(h.Id, ledgertest.Player{Kind: ledgertest.Honest})
					table.Do(table.Run(h))
				}
			}
		}
		for turn := 0; submitted < 12 || len(table.Batches()) > 0; turn++ {
			if turn == 20_000 {
				t.Fatalf("seed %d: %d jobs stay open: %v", seed, len(table.OpenJobs()), s.Waits(table.Store))
			}
			s.Hear(1, heartbeats)
			for _, changes := range news {
				s.Notice(changes)
			}
			news = nil
			for _, job := range s.Untimed() {
				s.Timed(job, beat)
			}
			table.NowMs += beat.Milliseconds()
			if plan := s.Plan(table.Store, beat, table.NowMs); r.IntN(10) == 0 {
				stray = plan
			} else {
				table.Do(plan...)
			}
			s.Waits(table.Store)
			s.ShortOfWeight(table.Store)
			s.Activities()
		}
		for _, b := range ledger.ReadBatches(table.Store, nil) {
			if b.Stopped == "" && b.Accepted != b.Jobs {
				t.Errorf("seed %d: %v", seed, b)
			}
		}
	}
}
