package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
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
	// How many more of the batch's jobs may wait for a trusted worker, once that has been counted.
	places  int
	counted bool
}

func (s *Scheduler) newShortfall(r *ranking, ready draws) *shortfall {
	return &shortfall{
		r: r, online: s.newDraws(r, func(c *contender) bool { return !c.full }),
		standIns: draws{HoldDraws: &ledgerpb.HoldDraws{Ranking: ready.Ranking, StandIn: true}, ranks: ready.ranks},
	}
}

// makeUpFor finds another way to check one of a job's roots, once the job has waited long enough.
func (s *Scheduler) makeUpFor(short *shortfall, starts draws, q *queue, e waiting, candidates []*ledgerpb.Attempt) {
	r, job := short.r, e.job
	grace, waited := max(absentAfter, s.timing(job).run(job)), s.now-e.since
	if waited <= grace || s.putsOffStandIn(q, job) {
		return
	}
	checked, onlyBusy := candidates[0], false
	for _, a := range candidates {
		if _, enough := s.ledger.Shortlist(job, a, short.online.ranks); enough {
			checked, onlyBusy = a, true
		}
	}
	// If too few are online to check the root that a job has, another party's may do.
	if !onlyBusy && job.Result == nil && r.checkable > 0 && s.requestDraw(starts, q, r, job, nil) {
		return
	}
	// Busy parties will come free, unless they are stallers. And a party that is alone is usually the first
	// of a fleet that is starting.
	if grace = max(grace, time.Duration(checked.GetRunUs())*time.Microsecond); onlyBusy || job.Result == nil && s.alone(r, job, checked) {
		grace = scale(grace, longGrace)
	}
	switch {
	case waited <= grace:
	case !ledger.MayStandIn(job, checked) || !s.canReplay(job):
		s.requestDraw(short.online, q, r, job, checked)
	case s.hasPlace(short, q):
		s.requestDraw(short.standIns, q, r, job, checked)
	}
}

// alone reports whether no party that is online could check a root.
func (s *Scheduler) alone(r *ranking, job *ledgerpb.Job, checked *ledgerpb.Attempt) bool {
	list, _ := s.ledger.Shortlist(job, checked, s.newDraws(r, func(*contender) bool { return true }).ranks)
	return list.Last() == draw.StandIn
}

// hasPlace reports whether the referee may stand in for one more job. The trusted workers set the pace. The
// batch's other roots stay undrawn, so they hold back its first attempts, and are drawn as usual if the weight returns.
func (s *Scheduler) hasPlace(short *shortfall, q *queue) bool {
	if !short.counted {
		short.counted, short.places = true, s.trustedSlots
		for _, e := range s.replays.entries {
			if e.job.Batch == q.batch.Id && short.places > 0 && s.canReplay(e.job) {
				short.places--
			}
		}
	}
	return len(short.standIns.Jobs) < short.places
}

// canReplay reports whether a trusted worker that is online could run a job.
func (s *Scheduler) canReplay(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(s.trusted, func(w *worker) bool { return w.Trusted && s.working(w) && s.canRun(w, job) })
}
