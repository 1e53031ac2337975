package schedule

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

const (
	// Legs weaken promise 2, so they are never advised for runs that fit into a night with their checks.
	shortestRunForLegs = 4 * time.Hour
	// A run of this length is lost so often, at 1% an hour, that nobody should wait for that to happen.
	runThatNeedsLegs = 12 * time.Hour
)

// WouldGainByLegs returns the hours of a run in each batch that should have been submitted with legs, by its name.
func (s *Scheduler) WouldGainByLegs() map[string]float64 {
	hours, owed := map[string]float64{}, s.TrustedHoursOwed()
	for _, q := range s.queues {
		b := q.batch
		run := milliseconds(b.Options.GetRunMs())
		for _, t := range q.timings {
			run = max(run, t.run(t.job))
		}
		behind := owed[b.Name]/float64(max(s.trustedSlots, 1)) > run.Hours()/2
		if ledger.Running(b) && !ledger.HasLegs(b.Options) && (run >= runThatNeedsLegs || run > shortestRunForLegs && behind) {
			hours[b.Name] = run.Hours()
		}
	}
	return hours
}
