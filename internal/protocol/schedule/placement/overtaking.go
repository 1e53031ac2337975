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

// overtake plans those runs.
func (s *Scheduler) overtake(queues []*estimate.Queue) {
	s.Overtaking = slices.DeleteFunc(s.Overtaking, func(a *estimate.Attempt) bool { return !a.Held || !a.Granted() })
	held := map[*estimate.Lab]int{}
	for _, q := range queues {
		if !q.MayOvertake || s.Now < q.OvertakesAt {
			continue
		}
		grants := q.Grants
		for _, party := range slices.Sorted(maps.Keys(q.Owed)) {
			if o := q.Owed[party]; len(o.Debts) > 0 {
				s.overtakeOn(s.Party(party).Workers, o.Debts[0].Job, func(w *estimate.Worker) bool { return s.grantOwed(q, w, true) })
			}
		}
		if q.HasFirstRuns() {
			if _, counted := held[q.Lab]; !counted {
				held[q.Lab] = s.overtakingSlots(q)
			}
			s.overtakeOn(s.Active, s.nextFirstRun(q), func(w *estimate.Worker) bool {
				granted := !w.Trusted && held[q.Lab] < s.mostToOvertake(q) && (s.MayBorrow(q.Lab) || q.Batch.Rank > s.way.Job.Queue.Batch.Rank) && s.grantFirst(q, w)
				if granted {
					held[q.Lab] += w.Width(q.Timings[0].Job)
				}
				return granted
			})
		}
		if q.Grants == grants && s.Line.Many {
			q.OvertakesAt = s.Now + estimate.Lead/2
		}
	}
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
	s.overtakeOn(s.Trusted, job, func(w *estimate.Worker) bool {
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

// overtakeOn offers runs like a job's to a few of some workers that have no room, the one that would finish first at the front. The job may be nil.
func (s *Scheduler) overtakeOn(workers []*estimate.Worker, job *estimate.Job, grant func(*estimate.Worker) bool) {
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
			places = append(places, place{w, way, way.Wait + s.prospect(w, job)})
		}
	}
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(a.finish, b.finish) })
	for _, p := range places {
		if s.way = p.way; !s.Full() {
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
