package estimate

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/view"
)

// A Queue is a batch's supply of work: the jobs that have not started, which are in
// the ledger, and the open ones that lack a run.
type Queue struct {
	Batch    *view.Batch
	Lab      *Lab
	Open     map[uint32]*Job // by index
	Timings  []*Timing
	Closed   bool          // its batch is no longer live
	BornAt   time.Duration // on a clock that counts the leader's own pauses too
	OpenedAt time.Duration
	Service  time.Duration // its place in its lab's fair queueing
	charges  charges

	// The time of its latest grant, and the typical run time of that job.
	GrantedAt, Run time.Duration
	// LegsAhead is how many legs follow the latest one granted.
	LegsAhead      int
	AnyWorkerUntil time.Duration // may start its jobs, however slow
	// The grants that this leader has planned, and the slots that they take.
	Grants, GrantedSlots int

	// Its reservations that came to nothing since its latest grant, and when it may make the next.
	VainReservations int
	ReservesAt       time.Duration

	Staging staging
	Outlook outlook
	Tally   tally // at the last sweep

	HeldUntil time.Duration // the end of its one wait for its sample, once that has begun

	Next *Job // the latest that was read in order to start it. Idle workers that may not start it ask in every plan.

	// The search for jobs behind those that fit nobody.
	Passed            int // started for others to take, and still with no attempt
	Looked, PassUntil uint32
	LookAt            time.Duration

	Untried   Lane // jobs that may go to any party, since no root of theirs needs checking
	Undrawn   Lane
	AllBusyAt time.Duration      // when a deal was last put off with no slot idle
	Owed      map[string]*Owed   // by party
	Offers    map[uint32]*Worker // by the job's index
	Filed     int                // debts, in all

	// See placement/line.go.
	InFront, InUndrawn bool
	PassedOverAt       time.Duration // or zero if it has had a grant since
	Wait               Wait
	OvertakesAt        time.Duration // it looks for no runs to overtake before then

	Offered bool // it had jobs left to start when the workers last dozed off

	// Within one plan.
	Starting    uint32 // jobs that it starts
	Urgent      bool
	MayOvertake bool // see overtaking.go
	Held        bool // it starts no jobs beyond its sample
}

// Owed is the runs of one batch that a party was drawn for, and has yet to start.
type Owed struct {
	Queue  *Queue
	Listed bool          // in its party's
	Debts  []Debt        // oldest first
	AbleAt time.Duration // when the party last had a worker that could run them
}

// A Debt is one of those runs.
type Debt struct {
	*Drawn
	Job       *Job
	Ahead     bool          // it was put in front of older ones
	Overtaken time.Duration // its party's, when it was filed
}

func (s *State) NewQueue(b view.Batch) *Queue {
	return &Queue{Batch: &b, Lab: s.labOf(b.Name), OpenedAt: s.Now, GrantedAt: s.Now, Run: Lead, Open: map[uint32]*Job{}, Owed: map[string]*Owed{}, Offers: map[uint32]*Worker{}}
}

// Unfile is for a draw that is no longer among its party's debts, or no longer counts there.
func (q *Queue) Unfile(d *Drawn) {
	if d.Filed {
		d.Filed, q.Filed = false, q.Filed-1
	}
}

func (q *Queue) OwedBy(party string) int {
	if o := q.Owed[party]; o != nil {
		return len(o.Debts)
	}
	return 0
}

// Tidy forgets the runs that a party no longer owes.
func (q *Queue) Tidy(o *Owed) {
	o.Debts = slices.DeleteFunc(o.Debts, func(d Debt) bool { return !d.Owed })
}

func (q *Queue) Unstarted() int {
	if !q.Batch.Starting {
		return 0
	}
	return max(int(q.Batch.Jobs-q.Batch.Started)-int(q.Starting), 0)
}

func (q *Queue) AllStarted() bool { return q.Unstarted() == 0 }

// MayStart reports whether the batch has a job to start now.
func (q *Queue) MayStart() bool {
	b := q.Batch
	if q.Held && b.Started+q.Starting >= view.SampleJobs {
		return false
	}
	open := int(b.Started+q.Starting) - int(b.Ended+b.OpenDisputes)
	if q.Passing() {
		open -= q.Passed
	}
	if q.Run < BriefRun && open >= maxOpenBriefJobs || b.TrustedShare > 0 && open >= maxOpenReplayedJobs {
		return false
	}
	return q.Unstarted() > 0
}

// Passing reports whether a job that a worker could run is known to be among those that have not started.
func (q *Queue) Passing() bool { return q.Batch.Started+q.Starting < q.PassUntil }

// Waiting counts the batch's open jobs that lack a run.
func (q *Queue) Waiting() int { return len(q.Untried.Entries) + len(q.Undrawn.Entries) + q.Filed }

// HasFirstRuns reports whether the batch has runs to give that need no draw.
func (q *Queue) HasFirstRuns() bool { return q.MayStart() || len(q.Untried.Entries) > 0 }

func (q *Queue) HasWork() bool { return q.MayStart() || q.Waiting() > 0 }

// Backlog returns how long the whole fleet would need for the runs that a batch has yet to grant.
func (s *State) Backlog(q *Queue) time.Duration {
	work := float64(2*q.Unstarted())*float64(cmp.Or(q.Outlook.MeanRun, q.Run)) + float64(2*s.LegsToCome(q)+q.Waiting())*float64(q.Run)
	return Duration(work/float64(max(s.Places(q), 1))) + s.workBehind(q)
}

// WorkAhead returns the lead, or less as the work runs out. A job that sits in one worker's queue cannot go to another
// that is idle, and its check cannot be drawn. See journal/draining-queues.md.
func (s *State) WorkAhead(queues []*Queue) time.Duration {
	if s.Line.Many {
		return Lead
	}
	var left time.Duration
	least := leastAhead
	for _, q := range queues {
		if q.Batch.Running {
			left, least = left+s.Backlog(q), max(least, q.Run)
		} else if q.Waiting() > 0 {
			return Lead
		}
	}
	return min(max(left/2, least), Lead)
}

func (q *Queue) RunsUnderWay() int {
	return int(q.Batch.Started+q.Starting) - int(q.Batch.Ended)
}

// LegsToCome counts the later legs of the runs that have no slot now. While there are such runs, a slow machine delays nobody.
func (s *State) LegsToCome(q *Queue) int {
	if q.LegsAhead == 0 {
		return 0
	}
	return q.LegsAhead * max(0, q.RunsUnderWay()+q.Unstarted()-s.Places(q))
}

// A line is the order in which batches are served.
type line struct {
	Met     []*Queue // since it was made
	All     []*Queue // oldest first
	Live    []*Queue // those of them that may need workers
	Front   []*Queue
	Behind  []*Queue // the others that have first runs to give, in order
	Begun   []*Queue // those outside the front whose open jobs lack runs
	Undrawn []*Queue // those that may have jobs to draw
	Left    []*Queue // the front, in this plan

	MadeAt     time.Duration
	Many       bool // there are too many for the front
	ManyYoung  bool // and so many are young that none can go ahead for that
	PassedOver bool // since it was made, an idle worker has found nothing in the front
	BehindWork time.Duration
	// Jobs of all batches.
	Unended, Unstarted int
}

func (s *State) IsUrgent(q *Queue) bool { return s.passesQueues(q) || s.IsYoung(q) }

// IsYoung reports whether a batch goes ahead of its equals for being new, so that a small one need not wait behind the night.
func (s *State) IsYoung(q *Queue) bool {
	return s.IsNew(q) && (!s.Line.ManyYoung || s.passesQueues(q))
}

// IsNew reports whether a batch has yet to start a job for each slot.
func (s *State) IsNew(q *Queue) bool {
	return q.Batch.Running && int(q.Batch.Started+q.Starting) <= max(youngJobs, s.Places(q))
}

// workBehind returns how long the fleet will be busy with the line, if a batch is no more pressing than those in it.
func (s *State) workBehind(q *Queue) time.Duration {
	if l := &s.Line; len(l.Behind) > 0 && !s.IsUrgent(q) {
		return l.BehindWork
	}
	return 0
}

// staging is what a batch remembers of its waits for workers to stage.
type staging struct {
	// Until when it puts off other measures, because a worker that it needs is receiving.
	WaitsUntil time.Duration
	// From when to when it has turned unstaged workers away while no other took a job, and until when it turns none away.
	RefusedFrom, RefusedAt, OpenUntil time.Duration
	// Whether the draws can do without the parties that are still staging, and the jobs that each party has started.
	General bool
	Starts  map[string]int
	// The last worker of each party that was granted a run before it had staged.
	Pioneers map[string]*Worker
	// When staging was general and all its jobs had started, or zero.
	SettledAt time.Duration
}

// HasStaged reports whether w says that it has what a batch's jobs share, or need not have it.
func (s *State) HasStaged(w *Worker, q *Queue) bool {
	return !q.Batch.NeedsStaging || w.IsNode || slices.Contains(w.Capacity.GetStaged(), q.Batch.Id)
}

// A Wait is why a batch was held up when that was last worked out.
type Wait struct {
	Reason string
	At     time.Duration
}
