package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// A very large fleet makes each plan slow and full, and the leader's clock then runs at a fraction of the true one.
// Draws that waited for that clock, or for room in a plan, would leave most plans with nothing to grant.
func TestEveryPlanOfASlowLeaderRefillsAVeryLargeFleet(t *testing.T) {
	long.Test(t)
	t.Parallel()
	const fullPlans, slots, run = 8, 64, 4 * time.Minute
	const jobs = fullPlans * patience.MaxCommands
	f := newFleet(jobs/slots, slots, 8, run, 4*time.Second)
	f.submit(1, jobs)
	if f.pass((fullPlans + 3) * f.tick); len(f.running) != jobs {
		t.Fatalf("%d of %d slots are filled", len(f.running), jobs)
	}
	for attempt := range f.running {
		f.running[attempt] = span{f.now() - run, f.now()}
	}
	// Draws fall unevenly, so the last checks wait for their parties.
	if f.pass((fullPlans + 2) * f.tick); f.Horizon()-1-jobs < jobs*3/4 {
		t.Errorf("all runs ended at once, and %d plans later only %d of %d checks have been granted", fullPlans+2, f.Horizon()-1-jobs, jobs)
	}
}
