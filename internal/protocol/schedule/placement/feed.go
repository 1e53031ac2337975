package placement

import (
	"cmp"
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/reputation"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// feed grants attempts to the workers that want them, in random order and idle slots first.
func (s *Scheduler) feed(queues []*estimate.Queue) {
	idle := func(w *estimate.Worker) bool { return w.Queued < w.Slots && !s.yields(w) }
	rounds := []func(*estimate.Worker) bool{func(w *estimate.Worker) bool { return !w.Owner.Favoured && idle(w) }, idle, func(*estimate.Worker) bool { return true }}
	if !s.HasVolunteers {
		rounds = rounds[1:]
	}
	// Jobs start longest first, so the quickest machines choose first. Runs that give hints need many slots more than a quick one.
	if slices.ContainsFunc(queues, func(q *estimate.Queue) bool { return q.Outlook.End > 0 && !s.spreads(q) }) {
		quick := func(most float64) func(*estimate.Worker) bool {
			return func(w *estimate.Worker) bool { return w.Slowness <= most && !w.Owner.Favoured && idle(w) }
		}
		rounds = slices.Insert(rounds, 0, quick(1/estimate.AboutAsFast), quick(estimate.AboutAsFast))
	}
	s.overtake(queues, true)
	for i, due := range rounds {
		if i == len(rounds)-1 { // to wait behind a run is the worst place
			s.overtake(queues, false)
			s.overtakeWithReplays()
		}
		for n := len(s.hungry); n > 0; {
			n = s.turn(queues, n, due)
		}
	}
	s.makeOffers(queues)
	for _, q := range slices.Concat(queues, s.Line.Left) {
		q.Offered = q.MayStart()
		q.Starting = 0 // the ledger counts them from here on
	}
	s.Line.Left = s.Line.Left[:0]
	clear(s.refused)
}

// turn offers work to those of the first n hungry workers that are due. It moves those
// that got some to the front, and returns how many they are. It shuffles as it
// goes, so that it costs little when the work runs out before the workers do.
func (s *Scheduler) turn(queues []*estimate.Queue, n int, due func(*estimate.Worker) bool) (served int) {
	swap := func(i, j int) { s.hungry[i], s.hungry[j] = s.hungry[j], s.hungry[i] }
	for i := 0; i < n; {
		if s.Full() || len(s.Replays.Entries)+len(s.Audits.Entries)+len(s.Hurried.Entries)+s.Unheard == 0 && !s.Line.Many && !slices.ContainsFunc(queues, (*estimate.Queue).HasWork) {
			return 0
		}
		s.Looks++
		swap(i, i+s.Rand.IntN(n-i))
		w := s.hungry[i]
		wants := s.Wants(w, s.Young)
		offered := wants && due(w)
		if offered && s.serveSeveral(queues, w) {
			swap(i, served)
			served++
		} else if !wants || offered && !w.Trusted && len(s.hungry) > mostAwake {
			if w.Listed = false; offered || !w.WithinBudget() {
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
func (s *Scheduler) serveSeveral(queues []*estimate.Queue, w *estimate.Worker) bool {
	for cover, queued := w.Cover, w.Queued; w.Cover-cover < estimate.BriefRun && w.Queued-queued < estimate.MaxGrantsAtOnce && s.Wants(w, s.Young); {
		if !s.serve(queues, w) {
			return false
		}
	}
	return true
}

// serve plans one grant for w, from the first queue that has one for it.
func (s *Scheduler) serve(queues []*estimate.Queue, w *estimate.Worker) bool {
	if w.Trusted {
		return !s.rests(w) && s.serveTrusted(w)
	}
	if s.Unheard > 0 && s.Wants(w, false) && s.grantToHeir(w) {
		return true
	}
	if s.keepsSlotsForHeirs(w.Owner) {
		return false
	}
	// If many of its peers find nothing, so will w. The next plan tries again, in another order.
	peers := s.peersOf(w)
	if refused := s.refused[peers]; refused >= estimate.MaxSearch || refused*len(queues) >= maxRefusals {
		return false
	}
	owing := owing(peers.party)
	for _, o := range owing {
		// Whatever its batch's priority, a run that is owed goes first before it would be late.
		if s.pressing(o) && s.Wants(w, s.Young) && s.grantOwed(o.Queue, w, s.Young) {
			return true
		}
		// A batch that has left the front is ahead of its equals there, and no check waits for its lab's turn.
		q := o.Queue
		goesFirst := len(queues) == 0 && !q.InFront || len(queues) > 0 && (!q.InFront || q.Lab != queues[0].Lab) && !queues[0].Outranks(q)
		if goesFirst && s.Wants(w, s.IsYoung(q)) && s.grantOwed(q, w, s.IsUrgent(q)) {
			return true
		}
	}
	var keptFor []*estimate.Queue
	for i, q := range queues {
		mayStart := !slices.ContainsFunc(keptFor, func(other *estimate.Queue) bool { return other.Outranks(q) })
		if mayStart && s.OutranksSome(q) && slices.ContainsFunc(queues[i+1:], q.Outranks) && s.holdsBackLower(q, w) {
			keptFor = append(keptFor, q)
		}
		mayStart = mayStart && (!s.SeveralLabs() || s.Wants(w, false) || s.Wants(w, s.IsYoung(q)) && !s.IsAhead(q.Lab))
		if s.Wants(w, s.IsYoung(q)) && (mayStart && s.grantFrom(q, w) || !mayStart && s.grantOwed(q, w, false)) {
			s.moveUp(queues, i)
			s.restoreOrder(queues, i)
			return true
		}
	}
	for _, o := range owing {
		if !o.Queue.InFront && s.Wants(w, false) && s.grantOwed(o.Queue, w, false) {
			return true
		}
	}
	s.refused[peers]++
	s.Line.PassedOver = s.Line.PassedOver || w.Queued == 0
	return false
}

// holdsBackLower reports whether a place that a batch leaves free on w is not for the new jobs of a lower priority.
// It may keep that place for its checks, or wait for a quicker worker. A batch that stands still holds no worker idle.
func (s *Scheduler) holdsBackLower(q *estimate.Queue, w *estimate.Worker) bool {
	if !q.MayStart() {
		return false
	}
	if s.keepsPlace(q, w) && slices.ContainsFunc(w.Queue, func(a *estimate.Attempt) bool { return a.Job.Batch == q.Batch.Id }) {
		return true
	}
	moving := q.GrantedAt > 0 && s.Now-q.GrantedAt <= q.Run+s.Timeouts.Delay()
	return moving && len(q.Timings) > 0 && s.Unwanted(q, w) && s.CanStart(w, q.Timings[0].Job)
}

// peers are the workers of one party that have had work of late, or those that have not. Anyone
// can enrol volunteers that fit no job, and they must not use up the turns of those that work.
type peers struct {
	party *estimate.Party
	busy  bool
}

func (s *Scheduler) peersOf(w *estimate.Worker) peers {
	return peers{w.Party, w.GrantedAt > 0 && s.Now-w.GrantedAt < busyForRuns*s.MeanRun}
}

// grantFrom plans one of a batch's runs for w, and reports whether it did. Checks come
// before new jobs, so that results are confirmed early, except among the batch's last jobs.
// Those that are offered to other workers come last.
func (s *Scheduler) grantFrom(q *estimate.Queue, w *estimate.Worker) bool {
	if len(q.Offers) > 0 {
		s.sparesOffers = true
		granted := s.grantOffered(q, w) || s.grantNext(q, w)
		if s.sparesOffers = false; granted || w.Queued >= w.Slots {
			return granted
		}
	}
	return s.grantNext(q, w)
}

func (s *Scheduler) grantNext(q *estimate.Queue, w *estimate.Worker) bool {
	if o := q.Owed[w.PartyName]; s.startsFirst(q) && !(o != nil && len(o.Debts) > 0 && (s.IsBehind(o.Debts[0].Job) || s.xDebt(q, w, o))) {
		return s.grantFirst(q, w) || s.grantOwed(q, w, false)
	}
	return s.grantOwed(q, w, false) || s.grantFirst(q, w)
}

// pressing reports whether the oldest of some owed runs must start now, to meet its deadline. It is then the next.
func (s *Scheduler) pressing(o *estimate.Owed) bool {
	i := slices.IndexFunc(o.Debts, func(d estimate.Debt) bool { return !d.Ahead })
	if i < 0 {
		if i = len(o.Debts) - 1; i < 0 {
			return false
		}
	}
	d := o.Debts[i]
	due := s.TimeUntil(d) < s.UsualAllowance(d.Job, s.Timing(d.Job).Expected(d.Job))
	if due {
		o.Debts[0], o.Debts[i] = d, o.Debts[0]
	}
	return due
}

// grantFirst plans an attempt for w that needs no draw, and reports whether it did.
func (s *Scheduler) grantFirst(q *estimate.Queue, w *estimate.Worker) bool {
	if len(q.Untried.Entries) == 0 && !(q.MayStart() && w.Party.MayStart) {
		return false
	}
	// With both runs at once, the second is among the untried, and it is what confirms the first.
	if !slices.ContainsFunc(q.Batch.Programs, w.Admitted) || AwaitsChecks(w, q) && !q.Batch.BothAtOnce {
		return false
	}
	if s.keepsPlace(q, w) || s.awaitsStaging(q, w) || s.leavesToIdler(q, w, s.Active, q.Batch.BegunClockMs) {
		return false
	}
	// Once no better worker has come for a whole run, all the others may start at once.
	if s.Now-q.GrantedAt > q.Run+s.Timeouts.Delay() {
		q.AnyWorkerUntil = s.Now + s.Timeouts.Delay()
	}
	if s.Unwanted(q, w) {
		return false
	}
	job := s.takeUntried(q, w)
	if job == nil && w.Party.MayStart && !AwaitsChecks(w, q) {
		// Anybody can bring a machine that fits no job, and it must not have a whole batch brought into memory.
		crowded := len(q.Untried.Entries) > estimate.MaxSearch*max(s.Slots, 1)
		if crowded || !q.MayStart() {
			s.lookAhead(q, w)
		}
		if !crowded || q.Passing() {
			job = s.start(q, w)
		}
	}
	if job != nil {
		s.grant(q, job, w, q.Urgent, estimate.Longest)
	}
	return job != nil
}

// keepsPlace reports whether a batch leaves the rest of w's queue to its first checks, which give its first results.
// Its last jobs do not give way, or checks could take every place and leave one of them to add a whole run to the batch.
func (s *Scheduler) keepsPlace(q *estimate.Queue, w *estimate.Worker) bool {
	return s.IsYoung(q) && w.Urgent >= estimate.UrgentPerSlot*w.Slots || keepsPlaceForCheck(q, w) && !s.startsFirst(q)
}

// Unwanted reports whether a batch had better wait for another worker. A first attempt has to leave the time for a second.
func (s *Scheduler) Unwanted(q *estimate.Queue, w *estimate.Worker) bool {
	return s.Now >= q.AnyWorkerUntil && (w.Evasive || s.costsReplays(w.Owner) || s.resting(w, q) || len(q.Timings) > 0 && !s.inTime(w, cmp.Or(q.Next, q.Timings[0].Job), s.Backlog(q)-q.Run))
}

// resting reports whether w is suspect, and was given a job too lately to have another.
// The rest doubles with each further timeout.
func (s *Scheduler) resting(w *estimate.Worker, q *estimate.Queue) bool {
	doublings := (float64(w.SuspicionMilli) - reputation.Suspect) / reputation.ForTimeout
	return w.Suspect && s.Now-w.GrantedAt < estimate.Scale(max(q.Run, estimate.Lead), math.Exp2(doublings))
}

// grantOwed plans one of the runs that w's party was drawn for, and reports whether it did.
func (s *Scheduler) grantOwed(q *estimate.Queue, w *estimate.Worker, urgent bool) bool {
	o := q.Owed[w.PartyName]
	if o == nil {
		return false
	}
	for len(o.Debts) > 0 && !o.Debts[0].Owed {
		o.Debts = o.Debts[1:]
	}
	i := -1
	// Long runs go longest first, each to a machine that is quick enough for it. The night then ends on the short ones.
	chooses := q.Outlook.End > 0 && !s.pressing(o)
	for j, d := range o.Debts[:min(len(o.Debts), estimate.MaxSearch)] {
		if !d.Owed || s.leavesOffered(d.Job, w) || d.Job.RecentAttempts >= view.MaxAttempts || i >= 0 && s.UsualRun(d.Job) <= s.UsualRun(o.Debts[i].Job) || !s.Fits(w, d.Job) ||
			s.poorPlace(w, d.Job, s.Now-s.At(d.SinceMs), len(s.Party(d.Party).Workers)) {
			continue
		}
		if s.suitsDebt(q, w, o, d) {
			i = j
		}
		if !chooses {
			break
		}
	}
	if i < 0 {
		return false
	}
	s.grantDebt(o, i, w, urgent)
	return true
}

func (s *Scheduler) grantDebt(o *estimate.Owed, i int, w *estimate.Worker, urgent bool) {
	q, d := o.Queue, o.Debts[i]
	o.Debts[i], o.Debts = o.Debts[0], o.Debts[1:]
	q.Unfile(d.Drawn)
	s.grant(q, d.Job, w, urgent || q.Urgent || len(d.Job.Draws) > 1, s.TimeUntil(d))
}

// start returns the batch's next job, if w can run it. One that w could not run even after its present runs is
// started for others to take, so that it does not hold up those behind it.
func (s *Scheduler) start(q *estimate.Queue, w *estimate.Worker) *estimate.Job {
	if !q.MayStart() {
		return nil
	}
	job := s.next(q)
	if job == nil || w.Capacity.GetSecondsLeft() > 0 && !s.Timing(job).Known() {
		return nil
	}
	fits, poor := s.Fits(w, job), s.poorPlace(w, job, 0, len(s.Active))
	// A smaller job behind one that nobody can check may have a checker.
	uncheckable := fits && s.Now-q.GrantedAt > estimate.AbsentAfter && !s.canStandIn(job) && s.wouldStrandDisk(q, job, w)
	fits = fits && !uncheckable
	if poor && q.Passed > s.Places(q)/placesPerPassedJob || !poor && (fits && !s.mayBegin(q, job, w) || !fits && !uncheckable && w.Queued > 0 && s.CanStart(w, job)) {
		return nil
	}
	if !fits || poor {
		s.startForOthers(q, job)
		return nil
	}
	q.Starting++
	return job
}

// next returns the job that a batch would start, or nil.
func (s *Scheduler) next(q *estimate.Queue) *estimate.Job {
	if index := q.Batch.Started + q.Starting; q.Next == nil || q.Next.Index != index {
		q.Next = s.Unstarted(q, index)
	}
	return q.Next
}

// startForOthers opens a batch's next job, and grants it to nobody yet.
func (s *Scheduler) startForOthers(q *estimate.Queue, job *estimate.Job) {
	q.Starting++
	s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Grant{Grant: &ledgerpb.Grant{Batch: job.Batch, Index: job.Index}}})
}

// lookAhead is for a batch that stands still, and has started many jobs that nobody has taken. It looks
// among those behind them for some that w could run, so that the batch may start its jobs up to there.
func (s *Scheduler) lookAhead(q *estimate.Queue, w *estimate.Worker) {
	if q.Passed == 0 || q.Passing() || s.Now >= q.AnyWorkerUntil || s.Now < q.LookAt {
		return
	}
	q.LookAt = s.Now + lookAheadEvery
	if next := q.Batch.Started + q.Starting; q.Looked < next || q.Looked >= q.Batch.Jobs {
		q.Looked = next
	}
	for end := min(q.Looked+lookAheadJobs, q.Batch.Jobs); q.Looked < end; q.Looked++ {
		if job := s.Unstarted(q, q.Looked); job != nil && s.CanStart(w, job) {
			q.PassUntil = q.Looked + 1
		}
	}
}

// suitsDebt reports whether w is fast enough. The party's quickest workers always get the run, and so does any that would
// finish it before they could get to it. A slower one gets it only if it would meet the deadline and not delay
// the batch.
func (s *Scheduler) suitsDebt(q *estimate.Queue, w *estimate.Worker, o *estimate.Owed, d estimate.Debt) bool {
	r := s.ranked(q, d.Job)
	standing := r.byParty[w.PartyName]
	if s.leavesToStaged(q, w, standing, o) || s.leavesToIdler(q, w, w.Party.Workers, d.SinceMs) || s.leavesToEarlier(w, d) {
		return false
	}
	// A party's quickest worker may be one that only stalls, and would use up the job's attempts.
	relieves := timeouts(d.Job, func(a *estimate.Attempt) bool { return a.Party == d.Party }) > 2*timeouts(d.Job, func(a *estimate.Attempt) bool { return a.WorkerID == w.Id })+1
	if standing == nil || relieves {
		return true
	}
	k := r.relative(d.Job)
	if s.prospect(w, d.Job) <= max(estimate.Scale(standing.quickest, k*estimate.AboutAsFast), standing.endOf(k)) {
		return true
	}
	allowed := max(s.TimeUntil(d), s.UsualAllowance(d.Job, estimate.Scale(patience.AllowedRun(s.Timing(d.Job), d.Job, w.Slowness), w.Turns(d.Job))))
	return !w.Suspect && s.inTime(w, d.Job, max(s.Backlog(q), standing.wait)) && estimate.Scale(s.prospect(w, d.Job), estimate.AboutAsFast) <= allowed
}

// timeouts counts those among some of a job's attempts.
func timeouts(job *estimate.Job, among func(*estimate.Attempt) bool) (count int) {
	for _, a := range job.Attempts {
		if a.TimedOut && among(a) {
			count++
		}
	}
	return count
}

func (s *Scheduler) xDebt(q *estimate.Queue, w *estimate.Worker, o *estimate.Owed) bool {
	if q.Outlook.End == 0 || s.mayDeal(q) { return false }
	if x := estimate.X("slowfirst"); x > 0 && w.Slowness > x { return true }
	if k := estimate.X("debtfirst"); k > 0 {
		r := s.ranked(q, o.Debts[0].Job)
		if c := r.byParty[w.PartyName]; c != nil && s.next(q) != nil {
			return s.Now+estimate.Scale(c.endOf(r.relative(s.next(q))), k) > q.Outlook.End
		}
	}
	return false
}
