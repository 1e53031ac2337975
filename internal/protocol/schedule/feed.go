package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// feed grants attempts to the workers that want them, in random order and idle slots first.
func (s *Scheduler) feed(store ledger.Reader, queues []*queue) {
	queues = s.rank(queues)
	for _, idleOnly := range []bool{true, false} {
		for n := len(s.hungry); n > 0; {
			n = s.turn(store, queues, n, idleOnly)
		}
	}
	for _, q := range queues {
		q.starting = 0 // the ledger counts them from here on
	}
}

// turn offers work to each of the first n hungry workers. It moves those
// that got some to the front, and returns how many they are. It shuffles as it
// goes, so that it costs little when the work runs out before the workers do.
func (s *Scheduler) turn(store ledger.Reader, queues []*queue, n int, idleOnly bool) (served int) {
	swap := func(i, j int) { s.hungry[i], s.hungry[j] = s.hungry[j], s.hungry[i] }
	for i := 0; i < n; {
		if s.full() || len(s.replays.entries) == 0 && !slices.ContainsFunc(queues, (*queue).hasWork) {
			return 0
		}
		swap(i, i+s.rand.IntN(n-i))
		w := s.hungry[i]
		if w.listed = s.wants(w, s.young); !w.listed {
			n--
			swap(i, n)
			swap(n, len(s.hungry)-1)
			s.hungry = s.hungry[:len(s.hungry)-1]
			continue
		}
		if (!idleOnly || w.queued < w.slots) && s.serveSeveral(store, queues, w) {
			swap(i, served)
			served++
		}
		i++
	}
	return served
}

// serveSeveral plans one grant for w, or several if they are brief. It reports
// whether there may be more.
func (s *Scheduler) serveSeveral(store ledger.Reader, queues []*queue, w *worker) bool {
	for cover, queued := w.cover, w.queued; w.cover-cover < briefRun && w.queued-queued < maxQueued/4 && s.wants(w, s.young); {
		if !s.serve(store, queues, w) {
			return false
		}
	}
	return true
}

// serve plans one grant for w, from the first queue that has one for it. A worker that is
// too slow for the end of any one batch still gets work if the fleet has enough in all.
func (s *Scheduler) serve(store ledger.Reader, queues []*queue, w *worker) bool {
	if w.Trusted {
		return s.serveTrusted(store, queues, w)
	}
	var all time.Duration
	for _, q := range queues {
		all += s.backlog(q)
	}
	for _, lenient := range []bool{false, true}[:min(len(queues), 2)] {
		for i, q := range queues {
			if q.batch.Audit || !s.wants(w, s.isYoung(q)) || q.misses[w.owner] >= maxQueued {
				continue
			}
			backlog := s.backlog(q)
			if lenient {
				backlog = all
			}
			job := s.offer(store, q, w, backlog)
			if job == nil {
				q.misses[w.owner]++ // if many of an owner's workers find nothing, so will its others
				continue
			}
			s.grant(q, job, w, q.urgent || len(job.Attempts) > 1)
			// Start-time fair queueing: a batch saves up no credit while it is idle.
			s.virtual = max(s.virtual, q.service)
			q.service = s.virtual + q.run
			for ; i+1 < len(queues) && s.compare(queues[i], queues[i+1]) > 0; i++ {
				queues[i], queues[i+1] = queues[i+1], queues[i]
			}
			return true
		}
	}
	return false
}

// serveTrusted plans a replay for w. An audit gets only the time that is left
// over, and its jobs open only as there is room to run them.
func (s *Scheduler) serveTrusted(store ledger.Reader, queues []*queue, w *worker) bool {
	job := s.take(&s.replays, w)
	for _, q := range queues {
		if job == nil && q.batch.Audit && len(s.replays.entries) < maxQueued {
			job = s.start(store, q, w)
		}
	}
	if job != nil {
		s.grant(s.queues[job.Batch], job, w, job.Audited == nil)
	}
	return job != nil
}

// offer returns the job of q that w should run next, or nil. Later attempts come before
// new jobs, so that results are confirmed early, except among a batch's last jobs.
func (s *Scheduler) offer(store ledger.Reader, q *queue, w *worker, backlog time.Duration) *ledgerpb.Job {
	first := func() *ledgerpb.Job {
		if !slices.ContainsFunc(q.batch.Programs, w.Admitted) {
			return nil
		}
		// Once no better worker has come for a whole run, all the others may start at once.
		if s.waitedARun(q, 0) {
			q.anyWorkerUntil = s.now + s.timeouts.delay()
		}
		// A first attempt has to leave the time for a second.
		if !w.mayStartJob() || len(q.timings) > 0 && !s.inTime(w, q.timings[0].job, backlog-q.run) && s.now >= q.anyWorkerUntil {
			return nil
		}
		if job := s.take(&q.untried, w); job != nil || len(q.untried.entries) > maxQueued*max(s.slots, 1) {
			return job
		}
		return s.start(store, q, w)
	}
	later := func() *ledgerpb.Job {
		if job := s.spendTicket(q, w, backlog); job != nil {
			return job
		}
		s.holdDraw(q, &s.lottery)
		return s.spendTicket(q, w, backlog)
	}
	if q.unstarted() <= lastJobsPerSlot*s.slots && !q.batch.Options.GetBothAtOnce() {
		first, later = later, first
	}
	if job := later(); job != nil {
		return job
	}
	return first()
}

// start returns the batch's next job, if w can run it. One that w cannot run is
// started for others to take, so that it does not hold up those behind it.
func (s *Scheduler) start(store ledger.Reader, q *queue, w *worker) *ledgerpb.Job {
	if !q.mayStart() {
		return nil
	}
	job := ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: q.batch.Started + q.starting})
	if s.awaitsTiming(w, job) {
		return nil
	}
	q.starting++
	if !s.fits(w, job) {
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Grant{Grant: &ledgerpb.Grant{Batch: job.Batch, Index: job.Index}}})
		return nil
	}
	return job
}

// inTime reports whether w would finish a job before its batch would otherwise end. A
// worker that has failed more than others of late is charged that share of a lease.
func (s *Scheduler) inTime(w *worker, job *ledgerpb.Job, backlog time.Duration) bool {
	t := s.timing(job)
	l := s.lease(t, job.Spec, 0)
	// A slow worker's lease is half as long again as its run, and it could use all of that.
	own := w.runOn(t, job.Spec)
	if s.mostAreMeasured {
		own = scale(t.run(job.Spec), w.assumedSlowness())
	}
	slower := (own - scale(t.run(job.Spec), lateRuns)) * leaseRuns / 2
	return slower+w.overdue+scale(l.allowed+l.slack, max(0, w.risk()-s.usualRisk)) <= max(backlog, 0)+s.timeouts.delay()
}

// waitedARun reports whether a batch has granted nothing for a whole run, and has had a
// job to grant since then. No better worker is coming, so any will do.
func (s *Scheduler) waitedARun(q *queue, since time.Duration) bool {
	return s.now-max(q.grantedAt, since) > q.run+s.timeouts.delay()
}

// take removes and returns a job of a pool that w can run now, or nil.
func (s *Scheduler) take(p *pool, w *worker) *ledgerpb.Job {
	job := p.pick(s.rand, func(e waiting) bool { return s.mayHave(e, w.Party(), w.Id) && s.fits(w, e.job) })
	p.set(job, false, 0)
	return job
}

// mayHave reports whether an owner may take a waiting job yet, on a worker if that is not
// zero. Owners that have had the job go behind the others. Workers that have had it go
// last, and take their turns in the order in which they lost it.
func (s *Scheduler) mayHave(e waiting, owner string, worker uint32) bool {
	lost, turns := 0.0, -1.0
	for _, a := range e.job.Attempts {
		if a.Owner == owner {
			turns = max(turns, 0)
		}
		if a.Worker == worker {
			turns = lost + 1
		}
		if a.State != ledger.Granted && (a.State != ledger.Committed || a.Verdict != 0 || a.Refuted != nil || a.Silent) {
			lost++
		}
	}
	if turns >= 0 && s.now-e.since < usualDelay+scale(max(s.timing(e.job).run(e.job.Spec), lead), turns) {
		return false
	}
	return !s.ledger.Barred(e.job, owner)
}

// grant plans an attempt. The job and the worker are looked at again in the next plan,
// in case the ledger says no.
func (s *Scheduler) grant(q *queue, job *ledgerpb.Job, w *worker, urgent bool) {
	t := s.timing(job)
	run := w.runOn(t, job.Spec)
	grant := &ledgerpb.Grant{
		Batch: job.Batch, Index: job.Index, After: uint32(len(job.Attempts)), Worker: w.Id, Urgent: urgent,
		Covers: q.covers[job].GetId(), Platform: platform.Choose(w.capacity.GetPlatforms(), job.Spec),
	}
	if t.referee > 0 {
		grant.ExpectedMs = max(1, w.longestOn(t, job.Spec).Milliseconds())
	}
	s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Grant{Grant: grant}})
	if s.ledger.Job(ledger.IDOf(job)) != nil {
		s.staleJobs = append(s.staleJobs, job)
	}
	s.markStale(w)
	if w.queued < w.slots && !w.Suspect() && !w.Trusted {
		s.rushedAt = s.now // a slot is idle until this is logged
	}
	s.count(w, job.Spec, t, run, urgent, false)
	q.grantedAt, q.run = s.now, t.run(job.Spec)
}
