package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// feed grants attempts to the workers that want them, in random order and idle slots first.
func (s *Scheduler) feed(store ledger.Reader, queues []*queue) {
	idle := func(w *worker) bool { return w.queued < w.slots && !s.yields(w) }
	rounds := []func(*worker) bool{func(w *worker) bool { return !w.owner.favoured && idle(w) }, idle, func(*worker) bool { return true }}
	if !s.hasVolunteers {
		rounds = rounds[1:]
	}
	for _, due := range rounds {
		for n := len(s.hungry); n > 0; {
			n = s.turn(store, queues, n, due)
		}
	}
	for _, q := range slices.Concat(queues, s.line.left) {
		q.offered = q.mayStart()
		q.starting = 0 // the ledger counts them from here on
	}
	s.line.left = s.line.left[:0]
	clear(s.refused)
}

// turn offers work to those of the first n hungry workers that are due. It moves those
// that got some to the front, and returns how many they are. It shuffles as it
// goes, so that it costs little when the work runs out before the workers do.
func (s *Scheduler) turn(store ledger.Reader, queues []*queue, n int, due func(*worker) bool) (served int) {
	swap := func(i, j int) { s.hungry[i], s.hungry[j] = s.hungry[j], s.hungry[i] }
	for i := 0; i < n; {
		if s.full() || len(s.replays.entries)+len(s.audits.entries)+len(s.hurried.entries)+len(s.unheard.entries) == 0 && !s.line.many && !slices.ContainsFunc(queues, (*queue).hasWork) {
			return 0
		}
		s.pause()
		swap(i, i+s.rand.IntN(n-i))
		w := s.hungry[i]
		wants := s.wants(w, s.young)
		offered := wants && due(w)
		if offered && s.serveSeveral(store, queues, w) {
			swap(i, served)
			served++
		} else if !wants || offered && !w.Trusted && len(s.hungry) > mostAwake {
			if w.listed = false; offered || !w.withinBudget() {
				s.doze(w)
			}
			n--
			swap(i, n)
			swap(n, len(s.hungry)-1)
			s.hungry = s.hungry[:len(s.hungry)-1]
			continue
		}
		i++
	}
	return served
}

// serveSeveral plans one grant for w, or several if they are brief. It reports
// whether there may be more.
func (s *Scheduler) serveSeveral(store ledger.Reader, queues []*queue, w *worker) bool {
	for cover, queued := w.cover, w.queued; w.cover-cover < briefRun && w.queued-queued < maxGrantsAtOnce && s.wants(w, s.young); {
		if !s.serve(store, queues, w) {
			return false
		}
	}
	return true
}

// serve plans one grant for w, from the first queue that has one for it.
func (s *Scheduler) serve(store ledger.Reader, queues []*queue, w *worker) bool {
	if w.Trusted {
		return !s.rests(w) && s.serveTrusted(w)
	}
	if len(s.unheard.entries) > 0 && s.wants(w, false) && s.grantToHeir(w) {
		return true
	}
	if s.keepsSlotsForHeirs(w.owner) {
		return false
	}
	// If many of its peers find nothing, so will w. The next plan tries again, in another order.
	peers := s.peersOf(w)
	if refused := s.refused[peers]; refused >= maxSearch || refused*len(queues) >= maxRefusals {
		return false
	}
	owing := peers.party.owing()
	for _, o := range owing {
		// Whatever its batch's priority, a run that is owed goes first before it would be late.
		if s.pressing(o) && s.wants(w, s.young) && s.grantOwed(o.q, w, s.young) {
			return true
		}
		// A batch that has left the front is ahead of its equals there.
		if q := o.q; !q.inFront && (len(queues) == 0 || q.priority() >= queues[0].priority()) && s.wants(w, s.isYoung(q)) && s.grantOwed(q, w, s.isUrgent(q)) {
			return true
		}
	}
	keptFor := int32(math.MinInt32)
	for i, q := range queues {
		mayStart := q.priority() >= keptFor
		if q.priority() > max(keptFor, queues[len(queues)-1].priority()) && s.holdsBackLower(q, w) {
			keptFor = q.priority()
		}
		if s.wants(w, s.isYoung(q)) && (mayStart && s.grantFrom(store, q, w) || !mayStart && s.grantOwed(q, w, false)) {
			for s.moveUp(queues, i); i+1 < len(queues) && s.compare(queues[i], queues[i+1]) > 0; i++ {
				queues[i], queues[i+1] = queues[i+1], queues[i]
			}
			return true
		}
	}
	for _, o := range owing {
		if !o.q.inFront && s.wants(w, false) && s.grantOwed(o.q, w, false) {
			return true
		}
	}
	s.refused[peers]++
	s.line.passedOver = s.line.passedOver || w.queued == 0
	return false
}

// holdsBackLower reports whether a place that a batch leaves free on w is not for the new jobs of a lower priority.
// It may keep that place for its checks, or wait for a quicker worker. A batch that stands still holds no worker idle.
func (s *Scheduler) holdsBackLower(q *queue, w *worker) bool {
	if !q.mayStart() {
		return false
	}
	if s.keepsPlace(q, w) && slices.ContainsFunc(w.queue, func(a *attempt) bool { return a.Job.Batch == q.batch.Id }) {
		return true
	}
	moving := q.grantedAt > 0 && s.now-q.grantedAt <= q.run+s.timeouts.delay()
	return moving && len(q.timings) > 0 && s.unwanted(q, w) && s.canStart(w, q.timings[0].job)
}

// peers are the workers of one party that have had work of late, or those that have not. Anyone
// can enrol volunteers that fit no job, and they must not use up the turns of those that work.
type peers struct {
	party *party
	busy  bool
}

func (s *Scheduler) peersOf(w *worker) peers {
	return peers{s.partyOf(w), w.grantedAt > 0 && s.now-w.grantedAt < busyForRuns*s.meanRun}
}

// grantFrom plans one of a batch's runs for w, and reports whether it did. Checks come
// before new jobs, so that results are confirmed early, except among the batch's last jobs.
func (s *Scheduler) grantFrom(store ledger.Reader, q *queue, w *worker) bool {
	if o := q.owed[w.Party()]; s.startsFirst(q) && !(o != nil && len(o.debts) > 0 && s.isBehind(o.debts[0].job)) {
		return s.grantFirst(store, q, w) || s.grantOwed(q, w, false)
	}
	return s.grantOwed(q, w, false) || s.grantFirst(store, q, w)
}

// pressing reports whether the oldest of some owed runs must start now, to meet its deadline. It is then the next.
func (s *Scheduler) pressing(o *owed) bool {
	i := slices.IndexFunc(o.debts, func(d debt) bool { return !d.ahead })
	if i < 0 {
		if i = len(o.debts) - 1; i < 0 {
			return false
		}
	}
	d := o.debts[i]
	due := s.timeUntil(d) < s.usualAllowance(d.job, s.timing(d.job).expected(d.job))
	if due {
		o.debts[0], o.debts[i] = d, o.debts[0]
	}
	return due
}

func (s *Scheduler) timeUntil(d debt) time.Duration { return s.at(d.SinceMs+d.AllowedMs) - s.now }

// serveTrusted plans a replay for w. An audit gets only the time that is left over.
func (s *Scheduler) serveTrusted(w *worker) bool {
	job, urgent := s.takeUnheard(w), true
	if job == nil {
		job = s.takeReplay(w)
	}
	if job == nil {
		job = s.takeHurried(w)
	}
	if job == nil {
		job, urgent = s.take(&s.audits, w), false
	}
	if job != nil {
		s.chargeForReplay(job)
		s.unheard.set(job, false, 0)
		s.hurried.set(job, false, 0)
		s.replays.set(job, false, 0)
		s.grant(s.queues[job.Batch], job, w, urgent, longest)
	}
	return job != nil
}

// takeUnheard takes a replay for an unheard worker, if there are so many others that it could be lost among them. Any
// lab can ask for thousands, and one lost run would then hold up another's batch, and its owner's next jobs, until they were made.
func (s *Scheduler) takeUnheard(w *worker) *ledgerpb.Job {
	if len(s.replays.entries) <= len(s.unheard.entries) {
		return nil
	}
	job := s.unheard.pick(s.rand, func(e waiting) bool {
		i, due := s.replays.at[e.job]
		return due && s.mayTake(w, s.replays.entries[i])
	})
	s.replays.set(job, false, 0)
	return job
}

// grantFirst plans an attempt for w that needs no draw, and reports whether it did.
func (s *Scheduler) grantFirst(store ledger.Reader, q *queue, w *worker) bool {
	if len(q.untried.entries) == 0 && !(q.mayStart() && s.ledger.MayStart(w.Party())) {
		return false
	}
	// With both runs at once, the second is among the untried, and it is what confirms the first.
	if !slices.ContainsFunc(q.batch.Programs, w.Admitted) || w.awaitsChecks(q) && !q.batch.Options.GetBothAtOnce() {
		return false
	}
	if s.keepsPlace(q, w) || s.awaitsStaging(q, w) || s.leavesToIdler(q, w, s.active, q.batch.BegunClockMs) {
		return false
	}
	// Once no better worker has come for a whole run, all the others may start at once.
	if s.now-q.grantedAt > q.run+s.timeouts.delay() {
		q.anyWorkerUntil = s.now + s.timeouts.delay()
	}
	if s.unwanted(q, w) {
		return false
	}
	job := s.takeUntried(store, q, w)
	if job == nil && s.ledger.MayStart(w.Party()) && !w.awaitsChecks(q) {
		// Anybody can bring a machine that fits no job, and it must not have a whole batch brought into memory.
		crowded := len(q.untried.entries) > maxSearch*max(s.slots, 1)
		if crowded || !q.mayStart() {
			s.lookAhead(store, q, w)
		}
		if !crowded || q.passing() {
			job = s.start(store, q, w)
		}
	}
	if job != nil {
		s.grant(q, job, w, q.urgent, longest)
	}
	return job != nil
}

// keepsPlace reports whether a batch leaves the rest of w's queue to its first checks, which give its first results.
// Its last jobs do not give way, or checks could take every place and leave one of them to add a whole run to the batch.
func (s *Scheduler) keepsPlace(q *queue, w *worker) bool {
	return s.isYoung(q) && w.urgent >= urgentPerSlot*w.slots || q.keepsPlaceForCheck(w) && !s.startsFirst(q)
}

// unwanted reports whether a batch had better wait for another worker. A first attempt has to leave the time for a second.
func (s *Scheduler) unwanted(q *queue, w *worker) bool {
	return s.now >= q.anyWorkerUntil && (w.evasive || s.costsReplays(w.owner) || s.resting(w, q) || len(q.timings) > 0 && !s.inTime(w, cmp.Or(q.next, q.timings[0].job), s.backlog(q)-q.run))
}

// resting reports whether w is suspect, and was given a job too lately to have another.
// The rest doubles with each further timeout.
func (s *Scheduler) resting(w *worker, q *queue) bool {
	doublings := (float64(w.SuspicionMilli) - reputation.Suspect) / reputation.ForTimeout
	return w.Suspect() && s.now-w.grantedAt < scale(max(q.run, lead), math.Exp2(doublings))
}

// grantOwed plans one of the runs that w's party was drawn for, and reports whether it did.
func (s *Scheduler) grantOwed(q *queue, w *worker, urgent bool) bool {
	o := q.owed[w.Party()]
	if o == nil {
		return false
	}
	for len(o.debts) > 0 && !game.Owed(o.debts[0].Draw) {
		o.debts = o.debts[1:]
	}
	i := slices.IndexFunc(o.debts[:min(len(o.debts), maxSearch)], func(d debt) bool {
		return game.Owed(d.Draw) && len(game.RecentAttempts(d.job)) < game.MaxAttempts && s.fits(w, d.job) &&
			!s.poorPlace(w, d.job, s.now-s.at(d.SinceMs), len(s.party(d.Party).workers))
	})
	if i < 0 {
		return false
	}
	// Decide whether w is fast enough. The party's quickest workers always get the run, and so does any that would
	// finish it before they could get to it. A slower one gets it only if it would meet the deadline and not delay
	// the batch.
	d := o.debts[i]
	standing := s.ranked(q, d.job).byParty[w.Party()]
	if s.leavesToStaged(q, w, standing, o) || s.leavesToIdler(q, w, s.party(w.Party()).workers, d.SinceMs) {
		return false
	}
	// A party's quickest worker may be one that only stalls, and would use up the job's attempts.
	timeouts := func(by func(*ledgerpb.Attempt) bool) int {
		return game.Count(d.job.Attempts, func(a *ledgerpb.Attempt) bool { return a.State == ledger.TimedOut && by(a) })
	}
	relieves := timeouts(func(a *ledgerpb.Attempt) bool { return a.Party == d.Party }) > 2*timeouts(func(a *ledgerpb.Attempt) bool { return a.Worker == w.Id })+1
	if standing != nil && !relieves && s.prospect(w, d.job) > max(scale(standing.quickest, aboutAsFast), standing.wait+standing.run) {
		allowed := max(s.timeUntil(d), s.usualAllowance(d.job, scale(s.timing(d.job).allowedRun(d.job, w.slowness), w.turns(d.job))))
		if w.Suspect() || !s.inTime(w, d.job, max(s.backlog(q), standing.wait)) || scale(s.prospect(w, d.job), aboutAsFast) > allowed {
			return false
		}
	}
	o.debts[i], o.debts = o.debts[0], o.debts[1:]
	delete(q.filed, d.Draw)
	s.grant(q, d.job, w, urgent || q.urgent || len(d.job.Draws) > 1, s.timeUntil(d))
	return true
}

// start returns the batch's next job, if w can run it. One that w could not run even after its present runs is
// started for others to take, so that it does not hold up those behind it.
func (s *Scheduler) start(store ledger.Reader, q *queue, w *worker) *ledgerpb.Job {
	if !q.mayStart() {
		return nil
	}
	if index := q.batch.Started + q.starting; q.next == nil || q.next.Index != index {
		q.next = ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: index})
	}
	job := q.next
	if job == nil || w.capacity.GetSecondsLeft() > 0 && !s.timing(job).known() { // a snapshot may have replaced the store in a pause
		return nil
	}
	fits, poor := s.fits(w, job), s.poorPlace(w, job, 0, len(s.active))
	// A smaller job behind one that nobody can check may have a checker.
	uncheckable := fits && s.now-q.grantedAt > absentAfter && !s.canStandIn(job) && s.wouldStrandDisk(q, job, w)
	fits = fits && !uncheckable
	if poor && len(q.passed.entries) > s.places(q)/placesPerPassedJob || !poor && (fits && !s.mayBegin(q, job, w) || !fits && !uncheckable && w.queued > 0 && s.canStart(w, job)) {
		return nil
	}
	if q.starting++; !fits || poor {
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Grant{Grant: &ledgerpb.Grant{Batch: job.Batch, Index: job.Index}}})
		return nil
	}
	return job
}

// lookAhead is for a batch that stands still, and has started many jobs that nobody has taken. It looks
// among those behind them for some that w could run, so that the batch may start its jobs up to there.
func (s *Scheduler) lookAhead(store ledger.Reader, q *queue, w *worker) {
	if len(q.passed.entries) == 0 || q.passing() || s.now >= q.anyWorkerUntil || s.now < q.lookAt {
		return
	}
	q.lookAt = s.now + lookAheadEvery
	if next := q.batch.Started + q.starting; q.looked < next || q.looked >= q.batch.Jobs {
		q.looked = next
	}
	for end := min(q.looked+lookAheadJobs, q.batch.Jobs); q.looked < end; q.looked++ {
		if job := ledger.ReadJob(store, ledger.JobID{Batch: q.batch.Id, Index: q.looked}); job != nil && s.canStart(w, job) {
			q.passUntil = q.looked + 1
		}
	}
}

// mayBegin reports whether w may take a job out of a pool. That depends on its party and its budgets only
// if the job has had no attempt yet.
func (s *Scheduler) mayBegin(q *queue, job *ledgerpb.Job, w *worker) bool {
	if w.Trusted || len(job.Attempts) > 0 {
		return w.Trusted || !s.putsOffCheck(q, w, job)
	}
	if w.awaitsChecks(q) || s.crowdsOut(q, w, job) || s.onProbation(q, w, job) {
		return false
	}
	r := s.ranked(q, job)
	return s.mayGoFirst(q, r, w.Party()) && !s.leavesToSurer(q, r, w.Party(), job) && !s.wouldStrandDisk(q, job, w) && !s.tooSmall(q, w, job)
}

// prospect returns how long a run would take on w, with a deadline's time for each miss that it risks.
func (s *Scheduler) prospect(w *worker, job *ledgerpb.Job) time.Duration {
	t := s.timing(job)
	if risk := w.risk() - s.usualRisk; risk > 0 {
		return w.runOn(t, job) + scale(s.usualAllowance(job, t.run(job)), risk)
	}
	return w.runOn(t, job)
}

// inTime reports whether w would finish a job about as soon as a typical worker that
// started it at the end of the backlog.
func (s *Scheduler) inTime(w *worker, job *ledgerpb.Job, backlog time.Duration) bool {
	run := s.usualRun(job)
	if q := s.queues[job.Batch]; q != nil && q.outlook.end > 0 { // a long job may have less time to spare than the others
		backlog = min(backlog, q.outlook.end-s.now-scale(run, float64(2-min(ledger.Commitments(job), 1))))
	}
	return scale(s.prospect(w, job)-scale(run, aboutAsFast), deadlineFactor) <= max(backlog, 0)+s.timeouts.delay()
}

// take removes and returns a job of a pool that w can run now, or nil.
func (s *Scheduler) take(p *pool, w *worker) *ledgerpb.Job {
	job := p.pick(s.rand, func(e waiting) bool { return s.mayTake(w, e) })
	p.set(job, false, 0)
	return job
}

func (s *Scheduler) mayTake(w *worker, e waiting) bool {
	return !s.passesUp(w, e) && !s.ledger.Barred(e.job, w.Party()) && s.fits(w, e.job) && !s.poorPlace(w, e.job, s.now-e.since, len(s.active)) && s.mayBegin(s.queues[e.job.Batch], e.job, w)
}

// passesUp reports whether w leaves a job that it has had to others. Any worker does so for a while, and a trusted
// one for as long as it has a stand-in that is a better choice. The order keeps two from leaving it to each other.
func (s *Scheduler) passesUp(w *worker, e waiting) bool {
	own := w.recordOn(e.job)
	isBetter := func(other *worker) bool { return other.recordOn(e.job) < own }
	return own > newToIt && s.now-e.since < lead || own > hadIt && slices.ContainsFunc(s.standIns(w, e.job), isBetter)
}

// A worker's record on a job, from the best choice for its next run to the worst.
const (
	newToIt = iota
	hadIt
	hadItAndWasHeldUp
)

func (w *worker) recordOn(job *ledgerpb.Job) int {
	switch own := func(a *ledgerpb.Attempt) bool { return a.Worker == w.Id }; {
	case !slices.ContainsFunc(job.Attempts, own):
		return newToIt
	case w.restsUntil != 0:
		return hadItAndWasHeldUp
	}
	return hadIt
}

// grant plans an attempt that has at most so long until its deadline. The job and the
// worker are looked at again in the next plan, in case the ledger says no.
func (s *Scheduler) grant(q *queue, job *ledgerpb.Job, w *worker, urgent bool, atMost time.Duration) {
	t := s.timing(job)
	grant := &ledgerpb.Grant{
		Batch: job.Batch, Index: job.Index, After: uint32(len(job.Attempts)), Worker: w.Id, Urgent: urgent,
		Platform: platform.Choose(w.capacity.GetPlatforms(), job.Spec),
	}
	if w.Trusted {
		grant.Finishes, grant.Hurried = s.toFinish(job).GetId(), !s.ledger.Needs(job).Replay
	} else {
		s.hurry(q, job, w, grant)
	}
	q.grants, q.grantedSlots = q.grants+1, q.grantedSlots+w.width(job)
	if q.grantedAt, w.grantedAt, q.run = s.now, s.now, s.usualRun(job); t.known() || t.guessed() {
		finish := scale(t.allowedRun(job, w.assumedSlowness()), w.turns(job)) + s.waitForSlots(w, job)
		if w.queued >= w.slots {
			finish += min(w.cover/time.Duration(w.slots), lead)
		}
		grant.AllowedMs = min(s.allowed(q, job, finish), max(atMost, s.usualAllowance(job, finish))).Milliseconds()
	}
	s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Grant{Grant: grant}})
	if s.ledger.Job(ledger.IDOf(job)) != nil {
		s.staleJobs = append(s.staleJobs, job)
	}
	s.markStale(w)
	s.stir(s.partyOf(w))
	if s.noteTrial(w, job); len(job.Attempts) == 0 {
		s.noteTry(w.owner)
	}
	s.noteGrantInStaging(q, job, w)
	q.vainReservations, q.reservesAt, q.passedOverAt, w.lastGranted = 0, 0, 0, t
	if w.queued < w.slots && !w.Suspect() && !w.Trusted {
		s.rush(q.run) // a slot is idle until this is logged
	}
	s.count(w, job, t, w.runOn(t, job), urgent, false)
	if !w.Trusted { // start-time fair queueing: a batch saves up no credit while it is idle
		s.virtual = max(s.virtual, q.service)
		q.service = s.virtual + scale(t.run(job), cores(job))
	}
}
