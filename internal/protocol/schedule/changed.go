package schedule

import ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"

// Between two sweeps, a plan looks only at what has changed. Each sweep starts afresh, so a
// change that is missed here costs at most the time until the next. See journal/short-holds.md.

func (s *Scheduler) partyOf(w *worker) *party {
	if name := w.Party(); w.party == nil || w.party.name != name {
		w.party = s.party(name)
	}
	return w.party
}

// list has a worker offered work, if it wants any.
func (s *Scheduler) list(w *worker) {
	if w.listed {
		return
	}
	if w.listed = s.wants(w, s.young); w.listed {
		s.hungry = append(s.hungry, w)
	} else if !w.withinBudget() {
		s.doze(w)
	}
}

// doze is for a worker that is no longer listed, because there is no work or no budget for it. It is
// listed again when it is heard from, when its party has news, or when a batch has new jobs for anyone.
func (s *Scheduler) doze(w *worker) {
	if p := s.partyOf(w); !w.dozing {
		w.dozing, p.dozing = true, append(p.dozing, w)
	}
}

// stir notes that a party's runs or debts have changed.
func (s *Scheduler) stir(p *party) {
	if p.changes++; !p.stirred {
		p.stirred, s.stirred = true, append(s.stirred, p)
	}
}

// wake lists the workers that may now find work.
func (s *Scheduler) wake(queues []*queue) {
	for _, q := range queues {
		s.workForAll = s.workForAll || !q.offered && q.mayStart()
	}
	parties := s.stirred
	if s.workForAll {
		parties = s.allParties
	}
	for _, p := range parties {
		dozing := p.dozing
		p.dozing, p.stirred = nil, false
		for w := range each(s, dozing) {
			w.dozing = false
			s.list(w)
		}
	}
	s.stirred, s.workForAll = s.stirred[:0], false
}

// toAmend returns the latest ranking for a job, if only the parties that have changed since need a new place in it.
func (s *Scheduler) toAmend(q *queue, job *ledgerpb.Job) *ranking {
	r := s.timing(job).kin.ranking
	if r == nil || r.sweptAt != s.sweptAt || r.urgent != q.urgent || len(s.active) < leastToAmend || !r.holdsFor(job) {
		return nil
	}
	return r
}
