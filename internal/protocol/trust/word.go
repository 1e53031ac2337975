package trust

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A worker's standing can come back, but that must not bring back its word on what it ran before. So its record has
// five horizons. An attempt from before one has lost one kind of credit. Its root still blocks every other.
//
//	vouches_from_key  to vouch                the worker has been barred since, and that key may be a thief's
//	replays_from      to be a trusted replay  the worker has been barred or untrusted since
//	confirms_from     to end a recall         the worker has been exposed since, or had yet to get its verdict
//	sound_from        to pass with no recall  the worker has been found wrong since, and that has recalled all its results
//	believed_from     to satisfy a report     the worker has been convicted, quarantined or suspended since
//
// A root has only the credit that all of its [game.Takers] have.

// Records are those of the workers, in memory or in a store.
type Records interface {
	Record(worker uint32) *ledgerpb.Worker
}

// disowned reports whether an attempt no longer speaks for its worker.
func disowned(w *ledgerpb.Worker, a *game.Attempt) bool {
	return a.KeyChanges < w.VouchesFromKey || w.Owner == game.Referee && a.Id < w.ReplaysFrom
}

// With reports whether a worker's run of a job is a trusted replay. One that has ever drifted could confirm the machines that
// drift as it does, so it replays only executables. The coordinators' own pool stays trusted, since its run is the referee's own.
func With(w *ledgerpb.Worker, spec *pb.Spec) bool {
	return w.Trusted && (w.Owner == game.Referee || !everDrifted(w, spec))
}

// WithAll reports whether that holds of every job.
func WithAll(w *ledgerpb.Worker) bool {
	return w.Trusted && (w.Owner == game.Referee || !HasDrifted(w) && !slices.ContainsFunc(w.Admissions, (*pb.Admission).GetHasFailed))
}

// StillReplay reports whether an attempt by this worker was a trusted replay, and still counts as one.
func StillReplay(w *ledgerpb.Worker, job *game.Job, a *game.Attempt) bool {
	return game.Trusted(a) && a.Id >= max(w.ReplaysFrom, w.SoundFrom) && With(w, job.Spec)
}

// BearsOut reports whether an attempt is such a replay, and began from a start that is still believed.
func BearsOut(w *ledgerpb.Worker, job *game.Job, a *game.Attempt) bool {
	return a.Id >= job.AstrayFrom && StillReplay(w, job, a)
}

// MayConfirm reports whether an attempt can end a recall, as far as these horizons go.
func MayConfirm(r Records, job *game.Job, a *game.Attempt) bool {
	return a.Id >= job.AstrayFrom && !game.AnyTaker(job, a, func(taker *game.Attempt) bool {
		w := r.Record(taker.Worker)
		if game.Trusted(taker) || taker.Finishes != 0 {
			return !StillReplay(w, job, taker)
		}
		return taker.Id < max(w.ConfirmsFrom, w.SoundFrom) || disowned(w, taker)
	})
}

// Discredit returns the word for why a worker's results are in question, or "".
func Discredit(w *ledgerpb.Worker, owner *ledgerpb.Owner) string {
	switch {
	case w.Hold == pb.Hold_HOLD_CONVICTED:
		return "convicted"
	case w.Hold == pb.Hold_HOLD_QUARANTINED:
		return "quarantined"
	case owner.GetSuspended():
		return "suspended"
	case owner.GetSparedAt() > 0: // no recall has reached the older results of its other machines
		return doubted
	}
	return ""
}

const doubted = "doubted"

// Discredited reports whether that reaches this result. Those that a doubted owner has vouched for since have had more checks.
func Discredited(w *ledgerpb.Worker, owner *ledgerpb.Owner, job *game.Job) bool {
	why := Discredit(w, owner)
	return why != "" && (why != doubted || job.GetOutcomeStatement() < owner.SparedAt)
}

// Lapsed reports whether an attempt no longer satisfies a report, whatever its worker's standing is now. A machine is
// reinstated once it is repaired, which says nothing for what it ran before. One that was exposed, and may have
// been framed, is doubted only in the results that were recalled.
func Lapsed(w *ledgerpb.Worker, job *game.Job, a *game.Attempt) bool {
	return a.Id < max(w.BelievedFrom, w.SoundFrom) || a.Id < w.ConfirmsFrom && job.Recall != pb.Recall_RECALL_UNSPECIFIED ||
		a.Finishes != 0 && !StillReplay(w, job, a)
}

// A Fleet judges the word of several workers together.
type Fleet struct{ *roster.Roster }

// Record implements [Records].
func (f Fleet) Record(worker uint32) *ledgerpb.Worker { return f.Member(worker).Worker }

// StillReplay implements [game.Trust], as most of these methods do.
func (f Fleet) StillReplay(job *game.Job, a *game.Attempt) bool {
	return StillReplay(f.Record(a.Worker), job, a)
}

// BearsOut is [BearsOut] for an attempt's own worker.
func (f Fleet) BearsOut(job *game.Job, a *game.Attempt) bool {
	return BearsOut(f.Record(a.Worker), job, a)
}

// MayConfirm is [MayConfirm] in this fleet.
func (f Fleet) MayConfirm(job *game.Job, a *game.Attempt) bool { return MayConfirm(f, job, a) }

// OwnerOf returns the owner of an attempt's worker, even if that is trusted.
func (f Fleet) OwnerOf(a *game.Attempt) string { return f.Record(a.Worker).Owner }

// PartyNow returns the party that an owner is in, or "".
func (f Fleet) PartyNow(owner string) string { return f.Owner(owner).GetParty() }

// Convicted reports whether an attempt's worker is, and has the same key still.
func (f Fleet) Convicted(a *game.Attempt) bool {
	w := f.Record(a.Worker)
	return w.Hold == pb.Hold_HOLD_CONVICTED && w.KeyChanges == a.KeyChanges
}

// The trusted workers are few. So a party pays ReplayStake toward the replay of a job that it gave back, and is repaid unless
// the job then gets a root after all. Each result that it vouches for pays off one. Whatever a party says, it can cause
// only four needless replays, and then one more for every 500 of its results.
const (
	ReplayStake   = 500
	maxReplayDebt = 4 * ReplayStake
)

// MayStake reports whether a party can pay that. The replay of a pool that has been barred has no party.
func (f Fleet) MayStake(party string) bool {
	p := f.Party(party)
	return p != nil && p.ReplayDebt+ReplayStake <= maxReplayDebt
}

// MayVouch reports whether an attempt's word counts in favour of its root. Its finisher is for [Fleet.BadlyFinished].
func (f Fleet) MayVouch(job *game.Job, a *game.Attempt) bool {
	return !game.AnyTaker(job, a, func(taker *game.Attempt) bool {
		return taker.Finishes == 0 && (f.Member(taker.Worker).Barred() || disowned(f.Record(taker.Worker), taker))
	})
}

// FoundWrongSince reports whether a machine has been found wrong since it took steps of an attempt's trace. No reinstatement changes that.
func (f Fleet) FoundWrongSince(job *game.Job, a *game.Attempt) bool {
	return game.AnyTaker(job, a, func(taker *game.Attempt) bool { return taker.Id < f.Record(taker.Worker).SoundFrom })
}

// MayErrAlike reports whether attempts that agree need a trusted replay. They do if all are by one machine, or ran a build that
// does not decide, or are by owners that may have colluded. So they do if one is by a doubted owner's machine that has had a fault,
// or was [Fleet.BadlyFinished].
func (f Fleet) MayErrAlike(job *game.Job, attempts []*game.Attempt) bool {
	faulty := func(a *game.Attempt) bool {
		return game.AnyTaker(job, a, func(b *game.Attempt) bool { return f.Member(b.Worker).Doubted() && f.Member(b.Worker).Faults > 0 })
	}
	return (slices.ContainsFunc(attempts, faulty) || len(attempts) > 0 && f.BadlyFinished(job)) && !slices.ContainsFunc(attempts, game.Trusted) ||
		len(attempts) > 1 && allUntrusted(attempts, func(a *game.Attempt) bool { return game.OneMachine(job, a, attempts[0]) }) ||
		allUntrusted(attempts, func(a *game.Attempt) bool { return !platform.Decides(a.Platform, job.Spec) }) ||
		allUntrusted(attempts, func(a *game.Attempt) bool { return f.mayHaveColluded(a.Owner) })
}

// BadlyFinished reports whether an attempt has its root from a machine that is no longer trusted with the job, or that
// has made one of the job's other runs. One machine would then have taken the last steps of both.
func (f Fleet) BadlyFinished(job *game.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(closed *game.Attempt) bool {
		finish := game.WithID(job.Attempts, closed.FinishedBy)
		itself := func(a *game.Attempt) bool {
			return game.Committed(a) && a != closed && !game.Trusted(a) && (a.Worker == finish.Worker || game.OneMachine(job, a, finish))
		}
		return closed.FinishedBy != 0 && (!StillReplay(f.Member(finish.Worker).Worker, job, finish) || slices.ContainsFunc(job.Attempts, itself))
	})
}

// AllMarked reports whether they need one because they may have drifted alike.
func (f Fleet) AllMarked(job *game.Job, attempts []*game.Attempt) bool {
	return allUntrusted(attempts, func(a *game.Attempt) bool { return f.Marked(job, a) })
}

// Marked reports whether a marked machine has taken steps of an attempt's trace.
func (f Fleet) Marked(job *game.Job, a *game.Attempt) bool {
	return game.AnyTaker(job, a, func(b *game.Attempt) bool {
		return b.Finishes == 0 && (b.Marked || Marked(f.Record(b.Worker), job.Spec, 0))
	})
}

// MayRepeatDrift reports whether an attempt may agree with a result only because it has the drift that the result is suspected of.
func (f Fleet) MayRepeatDrift(job *game.Job, a *game.Attempt) bool {
	drifts := func(b *game.Attempt) bool { return f.Record(b.Worker).SharesDrift }
	return f.Marked(job, a) && game.HoldsAccepted(job, a) &&
		slices.ContainsFunc(job.Attempts, func(voucher *game.Attempt) bool {
			return voucher.VouchedAs != "" && game.AnyTaker(job, voucher, drifts)
		})
}

func allUntrusted(attempts []*game.Attempt, is func(*game.Attempt) bool) bool {
	return len(attempts) > 0 && game.Count(attempts, is) == len(attempts) && !slices.ContainsFunc(attempts, game.Trusted)
}

// HeldWrongResult reports whether an owner has vouched for a wrong result, and is still suspended, doubted or in doubt.
func (f Fleet) HeldWrongResult(name string) bool {
	owner, p := f.Owner(name), f.PartyOf(name)
	return roster.Accused(owner) || (owner.GetWrongResults() > 0 || owner.GetSparedAt() > 0) && p != nil && p.InDoubt()
}

// A volunteer's name proves nothing.
func (f Fleet) volunteer(owner string) bool { return f.Invited(f.Owner(owner).GetParty()) }

func (f Fleet) mayHaveColluded(owner string) bool {
	return f.HeldWrongResult(owner) || f.volunteer(owner)
}

// RestsOnColluders reports whether every owner that vouched for a job may have colluded. Such a job may well be wrong.
func (f Fleet) RestsOnColluders(job *game.Job) bool {
	return !slices.ContainsFunc(job.Result.Owners, func(name string) bool { return !f.mayHaveColluded(name) })
}

// NeedsVouching reports whether a result that cannot be run again must be held. One lie looks just like one flipped bit
// then, so one machine that is found wrong is enough. Only the operator can say that its old results may stand.
func (f Fleet) NeedsVouching(job *game.Job) bool {
	takers := slices.DeleteFunc(game.TakersOfResult(job), func(a *game.Attempt) bool { return a.Id < f.Record(a.Worker).VouchedBefore })
	return slices.ContainsFunc(takers, func(a *game.Attempt) bool { return a.Id < f.Record(a.Worker).SoundFrom }) || len(takers) > 0 && f.restsOnNobody(job)
}

// restsOnNobody reports whether each owner that vouched is accused or a volunteer, or each run has a machine that is convicted
// or has an accused owner. The operator can end that at any time.
func (f Fleet) restsOnNobody(job *game.Job) bool {
	soundOwner := func(name string) bool { return !roster.Accused(f.Owner(name)) && !f.volunteer(name) }
	found := func(a *game.Attempt) bool {
		return f.Member(a.Worker).ConvictedUnderAnyName() || roster.Accused(f.Owner(f.Member(a.Worker).Owner))
	}
	soundRun := func(a *game.Attempt) bool { return game.HoldsAccepted(job, a) && !game.AnyTaker(job, a, found) }
	return !slices.ContainsFunc(job.Result.Owners, soundOwner) || !slices.ContainsFunc(job.Attempts, soundRun)
}
