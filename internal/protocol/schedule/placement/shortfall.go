package placement

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A check is drawn among a fixed share of all the weight. If the parties that could start it hold less, the
// job waits for the others, and then the referee stands in for them (see package draw). That is safe at any
// time, so this file only weighs the wait against the trusted workers' time.

// A shortfall is what one ranking does for the jobs that it has too little weight for.
type shortfall struct {
	r *ranking
	// Draws among the parties that could start now and the referee, and among all that are online and have room.
	standIns, online draws
	// Draws that only the referee can win.
	replays draws
	// How many more of the batch's jobs may wait for a trusted worker, once that has been counted.
	places  int
	counted bool
}

func (s *Scheduler) newShortfall(r *ranking, ready draws) *shortfall {
	return &shortfall{
		r: r, online: s.newDraws(r, func(c *contender) bool { return !c.full }),
		standIns: draws{HoldDraws: &ledgerpb.HoldDraws{Ranking: ready.Ranking, StandIn: true}, ranks: ready.ranks},
		replays:  draws{HoldDraws: &ledgerpb.HoldDraws{StandIn: true}, ranks: &view.Ranking{}},
	}
}

// replacesFailing has the referee take a recall, or a job that keeps being lost, whose draw could only fall on parties that fail
// every job or keep losing this one. That would end in a replay anyway, and one staller would hold up all such jobs in turn.
func (s *Scheduler) replacesFailing(short *shortfall, q *estimate.Queue, job *estimate.Job, checked *estimate.Attempt) bool {
	if !job.Recalled && timeouts(job, func(*estimate.Attempt) bool { return true }) < lossesOfOneJob {
		return false
	}
	isSound := func(c *contender) bool {
		return !job.Bars(&c.Party.Party) && !c.Party.Failing() && timeouts(job, func(a *estimate.Attempt) bool { return a.Party == c.Name }) < lossesOfOneJob
	}
	return !job.Replayed && !slices.ContainsFunc(short.r.parties, isSound) && !s.alone(short.r, job, checked) &&
		s.CanReplay(job) && s.hasPlace(short, q) && s.requestDraw(short.replays, q, short.r, job, checked)
}

func (short *shortfall) jobsForReferee() int {
	return len(short.standIns.Jobs) + len(short.replays.Jobs)
}

// makeUpFor finds another way to check one of a job's roots, once the job has waited long enough.
func (s *Scheduler) makeUpFor(short *shortfall, starts draws, q *estimate.Queue, e estimate.Waiting, candidates []*estimate.Attempt) {
	r, job := short.r, e.Job
	grace, waited := max(estimate.AbsentAfter, s.Timing(job).Run(job)), s.Now-e.Since
	if waited <= grace || s.putsOffStandIn(q, job) {
		return
	}
	checked, onlyBusy := candidates[0], false
	for _, a := range candidates {
		if _, enough := s.rules.Shortlist(&job.Job, a.IdOrZero(), short.online.ranks); enough {
			checked, onlyBusy = a, true
		}
	}
	// If too few are online to check the root that a job has, another party's may do.
	if !onlyBusy && !job.Ended && r.checkable > 0 && s.requestDraw(starts, q, r, job, nil) {
		return
	}
	if checked != nil {
		grace = max(grace, checked.Run)
	}
	// Busy parties will come free, unless they are stallers. And a party that is alone is usually the first
	// of a fleet that is starting.
	if onlyBusy || !job.Ended && s.alone(r, job, checked) {
		grace = estimate.Scale(grace, patience.LongGrace)
	}
	switch {
	case waited <= grace:
	case job.Replayed || !s.CanReplay(job):
		s.requestDraw(short.online, q, r, job, checked)
	case s.hasPlace(short, q):
		s.requestDraw(short.standIns, q, r, job, checked)
	}
}

// alone reports whether no party that is online could check a root.
func (s *Scheduler) alone(r *ranking, job *estimate.Job, checked *estimate.Attempt) bool {
	last, _ := s.rules.Shortlist(&job.Job, checked.IdOrZero(), s.newDraws(r, func(*contender) bool { return true }).ranks)
	return last == ""
}

// hasPlace reports whether the referee may stand in for one more job. The trusted workers set the pace. The
// batch's other roots stay undrawn, so they hold back its first attempts, and are drawn as usual if the weight returns.
func (s *Scheduler) hasPlace(short *shortfall, q *estimate.Queue) bool {
	if !short.counted {
		short.counted, short.places = true, s.TrustedSlots
		for _, e := range s.Replays.Entries {
			if e.Job.Batch == q.Batch.Id && short.places > 0 && s.CanReplay(e.Job) {
				short.places--
			}
		}
	}
	return short.jobsForReferee() < short.places
}
