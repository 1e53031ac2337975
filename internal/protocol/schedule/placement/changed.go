package placement

import "github.com/twinstep/twinstep/internal/protocol/schedule/estimate"

// Between two sweeps, a plan looks only at what has changed. Each sweep offers work to every worker again, so a
// change that is missed here costs at most the time until the next. See journal/short-holds.md.

// list has a worker offered work, if it wants any.
func (s *Scheduler) list(w *estimate.Worker) {
	if w.Listed {
		return
	}
	if w.Listed = s.Wants(w, s.Young); w.Listed {
		s.hungry = append(s.hungry, w)
	} else if !w.WithinBudget() {
		s.doze(w)
	}
}

// doze is for a worker that is no longer listed, because there is no work or no budget for it. It is
// listed again when it is heard from, when its party has news, or when a batch has new jobs for anyone.
func (s *Scheduler) doze(w *estimate.Worker) {
	if p := w.Party; !w.Dozing {
		w.Dozing, p.Dozing = true, append(p.Dozing, w)
	}
}

// wake lists the workers that may now find work.
func (s *Scheduler) wake(queues []*estimate.Queue) {
	for _, q := range queues {
		s.WorkForAll = s.WorkForAll || !q.Offered && q.MayStart()
	}
	parties := s.Stirred
	if s.WorkForAll {
		parties = s.AllParties
	}
	for _, p := range parties {
		dozing := p.Dozing
		p.Dozing, p.Stirred = nil, false
		for _, w := range dozing {
			w.Dozing = false
			s.list(w)
		}
	}
	s.Stirred, s.WorkForAll = s.Stirred[:0], false
}

// toAmend returns the latest ranking for a job, if only the parties that have changed since need a new place in it.
func (s *Scheduler) toAmend(q *estimate.Queue, job *estimate.Job) *ranking {
	r := s.kinOf(s.Timing(job)).ranking
	if r == nil || r.sweptAt != s.SweptAt || r.urgent != q.Urgent || len(s.Active) < leastToAmend || !r.holdsFor(job) {
		return nil
	}
	return r
}
