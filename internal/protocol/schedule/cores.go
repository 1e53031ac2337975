package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A wide job is one that asks for several cores. It takes as many slots, or all that its worker has, and then takes
// longer. So every party can run it, and no weight is missing from its draw. Unless it waits for a better place (placement.go), it is granted as soon as one slot is
// free, and its worker keeps each further slot for it as that comes free. See journal/cores.md.

// width returns how many of w's slots a job takes.
func (w *worker) width(job *ledgerpb.Job) int { return resources.Slots(job.Spec, w.slots) }

// turns returns how many times as long a job takes on w as with all its cores.
func (w *worker) turns(job *ledgerpb.Job) float64 { return float64(resources.Turns(job.Spec, w.slots)) }

func (a *attempt) turns() float64 {
	if a.cores == 1 {
		return 1
	}
	return a.worker.turns(a.Job)
}

func cores(job *ledgerpb.Job) float64 { return float64(resources.Cores(job.Spec)) }

// load is what an attempt takes up in a budget while w holds it. If it is lost, all its cores are charged.
func (w *worker) load(t *timing, job *ledgerpb.Job) float64 {
	return t.load(job) / cores(job) * float64(w.width(job))
}

// usualRun returns a job's typical time on a worker of the usual size.
func (s *Scheduler) usualRun(job *ledgerpb.Job) time.Duration {
	return scale(s.timing(job).run(job), float64(resources.Turns(job.Spec, s.usualSlots)))
}

// noteUsualSlots finds the median of the workers' slots, by weight, so that no minority can move it.
func (s *Scheduler) noteUsualSlots(weightBySlots []float64, online float64) {
	for slots, weight := range weightBySlots {
		if online -= 2 * weight; online < 0 {
			s.usualSlots = slots
			return
		}
	}
}

// places returns how many of a batch's runs the fleet can make at once.
func (s *Scheduler) places(q *queue) int { return q.runsIn(s.slots) }

// runsIn returns how many of a batch's runs fit in so many slots, going by those that were granted.
func (q *queue) runsIn(slots int) int {
	if q == nil || q.grants == 0 {
		return slots
	}
	return (slots*q.grants + q.grantedSlots - 1) / q.grantedSlots
}

// tooSmall reports whether a wide job's first run had better wait for a worker with more slots.
func (s *Scheduler) tooSmall(q *queue, w *worker, job *ledgerpb.Job) bool {
	return w.slots < min(s.usualSlots, resources.Cores(job.Spec)) && s.now >= q.anyWorkerUntil && !s.inTime(w, job, s.backlog(q)-q.run)
}

// wouldGainNothing reports whether a wide job would have to wait for a whole run that is as wide. It can be granted when that one ends.
func (w *worker) wouldGainNothing(job *ledgerpb.Job) bool {
	width, free := w.width(job), w.slots
	for _, held := range w.wideRuns {
		if held >= width {
			free -= held
		}
	}
	return width > 1 && free < width
}

// waitForSlots returns how long a new run would wait for the runs that w has, if any of them or the new one is wide.
// How long those have left is a claim, so each is believed only as far as its deadline allows.
func (s *Scheduler) waitForSlots(w *worker, job *ledgerpb.Job) (wait time.Duration) {
	if w.width(job) == 1 && !w.hasWide || w.queued+w.width(job) <= w.slots {
		return 0
	}
	for _, a := range w.queue {
		wait = max(wait, min(s.timeLeft(w, a), scale(a.timing.allowedRun(a.Job, maxAllowedSlowness), w.turns(a.Job))))
	}
	return wait
}

// awaitsSlots reports whether a run is held back by a wide one, or is wide itself, while a run that is ahead of it is still in time.
func (w *worker) awaitsSlots(a *attempt) bool {
	if !w.hasWide || a.started || !w.present || w.queued <= w.slots && w.used.Within(w.capacity) {
		return false
	}
	return slices.ContainsFunc(w.queue, func(b *attempt) bool { return b.started && !b.Late && (b.Id < a.Id || b.Urgent && !a.Urgent) })
}

// appendWideSlots is [Scheduler.appendSlots] where runs take several slots. It adds a place for each run of the job that n slots can make at once.
func (s *Scheduler) appendWideSlots(free slots, w *worker, job *ledgerpb.Job, n int, notBefore, run time.Duration) slots {
	ends := make([]time.Duration, w.slots)
	for _, a := range w.queue {
		width := w.width(a.Job)
		end := min(ends[width-1]+s.timeLeft(w, a), longest)
		at, _ := slices.BinarySearch(ends[width:], end)
		copy(ends, ends[width:width+at])
		for i := range width {
			ends[at+i] = end
		}
	}
	width := w.width(job)
	for i := range max(n/width, min(n, 1)) {
		free = append(free, slot{max(ends[(i+1)*width-1], notBefore) + run, run})
	}
	return free
}
