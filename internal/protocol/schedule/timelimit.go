package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/fit"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A worker with a time limit is given no run that it would not finish. But the referee times only a run's first
// steps, which may be its slowest, and only a finished run can correct that. So if the estimate keeps too many
// workers from a batch, each party makes one run anyway, and then goes by how that went. While some party does
// have the time, the others first wait to see how long its runs take.
//
// The lab's word on a run's length may be generous, so it never stops work. It only leaves the runs to workers that
// have the time, and where there are too few of those, each party makes one run at a time until one has finished.

// A trial is what one party has found out about runs that are thought too long for it. It affects no other party.
type trial struct {
	by   *worker
	ran  time.Duration // the longest that one of its runs has gone on
	pace float64       // zero until one has finished
}

func (t *trial) advance(ran time.Duration) {
	if t != nil {
		t.ran = max(t.ran, ran)
	}
}

func (t *trial) finish(pace float64) {
	if t != nil {
		t.pace = pace
	}
}

// lasts reports whether w's time limit allows for a run of this length.
func (w *worker) lasts(run time.Duration) bool {
	limit := time.Duration(w.capacity.GetSecondsLeft()) * time.Second
	return limit == 0 || scale(run, aboutAsFast)+lead < limit
}

// declaredOn returns how long a job takes on w by the lab's word, or zero. Finished runs overrule that word.
func (w *worker) declaredOn(t *timing, job *ledgerpb.Job) time.Duration {
	if t.shown {
		return 0
	}
	said := max(t.least, milliseconds(job.RunMs))
	if t.slowestFinished > 0 {
		said = min(said, duration(t.slowestFinished*workOf(job)))
	}
	return scale(said, w.turns(job))
}

// longestOn is the run time for which w's time limit leaves no doubt. The referee may have timed no more than a short trial.
func (w *worker) longestOn(t *timing, job *ledgerpb.Job) time.Duration {
	return max(w.runOn(t, job), w.declaredOn(t, job))
}

// hasTimeFor reports whether w's time limit would let it be given a job, if it had nothing else.
func (s *Scheduler) hasTimeFor(w *worker, job *ledgerpb.Job) bool { return s.hasTimeAfter(w, job, 0) }

// hasTimeBeside reports whether w has the time for a job after the runs that it would wait for. Among narrow
// runs, that wait is within the lead.
func (s *Scheduler) hasTimeBeside(w *worker, job *ledgerpb.Job) bool {
	lacking := w.queued + w.width(job) - w.slots
	if w.capacity.GetSecondsLeft() == 0 || w.width(job) == 1 && !w.hasWide {
		return true
	}
	left := func(a *attempt) time.Duration { return max(s.timeLeft(w, a), w.declaredOn(a.timing, a.Job)-a.ran) }
	wait := s.timeUntilRoom(w, job)
	for _, a := range slices.SortedStableFunc(slices.Values(w.queue), func(a, b *attempt) int { return cmp.Compare(left(a), left(b)) }) {
		if lacking > 0 {
			wait, lacking = max(wait, left(a)), lacking-w.width(a.Job)
		}
	}
	if lacking > 0 { // this plan has granted them, and the next will know for how long
		return false
	}
	t, has := s.timing(job), s.hasTimeAfter(w, job, wait)
	if !has && !s.onTrial(w, job) {
		w.pace(t).tooBusyIn = new(w.capacity.Life)
	}
	return has
}

func (s *Scheduler) hasTimeAfter(w *worker, job *ledgerpb.Job, wait time.Duration) bool {
	if w.capacity.GetSecondsLeft() == 0 {
		return true
	}
	t := s.timing(job)
	lasts := func(run time.Duration) bool { return w.lasts(wait + run) }
	switch trial := t.trials[w.Party()]; {
	case !t.known():
		s.needTiming(t)
		return false
	case lasts(w.longestOn(t, job)):
		return true
	case !lasts(w.declaredOn(t, job)) && s.leavesToOthers(w, t, job):
		return false
	case lasts(w.runOn(t, job)):
		return true
	case !s.tooLong(t):
		return false
	case trial != nil && trial.pace > 0:
		return lasts(scale(duration(trial.pace*workOf(job)), max(w.slowness, 1)))
	case t.shown || !lasts(t.least) || !lasts(duration(t.otherPace*workOf(job))):
		return false
	case trial != nil:
		return lasts(2 * trial.ran)
	}
	// A trial that must wait can be granted later. It is not for a worker that would have had the time, but for its other runs.
	tooBusyIn := w.pace(t).tooBusyIn
	return wait <= lead && (tooBusyIn == nil || *tooBusyIn != w.capacity.Life)
}

// leavesToOthers reports whether workers that have all the time that the lab has said can take w's place. They may
// be stallers, so they are not waited for beyond two such runs.
func (s *Scheduler) leavesToOthers(w *worker, t *timing, job *ledgerpb.Job) bool {
	if q := s.queues[job.Batch]; q == nil || s.now-q.openedAt > 2*w.declaredOn(t, job) {
		return false
	}
	if w.Trusted {
		return slices.ContainsFunc(s.trusted, func(other *worker) bool {
			return other != w && other.Trusted && s.working(other) && other.suits(job) && other.lasts(other.longestOn(t, job))
		})
	}
	s.tooLong(t) // brings roomy up to date
	return t.roomy
}

// tooFewLast counts the parties that have a worker which suits and lasts, and reports whether they could not check each other.
func (s *Scheduler) tooFewLast(suits, lasts func(*worker) bool) (parties int, tooFew bool) {
	var suited, lasting uint64
	for _, p := range s.ledger.Parties() {
		workers := s.party(p.Name).workers
		if slices.ContainsFunc(workers, suits) {
			suited += uint64(p.Weight())
		}
		if slices.ContainsFunc(workers, func(w *worker) bool { return suits(w) && lasts(w) }) {
			parties, lasting = parties+1, lasting+uint64(p.Weight())
		}
	}
	return parties, parties < 2 || 2*lasting <= suited
}

// tooLong reports whether time limits keep so many parties from a batch's runs that the others could not check them.
func (s *Scheduler) tooLong(t *timing) bool {
	if t.tooLongAt == s.sweptAt {
		return t.tooLong
	}
	t.otherPace = float64(t.run(t.job)) / workOf(t.job)
	for _, p := range s.ledger.Parties() {
		for _, w := range s.party(p.Name).workers {
			for _, pace := range w.paces {
				if pace.timing == t && pace.finished() > 0 {
					t.otherPace = min(t.otherPace, pace.finished())
				}
			}
		}
	}
	parties, tooLong := s.tooFewLast(func(w *worker) bool { return w.suits(t.job) }, func(w *worker) bool { return w.lasts(w.runOn(t, t.job)) })
	// A party that has the time may be a staller, so it is not waited for beyond two runs.
	if q := s.queues[t.job.Batch]; parties == 0 || q != nil && s.now-q.openedAt > 2*t.run(t.job) {
		t.otherPace = 0
	}
	// Those that are still to be admitted count here, or a worker with little time could be first by chance.
	_, tight := s.tooFewLast(func(w *worker) bool { return fit.OfMachine(w.capacity, t.job.Spec) == fit.Unadmitted },
		func(w *worker) bool { return w.lasts(w.longestOn(t, t.job)) })
	t.tooLong, t.roomy, t.tooLongAt = tooLong, !tight, s.sweptAt
	return t.tooLong
}

// othersAwaitPace reports whether another party may have the time for a job, once a run by w has shown how long it takes.
func (s *Scheduler) othersAwaitPace(job *ledgerpb.Job, w *worker) bool {
	t := s.timing(job)
	return t.tooLong && t.otherPace > 0 && !t.shown && slices.ContainsFunc(s.active, func(other *worker) bool {
		return !other.Trusted && other.Party() != w.Party() && s.working(other) && other.suits(job) && s.onTrial(other, job) && other.lasts(t.least)
	})
}

// onTrial reports whether w may be given a job only because the estimate is in doubt.
func (s *Scheduler) onTrial(w *worker, job *ledgerpb.Job) bool {
	return w.capacity.GetSecondsLeft() > 0 && !w.lasts(w.longestOn(s.timing(job), job))
}

// awaitsTrial reports whether w should leave a job until its party's trial has ended.
func (s *Scheduler) awaitsTrial(w *worker, job *ledgerpb.Job) bool {
	if !s.onTrial(w, job) {
		return false
	}
	trial := s.timing(job).trials[w.Party()]
	return trial != nil && trial.pace == 0 && trial.by.present && trial.by.queued > 0
}

// noteTrial is called when w is granted a job.
func (s *Scheduler) noteTrial(w *worker, job *ledgerpb.Job) {
	if !s.onTrial(w, job) {
		return
	}
	t := s.timing(job)
	if t.trials == nil {
		t.trials = map[string]*trial{}
	}
	if t.trials[w.Party()] == nil {
		t.trials[w.Party()] = &trial{}
	}
	t.trials[w.Party()].by = w
}

// OutOfTimeInterval is how often [Scheduler.OutOfTime] is to be called.
const OutOfTimeInterval = time.Second

// OutOfTime returns the idle workers that have too little time left for every run that may still be wanted, in order.
// Their nodes do not know how long runs take, and would keep them waiting.
func (s *Scheduler) OutOfTime(store ledger.Reader) (ids []uint32) {
	idle := slices.DeleteFunc(slices.Clone(s.active), func(w *worker) bool { return w.queued > 0 || w.capacity.GetSecondsLeft() == 0 })
	if len(idle) == 0 || s.line.many { // most of those have yet to be timed
		return nil
	}
	jobs := s.shortestJobs(store)
	for w := range each(s, idle) {
		if len(jobs) > 0 && !slices.ContainsFunc(jobs, func(job *ledgerpb.Job) bool { return s.mayGetTimeFor(w, job) }) {
			ids = append(ids, w.Id)
		}
	}
	slices.Sort(ids)
	return ids
}

// mayGetTimeFor is hasTimeFor, or true while the estimate is still to be made or corrected.
func (s *Scheduler) mayGetTimeFor(w *worker, job *ledgerpb.Job) bool {
	t := s.timing(job)
	return !t.known() || s.hasTimeFor(w, job) || s.tooLong(t) && t.otherPace > 0 && !t.shown && w.lasts(t.least)
}

// shortestJobs returns one for each program of each batch. Of the jobs that have not started, it looks at the next
// and at the last, since those that declare their lengths start longest first.
func (s *Scheduler) shortestJobs(store ledger.Reader) (jobs []*ledgerpb.Job) {
	add := func(job *ledgerpb.Job) {
		if job == nil {
			return
		}
		if i := slices.IndexFunc(jobs, func(other *ledgerpb.Job) bool {
			return other.Batch == job.Batch && string(other.Spec.Program) == string(job.Spec.Program)
		}); i < 0 {
			jobs = append(jobs, job)
		} else if workOf(job) < workOf(jobs[i]) {
			jobs[i] = job
		}
	}
	for _, id := range s.ledger.OpenJobs() {
		if job := s.ledger.Job(id); ledger.Undecided(job) || len(job.Draws) > 0 {
			add(job)
		}
	}
	for _, b := range s.ledger.Batches() {
		if ledger.Starting(b.Batch) && b.Started < b.Jobs {
			add(ledger.ReadJob(store, ledger.JobID{Batch: b.Id, Index: b.Started}))
			add(ledger.ReadJob(store, ledger.JobID{Batch: b.Id, Index: b.Jobs - 1}))
		}
	}
	return jobs
}
