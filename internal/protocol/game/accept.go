package game

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/trial"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Referee is the owner of every trusted replay.
const Referee = "referee"

// Trusted reports whether an attempt is a trusted worker's. If it has a root, it is a trusted replay.
func Trusted(a *Attempt) bool { return a.Owner == Referee }

// Refuted reports whether the referee has found against this very attempt.
func Refuted(a *Attempt) bool { return a.Verdict != 0 || a.Refuted != nil }

// AtFault reports whether an attempt has a verdict that no drift explains.
func AtFault(a *Attempt) bool {
	return a.Verdict != 0 && a.VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT
}

// Stands reports whether an attempt has committed a root and is not refuted. Only a ruling on it, steps that the
// referee re-ran, or a trusted replay refutes it. Silence never does, since an attacker can silence an honest
// worker. Nor does a majority, since an attacker can be one.
func Stands(job *Job, a *Attempt) bool {
	if !Committed(a) || Refuted(a) {
		return false
	}
	return Trusted(a) || !has(job, func(replay *Attempt) bool {
		// A replay may have flipped a bit. If it cannot be questioned, the other root is the witness against it.
		return Trusted(replay) && Stands(job, replay) && Differ(a, replay) && (!replay.Silent || HoldsAccepted(job, replay)) && !objected(job, replay)
	})
}

// prefixStands reports whether an attempt has only a prefix, and that is not refuted.
func prefixStands(a *Attempt) bool { return Partial(a) && !Refuted(a) }

// Opposed reports whether a root other than a's stands.
func Opposed(job *Job, a *Attempt) bool {
	return has(job, func(b *Attempt) bool { return Differ(a, b) && Stands(job, b) })
}

// vouches reports whether an attempt counts in favour of its root. A convicted
// worker's attempt does not, though it still blocks every other root.
func (g Game) vouches(a *Attempt) bool { return Stands(g.Job, a) && g.Trust.MayVouch(g.Job, a) }

// vouchers returns the attempts that count in favour of their roots.
func (g Game) vouchers() []*Attempt {
	return slices.DeleteFunc(slices.Clone(g.Job.Attempts), func(a *Attempt) bool { return !g.vouches(a) })
}

// Agreement returns the attempts on whose word a job may be accepted, or nil. At least two must agree, and no other
// root may stand. Without the second condition, two colluders could outvote an honest worker.
func (g Game) Agreement() []*Attempt {
	var first *Attempt
	var vouchers []*Attempt
	for _, a := range g.Job.Attempts {
		if !Stands(g.Job, a) {
			continue
		}
		if first == nil {
			first = a
		} else if Differ(first, a) {
			return nil
		}
		if g.vouches(a) {
			vouchers = append(vouchers, a)
		}
	}
	if g.checksLacking(vouchers) > 0 || AwaitsReplay(g.Job) || !allHeard(g.Job, vouchers) {
		return nil
	}
	return vouchers
}

// checksLacking returns how many more draws must end in agreement, before the attempts
// that vouch for one root are enough to accept it. It is zero or less if none must.
//
// A draw counts for the root if it was held to check one of those attempts, and an
// independent party met it with another. A party that was drawn to check a different
// root does not count, since nobody gambled on that draw for this one. Nor does one that was drawn to check
// a prefix, unless that attempt has been finished: its heir could have waited for the draw before it lied.
//
// A draw that is missed is still owed (heard.go). If a conviction releases it, it counts against the root. Otherwise a
// liar could wait through one draw after another until an accomplice won. As it is, colluders must win more draws than
// they lose. If they win each with a chance of p, then by the gambler's ruin they ever get ahead with a chance of at
// most p / (1 - p), even if no honest party finishes at all.
//
// A trusted replay needs no draw, and a batch can do without them at its own risk.
func (g Game) checksLacking(vouchers []*Attempt) int {
	lacking := 1
	if g.bothAtOnce() || slices.ContainsFunc(vouchers, Trusted) {
		if g.voices(vouchers, (*Attempt).GetParty) >= 2 {
			lacking--
		}
		return lacking
	}
	if !slices.ContainsFunc(g.Job.Draws, Ranged) {
		return g.checksLackingIn(0, vouchers)
	}
	// Each section is a gamble of its own, so no win on one makes up for a miss on another.
	lacking = g.checksLackingIn(0, vouchers)
	for _, d := range g.Job.Draws {
		if !planted("end-undrawn") || slices.ContainsFunc(g.Job.Draws, func(e *ledgerpb.Draw) bool { return e.FromSection == d.ToSection }) {
			lacking = max(lacking, g.checksLackingIn(d.ToSection, vouchers))
		}
	}
	if planted("wins-add-up") {
		lacking = min(lacking, max(g.checksLackingIn(anySection, vouchers), drawsToTheEnd(g.Job)))
	}
	if g.voices(vouchers, (*Attempt).GetParty) < 2 && !trial.Relay { // spans are no members of the pair
		return max(lacking, 1)
	}
	return lacking
}

// checksLackingIn counts the draws that have a section in their ranges.
func (g Game) checksLackingIn(section uint32, vouchers []*Attempt) int {
	lacking := 1
	for _, d := range g.Job.Draws {
		checked, checker := WithID(g.Job.Attempts, d.Checks), WithID(g.Job.Attempts, d.Attempt)
		switch {
		case checked == nil || len(vouchers) == 0 || Differ(checked, vouchers[0]) || !covers(d, section):
		case spanBearsOut(g.Job, checker, vouchers[0]):
			if slices.Contains(vouchers, checked) && g.Trust.MayVouch(g.Job, checker) && g.Trust.Independent(checked.Party, checker.Party) {
				lacking--
			}
		case d.Lapsed || checker != nil && Is(checker, Late|Closed) && !Refuted(checker):
			lacking++
		case slices.Contains(vouchers, checked) && slices.Contains(vouchers, checker) && g.Trust.Independent(checked.Party, checker.Party):
			lacking--
		}
	}
	return lacking
}

// voices counts the independent parties of some attempts. It skips an attempt for which party returns "".
func (g Game) voices(attempts []*Attempt, party func(*Attempt) string) (n int) {
	for i, a := range attempts {
		heard := func(b *Attempt) bool { return !g.Trust.Independent(party(a), party(b)) }
		if party(a) != "" && !slices.ContainsFunc(attempts[:i], heard) {
			n++
		}
	}
	return n
}

// deliverer returns the voucher to ask for the output, or nil if one has been asked already or none is free. If one
// of them is a trusted replay, it is asked even while an untrusted worker still owes the output.
func deliverer(vouchers []*Attempt) (latest *Attempt) {
	delivering := func(a *Attempt) bool { return a.Purpose == Delivering && Is(a, Asked) }
	if replay := find(vouchers, func(a *Attempt) bool { return Trusted(a) && (Available(a) || delivering(a)) }); replay != nil {
		vouchers = []*Attempt{replay}
	}
	for _, a := range vouchers {
		if delivering(a) {
			return nil
		}
		// The latest is the likeliest to be online. But an heir may have to run again what it inherited.
		if Available(a) && (latest == nil || cmp.Or(cmp.Compare(latest.Inherits, a.Inherits), cmp.Compare(a.EndedMs, latest.EndedMs)) >= 0) {
			latest = a
		}
	}
	return latest
}

// challenged reports whether a root other than the accepted one stands.
func challenged(job *Job) bool {
	return has(job, func(a *Attempt) bool { return Stands(job, a) && !HoldsAccepted(job, a) })
}

// Gainsaid is Challenged for prefixes and late roots too. A machine that has left may have been a recall's only sound one.
func Gainsaid(job *Job) bool { return challenged(job) || spokenAgainst(job, CommitmentOf(job.Result)) }

// spokenAgainst reports whether a prefix stands that a commitment does not begin with, or there is an objection to it.
func spokenAgainst(job *Job, c Commitment) bool {
	return objectionTo(job, c) != nil || has(job, func(a *Attempt) bool { return prefixStands(a) && !c.continues(a) })
}

// contradicted reports whether a root that stands has given another output than the accepted one.
func contradicted(job *Job) bool {
	return has(job, func(a *Attempt) bool { return otherOutput(a) && Stands(job, a) })
}

// Overturned reports whether the referee has refuted a job's accepted root. A verdict
// on its holder does not, since a cheat that holds the true root can lose on purpose.
func Overturned(job *Job) bool {
	return has(job, func(a *Attempt) bool { return HoldsAccepted(job, a) && a.Refuted != nil })
}
