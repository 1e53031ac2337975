package estimate

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// aside is what a worker has said of the memory of a run, and of the time for which it was set aside (workerside/aside.go).
type aside struct {
	memoryBytes uint64
	lostUs      uint64
	heardAt     time.Duration // of that time
	excused     time.Duration // the part of it that was not for an answer
	SetAside    bool
	isUnweighed bool // a new leader has yet to time the batch, and so to learn how much to believe

	// By the leader's own clock: for how long other runs have been overtaking it, as of some time, and whether one still is.
	overtakenFor, overtakenAt time.Duration
	isOvertaken               bool
	listed                    bool // among [State.Overtaking]
}

// Overtaken returns how long a run has had to make way for others so far.
func (s *State) Overtaken(a *Attempt) time.Duration {
	if a.isOvertaken {
		return a.overtakenFor + s.Now - a.overtakenAt
	}
	return a.overtakenFor
}

// delayDebts is for a run that has been overtaken for so long. The runs that its party owes have waited for their share of that.
func (w *Worker) delayDebts(a *Attempt, d time.Duration) {
	w.Party.Overtaken += d * time.Duration(w.Width(a.Job)) / time.Duration(w.Slots*max(len(w.Party.Workers), 1))
}

// noteOvertaking follows a change in a worker's queue.
func (s *State) noteOvertaking(w *Worker) {
	for _, a := range w.Queue {
		if a.isOvertaken {
			w.delayDebts(a, s.Now-a.overtakenAt)
			a.overtakenFor, a.overtakenAt, a.isOvertaken = s.Overtaken(a), s.Now, false
		}
	}
	w.hasOvertaker = false
	for _, a := range w.Queue {
		if a.Overtakes == 0 {
			continue
		}
		w.hasOvertaker = w.hasOvertaker || a.Started && !a.WasLate
		if !a.listed {
			a.listed, s.Overtaking = true, append(s.Overtaking, a)
		}
		if other := w.Attempt(a.Overtakes); other != nil && other.Granted() {
			if other.overtakenAt == 0 && a.Id < s.firstGrant {
				other.overtakenFor = s.Now - s.At(a.SinceMs)
			}
			other.isOvertaken, other.overtakenAt = true, s.Now
		}
	}
}

// hearAside puts a run's deadline off by the time that it has been set aside. It reports whether the run needs more memory than it did.
//
// The leader knows when a worker has to take steps for an answer, and the answer has a timeout. It knows for how long it has had the
// run overtaken too. But that other runs have grown is only a claim, with which a staller could hold a job, and so is what an earlier
// leader ordered. So all but the answers are believed for one run's time, which is as long as a run waits if all go to their limits,
// or for as long as it was overtaken. After that the run can be late, but it is not silent.
func (s *State) hearAside(w *Worker, a *Attempt, p *pb.Progress) (grown bool) {
	grown, a.memoryBytes, a.SetAside = p.MemoryBytes != a.memoryBytes, p.MemoryBytes, p.SetAside
	if a.isUnweighed = p.AsideUs > 0 && a.Id < s.firstGrant && !a.Timing.Known(); a.isUnweighed {
		return grown
	}
	lostUs, since := p.AsideUs, a.heardAt
	if lostUs >= a.lostUs { // or its worker has started again
		lostUs -= a.lostUs
	}
	if a.lostUs, a.heardAt = p.AsideUs, s.Now; lostUs == 0 {
		return grown
	}
	limited, most := w.Capacity.GetMemoryBytes() > 0, s.Overtaken(a)
	if limited || a.Id < s.firstGrant {
		most = max(most, Scale(a.Timing.Run(a.Job), a.Turns()))
	} else if most == 0 {
		return grown
	}
	lost := min(microseconds(lostUs), s.Now-a.Began)
	var known time.Duration
	if since > 0 && limited && w.RebuildsState() {
		known = min(lost, s.Now-since)
	}
	believed := min(lost-known, max(most-a.excused, 0))
	a.excused, a.Began, a.StartedAt = a.excused+believed, a.Began+known+believed, min(a.StartedAt+known+believed, s.Now)
	if a.Since = max(a.Since, w.AdvancedAt); known+believed > 0 || a.executable { // which could as well claim steps without end
		a.Since = s.Now
	}
	return grown
}

// RebuildsState reports whether a worker owes an answer that takes steps, and so the memory of a run.
func (w *Worker) RebuildsState() bool {
	return slices.ContainsFunc(w.Attempts, func(a *Attempt) bool { return a.Awaited() && resources.ToAnswer(a.Job.Spec, a.Question).SpareBytes > 0 })
}

// Memory returns what a granted attempt takes.
func (a *Attempt) Memory() resources.Usage { return resources.Holding(a.Job.Spec, a.memoryBytes) }

func microseconds(us uint64) time.Duration { return Duration(float64(us) * float64(time.Microsecond)) }
