package placement

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
)

// Workers that want work ask for it (feed.go). What a small or urgent batch has left after that goes looking for
// workers whose runs it may overtake (estimate/overtaking.go). It looks at only a few, so its cost does not grow with the fleet.
//
// A batch of a few short jobs ends with its slowest run. So it looks before any worker asks, and at the idle ones too.

// choosesWorkers reports whether a batch is one of those, and an idle slot would be its own.
func (s *Scheduler) choosesWorkers(q *estimate.Queue) bool {
	return q.MayOvertake && q.Batch.Jobs <= mostJobsToChoose && s.IsSmall(q) && !s.IsOutranked(q) && !s.IsAhead(q.Lab)
}

// overtake plans the runs of the batches that choose their workers, or else those of the others.
// Checks come first. Only one party can make each, and a new job can go anywhere.
func (s *Scheduler) overtake(queues []*estimate.Queue, choosing bool) {
	s.Overtaking = slices.DeleteFunc(s.Overtaking, func(a *estimate.Attempt) bool { return !a.Held || !a.Granted() })
	grants := map[*estimate.Queue]int{}
	for _, q := range queues {
		if !q.MayOvertake || s.Now < q.OvertakesAt || s.choosesWorkers(q) != choosing {
			continue
		}
		grants[q] = q.Grants
		for _, party := range slices.Sorted(maps.Keys(q.Owed)) {
			if o := q.Owed[party]; len(o.Debts) > 0 {
				s.overtakeOn(s.Party(party).Workers, o.Debts[0].Job, choosing, func(w *estimate.Worker) bool { return s.grantOwed(q, w, true) })
			}
		}
	}
	held := map[*estimate.Lab]int{}
	for _, q := range queues {
		before, looks := grants[q]
		if looks && q.HasFirstRuns() {
			if _, counted := held[q.Lab]; !counted {
				held[q.Lab] = s.overtakingSlots(q)
			}
			s.overtakeOn(s.Active, s.nextFirstRun(q), choosing, func(w *estimate.Worker) bool {
				if w.Trusted || s.way.Attempt == nil {
					return !w.Trusted && s.grantFirst(q, w)
				}
				granted := held[q.Lab] < s.mostToOvertake(q) && (s.MayBorrow(q.Lab) || q.Batch.Rank > s.way.Job.Queue.Batch.Rank) && s.grantFirst(q, w)
				if granted {
					held[q.Lab] += w.Width(q.Timings[0].Job)
				}
				return granted
			})
		}
		if looks && q.Grants == before && s.Line.Many {
			q.OvertakesAt = s.Now + estimate.Lead/2
		}
	}
}

// overtakeWithReplays plans those on trusted workers.
func (s *Scheduler) overtakeWithReplays() {
	s.overtakeWithReplay(&s.Replays, func(*estimate.Job, *estimate.Worker) bool { return true })
	s.overtakeWithReplay(&s.Hurried, func(job *estimate.Job, w *estimate.Worker) bool {
		return job.Mishap && s.GainOfReplay(job, s.IsSpare(w)) > 0 && patience.HasOtherVoice(job)
	})
}

// overtakeWithReplay does so on a trusted worker, for one job of a lane.
func (s *Scheduler) overtakeWithReplay(l *estimate.Lane, isDue func(*estimate.Job, *estimate.Worker) bool) {
	if len(s.Trusted) == 0 {
		return
	}
	job := l.Pick(s.Rand, func(e estimate.Waiting) bool {
		return e.Job.Queue.MayOvertake && isDue(e.Job, s.Trusted[len(s.Trusted)-1])
	})
	s.overtakeOn(s.Trusted, job, false, func(w *estimate.Worker) bool {
		takes := l.Has(job) && !s.rests(w) && isDue(job, w) && s.mayTake(w, l.Entries[job.Places[estimate.ForReplay].At])
		if takes {
			if l.Drop(job); l == &s.Hurried {
				s.NoteHurry(job)
			}
			s.grantReplay(job, w, true)
		}
		return takes
	})
}

// nextFirstRun returns one of a batch's jobs that need no draw, or nil.
func (s *Scheduler) nextFirstRun(q *estimate.Queue) *estimate.Job {
	if len(q.Untried.Entries) > 0 {
		return q.Untried.Entries[0].Job
	}
	return s.next(q)
}

// overtakeOn offers runs like a job's to a few of some workers that have no room, or are idle, the one that would finish first at the front. The job may be nil.
func (s *Scheduler) overtakeOn(workers []*estimate.Worker, job *estimate.Job, idleToo bool, grant func(*estimate.Worker) bool) {
	if job == nil || len(workers) == 0 {
		return
	}
	type place struct {
		w      *estimate.Worker
		way    estimate.Way
		finish time.Duration
	}
	var places []place
	from := s.Rand.IntN(len(workers))
	for i := range min(len(workers), estimate.MaxSearch) {
		w := workers[(from+i)%len(workers)]
		if s.Looks++; !s.Working(w) || w.GetsOneRun() || !w.WithinBudget() || w.GrantedAt == s.Now || w.OvertakenIn == s.Plans {
			continue
		}
		if way, ok := s.WayFor(w, job); ok {
			run := s.prospect(w, job)
			places = append(places, place{w, way, way.Wait + run + run/runPerOvertaking})
		} else if idleToo && !s.yields(w) {
			free := min((w.Slots-w.Queued)/w.Width(job), mostJobsToChoose)
			places = append(places, slices.Repeat([]place{{w: w, finish: s.prospect(w, job)}}, max(free, 0))...)
		}
	}
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(a.finish, b.finish) })
	for _, p := range places {
		if s.way = p.way; !s.Full() && p.w.WithinBudget() {
			grant(p.w)
		}
	}
	s.way = estimate.Way{}
}

// overtakingSlots counts those that the first runs of a batch's lab have taken from others.
func (s *Scheduler) overtakingSlots(q *estimate.Queue) (slots int) {
	for _, a := range s.Overtaking {
		if a.Job.Queue.Lab == q.Lab && a == a.Job.Attempts[0] {
			slots += a.Worker.Width(a.Job)
		}
	}
	return slots
}

// mostToOvertake returns how many that may be, if one more is taken from the run that is to make way.
func (s *Scheduler) mostToOvertake(q *estimate.Queue) int {
	share, other := 0.5, s.way.Job.Queue
	if q.Outranks(other) {
		share = 1
	} else if other.Lab != q.Lab {
		share = q.Lab.Weight / max(s.Labs.Weight, q.Lab.Weight)
	}
	if t := q.Timings[0]; !t.KnowsLength() && t.Job.RunMs == 0 && q.Batch.Ended == 0 { // its jobs may be far longer than the trial
		share /= 4
	}
	return max(1, int(share*float64(s.Slots)))
}
