package estimate

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/view"
)

// Legacies are the jobs that a worker, an owner or a party may owe a root. One that no longer does is dropped when it is next met.
type Legacies struct {
	entries []Waiting
	Has     map[*Job]bool
}

func (l *Legacies) Add(job *Job, now time.Duration) {
	if l.Has == nil {
		l.Has = map[*Job]bool{}
	}
	if !l.Has[job] {
		l.Has[job], l.entries = true, append(l.entries, Waiting{job, now})
	}
}

// Take removes and returns a job that suits, chosen at random, or nil. The search is bounded.
func (l *Legacies) Take(r *rand.Rand, suits func(Waiting) bool) *Job {
	for i := 0; i < min(len(l.entries), MaxSearch); {
		j, last := i+r.IntN(len(l.entries)-i), len(l.entries)-1
		l.entries[i], l.entries[j] = l.entries[j], l.entries[i]
		e := l.entries[i]
		over := !e.Job.IsUnheard || e.Job.Queue.Closed
		if !over && !suits(e) {
			i++
			continue
		}
		l.entries[i], l.entries[last] = l.entries[last], Waiting{}
		l.entries = l.entries[:last]
		if delete(l.Has, e.Job); !over {
			return e.Job
		}
	}
	return nil
}

// MayInherit reports whether w could take over one of a job's debts.
func (w *Worker) MayInherit(job *Job) bool {
	return !w.Trusted && slices.ContainsFunc(job.Heirs, func(h view.Heir) bool { return h.Worker == w.Id || h.Owner == w.OwnerName || h.Party == w.PartyName })
}
