package ledger

import (
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file has what follows when two owners are found to hold the same wrong root.

// condemn raises an alarm on an open job whose own run has been shown to be wrong.
func (t *tx) condemn(job *ledgerpb.Job, alarm *pb.Alarm) {
	t.overturn(job)
	if Recalled(job) {
		t.endRecall(job, recallRefuted)
	}
	for _, id := range Vouchers(job) {
		alarm.Workers = append(alarm.Workers, t.Worker(id).Owner+"/"+t.Worker(id).Name)
	}
	t.store.Set(notAccepted.key().job(IDOf(job)), nil) // so that a retry runs it again
	t.raiseAlarm(IDOf(job), alarm)
}

// suspendVoucher stops the owner of an attempt whose root was accepted and is wrong,
// until the operator decides. To stop only the worker would leave it its other names.
func (t *tx) suspendVoucher(a *ledgerpb.Attempt) {
	owner := t.Worker(a.Worker).owner
	if owner.Name == Referee {
		return
	}
	owner.WrongResults++
	t.doubt(owner)
	if !owner.Suspended || owner.WrongResults == 1 {
		t.setOwner(&ledgerpb.SetOwner{Name: owner.Name, Suspended: new(true)})
		t.recallFrom(owner.LatestOfAll, recalledOnSuspension, (*ledgerpb.Attempt).GetEarlierOfAll)
	}
}

// restsOnColluders reports whether every owner that vouched for a job is suspended for
// a wrong result. Such a job is likelier to be wrong than right.
func (l *Ledger) restsOnColluders(job *ledgerpb.Job) bool {
	return !slices.ContainsFunc(job.Result.Owners, func(name string) bool {
		owner := l.owners[name]
		return !owner.GetSuspended() || owner.WrongResults == 0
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

// warnOf counts shared wrong roots against their owners, for the operator to see.
func (t *tx) warnOf(sharers []*ledgerpb.Attempt) {
	for _, a := range sharers {
		if owner := t.Worker(a.Worker).owner; owner.Name != Referee {
			owner.SharedWrongRoots++
			t.dirtyOwners.add(owner)
			if a.Exposed {
				t.doubt(owner)
			}
		}
	}
}
