package game

import "slices"

// A member of a job is one worker under one key. If the operator has declared an owner's machines interchangeable,
// they are one member together, and promise 2 holds for the owner as a whole.
//
// A member whose attempt is closed may be given another, with no draw. That is its heir. An heir meets the draws that
// its member was to meet. It never takes over a draw that checks the closed attempt's prefix, since it knows who won that.

// SameMember reports whether one attempt may speak for another.
func SameMember(a, b *Attempt) bool {
	return sameWorker(a, b) || a.Interchangeable && b.Interchangeable && a.Owner == b.Owner
}

// sameWorker goes by the key too. Whoever enrols with a worker's name and a new key may be a thief with its token.
func sameWorker(a, b *Attempt) bool {
	return a.Worker == b.Worker && a.KeyChanges == b.KeyChanges
}

// inherit gives a new attempt its member's draws, and the longest prefix that it may go on from.
// That must be a believed one, or the heir's root would not be believed either.
func (t Turn) inherit(heir *Attempt) {
	job := t.Job
	meetDraws(job, heir)
	for _, a := range job.Attempts {
		inDoubt := has(job, func(b *Attempt) bool { return Refuted(b) && !Differ(a, b) })
		longest := len(PrefixOf(a)) > len(PrefixOf(WithID(job.Attempts, heir.Inherits)))
		if heir.Interchangeable && SameMember(a, heir) && a.Platform == heir.Platform && !inDoubt && longest && t.Trust.MayVouch(job, a) && t.Trust.MayConfirm(job, a) {
			heir.Inherits = a.Id
		}
	}
}

// meetDraws has an attempt meet the draws that its party did not start, and those of its member's closed attempts.
func meetDraws(job *Job, a *Attempt) {
	for _, d := range job.Draws {
		earlier := WithID(job.Attempts, d.Attempt)
		if earlier != nil && Is(earlier, Closed) && SameMember(earlier, a) || d.Lapsed && d.Bounded && !d.Excused && d.Party == a.Party {
			d.Attempt, d.Lapsed = a.Id, false
		}
	}
}

// leavers returns the closed attempts of other machines, for which these attempts speak.
func leavers(job *Job, heirs ...*Attempt) (leavers []*Attempt) {
	for _, a := range job.Attempts {
		if a.Interchangeable && !pays(job, a) && slices.ContainsFunc(heirs, func(heir *Attempt) bool { return SameMember(a, heir) && !sameWorker(a, heir) }) {
			leavers = append(leavers, a)
		}
	}
	return leavers
}
