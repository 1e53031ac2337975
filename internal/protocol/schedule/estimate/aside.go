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
	excused     time.Duration // the part of it for which there was only the worker's word
}

// hearAside puts a run's deadline off by the time that it has been set aside. It reports whether the run needs more memory than it did.
//
// The leader knows when a worker has to take steps for an answer, and the answer has a timeout. But that other runs have
// grown is only a claim, with which a staller could hold a job. So that is believed for one run's time, which is as long as a run
// waits if all go to their limits. After that the run can be late, but it is not silent.
func (s *State) hearAside(w *Worker, a *Attempt, p *pb.Progress) (grown bool) {
	grown, a.memoryBytes = p.MemoryBytes != a.memoryBytes, p.MemoryBytes
	lostUs, since := p.AsideUs, a.heardAt
	if lostUs >= a.lostUs { // or its worker has started again
		lostUs -= a.lostUs
	}
	if a.lostUs, a.heardAt = p.AsideUs, s.Now; lostUs == 0 || w.Capacity.GetMemoryBytes() == 0 {
		return grown
	}
	lost := min(Duration(float64(lostUs)*float64(time.Microsecond)), s.Now-a.Began)
	var known time.Duration
	if since > 0 && slices.ContainsFunc(w.Attempts, (*Attempt).rebuildsState) {
		known = min(lost, s.Now-since)
	}
	believed := min(lost-known, max(Scale(a.Timing.Run(a.Job), a.Turns())-a.excused, 0))
	a.excused, a.Began, a.StartedAt = a.excused+believed, a.Began+known+believed, min(a.StartedAt+known+believed, s.Now)
	if a.Since = max(a.Since, w.AdvancedAt); known+believed > 0 || a.executable { // which could as well claim steps without end
		a.Since = s.Now
	}
	return grown
}

// rebuildsState reports whether an attempt's worker owes an answer that takes the memory of a run.
func (a *Attempt) rebuildsState() bool {
	return a.Awaited() && resources.ToAnswer(a.Job.Spec, a.Question).SpareBytes > 0
}

// memory returns what a granted attempt takes.
func (a *Attempt) memory() resources.Usage { return resources.Holding(a.Job.Spec, a.memoryBytes) }
