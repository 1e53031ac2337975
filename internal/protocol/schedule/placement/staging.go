package placement

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// Workers stage what a batch's jobs share before they start any of them. The nodes give them their turns (package
// nodeside), and each worker says when it is done. Colluders will say so at once. That gives them the first jobs,
// but it must not give them the checks too. So a party that has yet to stage only ranks last: it keeps its weight
// and its place in the draw, and if it is drawn it is granted the run at once.

// awaitsStaging reports whether w may not start a batch's jobs yet. Staging is only there for speed, so a batch
// that stands still, and that nobody is staging, gives its jobs to anyone.
func (s *Scheduler) awaitsStaging(q *estimate.Queue, w *estimate.Worker) bool {
	st := &q.Staging
	if q.Batch.Shared == nil || s.Now < st.OpenUntil {
		return false
	}
	if s.HasStaged(w, q) {
		return s.hasHadItsShare(q, w.Party)
	}
	if s.Now-st.RefusedAt > estimate.AbsentAfter || max(q.GrantedAt, st.WaitsUntil) > st.RefusedFrom {
		st.RefusedFrom = s.Now
	}
	if st.RefusedAt = s.Now; s.Now-st.RefusedFrom > longestRefusal {
		st.OpenUntil = s.Now + s.Timeouts.Delay()
	}
	return true
}

// contendStaged is [Scheduler.contend] with the workers that have staged. If they will not do, the party counts on all its workers, and ranks last.
func (s *Scheduler) contendStaged(q *estimate.Queue, r *ranking, p *estimate.Party, owedElsewhere time.Duration) *contender {
	c := s.contend(q, r, p, true, owedElsewhere)
	if c != nil && !c.busy || !q.Batch.NeedsStaging || !slices.ContainsFunc(p.Workers, func(w *estimate.Worker) bool { return !s.HasStaged(w, q) }) {
		return c
	}
	if c = s.contend(q, r, p, false, owedElsewhere); c != nil {
		c.unstaged, c.finish = true, c.finish+estimate.Longest
	}
	return c
}

// leavesToStaged reports whether w leaves a run that its party owes to a worker that has staged. If there is none, one worker
// of the party takes one run, and fetches out of its turn. The other runs go to whoever has staged first.
func (s *Scheduler) leavesToStaged(q *estimate.Queue, w *estimate.Worker, standing *contender, o *estimate.Owed) bool {
	if s.HasStaged(w, q) {
		return false
	}
	waits := func(a *estimate.Attempt) bool { return a.Job.Batch == q.Batch.Id && !a.Started && !a.WasLate }
	if first := q.Staging.Pioneers[w.PartyName]; first != nil && (first.GrantedAt == s.Now || slices.ContainsFunc(first.Queue, waits)) {
		return true
	}
	return standing != nil && !standing.unstaged && !s.pressing(o)
}

// checkStaging has a batch wait while bytes arrive at a worker that it needs.
func (s *Scheduler) checkStaging(queues []*estimate.Queue, elapsed time.Duration) {
	var online float64
	for i := 0; len(s.Receivers) > 0 && i < len(s.Roll); i++ {
		if p := s.Roll[i]; len(p.Workers) > 0 {
			online += float64(p.Weight) / float64(max(s.Weight, 1))
		}
	}
	for _, q := range queues {
		st := &q.Staging
		if (q.InFront || len(q.Undrawn.Entries) > 0) && slices.ContainsFunc(s.Receivers, func(w *estimate.Worker) bool { return s.isAwaited(q, w, online) }) {
			st.WaitsUntil = s.Now + estimate.AbsentAfter + elapsed // the admission test comes next
		}
		if st.General = !q.InFront || !s.isEarly(q); !st.General {
			st.SettledAt = 0
		} else if st.SettledAt == 0 && q.AllStarted() {
			st.SettledAt = max(s.Now, 1)
		}
	}
}

// isAwaited reports whether a batch stands still for want of workers like w, or its draws lack w's party.
// A draw does not wait if too small a share of the weight is online for it anyway.
func (s *Scheduler) isAwaited(q *estimate.Queue, w *estimate.Worker, online float64) bool {
	if st := q.Staging; st.RefusedAt-st.RefusedFrom > longestRefusal/2 && s.Now-st.RefusedAt < estimate.AbsentAfter && !s.HasStaged(w, q) {
		return s.Now < s.EndOfStaging(q, q.Batch.Shared)
	}
	return len(q.Undrawn.Entries) > 0 && online >= q.Batch.DrawShare && slices.ContainsFunc(q.Timings, func(t *estimate.Timing) bool {
		if s.kinOf(t).ranking == nil {
			return false
		}
		c := s.kinOf(t).ranking.byParty[w.PartyName]
		return c == nil && !w.Admitted(t.Job.Spec.Program) || c != nil && c.unstaged
	})
}

// isEarly reports whether a batch is being staged, and a draw for the largest party that has staged could fall on one that has not.
func (s *Scheduler) isEarly(q *estimate.Queue) bool {
	if !q.Batch.NeedsStaging {
		return false
	}
	staged := func(w *estimate.Worker) bool { return s.HasStaged(w, q) }
	busy := s.Now-q.OpenedAt < longestRefusal || slices.ContainsFunc(s.Receivers, func(w *estimate.Worker) bool { return !staged(w) })
	if !busy || s.Now > s.EndOfStaging(q, q.Batch.Shared) {
		return false
	}
	var ready, largest, unready uint64
	for _, p := range s.Roll {
		if workers, weight := p.Workers, uint64(p.Weight); slices.ContainsFunc(workers, staged) {
			ready, largest = ready+weight, max(largest, weight)
		} else if len(workers) > 0 {
			unready += weight
		}
	}
	return unready > ready-largest
}

// hasHadItsShare reports whether a party has started twice its share of a batch before most others could start any.
// Colluders could otherwise be sure of the first run of every job, and so of any that they wanted to falsify.
func (s *Scheduler) hasHadItsShare(q *estimate.Queue, p *estimate.Party) bool {
	share := float64(p.Weight) / float64(max(s.Weight, 1))
	return !q.Staging.General && float64(q.Staging.Starts[p.Name]) > 2*share*float64(q.Batch.Jobs)
}

func (s *Scheduler) noteGrantInStaging(q *estimate.Queue, job *estimate.Job, w *estimate.Worker) {
	st := &q.Staging
	if q.Batch.Shared == nil {
		return
	}
	if st.Starts == nil {
		st.Starts, st.Pioneers = map[string]int{}, map[string]*estimate.Worker{}
	}
	if len(job.Attempts) == 0 {
		st.Starts[w.PartyName]++
	}
	if !s.HasStaged(w, q) {
		st.Pioneers[w.PartyName] = w
	}
}

// putsOffStandIn reports whether a job's check waits for parties that are staging.
func (s *Scheduler) putsOffStandIn(q *estimate.Queue, job *estimate.Job) bool {
	return s.Now < q.Staging.WaitsUntil && s.Now < s.EndOfStaging(q, job.Spec)
}
