// Package placement decides who runs what: it grants the runs that need no draw and those that a party
// owes (feed.go), and ranks the parties for the draws (ranking.go, draws.go). plan.go has the order of one plan.
package placement

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// A Scheduler is not safe for concurrent use.
type Scheduler struct {
	span estimate.Debt // the one that is being granted
	patience.Supervisor

	lived     time.Duration // since this leader took over, with its own pauses
	step      time.Duration // by which this plan has advanced its clock
	overdue   time.Duration // by which plans have lately been over MaxTick apart
	unhurried time.Duration // a delay that matters to no batch
	held      int           // attempts that workers held, at the last sweep
	// When it last had suspicion fade, and looked for a backlog of recalls, and for recalls that were given up.
	fadedAt, recalledAt, reviewedAt time.Duration
	// When someone was last found waiting for the log, and the time between commits that they can afford.
	rushedAt, rushInterval time.Duration

	reviewed []*estimate.Worker // since the last plan, and perhaps hungry
	hungry   []*estimate.Worker // those that may want another attempt
	refused  map[peers]int      // the workers for which this plan has found nothing
	visits   int                // to workers, by the rankings of this part of the plan
	rules    *view.Rules        // while draws are being requested

	// See kin.go.
	kin, earlierKin map[likeness]*kin
	kinOfTiming     map[*estimate.Timing]*kin

	// See offers.go.
	offerees     []*estimate.Worker
	offeredAt    time.Duration
	sparesOffers bool // within one search for a grant

	way estimate.Way // the run that the next grant overtakes, if any

	// See room.go.
	Reserved   []*estimate.Worker
	reservedAt time.Duration

	// These are kept only to be used again.
	sample                []*estimate.Worker
	sampleEnds, freeSlots slots
	warmth                int // see warm.go
}

// New returns one that has placed nothing yet.
func New(supervisor patience.Supervisor) *Scheduler {
	return &Scheduler{
		Supervisor: supervisor, rushInterval: estimate.ShortCommitInterval,
		refused: map[peers]int{}, kin: map[likeness]*kin{}, kinOfTiming: map[*estimate.Timing]*kin{},
	}
}
