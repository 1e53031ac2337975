package game

import ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"

// This file has what a job makes of changes in its workers' standing, and what it keeps for their accounts.

// FormerReferee is the owner of a pool's replay that has lost its trust. No real owner can have such a name.
const FormerReferee = Referee + " (barred)"

// Reassess is for an attempt that a worker holds, when that worker's standing has changed. A barred worker loses its run,
// though it must still answer for a root. In a job that is undecided, a replay counts only while its worker is trusted.
func (t Turn) Reassess(a *Attempt, barred bool) {
	untrusted := Trusted(a) && !t.Trust.StillReplay(t.Job, a) && Undecided(t.Job)
	if Granted(a) && (untrusted || barred) {
		t.takeBack(a, cancelled)
	} else if untrusted {
		t.demote(a)
		t.FollowOwners()
	}
	t.do(Reconsider{})
}

// demote makes an ordinary run of a replay that has lost its trust, so that it overrules no root and stands in for nobody.
// It counts as its owner's run. The pool has no other owner, so its run counts for nobody.
func (t Turn) demote(a *Attempt) {
	if a.Owner = t.Trust.OwnerOf(a); a.Owner == Referee {
		a.Owner = FormerReferee
	}
}

// FollowOwners gives each attempt of an open job the party that its owner is in now.
func (t Turn) FollowOwners() {
	for _, a := range t.Job.Attempts {
		if party := t.Trust.PartyNow(a.Owner); !Trusted(a) && a.Owner != FormerReferee && a.Party != party {
			a.Party = party
			t.do(Reconsider{})
		}
	}
}

// Disown is for an attempt that a worker holds, when that worker enrols with a new key. The new key may not speak for it.
// Otherwise a thief with the join token could sign a bad proof for an honest root, which would
// frame its worker and clear the way for a false one. The root stands.
func (t Turn) Disown(a *Attempt) {
	switch {
	case Granted(a):
		a.Error = "the worker changed its key"
		t.takeBack(a, cancelled)
		t.suspect(a, Failing)
	case Questioned(a):
		t.fallSilent(a)
	default:
		silence(a)
	}
}

// Excuse releases the debts of a worker that has just been convicted, and reports whether the job had any. If its party has no other
// machine, that is named too, and owes no draw. Such a draw still counts as missed, or it would be a second gamble for nothing.
func Excuse(job *Job, convict Runner, party string) (owed bool) {
	for _, a := range job.Attempts {
		if a.Worker == convict.Worker && a.KeyChanges == convict.KeyChanges {
			a.Excused, owed = true, true
		}
	}
	for _, d := range job.Draws {
		if d.Party == party && d.Attempt == 0 {
			d.Excused, owed = true, true
		}
	}
	return owed
}

// List links an attempt into the ledger's lists of the results that rest on its worker and on its party.
func List(a *Attempt, earlierOfWorker, earlierOfParty *ledgerpb.Voucher) {
	a.Listed, a.EarlierOfWorker, a.EarlierOfParty = true, earlierOfWorker, earlierOfParty
}

// Mark notes whether an attempt's result is within the reach of its worker's drift mark, which may end.
func Mark(a *Attempt, within bool) { a.Marked = within }

// pay dates the runs on whose word a job has been accepted, or its recall has ended.
// A worker's owner earns one run of a job at most, however many of its workers ran it.
// A prefix earns nothing, or workers would leave the ends of their runs to the trusted ones.
func (t Turn) pay(runs []*Attempt) {
	for _, a := range runs {
		owner := t.Trust.OwnerOf(a)
		earned := func(other *Attempt) bool { return other.ConfirmedMs != 0 && t.Trust.OwnerOf(other) == owner }
		if owner != Referee && !Is(a, Finished) && !has(t.Job, earned) {
			a.ConfirmedMs = t.Clerk.Now().AccountsMs
			t.do(Account{})
		}
	}
}

// overturn records when a job's accepted run was found to be wrong. It is not called for an alarm that a job only
// inherits from its input, because that job's workers correctly ran what they were given.
func (t Turn) overturn() {
	if t.Job.OverturnedMs == 0 {
		t.Job.OverturnedMs = t.Clerk.Now().AccountsMs
		t.do(Account{})
	}
}
