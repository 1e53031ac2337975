package game

import (
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// The ledger holds a draw, since that takes the weights of all parties. This file has what a job makes of one.

// TakesDraw reports whether a draw is for the job as it is now. It returns the attempt to check, which may be nil.
func (g Game) TakesDraw(c *ledgerpb.DrawFor) (checked *Attempt, ok bool) {
	switch {
	case len(g.Job.Draws) != int(c.After) || Exhausted(g.Job):
		return nil, false
	case c.ToSection > 0 || c.Twin:
		return g.takesEarlyDraw(c)
	case !g.Wants().TakesDraw():
		return nil, false
	}
	checked = WithID(g.Checkable(), c.Checks)
	return checked, checked != nil || c.Checks == 0
}

// Bounded reports whether acceptance, or the end of a recall, would rest on a draw that checks an attempt, which may be nil.
func Bounded(job *Job, checked *Attempt) bool { return checked != nil || job.Result != nil }

// Draw notes the party that has won one.
func (t Turn) Draw(party string, checked *Attempt, c *ledgerpb.DrawFor) {
	job := t.Job
	d := &ledgerpb.Draw{Party: party, Checks: checked.GetId(), Bounded: Bounded(job, checked), SinceMs: t.Clerk.Now().ClockMs, AllowedMs: c.AllowedMs}
	if d.FromSection, d.ToSection = nextSection(job, checked), c.ToSection; c.ToSection == 0 && checked != nil && checked == job.Attempts[0] {
		if from, to, ok := t.rangeToDraw(); ok {
			d.FromSection, d.ToSection = from, to
		}
	}
	d.Twin = c.Twin || slices.ContainsFunc(owedBy(job, party), (*ledgerpb.Draw).GetTwin)
	for _, a := range job.Attempts { // the party may have this root already, or be running the job, and once is enough
		if checked != nil && a.Party == party && (a.Span == nil || planted("span-meets-all")) && (UnderWay(a) || t.vouches(a) && !Differ(a, checked) && !unresponsive(a)) {
			d.Attempt = a.Id
		}
	}
	job.Draws = append(job.Draws, d)
	if t.do(ListDraws{}); Ranged(d) && d.ToSection == 0 {
		t.askEarly() // a span has no trace to deliver from
	}
	t.do(Reconsider{})
}

// StandIn is for a draw that has fallen to the referee. That is for good, or colluders would have a second draw once the weight is back.
func (t Turn) StandIn(checked *Attempt) {
	if requireReplay(t.Job, replayStoodIn); checked != nil {
		checked.StoodIn = true
	}
	t.do(Reconsider{})
}

// Lapse is for a drawn party that has not started in time. It still owes the job a root.
func (t Turn) Lapse(draw, leg uint32) {
	if job := t.Job; int(draw) < len(job.Draws) && Owed(job.Draws[draw]) && job.Spec.Leg.GetNumber() == leg {
		job.Draws[draw].Lapsed = true
		t.do(Reconsider{})
	}
}

// Barred reports whether a run by a party would add nothing to a job. It could not remove the doubt about the result, or
// the party, or one that it may not check, already has an attempt that counts.
func (g Game) Barred(party string) bool {
	return Doubted(g.Job) && party != Referee && g.vouchedFor(party) || has(g.Job, func(a *Attempt) bool {
		return !g.Trust.Independent(a.Party, party) && (UnderWay(a) || g.vouches(a) && !unresponsive(a) || hasHadItsSay(g.Job, a))
	})
}

// hasHadItsSay reports whether a run has borne a doubted result out, and its party is to make no more. A blocked recall lets
// its traces go, which frees their parties, and another of their machines may count where this one did not. But they may use only
// half of the attempts that a recall gets without a replay. The rest are for parties that have yet to come.
//
// It reads only the record, so no change in the fleet can make it stale.
func hasHadItsSay(job *Job, a *Attempt) bool {
	recent := RecentAttempts(job)
	return Doubted(job) && len(recent) >= MaxAttemptsBeforeReplay/2 && slices.Contains(recent, a) &&
		Is(a, Released) && !a.Silent && !Trusted(a) && HoldsAccepted(job, a) && !Gainsaid(job)
}

// AnyThirdParty reports whether a party that has not vouched for the result may work, online or not.
func (g Game) AnyThirdParty() bool {
	return g.Host.AnyParty(func(party string) bool { return !g.vouchedFor(party) })
}

// anyNewParty is the same for a party whose run would add to those that the job has.
func (g Game) anyNewParty() bool {
	return g.Host.AnyParty(func(party string) bool { return !g.Barred(party) })
}
