package schedule

import (
	"fmt"
	"slices"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/dustin/go-humanize/english"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Workers stage what a batch's jobs share before they start any of them. The nodes give them their turns (package
// nodeside), and each worker says when it is done. Colluders will say so at once. That gives them the first jobs,
// but it must not give them the checks too. So a party that has yet to stage only ranks last: it keeps its weight
// and its place in the draw, and if it is drawn it is granted the run at once.

// staging is what a batch remembers of its waits for that.
type staging struct {
	// Until when it puts off other measures, because a worker that it needs is receiving.
	waitsUntil time.Duration
	// From when to when it has turned unstaged workers away while no other took a job, and until when it turns none away.
	refusedFrom, refusedAt, openUntil time.Duration
	// Whether the draws can do without the parties that are still staging, and the jobs that each party has started.
	general bool
	starts  map[string]int
	// The last worker of each party that was granted a run before it had staged.
	pioneers map[string]*worker
	// When staging was general and all its jobs had started, or zero.
	settledAt time.Duration
}

// hasStaged reports whether w says that it has what a batch's jobs share, or need not have it.
func (s *Scheduler) hasStaged(w *worker, batch uint32) bool {
	return w.Owner == ledger.Referee || !s.ledger.Batch(batch).NeedsStaging() || slices.Contains(w.capacity.GetStaged(), batch)
}

// awaitsStaging reports whether w may not start a batch's jobs yet. Staging is only there for speed, so a batch
// that stands still, and that nobody is staging, gives its jobs to anyone.
func (s *Scheduler) awaitsStaging(q *queue, w *worker) bool {
	st := &q.staging
	if q.batch.Shared == nil || s.now < st.openUntil {
		return false
	}
	if s.hasStaged(w, q.batch.Id) {
		return s.hasHadItsShare(q, w.Party())
	}
	if s.now-st.refusedAt > absentAfter || max(q.grantedAt, st.waitsUntil) > st.refusedFrom {
		st.refusedFrom = s.now
	}
	if st.refusedAt = s.now; s.now-st.refusedFrom > longestRefusal {
		st.openUntil = s.now + s.timeouts.delay()
	}
	return true
}

// contendStaged is [Scheduler.contend] with the workers that have staged. If they will not do, the party counts on all its workers, and ranks last.
func (s *Scheduler) contendStaged(q *queue, r *ranking, p *ledger.Party, owedElsewhere time.Duration) *contender {
	all, unstaged := s.party(p.Name).workers, func(w *worker) bool { return !s.hasStaged(w, q.batch.Id) }
	if q.batch.Shared == nil || !slices.ContainsFunc(all, unstaged) {
		return s.contend(q, r, p, all, owedElsewhere)
	}
	c := s.contend(q, r, p, slices.DeleteFunc(slices.Clone(all), unstaged), owedElsewhere)
	if c != nil && !c.busy {
		return c
	}
	if c = s.contend(q, r, p, all, owedElsewhere); c != nil {
		c.unstaged, c.finish = true, c.finish+longest
	}
	return c
}

// leavesToStaged reports whether w leaves a run that its party owes to a worker that has staged. If there is none, one worker
// of the party takes one run, and fetches out of its turn. The other runs go to whoever has staged first.
func (s *Scheduler) leavesToStaged(q *queue, w *worker, standing *contender, o *owed) bool {
	if s.hasStaged(w, q.batch.Id) {
		return false
	}
	waits := func(a *attempt) bool { return a.Job.Batch == q.batch.Id && !a.started && !a.Late }
	if first := q.staging.pioneers[w.Party()]; first != nil && (first.grantedAt == s.now || slices.ContainsFunc(first.queue, waits)) {
		return true
	}
	return standing != nil && !standing.unstaged && !s.pressing(o)
}

// slotTime is [Scheduler.timeLeft], except that a run which waits for staging leaves its slot to other batches.
func (s *Scheduler) slotTime(w *worker, a *attempt) time.Duration {
	if !a.started && !s.hasStaged(w, a.Job.Batch) {
		return 0
	}
	// Nobody knows to within the lead when a long executable will exit. A run that was queued behind it could wait for an hour.
	if a.executable && a.timing.run(a.Job) > negligibleDelaysPerRun*time.Second {
		return lead
	}
	return s.timeLeft(w, a)
}

// endOfStaging returns when a batch stops waiting for workers to fetch the blobs of a spec. That they are at it is only their word. So
// all waits end together, once the slowest link would have had its time. No election, new name or new grant starts that time again.
func (s *Scheduler) endOfStaging(q *queue, spec *pb.Spec) time.Duration {
	from := q.openedAt
	if q.batch.Started > 0 {
		from = s.at(q.batch.BegunClockMs)
	}
	end := from + slowestTransfer(content.Size(content.Blobs(spec)))
	if q.staging.settledAt > 0 {
		return min(end, q.staging.settledAt+leastLastTransfer)
	}
	return end
}

// checkStaging has a batch wait while bytes arrive at a worker that it needs.
func (s *Scheduler) checkStaging(queues []*queue, elapsed time.Duration) {
	s.receivers = s.receivers[:0]
	for w := range each(s, s.active) {
		if s.receiving(w) && !w.Trusted && s.ledger.MayStage(w.Worker) {
			s.receivers = append(s.receivers, w)
		}
	}
	var online float64
	for i := 0; len(s.receivers) > 0 && i < len(s.ledger.Parties()); i++ {
		if p := s.ledger.Parties()[i]; len(s.party(p.Name).workers) > 0 {
			online += float64(p.Weight()) / float64(max(s.weight, 1))
		}
	}
	for _, q := range queues {
		st := &q.staging
		if (q.inFront || len(q.undrawn.entries) > 0) && slices.ContainsFunc(s.receivers, func(w *worker) bool { return s.isAwaited(q, w, online) }) {
			st.waitsUntil = s.now + absentAfter + elapsed // the admission test comes next
		}
		if st.general = !q.inFront || !s.isEarly(q); !st.general {
			st.settledAt = 0
		} else if st.settledAt == 0 && q.allStarted() {
			st.settledAt = max(s.now, 1)
		}
	}
}

// isAwaited reports whether a batch stands still for want of workers like w, or its draws lack w's party.
// A draw does not wait if too small a share of the weight is online for it anyway.
func (s *Scheduler) isAwaited(q *queue, w *worker, online float64) bool {
	if st := q.staging; st.refusedAt-st.refusedFrom > longestRefusal/2 && s.now-st.refusedAt < absentAfter && !s.hasStaged(w, q.batch.Id) {
		return s.now < s.endOfStaging(q, q.batch.Shared)
	}
	return len(q.undrawn.entries) > 0 && online >= ledger.DrawShare(q.batch) && slices.ContainsFunc(q.timings, func(t *timing) bool {
		if t.kin.ranking == nil {
			return false
		}
		c := t.kin.ranking.byParty[w.Party()]
		return c == nil && !w.Admitted(t.job.Spec.Program) || c != nil && c.unstaged
	})
}

// isEarly reports whether a batch is being staged, and a draw for the largest party that has staged could fall on one that has not.
func (s *Scheduler) isEarly(q *queue) bool {
	if !s.ledger.Batch(q.batch.Id).NeedsStaging() {
		return false
	}
	staged := func(w *worker) bool { return s.hasStaged(w, q.batch.Id) }
	busy := s.now-q.openedAt < longestRefusal || slices.ContainsFunc(s.receivers, func(w *worker) bool { return !staged(w) })
	if !busy || s.now > s.endOfStaging(q, q.batch.Shared) {
		return false
	}
	var ready, largest, unready uint64
	for _, p := range s.ledger.Parties() {
		if workers, weight := s.party(p.Name).workers, uint64(p.Weight()); slices.ContainsFunc(workers, staged) {
			ready, largest = ready+weight, max(largest, weight)
		} else if len(workers) > 0 {
			unready += weight
		}
	}
	return unready > ready-largest
}

// hasHadItsShare reports whether a party has started twice its share of a batch before most others could start any.
// Colluders could otherwise be sure of the first run of every job, and so of any that they wanted to falsify.
func (s *Scheduler) hasHadItsShare(q *queue, party string) bool {
	p, isParty := s.recordOfParty(party)
	if !isParty {
		return true
	}
	share := float64(p.Weight()) / float64(max(s.weight, 1))
	return !q.staging.general && float64(q.staging.starts[party]) > 2*share*float64(q.batch.Jobs)
}

func (s *Scheduler) noteGrantInStaging(q *queue, job *ledgerpb.Job, w *worker) {
	st := &q.staging
	if q.batch.Shared == nil {
		return
	}
	if st.starts == nil {
		st.starts, st.pioneers = map[string]int{}, map[string]*worker{}
	}
	if len(job.Attempts) == 0 {
		st.starts[w.Party()]++
	}
	if !s.hasStaged(w, q.batch.Id) {
		st.pioneers[w.Party()] = w
	}
}

// putsOffStandIn reports whether a job's check waits for parties that are staging.
func (s *Scheduler) putsOffStandIn(q *queue, job *ledgerpb.Job) bool {
	return s.now < q.staging.waitsUntil && s.now < s.endOfStaging(q, job.Spec)
}

// whoStages says how far a batch's staging is, or returns "" if that hardly holds the batch up. It counts workers,
// and not the bytes that they have moved, which would tell a lab what another has sent them.
func (s *Scheduler) whoStages(q *queue) string {
	if q.batch.Shared == nil && len(s.receivers) == 0 {
		return ""
	}
	var staged, fetching, others int
	var started bool
	for w := range each(s, s.active) {
		if !s.working(w) || w.Trusted {
			continue
		}
		var granted bool
		for _, a := range w.queue {
			if a.Job.Batch == q.batch.Id {
				started, granted = started || a.started, true
			}
		}
		switch needed := s.ledger.Batch(q.batch.Id).NeedsStaging(); {
		case !needed && s.receiving(w) && (granted || !slices.ContainsFunc(q.batch.Programs, w.Admitted)):
			fetching++
		case s.hasStaged(w, q.batch.Id):
			staged++
		case granted || slices.Contains(w.capacity.GetStaging(), q.batch.Id):
			fetching++
		default:
			others++
		}
	}
	all, are := staged+fetching+others, english.Plural(fetching, "worker is", "workers are")
	switch {
	case fetching == 0 || started && (q.batch.Shared == nil || float64(all-staged) <= shareToReport*float64(all)):
		return ""
	case q.batch.Shared == nil:
		return fmt.Sprintf("it is staging: %s fetching its program and inputs", are)
	}
	return fmt.Sprintf("it is staging: %s fetching its %s of program and shared inputs, and %d of %d have them",
		are, humanize.Bytes(content.Size(content.Blobs(q.batch.Shared))), staged, all)
}
