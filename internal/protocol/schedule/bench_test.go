package schedule_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A plan holds the ledger's lock from one pause to the next. Each
// iteration is one beat of a fleet whose runs take 100 beats. Use -benchtime 300x.
func BenchmarkPlanningForManyBatches(b *testing.B) {
	const workers, owners, beatsPerRun = 30_000, 1000, 100
	for _, c := range []struct{ batches, jobs int }{{1, 2 * workers}, {100, 2 * workers}, {1, workers / 10}} {
		batches := c.batches
		b.Run(fmt.Sprint(batches, " of ", c.jobs/batches), func(b *testing.B) {
			table := ledgertest.NewTable(func(err error) { b.Fatal(err) })
			s := schedule.New(table.Ledger, schedule.DefaultTimeouts, [32]byte{})
			table.Applied = func(_ ledger.Entry, changes ledger.Changes) { s.Notice(changes) }
			for i := range batches {
				table.Do(ledgertest.Command(blind(manyJobs(fmt.Sprint("batch", i), c.jobs/batches))))
			}
			heartbeats := enrolFleet(table, workers, owners)
			var all, longest, longestHold time.Duration
			var pausedAt time.Time
			endHold := func() { longestHold, pausedAt = max(longestHold, time.Since(pausedAt)), time.Now() }
			for turn := 0; b.Loop(); turn++ {
				var reports []*ledgerpb.Command
				for i, w := range table.Workers() {
					if queue := w.Queue(); i%beatsPerRun == turn%beatsPerRun && len(queue) > 0 {
						table.Cast(queue[0].Id, ledgertest.Player{Kind: ledgertest.Honest})
						reports = append(reports, table.Run(queue[0]))
						reports[len(reports)-1].GetCommit().RunUs = uint64(beatsPerRun * beat.Microseconds())
					}
					for _, h := range w.Held {
						if game.Awaited(h.Attempt) {
							reports = append(reports, table.Answer(h))
						}
					}
				}
				table.NowMs += beat.Milliseconds()
				table.Do(reports...)
				const beatsPerHeartbeat = 10
				s.Hear(1, heartbeats[turn%beatsPerHeartbeat*workers/beatsPerHeartbeat:][:workers/beatsPerHeartbeat])
				for _, job := range s.Untimed() {
					s.Timed(job, beatsPerRun*beat)
				}
				began := time.Now()
				pausedAt, s.Pause = began, endHold
				plan := s.Plan(table.Store, beat, table.NowMs)
				endHold()
				s.Pause = nil
				all, longest = all+time.Since(began), max(longest, time.Since(began))
				table.Do(plan...)
			}
			var accepted uint32
			for _, batch := range ledger.ReadBatches(table.Store, nil) {
				accepted += batch.Accepted
			}
			b.ReportMetric(all.Seconds()*1000/float64(b.N), "ms/plan")
			b.ReportMetric(longest.Seconds()*1000, "ms/longest-plan")
			b.ReportMetric(longestHold.Seconds()*1000, "ms/longest-hold")
			b.ReportMetric(float64(accepted), "accepted")
		})
	}
}
