package schedule

import (
	"bytes"
	"math"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An account is the work that an owner or a worker holds, and the record that limits it.
// Names are free, so only the owner's account stops an attacker. A worker's keeps one
// bad machine from using up the window of a large honest owner.
type account struct {
	record reputation.Record
	start  float64 // the window that it has without any record
	// In slots. unconfirmed includes running.
	running, unconfirmed float64
}

func (a *account) window() float64 { return a.record.Window(a.start) }

// An owner is the ledger's record of one, and what the leader has seen of its workers.
type owner struct {
	*ledgerpb.Owner
	account
	// Its recent confirmed runs, and the slot time that they took.
	earned, spent float64

	// From the last sweep, over its untrusted workers that may be given work.
	online, slots int
	speed         float64 // its slots, each counted by its speed
	best          *worker // the one most likely to finish in time
	weight        float64 // in a draw
	idle          bool
}

func (s *Scheduler) owner(name string) *owner {
	if s.named[name] == nil {
		o := &owner{Owner: s.ledger.Owner(name)}
		o.record, o.start = ledger.RecordOf(o.Owner), reputation.Start(o.Slots)
		s.named[name], s.owners = o, append(s.owners, o)
	}
	return s.named[name]
}

func (w *worker) charge(running, unconfirmed float64) {
	for _, a := range []*account{&w.account, &w.owner.account} {
		a.running += running
		a.unconfirmed += unconfirmed
	}
}

// withinWindows reports whether w may run one more attempt, whatever slots it claims.
func (w *worker) withinWindows() bool {
	return w.Trusted || w.running < w.window() && w.owner.running < w.owner.window()
}

// mayStartJob reports whether w's results are being confirmed fast enough for it to be
// given a new job. Later attempts are exempt, since they are what confirms results.
func (w *worker) mayStartJob() bool {
	return w.unconfirmed < w.record.MaxUnconfirmed(w.start) && w.owner.unconfirmed < w.owner.record.MaxUnconfirmed(w.owner.start)
}

// settle enters an attempt that is over or refuted in the accounts of its worker and its owner.
func (s *Scheduler) settle(w *worker, a *attempt) {
	result := a.Job.Result
	accepted := result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED
	switch {
	case !a.unsettled || w.Trusted:
	case accepted && bytes.Equal(a.Root, result.Root) && !refuted(a) && !a.Silent:
		// Colluders can confirm each other's lies in an instant, which must earn them nothing.
		runs := float64(min(a.timing.expected(a.Job.Spec), 2*a.took)) / float64(s.meanRun)
		w.owner.earned, w.owner.spent = w.owner.earned+runs, w.owner.spent+float64(a.took)/float64(s.meanRun)
		w.record.Confirm(runs)
		w.owner.record.Confirm(runs)
		s.learnLag(a)
	case a.State == ledger.TimedOut || a.Error != "" || refuted(a) || accepted && a.State == ledger.Committed:
		w.record.Lose(a.timing.load(a.Job.Spec))
		w.owner.record.Lose(a.timing.load(a.Job.Spec))
	}
	a.unsettled = false
}

func refuted(a *attempt) bool { return a.Verdict != 0 || a.Refuted != nil }

// rateOwners lets the records fade, and works out each owner's weight in a draw.
func (s *Scheduler) rateOwners(elapsed time.Duration) {
	runs, busy := float64(elapsed)/float64(s.meanRun), s.queued > 0
	for _, o := range s.owners {
		o.record.Pass(runs, busy)
		if o.spent > leaseRuns*o.start {
			o.earned, o.spent = o.earned/2, o.spent/2
		}
		o.start, o.online, o.slots, o.speed, o.best = reputation.Start(o.Slots), 0, 0, 0, nil
	}
	for _, w := range s.active {
		w.record.Pass(runs, busy)
		if o := w.owner; s.working(w) && !w.Trusted {
			o.online, o.slots, o.speed = o.online+1, o.slots+w.slots, o.speed+float64(w.slots)/w.slowness
			if o.best == nil || s.prospect(w) < s.prospect(o.best) {
				o.best = w
			}
		}
	}
	for _, w := range s.active {
		w.start = reputation.Restrict(max(maxQueued, w.owner.start/float64(max(w.owner.online, 1))), w.Suspicion())
	}
	s.slots = 0
	var measured, risk float64
	for _, o := range s.owners {
		s.slots += min(o.slots, int(math.Ceil(max(o.window(), 0))))
		// Declared slots stand in for confirmed work, at the speed that they have shown.
		// A claim can only lower either.
		declared := float64(max(o.Slots, 1)) * min(1, (o.earned+1)/(o.spent+1))
		o.weight = min(o.speed, max(o.record.Confirmed, declared)) * (1 - o.record.LostShare())
		if o.best != nil && o.best.measured {
			measured += o.weight
		}
		if o.best != nil {
			risk += o.weight * o.best.risk()
		}
		s.logRecord(o)
	}
	s.lottery.fill(s.owners, func(*owner) bool { return true })
	s.mostAreMeasured = measured > s.lottery.total()/2
	if s.usualRisk = 0; risk > 0 {
		s.usualRisk = risk / s.lottery.total()
	}
}

// logRecord saves an owner's record once its window has moved by a quarter, so that
// the next leader goes on from about there.
func (s *Scheduler) logRecord(o *owner) {
	logged := ledger.RecordOf(o.Owner).Window(o.start)
	if math.Abs(o.window()-logged) > max(math.Abs(logged), o.start)/4 && !s.full() {
		rate := &ledgerpb.Rate{Owner: o.Name, Confirmed: o.record.Confirmed, Lost: o.record.Lost}
		s.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Rate{Rate: rate}})
	}
}

// risk returns the chance, from 0 to 1, that a run on w will come to nothing, going by
// its own past and its owner's.
func (w *worker) risk() float64 {
	return min(1, max(float64(w.Suspicion())/reputation.ForTimeout, w.owner.record.LostShare()))
}

// prospect ranks an owner's workers by about how many run times a new run would take them.
func (s *Scheduler) prospect(w *worker) float64 {
	if w.Benched() {
		return math.MaxFloat64
	}
	return w.assumedSlowness() + leaseRuns*w.risk() + float64(w.overdue)/float64(s.meanRun)
}
