package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// This file has the suspicion that attempts earn their workers, and how it fades.

func (t *tx) suspect(worker uint32, amount uint32) {
	w := t.Worker(worker)
	w.SuspicionMilli = reputation.Raise(w.SuspicionMilli, amount)
	t.dirtyWorkers.add(w)
}

func (t *tx) suspectOf(a *ledgerpb.Attempt, lapse game.Lapse) {
	switch lapse {
	case game.Timeout:
		t.suspectOfOutage(a, reputation.ForTimeout)
	case game.Failing:
		t.suspectOfOutage(a, reputation.ForGivingBack)
	case game.HandingBack:
		t.suspectOfHandingBack(a)
	case game.Garbage:
		t.suspect(a.Worker, reputation.ForGarbage)
	case game.LostRoot:
		t.suspect(a.Worker, reputation.ForLostRoot)
	}
}

// suspectOfOutage is suspect for a timeout or a give-back. One outage fails all the
// attempts that a worker holds, and only the first of them counts.
func (t *tx) suspectOfOutage(a *ledgerpb.Attempt, amount uint32) {
	if w := t.Worker(a.Worker); a.Id >= w.OutageHorizon {
		w.OutageHorizon = t.Horizon()
		t.suspect(w.Id, amount)
	}
}

// suspectOfHandingBack lets a worker hand back all its attempts once with no penalty, as a volunteer does who needs
// the machine. After that, each time earns a little suspicion, until the worker has a result confirmed.
//
// The reason that the worker gives is ignored, since a liar would give the best one. A liar avoids only this
// suspicion, once for each confirmed result. Its owner's budget is still charged, a draw that it fails still counts
// against the root that it was to check, and an attempt that has committed cannot be handed back at all.
func (t *tx) suspectOfHandingBack(a *ledgerpb.Attempt) {
	w, amount := t.Worker(a.Worker), uint32(0)
	if w.HandedBack {
		amount = reputation.ForGivingBack
	}
	w.HandedBack = w.HandedBack || a.Id >= w.OutageHorizon
	t.suspectOfOutage(a, amount)
}

// Fades returns how often suspicion has faded with time.
func (l *Ledger) Fades() uint64 { return l.counters.Fades }

func (t *tx) fade(c *ledgerpb.Fade) {
	if c.After != t.counters.Fades {
		return
	}
	t.counters.Fades++
	for _, w := range t.workers {
		if w.SuspicionMilli > 0 {
			w.SuspicionMilli = reputation.Fade(w.SuspicionMilli)
			t.dirtyWorkers.add(w)
		}
	}
}

// credit updates the standing of those who worked on a job, as it closes.
func (t *tx) credit(job *ledgerpb.Job) {
	for _, a := range job.Attempts {
		switch w := t.Worker(a.Worker); {
		case a.Released, game.Is(a, game.Finished):
		case a.State == failed && (!game.Agreed(job) || game.Unfinishable(job) != nil): // nothing shows that any machine could have finished
			t.repay(a, reputation.ForGivingBack)
		case a.Unanswerable && !game.Agreed(job) && game.Unfinishable(job) != nil, a.Silent && game.Unsure(job):
			t.repay(a, reputation.ForTimeout)
		case !game.Agreed(job), game.Refuted(a):
		case a.State == failed:
			t.suspect(a.Worker, reputation.ForLostRoot)
		case game.Committed(a) && !a.Silent:
			t.edit.Confirmed(w.Member, job.Spec.Program)
			t.payOff(a, 1)
		}
	}
}

// repay returns a defeated attempt's stake, and the suspicion that it has earned.
func (t *tx) repay(a *ledgerpb.Attempt, suspicionMilli uint32) {
	if a.Staked {
		t.payOff(a, trust.ReplayStake)
	}
	w := t.Worker(a.Worker)
	w.SuspicionMilli -= min(w.SuspicionMilli, suspicionMilli)
	t.dirtyWorkers.add(w)
}

func (t *tx) payOff(a *ledgerpb.Attempt, amount uint32) {
	if p := t.Party(a.Party); p != nil && p.ReplayDebt > 0 {
		p.ReplayDebt -= min(p.ReplayDebt, amount)
		t.dirtyParties.add(p)
	}
}
