package ledger

import (
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file has what follows when two owners are found to hold the same wrong root.

// suspendVoucher suspends the owner of an attempt whose root was accepted and is wrong, until the operator decides.
// Stopping only the worker would let the owner go on with its other workers.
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
	// Every accepted result has at least one voucher from a party that is not invited. Searching the lists of those
	// parties finds all the wrong results, so the results of an invited party need no search.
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

// sharersOfWrongRoots returns the attempts of a closing job that committed the same wrong root as another owner.
// Two faulty machines do not get the same wrong root by chance. Two drifting machines can, so drift is left out.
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

// warnOf counts shared wrong roots against their owners, for the operator to see. A hardware fault cannot explain a
// shared wrong root, so it puts a party in doubt even if that party was only the checker.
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
