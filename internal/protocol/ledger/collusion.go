package ledger

import (
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file has what follows when two owners are found to hold the same wrong root.

// suspendVoucher stops the owner of an attempt whose root was accepted and is wrong,
// until the operator decides. To stop only the worker would leave it its other names.
func (t *tx) suspendVoucher(a *ledgerpb.Attempt) {
	owner := t.Owner(t.Worker(a.Worker).Owner)
	if owner.Name == Referee {
		return
	}
	owner.WrongResults++
	t.dirtyOwners.add(owner)
	if owner.Suspended && owner.WrongResults > 1 {
		return
	}
	t.setOwner(&ledgerpb.SetOwner{Name: owner.Name, Suspended: new(true)})
	// Every wrong result has a party that is not invited, whose list finds the others.
	// So the results of a volunteer's fellows are left alone.
	if p := t.PartyOf(owner.Name); !p.Invited {
		t.doubt(p, t.nowMs)
		t.recallFrom(p.Latest, recalledOfParty, 0, (*ledgerpb.Attempt).GetEarlierOfParty, anyVoucher)
	}
}

// restsOnColluders reports whether every owner that vouched for a job is suspended for a
// wrong result, or is a volunteer, whose name proves nothing. Such a job may well be wrong.
func (l *Ledger) restsOnColluders(job *ledgerpb.Job) bool {
	return !slices.ContainsFunc(job.Result.Owners, func(name string) bool {
		owner := l.Owner(name)
		proven := owner.GetSuspended() && owner.WrongResults > 0
		return !proven && !l.Invited(owner.GetParty())
	})
}

// sharersOfWrongRoots returns the attempts of a closing job that committed the same wrong
// root as another owner. Machines do not fail alike by chance, though they do drift alike.
func sharersOfWrongRoots(job *ledgerpb.Job) (sharers []*ledgerpb.Attempt) {
	for _, a := range job.Attempts {
		if !committed(a) || a.Released || holdsAccepted(job, a) {
			continue
		}
		var shared, wrong, drift bool
		for _, b := range job.Attempts {
			if committed(b) && !differ(a, b) {
				shared = shared || b.Owner != a.Owner
				wrong = wrong || b.Refuted != nil || b.VerdictKind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP
				drift = drift || b.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT
			}
		}
		if shared && wrong && !drift {
			sharers = append(sharers, a)
		}
	}
	return sharers
}

// warnOf counts shared wrong roots against their owners, for the operator to see. No
// hardware explains one, so it puts a party in doubt even if that party was the checker.
func (t *tx) warnOf(sharers []*ledgerpb.Attempt) {
	for _, a := range sharers {
		if owner := t.Owner(t.Worker(a.Worker).Owner); owner.Name != Referee {
			owner.SharedWrongRoots++
			t.dirtyOwners.add(owner)
		}
		if p := t.Party(a.Party); p != nil && !p.Invited && a.Exposed {
			t.doubt(p, a.EndedMs)
		}
	}
}
