package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Nothing takes a grant back, so none is made behind a long run. A job's own inputs can take minutes to arrive, though. So toward
// the end of such a run its worker is offered the job that it will probably have next, and fetches for that. An offer is
// not logged, reserves nothing, and makes nobody a member. See journal/offers.md.
//
//   - A worker that would otherwise be idle is granted a job that was offered to another. So no offer holds a job up.
//   - Each run brings at most one offer. A worker that lets it pass is granted its next job unseen, and it sees
//     at most twice the jobs that its owner's budget allows.
//   - No offer tells anybody who will check a job, since a check is offered only within the party that was drawn. Volunteers
//     are offered none, or one could wait for its accomplice's job. Nor is a job whose two runs are made at once.

// Offers returns them by node, and in the order of their workers.
func (s *Scheduler) Offers() map[uint32][]*ledgerpb.Offer {
	byNode := map[uint32][]*ledgerpb.Offer{}
	for _, w := range s.offerees {
		for _, job := range w.Offers {
			byNode[w.Node] = append(byNode[w.Node], &ledgerpb.Offer{Worker: w.Id, Batch: job.Batch, Index: job.Index})
		}
	}
	return byNode
}

// makeOffers drops those that are over, and makes new ones from the first batch that would gain by them.
func (s *Scheduler) makeOffers(queues []*estimate.Queue) {
	if s.Now-s.offeredAt < max(estimate.Lead/2, s.sweepInterval()) {
		return
	}
	s.offeredAt = s.Now
	for _, w := range s.offerees {
		w.Offers = slices.DeleteFunc(w.Offers, func(job *estimate.Job) bool { return !s.keepsOffer(w, job) })
	}
	s.offerees = slices.DeleteFunc(s.offerees, func(w *estimate.Worker) bool { return len(w.Offers) == 0 })
	if len(queues) == 0 {
		return
	}
	q := queues[0]
	fetch := timeToFetch(q)
	if fetch < max(estimate.BriefRun, estimate.Negligible(q.Run)) || q.Batch.BothAtOnce || q.Batch.Legs {
		return
	}
	for _, w := range s.Active {
		if s.Looks++; w.Trusted || w.Suspect || !s.Working(w) || w.Queued != w.Slots || !s.HasStaged(w, q) {
			continue
		}
		for _, a := range w.Queue {
			run := w.RunOn(a.Timing, a.Job)
			if a.Started && !a.HadOffer && !a.WasLate && len(w.Offers) < w.Slots && run >= estimate.LongRun && !s.Full() &&
				s.TimeLeft(w, a) < run/runPerOffer+fetchesAhead*fetch+offerDelay {
				a.HadOffer = s.offer(q, w)
			}
		}
	}
	slices.SortFunc(s.offerees, func(a, b *estimate.Worker) int { return cmp.Compare(a.Id, b.Id) })
}

// timeToFetch returns how long the inputs that a batch's jobs do not share take on a usual link.
func timeToFetch(q *estimate.Queue) time.Duration {
	if len(q.Timings) == 0 {
		return 0
	}
	all := cmp.Or(q.Next, q.Timings[0].Job).InputBytes()
	return estimate.TimeToMove(all-min(all, content.Size(content.InputBlobs(q.Batch.Shared))), estimate.UsualLinkBytesPerSecond)
}

// offer gives w the job that it would be granted if a slot were free now, and reports whether there was one.
func (s *Scheduler) offer(q *estimate.Queue, w *estimate.Worker) bool {
	var job *estimate.Job
	if o := q.Owed[w.PartyName]; o != nil && !w.Party.Invited {
		for _, d := range o.Debts[:min(len(o.Debts), estimate.MaxSearch)] {
			if job == nil && d.Owed && q.Offers[d.Job.Index] == nil && s.CanRun(w, d.Job) && s.suitsDebt(q, w, o, d) {
				job = d.Job
			}
		}
	}
	if (job == nil || s.startsFirst(q)) && q.MayStart() && w.Party.MayStart && !AwaitsChecks(w, q) && !s.Unwanted(q, w) {
		if next := s.Unstarted(q, q.Batch.Started+q.Starting); next != nil && s.CanStart(w, next) && s.mayBegin(q, next, w) {
			job = next
			s.startForOthers(q, job)
		}
	}
	if job == nil {
		return false
	}
	if len(w.Offers) == 0 {
		s.offerees = append(s.offerees, w)
	}
	w.Offers, q.Offers[job.Index] = append(w.Offers, job), w
	return true
}

// keepsOffer ends one whose job w can no longer be given.
func (s *Scheduler) keepsOffer(w *estimate.Worker, job *estimate.Job) bool {
	q := job.Queue
	open := q.Open[job.Index]
	keeps := q.Offers[job.Index] == w && open != nil && !q.Closed && s.Working(w) && s.AwaitsRunBy(q, open, w.Party)
	if !keeps && q.Offers[job.Index] == w {
		delete(q.Offers, job.Index)
	}
	return keeps
}

// leavesOffered reports whether a job is offered to some other worker, and w is still looking for one that is not.
func (s *Scheduler) leavesOffered(job *estimate.Job, w *estimate.Worker) bool {
	return s.sparesOffers && cmp.Or(job.Queue.Offers[job.Index], w) != w
}

// grantOffered plans the run that w has fetched for, and reports whether it did.
func (s *Scheduler) grantOffered(q *estimate.Queue, w *estimate.Worker) bool {
	for _, offered := range w.Offers {
		job := q.Open[offered.Index]
		if offered.Queue != q || job == nil || q.Offers[job.Index] != w {
			continue
		}
		if q.Untried.Has(job) && !s.Unwanted(q, w) && !s.awaitsStaging(q, w) && s.mayTake(w, q.Untried.Entries[job.Places[estimate.ForRun].At]) {
			q.Untried.Drop(job)
			s.grant(q, job, w, q.Urgent, estimate.Longest)
			return true
		}
		if o := q.Owed[w.PartyName]; o != nil && s.Fits(w, job) {
			if i := slices.IndexFunc(o.Debts, func(d estimate.Debt) bool { return d.Job == job && d.Owed }); i >= 0 {
				s.grantDebt(o, i, w, false)
				return true
			}
		}
	}
	return false
}
