package placement

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// tooSmall reports whether a wide job's first run had better wait for a worker with more slots.
func (s *Scheduler) tooSmall(q *estimate.Queue, w *estimate.Worker, job *estimate.Job) bool {
	return w.Slots < min(s.UsualSlots, job.Cores) && s.Now >= q.AnyWorkerUntil && !s.inTime(w, job, s.Backlog(q)-q.Run)
}

// wouldGainNothing reports whether a wide job would have to wait for a whole run that is as wide. It can be granted when that one ends.
func wouldGainNothing(w *estimate.Worker, job *estimate.Job) bool {
	width, free := w.Width(job), w.Slots
	for _, held := range w.WideRuns {
		if held >= width {
			free -= held
		}
	}
	return width > 1 && free < width
}

// appendWideSlots is [Scheduler.appendSlots] where runs take several slots. It adds a place for each run of the job that n slots can make at once.
func (s *Scheduler) appendWideSlots(free slots, w *estimate.Worker, job *estimate.Job, n int, notBefore, run time.Duration) slots {
	ends := make([]time.Duration, w.Slots)
	for _, a := range w.Queue {
		width := w.Width(a.Job)
		end := min(ends[width-1]+s.TimeLeft(w, a), estimate.Longest)
		at, _ := slices.BinarySearch(ends[width:], end)
		copy(ends, ends[width:width+at])
		for i := range width {
			ends[at+i] = end
		}
	}
	width := w.Width(job)
	for i := range max(n/width, min(n, 1)) {
		free = append(free, slot{finish: max(ends[(i+1)*width-1], notBefore) + run, run: run})
	}
	return free
}
