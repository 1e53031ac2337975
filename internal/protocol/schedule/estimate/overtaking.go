package estimate

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
)

// A batch need not wait for long runs to end, if it has a higher priority or is small beside them. One of its attempts then names
// a run of the same worker, which is set aside until that attempt has ended. No work is lost, so no rule of the game is involved.
// This file says which runs may be overtaken, and placement/overtaking.go chooses among them. See journal/overtaking.md.

// Length returns how long a run is, for that purpose. It believes nothing that the run's own worker says.
func (s *State) Length(a *Attempt) time.Duration {
	if !a.Started {
		return s.UsualRun(a.Job)
	}
	return max(s.UsualRun(a.Job), s.Now-a.StartedAt)
}

// span returns how long a batch would take if it had the fleet to itself.
func (s *State) span(q *Queue) time.Duration {
	t := q.Timings[0]
	run := s.UsualRun(t.Job)
	return max(run, Scale(run, 2*float64(q.Batch.Jobs)*Cores(t.Job)/float64(max(s.Slots, 1))))
}

// CouldOvertake reports whether it is worth looking for runs that a batch may overtake.
func (s *State) CouldOvertake(q *Queue) bool {
	if len(s.Queues) < 2 || !q.Batch.Running || s.LongestUnderWay < LongRun {
		return false
	}
	if len(q.Timings) == 0 { // otherwise it is timed only once a worker has a place for it
		job := s.Unstarted(q, min(q.Batch.Started, q.Batch.Jobs-1))
		if job == nil {
			return false
		}
		s.Timing(job)
	}
	t := q.Timings[0]
	return (t.Known() || t.Guessed() || t.Job.RunMs > 0) && (s.OutranksSome(q) || s.IsSmall(q))
}

// IsSmall reports whether a batch that has a timing is so beside any run.
func (s *State) IsSmall(q *Queue) bool { return s.span(q)*lengthPerSpan <= s.LongestUnderWay }

// A Way is a run that another could overtake.
type Way struct {
	*Attempt
	// Wait is for those that overtake it already, and for it to be saved if its memory is needed.
	Wait  time.Duration
	Saves bool
}

// WayFor returns the run on w that had best make way for a job. It reports false if none may, or none has to.
func (s *State) WayFor(w *Worker, job *Job) (best Way, found bool) {
	q, run := job.Queue, w.RunOn(s.Timing(job), job)
	if !q.MayOvertake || w.OvertakenIn == s.Plans && X("noaware") == 0 { // its queue does not show that yet
		return best, false
	}
	var least time.Duration
	for _, a := range w.Queue {
		if !a.Started || a.WasLate || a.Stopping || !s.mayBeOvertaken(a, job) || s.TimeLeft(w, a) < run/runPerWorthWaiting {
			continue
		}
		way := Way{Attempt: a, Wait: s.timeOfOvertakers(w, a)}
		// It loses at most its own length in all, unless the last run to overtake it takes longer than was thought.
		// Only its worker can tell a new leader what it has lost so far.
		lost := max(s.Overtaken(a), microseconds(a.lostUs)) + way.Wait + run
		if lost > s.Length(a) || way.Wait > Lead/2 || !s.findRoom(w, job, &way) || !way.Saves && w.Queued < w.Slots || !w.Lasts(way.Wait+run+s.TimeLeft(w, a)) {
			continue
		}
		if cost := way.Wait + lost/runPerWorthWaiting; !found || cost < least {
			best, least, found = way, cost, true
		}
	}
	return best, found
}

// mayBeOvertaken is the part of that which rests on nothing that the run's worker says.
func (s *State) mayBeOvertaken(a *Attempt, job *Job) bool {
	q, other, length := job.Queue, a.Job.Queue, s.Length(a)
	return a.Overtakes == 0 && other != q && !other.Outranks(q) && a.Worker.Width(job) <= a.Worker.Width(a.Job) && length >= LongRun &&
		(q.Outranks(other) || s.span(q)*lengthPerSpan <= length) && s.Overtaken(a)+Scale(s.UsualRun(job), AboutAsFast) <= length
}

func (s *State) timeOfOvertakers(w *Worker, a *Attempt) (left time.Duration) {
	for i := 0; a.isOvertaken && i < len(w.Queue); i++ {
		if w.Queue[i].Overtakes == a.Id {
			left += s.TimeLeft(w, w.Queue[i])
		}
	}
	return left
}

// findRoom reports whether a job has the memory beside a run, or else in its place, with that run saved on the disk.
func (s *State) findRoom(w *Worker, job *Job, way *Way) bool {
	if !resources.Limited(w.Capacity) {
		return true
	}
	used := w.Used.Plus(resources.ToRun(job.Spec, w.Capacity))
	if way.Saves = !used.Within(w.Capacity); way.Saves && !way.SetAside {
		way.Wait += TimeToMove(way.Memory().RunBytes, savingBytesPerSecond)
	}
	return way.Freeing(used).Within(w.Capacity)
}

// Freeing returns what a worker uses once the run has made way. The way may be empty.
func (way Way) Freeing(used resources.Usage) resources.Usage {
	if way.Saves {
		bytes := min(used.RunBytes, way.Memory().RunBytes)
		used.RunBytes, used.DiskBytes = used.RunBytes-bytes, used.DiskBytes+bytes
	}
	return used
}

// IsStuck reports whether an attempt waits behind runs that it might overtake, and names none that is still there.
func (a *Attempt) IsStuck() bool {
	w := a.Worker
	if a.Started || !a.Job.Queue.MayOvertake || w.Queued <= w.Slots || w.longestRun < LongRun {
		return false
	}
	other := w.Attempt(a.Overtakes)
	return other == nil || !other.Granted()
}

// AwaitsOvertaker reports whether an attempt has yet to start, while one that has gone ahead of all others is still in time.
func (a *Attempt) AwaitsOvertaker() bool {
	w := a.Worker
	return !a.Started && w.Present && w.Queued > w.Slots && w.hasOvertaker
}

// HasNoWay reports whether all that keeps a party from a run is long runs that are in time, and that the leader will not have
// overtaken. The run's draw may have counted on one that has since been overtaken for long enough. No claim can make that so.
func (s *State) HasNoWay(p *Party, job *Job) bool {
	if !job.Queue.MayOvertake {
		return false
	}
	blocked := false
	for _, w := range p.Workers {
		if !s.Working(w) || !s.CanRun(w, job) {
			continue
		}
		if w.Queued < w.Slots || slices.ContainsFunc(w.Queue, func(a *Attempt) bool { return a.WasLate || s.mayBeOvertaken(a, job) }) {
			return false
		}
		blocked = blocked || w.longestRun >= LongRun
	}
	return blocked
}
