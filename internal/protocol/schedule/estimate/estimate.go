// Package estimate is what the leader knows and guesses of the fleet and its work. It decides nothing.
//
// It has the latest view of each job, worker, owner and party (update.go), and what workers have said (hear.go). From those it
// works out how long runs take (timing.go, length.go), what the fleet is doing (totals.go), what each owner may hold
// (budget.go), and when each batch should end (outlook.go). Packages patience and placement act on that.
package estimate

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// A State is all of that. It is not safe for concurrent use.
type State struct {
	Ledger       view.Ledger
	Timeouts     Timeouts
	Plans, Looks int    // that have been made, and at workers, jobs and batches
	firstGrant   uint64 // attempts below this were granted by an earlier leader

	Epoch   time.Duration // the cluster's clock when this leader took over
	Now     time.Duration // since then, less this leader's own pauses
	SweptAt time.Duration
	UpsetAt time.Duration // when a node was last found to have gone

	Workers    []*Worker // by id, from 1
	Owners     map[string]*Owner
	Parties    map[string]*Party
	AllParties []*Party                 // in the order met
	Roll       []*Party                 // those that the ledger has, by name
	NodeHeard  map[uint32]time.Duration // when each node last relayed

	Jobs     map[view.Key]*Job // that are open
	Queues   map[uint32]*Queue // by batch
	Unstaged map[uint32]int64  // when each half-made submission was last added to
	Line     line
	Labs     shares
	Replays  Lane          // jobs that wait for a trusted worker
	Ahead    time.Duration // the work to keep queued for each slot, in this plan
	queued   int           // attempts granted and not committed
	// Overtaking has the attempts for which others are set aside, and some that have ended.
	Overtaking []*Attempt

	// What has changed since the last plan.
	StaleJobs    []*Job
	StaleWorkers []*Worker
	Stirred      []*Party

	// From the last sweep.
	Active          []*Worker // online, or holding attempts
	Receivers       []*Worker // those that are fetching blobs
	Trusted         []*Worker // that are working
	TrustedSlots    int
	Slots           int           // of untrusted workers, as far as their owners' budgets allow
	MachinesBySlots map[int]int   // the untrusted ones that have several
	UsualSlots      int           // of one worker
	Weight          int           // of all parties
	WithHeirs       int           // the part of that which is online and interchangeable
	HasVolunteers   bool          // that compete for their party's runs
	TypicalRun      time.Duration // the mean of the attempts that are running
	MeanRun         time.Duration // that, and at least the lead
	LongestUnderWay time.Duration // see [State.Length]
	UsualRisk       float64       // the mean over the fleet, by weight
	Lag             time.Duration // how long the fleet usually takes to answer
	crowded         time.Duration // see [State.NoteCrowding]

	guesses map[pastime]float64 // the referee's latest pace
	untimed []*Timing
}

// New returns a state that knows nothing until its first update. clockMs is the cluster's clock, and firstGrant the id of the next attempt.
func New(l view.Ledger, clockMs int64, firstGrant uint64, timeouts Timeouts) State {
	return State{
		Ledger: l, Timeouts: timeouts, firstGrant: firstGrant, Epoch: Milliseconds(clockMs), SweptAt: -time.Hour,
		Owners: map[string]*Owner{}, Parties: map[string]*Party{}, NodeHeard: map[uint32]time.Duration{},
		Jobs: map[view.Key]*Job{}, Queues: map[uint32]*Queue{}, Unstaged: map[uint32]int64{}, Replays: Lane{Kind: ForReplay},
		Labs: shares{byName: map[labs.Lab]*Lab{}}, Ahead: Lead, TypicalRun: Lead, MeanRun: Lead, guesses: map[pastime]float64{},
	}
}
