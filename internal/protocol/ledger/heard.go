package ledger

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Every member of a pair is heard. An honest machine that is paused, killed or cut off looks the same as a hostile
// one that stalls, so nobody else can speak for it: not other parties, and not another machine of its owner.
//
// A worker owes a job a root from the moment that it is given the job, and a party from the moment that it is drawn
// to check it. Nothing is accepted or confirmed while a root is owed. Only the worker's own root, its own conviction
// or a trusted replay releases the debt. The leader decides how long to wait for the first, since a replay is safe
// at any time.

// A Debt is a root that a job cannot do without, unless it gets a trusted replay.
type Debt struct {
	Party string
	// Attempt is the latest of the worker that owes the root. It is nil if the party has yet to start.
	Attempt *ledgerpb.Attempt
	// Draw is the one that the party did not start, if so.
	Draw *ledgerpb.Draw
}

// Debts returns the roots that a job is owed.
func Debts(job *ledgerpb.Job) (debts []Debt) {
	switch {
	case Agreed(job) && !job.Doubted, replayed(job):
		return nil
	case job.Result != nil && !Agreed(job):
		return unendedChecks(job)
	}
	for i, a := range job.Attempts {
		if trusted(a) && granted(a) && a.Late { // a replay that is late is not outvoted either
			debts = append(debts, Debt{Party: a.Party, Attempt: a})
		}
		if trusted(a) || a.Excused || pays(job, a) {
			continue
		}
		paid := slices.ContainsFunc(job.Attempts, func(b *ledgerpb.Attempt) bool { return sameWorker(a, b) && pays(job, b) })
		if !paid && !slices.ContainsFunc(job.Attempts[i+1:], func(b *ledgerpb.Attempt) bool { return sameWorker(a, b) && !trusted(b) }) {
			debts = append(debts, Debt{Party: a.Party, Attempt: a})
		}
	}
	for _, d := range job.Draws {
		if d.Bounded && d.Attempt == 0 && !d.Excused {
			debts = append(debts, Debt{Party: d.Party, Draw: d})
		}
	}
	if contradicted(job) {
		debts = append(debts, Debt{Party: Referee})
	}
	return debts
}

// pays reports whether an attempt has given its worker's word on a job. A root that is refuted with no fault may
// be an honest drift, which says nothing of the steps that follow. An executable cannot drift.
func pays(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return committed(a) && (!refuted(a) || atFault(a) || holdsAccepted(job, a) || program.KindOf(job.Spec) == program.Executable)
}

// sameWorker goes by the key too. Whoever enrols with a worker's name and a new key may be a thief with its token.
func sameWorker(a, b *ledgerpb.Attempt) bool {
	return a.Worker == b.Worker && a.KeyChanges == b.KeyChanges
}

// Unheard returns the debts of a job that nothing is settling in time.
func Unheard(job *ledgerpb.Job) []Debt {
	return slices.DeleteFunc(Debts(job), func(d Debt) bool {
		a := d.Attempt
		return d.Draw != nil && Owed(d.Draw) || a != nil && (underWay(a) || committed(a) && mayBeConvicted(job, a))
	})
}

// mayBeConvicted reports whether a is in a dispute that is moving, or will be in one when the other side is free.
func mayBeConvicted(job *ledgerpb.Job, a *ledgerpb.Attempt) bool {
	return a.Verdict == 0 && !unresponsive(a) && slices.ContainsFunc(job.Attempts, func(b *ledgerpb.Attempt) bool { return Awaited(b) && !b.Bypassed })
}

// MayRerun reports whether w may be given a job with no draw, in order to pay a debt.
func (l *Ledger) MayRerun(job *ledgerpb.Job, w *Worker) bool {
	return (Undecided(job) || !Agreed(job)) && !w.Trusted && !l.Parked(job.Spec) && !awaitsReplay(job) && !l.leftOut(job, w.Party()) &&
		slices.ContainsFunc(Unheard(job), func(d Debt) bool {
			if a := d.Attempt; a != nil {
				return lost(a) && a.Worker == w.Id && a.KeyChanges == w.KeyChanges
			}
			return d.Party == w.Party()
		})
}

func lost(a *ledgerpb.Attempt) bool { return !granted(a) && !committed(a) }

// takeOver has a new attempt meet the draws that its party let lapse, and those of its worker's lost attempts.
func takeOver(job *ledgerpb.Job, a *ledgerpb.Attempt) {
	for _, d := range job.Draws {
		earlier := withID(job.Attempts, d.Attempt)
		if earlier != nil && lost(earlier) && sameWorker(earlier, a) || d.Lapsed && d.Bounded && !d.Excused && d.Party == a.Party {
			d.Attempt, d.Lapsed = a.Id, false
		}
	}
}

// excuse releases the debts of a worker that has just been convicted, and those of its party's draws if the party
// has no other machine. Such a draw still counts as missed, or it would be a second gamble for nothing.
func (t *tx) excuse(w *Worker) {
	p := t.PartyOf(w.Owner)
	alone := p != nil && !t.AnyMember(p, func(m *roster.Member) bool { return m.Hold != pb.Hold_HOLD_CONVICTED })
	var changed []*ledgerpb.Job
	for _, job := range t.jobs {
		owed := false
		for _, a := range job.Attempts {
			if a.Worker == w.Id && a.KeyChanges == w.KeyChanges {
				a.Excused, owed = true, true
			}
		}
		for _, d := range job.Draws {
			if p != nil && d.Party == p.Name && d.Attempt == 0 && (alone || t.partyShutOut(job, p)) {
				d.Excused, owed = true, true
			}
		}
		if owed {
			changed = append(changed, job)
		}
	}
	slices.SortFunc(changed, func(a, b *ledgerpb.Job) int {
		return cmp.Or(cmp.Compare(a.Batch, b.Batch), cmp.Compare(a.Index, b.Index))
	})
	for _, job := range changed {
		t.reconsider(job)
	}
}

// withDebts amends what a job with no result needs. Once it has a root, and a member is unheard, more runs by other
// parties cannot end it.
func (l *Ledger) withDebts(job *ledgerpb.Job, need Need) Need {
	if len(Unheard(job)) == 0 || l.Parked(job.Spec) || awaitsReplay(job) || len(l.vouchers(job)) == 0 {
		return need
	}
	if !replaying(job) {
		need.Replay, need.Hearing = true, !need.Replay
	}
	// If a replay has failed, the job may be one that cannot be finished, and a second party has to say so.
	if !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return trusted(a) && defeated(a) }) {
		need.Runs = 0
	}
	return need
}

func replaying(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return trusted(a) && underWay(a) })
}

// giveUp ends the wait for a root that is owed, when no trusted worker can run the job. A job with no result
// ends as unresolved, and a recall is blocked. It also ends the wait for a liar's opponent.
func (t *tx) giveUp(c *ledgerpb.GiveUp) {
	if c.TakeBack {
		t.takeUpAgain(JobID{c.Batch, c.Index})
		return
	}
	job := t.jobs[JobID{c.Batch, c.Index}]
	if job == nil || len(job.Attempts) != int(c.After) {
		return
	}
	if SeeksOpponent(job) {
		job.Audited, job.AuditUnasked = false, false
		t.reconsider(job)
		return
	}
	// A job that has been tried so often that it wants a replay anyway is held up by its debts all the same.
	if t.Needs(job).Hearing || job.Result == nil && t.withDebts(job, Need{}).Hearing {
		job.GivenUp = true
		t.reconsider(job)
	}
}

// ReadGivenUp returns the recalls whose wait for a trusted worker was given up.
func ReadGivenUp(r Reader) (ids []JobID) {
	for id, recall := range ReadPendingRecalls(r, 0) {
		if recall.GivenUp {
			ids = append(ids, id)
		}
	}
	return ids
}

// takeUpAgain has such a recall wait for a replay once more. If none can be had, the leader gives it up again.
func (t *tx) takeUpAgain(id JobID) {
	if job := t.findJob(id); job.GetGivenUp() && recallPending(job) {
		job.GivenUp = false
		t.openRecall(job)
	}
}
