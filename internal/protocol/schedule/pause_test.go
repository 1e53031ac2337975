package schedule_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// All that the workers, the lab and the operator do here is logged in the middle of the scheduler's work.
func TestEveryBatchEndsThoughTheLedgerChangesInTheSchedulersPauses(t *testing.T) {
	playInPauses(t, 10, func(*rand.Rand, *ledgertest.Table, *ledgerpb.Stage) {})
}

// A worker that is trusted leaves its party, and the referee has no record as one.
func TestEveryBatchEndsThoughWorkersChangeTheirPartyInTheSchedulersPauses(t *testing.T) {
	long.Test(t)
	playInPauses(t, 100, func(r *rand.Rand, table *ledgertest.Table, submitted *ledgerpb.Stage) {
		w := table.Workers()[r.IntN(len(table.Workers()))]
		switch event := r.IntN(12); {
		case submitted != nil && event < 6: // so that it is staged
			for _, job := range submitted.Jobs {
				job.Spec.Files = []*pb.Mount{{Name: "forcing", From: ".", Pack: &pb.Content{Sha256: make([]byte, 32), Size: 8 << 20}}}
			}
		case w.Id <= 4: // these can always do the work
		case event < 4:
			action := []pb.Action{pb.Action_ACTION_TRUST, pb.Action_ACTION_UNTRUST, pb.Action_ACTION_DRAIN, pb.Action_ACTION_REINSTATE}[event]
			table.Do(ledgertest.Command(&ledgerpb.TakeAction{Worker: w.Id, Action: action, Key: w.Key}))
		case event == 4:
			table.Do(ledgertest.Command(&ledgerpb.SetOwner{Name: w.Owner, Party: new(fmt.Sprint("party", r.IntN(8)))}))
		}
	})
}

// playInPauses calls meddle in every pause, and with each batch just before it is submitted.
func playInPauses(t *testing.T, seeds uint64, meddle func(*rand.Rand, *ledgertest.Table, *ledgerpb.Stage)) {
	for seed := range seeds {
		r, table := rand.New(rand.NewPCG(seed, 0)), ledgertest.NewTable(func(err error) { t.Fatal(seed, err) })
		s := schedule.New(table.Ledger, schedule.DefaultTimeouts, [32]byte{})
		var news []ledger.Changes
		table.Applied = func(_ ledger.Entry, changes ledger.Changes) { news = append(news, changes) }
		var heartbeats []*ledgerpb.Heartbeat
		enrol := func(owner string) {
			id := uint32(len(heartbeats) + 1)
			table.Do(ledgertest.Command(&ledgerpb.Enrol{Owner: owner, Name: fmt.Sprint("w", id)}),
				ledgertest.Command(&ledgerpb.Tested{Worker: id, Program: []byte("toy"), Passed: true}))
			heartbeats = append(heartbeats, &ledgerpb.Heartbeat{Worker: id, Capacity: &pb.Capacity{Slots: 2, Staged: []uint32{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12}}})
		}
		for _, owner := range []string{game.Referee, "x", "y", "z"} {
			enrol(owner)
		}
		var submitted int
		var stray []*ledgerpb.Command
		pause := func() {
			meddle(r, table, nil)
			live := table.Batches()
			switch event := r.IntN(100); {
			case event == 0 && len(heartbeats) < 24:
				enrol(fmt.Sprint("owner", r.IntN(100)))
			case event <= 2 && submitted < 12:
				submitted++
				stage := blind(manyJobs(fmt.Sprint("batch", submitted), 1+r.IntN(16)))
				meddle(r, table, stage)
				table.Do(ledgertest.Command(stage))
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
		s.Hold = func(f func(ledger.Reader, func())) {
			pause()
			f(table.Store, pause)
			pause()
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
			pause()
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
