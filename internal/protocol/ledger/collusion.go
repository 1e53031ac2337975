package ledger

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file has what follows when two owners are found to hold the same wrong root.

// suspendVoucher suspends the owner of an attempt whose root was accepted and is wrong, until the operator decides.
// Stopping only the worker would let the owner go on with its other workers. In a step function the root may be a drift that two
// honest machines share, so without a verdict on that very attempt the owner is only doubted. The results are recalled all the same, and no more are accepted on
// the word of such workers or owners alone (alike.go).
func (t *tx) suspendVoucher(h Held) {
	owner := t.Owner(t.Worker(h.Worker).Owner)
	if owner.Name == Referee {
		return
	}
	if !unsure(h.Job) {
		owner.WrongResults++
	}
	t.dirtyOwners.add(owner)
	t.recallsStale = true // those that rest on such owners may now have a trusted replay
	searched := searchedFor(owner, h)
	if !unsure(h.Job) && (program.KindOf(h.Job.Spec) == program.Executable || hasWrongStep(h.Attempt)) {
		t.suspend(owner)
	} else {
		if !searched {
			owner.SparedAt = t.counters.Statements
		}
		if !unsure(h.Job) {
			t.edit.Distrust(owner)
			t.mark(h, true)
		}
	}
	if w := t.Worker(h.Worker); !searched || !proto.Equal(w.Searched, w.Latest) {
		t.recallOfColluder(w)
	}
	if searched {
		return
	}
	if !unsure(h.Job) {
		owner.SearchedForMs = new(h.CommittedAt.GetClockMs())
	}
	// Every accepted result has at least one voucher from a party that is not invited. Searching the lists of those
	// parties finds all the wrong results, so the results of an invited party need no search.
	if p := t.PartyOf(owner.Name); !p.Invited {
		t.doubt(p, noneYet)
		t.recallFrom(p.Latest, recalledOfParty, fromADayBefore(h.Attempt), (*ledgerpb.Attempt).GetEarlierOfParty, anyVoucher)
	}
	for _, former := range t.formerParties(owner) {
		t.recallFrom(former.Latest, recalledOfParty, fromADayBefore(h.Attempt), (*ledgerpb.Attempt).GetEarlierOfParty, anyVoucher)
	}
}

// searchedFor reports whether a search of an owner's party for one more wrong root would find little that is new. The last one
// came after that root was accepted, and went back about as far. Without this, each of its many wrong results would begin another.
func searchedFor(owner *ledgerpb.Owner, h Held) bool {
	const aboutMs = recallWithinMs / 24
	return (owner.Suspended || h.Job.GetOutcomeStatement() < owner.SparedAt) && owner.SearchedForMs != nil && h.CommittedAt.GetClockMs() > *owner.SearchedForMs-aboutMs
}

func (t *tx) suspend(owner *ledgerpb.Owner) {
	if !owner.Suspended {
		t.setOwner(&ledgerpb.SetOwner{Name: owner.Name, Suspended: new(true)})
	}
}

func (t *tx) convict(w *Worker) {
	first := w.Hold != pb.Hold_HOLD_CONVICTED
	if t.edit.Convict(w.Member); first {
		t.excuse(w)
	}
}

// recallOfColluder notes the search, since each of a machine's many wrong results would otherwise begin it again.
func (t *tx) recallOfColluder(w *Worker) {
	w.Searched = w.Latest
	t.dirtyWorkers.add(w)
	t.recallOfFaulty(w)
}

// unsure reports whether the referee has found that a job may have more than one right result. A root that it refutes
// may then be an honest one, so nothing is counted against its holders. All that keeps results right still follows: their
// results are recalled, and they are doubted. Otherwise colluders could gamble for nothing on such a program.
func unsure(job *ledgerpb.Job) bool { return job.Unsure != "" }

// hasWrongStep reports whether a verdict has found a step of this very attempt that no drift explains. One on another
// holder of its root would not do: a cheat can lose on purpose, with a root that a hostile program gives to everybody.
func hasWrongStep(a *ledgerpb.Attempt) bool {
	return a.VerdictKind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP
}

// suspendSpared ends the benefit of the doubt, if such a verdict comes only after the accepted root was refuted.
// It leaves alone an owner that the operator has resumed since then.
func (t *tx) suspendSpared(h Held) {
	owner := t.Owner(t.Worker(h.Worker).Owner)
	if hasWrongStep(h.Attempt) && game.HoldsAccepted(h.Job, h.Attempt) && h.Refuted != nil && !unsure(h.Job) && owner.SparedAt > 0 && !owner.Suspended {
		t.suspend(owner)
	}
}

// heldWrongResult reports whether an owner has vouched for a wrong result, and is still suspended or doubted.
func (l *Ledger) heldWrongResult(owner *ledgerpb.Owner) bool {
	return roster.Accused(owner) || (owner.GetWrongResults() > 0 || owner.GetSparedAt() > 0) && l.inDoubt(owner)
}

func (l *Ledger) inDoubt(owner *ledgerpb.Owner) bool {
	p := l.Party(owner.Party)
	return p != nil && p.InDoubt()
}

// restsOnColluders reports whether every owner that vouched for a job has held a
// wrong result, or is a volunteer, whose name proves nothing. Such a job may well be wrong.
func (l *Ledger) restsOnColluders(job *ledgerpb.Job) bool {
	return !slices.ContainsFunc(job.Result.Owners, func(name string) bool { return !l.mayHaveColluded(l.Owner(name)) })
}

// restsOnSuspended is the narrower case in which each of those owners is suspended or doubted for it,
// or is a volunteer. The operator can end that at any time.
func (l *Ledger) restsOnSuspended(job *ledgerpb.Job) bool {
	return !slices.ContainsFunc(job.Result.Owners, func(name string) bool {
		owner := l.Owner(name)
		return !roster.Accused(owner) && !l.Invited(owner.GetParty())
	})
}

// restsOnNobody adds the case in which every machine that vouched is convicted or has such a suspended owner.
// The operator can end that too, by reinstating one.
func (l *Ledger) restsOnNobody(job *ledgerpb.Job) bool {
	believed := func(id uint32) bool {
		w := l.Worker(id)
		return !w.ConvictedUnderAnyName() && !roster.Accused(l.Owner(w.Owner))
	}
	return l.restsOnSuspended(job) || !slices.ContainsFunc(Vouchers(job), believed)
}

func (l *Ledger) mayHaveColluded(owner *ledgerpb.Owner) bool {
	return l.heldWrongResult(owner) || l.Invited(owner.GetParty())
}

// sharersOfWrongRoots returns the attempts of a closing job that committed the same wrong root as another owner.
// Two faulty machines do not get the same wrong root by chance. Two drifting machines can, so drift is left out.
// So is a root that only a replay speaks against: that may have flipped a bit, or the program may have drawn a hidden one.
func sharersOfWrongRoots(job *ledgerpb.Job) (sharers []*ledgerpb.Attempt) {
	if replay := game.Unfinishable(job); replay != nil && replay.Refuted != nil { // the program is to blame
		return nil
	}
	for _, a := range job.Attempts {
		if !game.Committed(a) || a.Released || game.HoldsAccepted(job, a) {
			continue
		}
		var shared, wrong, drift bool
		for _, b := range job.Attempts {
			if game.Committed(b) && !game.Differ(a, b) {
				shared = shared || b.Owner != a.Owner
				wrong = wrong || b.Refuted != nil && !b.OnlyOverruled || b.VerdictKind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP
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
func (t *tx) warnOf(job *ledgerpb.Job, sharers []*ledgerpb.Attempt) {
	for _, a := range sharers {
		if owner := t.Owner(t.Worker(a.Worker).Owner); owner.Name != Referee && !unsure(job) {
			owner.SharedWrongRoots++
			t.dirtyOwners.add(owner)
		}
		if p := t.Party(a.Party); p != nil && !p.Invited && a.Exposed {
			t.doubt(p, after(a))
		}
	}
}
