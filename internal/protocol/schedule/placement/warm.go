package placement

import (
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// warmed yields the places of some workers in order. A large fleet is not in the processor's cache, and a visit to a worker
// would wait for memory a dozen times in a row. So this first reads the records of several at once, whose waits then
// overlap. It reads their jobs only for those that pass a test. See journal/alarms.md.
func (s *Scheduler) warmed(workers []*estimate.Worker, deeply func(*estimate.Worker) bool) iter.Seq2[int, *estimate.Worker] {
	const together = 16
	return func(yield func(int, *estimate.Worker) bool) {
		i := 0
		for group := range slices.Chunk(workers, together) {
			if len(s.Workers) >= leastToWarm {
				s.warmth += warm(group, deeply)
			}
			for _, w := range group {
				if !yield(i, w) {
					return
				}
				i++
			}
		}
	}
}

// warm returns a sum that means nothing, so that the compiler keeps the reads.
func warm(group []*estimate.Worker, deeply func(*estimate.Worker) bool) (sum int) {
	for _, w := range group {
		sum += w.Slots + len(w.Attempts) + len(w.Queue) + int(w.SummedAt) + w.Alarm + int(w.ExcusedUntil)
	}
	for _, w := range group {
		if len(w.Paces) > 0 {
			sum += int(w.Paces[0].Runs)
		}
		if len(w.Queue) > 0 && w.Queue[0] != nil {
			sum++
		}
		for _, a := range w.Attempts {
			sum += int(a.Step) + int(a.Since) + int(a.Id) + int(a.AllowedMs)
		}
	}
	for _, w := range group {
		for i := 0; i < len(w.Attempts) && deeply(w); i++ {
			job := w.Attempts[i].Job
			sum += job.Cores + len(job.Attempts) + int(job.RunMs) + job.Roots
		}
	}
	return sum
}

func always(*estimate.Worker) bool { return true }
