package trust

import (
	"bytes"
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A worker's standing can come back, but that must not bring back its word on what it ran before. So its record has
// four horizons. An attempt from before one has lost one kind of credit. Its root still blocks every other.
//
//	vouches_from_key  to vouch                the worker has been barred since, and that key may be a thief's
//	replays_from      to be a trusted replay  the worker has been barred or untrusted since
//	confirms_from     to end a recall         the worker has been exposed since, or had yet to get its verdict
//	believed_from     to satisfy a report     the worker has been convicted, quarantined or suspended since

// Disowned reports whether an attempt no longer speaks for its worker.
func Disowned(w *ledgerpb.Worker, a *game.Attempt) bool {
	return a.KeyChanges < w.VouchesFromKey || w.Owner == game.Referee && a.Id < w.ReplaysFrom
}

// With reports whether a worker's run of a job is a trusted replay. One that has ever drifted could confirm the machines that
// drift as it does, so it replays only executables. The coordinators' own pool stays trusted, since its run is the referee's own.
func With(w *ledgerpb.Worker, spec *pb.Spec) bool {
	return w.Trusted && (w.Owner == game.Referee || !everDrifted(w, spec))
}

// StillReplay reports whether an attempt by this worker was a trusted replay, and still counts as one.
func StillReplay(w *ledgerpb.Worker, job *game.Job, a *game.Attempt) bool {
	return game.Trusted(a) && a.Id >= w.ReplaysFrom && With(w, job.Spec)
}

// MayConfirm reports whether an attempt by this worker can end a recall, as far as these horizons go.
func MayConfirm(w *ledgerpb.Worker, job *game.Job, a *game.Attempt) bool {
	return StillReplay(w, job, a) || !game.Trusted(a) && a.Id >= w.ConfirmsFrom && !Disowned(w, a)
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

// BeforeRepair reports whether a worker ran a job before it was last discredited. A machine is reinstated once it is
// repaired, which says nothing for what it ran before.
func BeforeRepair(w *ledgerpb.Worker, job *game.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *game.Attempt) bool { return a.Worker == w.Id && a.Root != nil && a.Id < w.BelievedFrom })
}

// A Fleet judges the word of several workers together.
type Fleet struct{ *roster.Roster }

// MayErrAlike reports whether attempts that agree need a trusted replay. They do if all are by one machine, or ran a build that
// does not decide, or are by owners that may have colluded. So they do if one is by a doubted owner's machine that has had a fault,
// or was [Fleet.BadlyFinished].
func (f Fleet) MayErrAlike(job *game.Job, attempts []*game.Attempt) bool {
	faulty := func(a *game.Attempt) bool { return f.Member(a.Worker).Doubted() && f.Member(a.Worker).Faults > 0 }
	return (slices.ContainsFunc(attempts, faulty) || len(attempts) > 0 && f.BadlyFinished(job)) && !slices.ContainsFunc(attempts, game.Trusted) ||
		len(attempts) > 1 && allUntrusted(attempts, func(a *game.Attempt) bool { return OneMachine(a, attempts[0]) }) ||
		allUntrusted(attempts, func(a *game.Attempt) bool { return !platform.Decides(a.Platform, job.Spec) }) ||
		allUntrusted(attempts, func(a *game.Attempt) bool { return f.mayHaveColluded(a.Owner) })
}

// BadlyFinished reports whether an attempt has its root from a machine that is no longer trusted with the job, or that
// has made one of the job's other runs. One machine would then have taken the last steps of both.
func (f Fleet) BadlyFinished(job *game.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(closed *game.Attempt) bool {
		finish := game.WithID(job.Attempts, closed.FinishedBy)
		itself := func(a *game.Attempt) bool {
			return game.Committed(a) && a != closed && !game.Trusted(a) && (a.Worker == finish.Worker || OneMachine(a, finish))
		}
		return closed.FinishedBy != 0 && (!StillReplay(f.Member(finish.Worker).Worker, job, finish) || slices.ContainsFunc(job.Attempts, itself))
	})
}

// AllMarked reports whether they need one because they may have drifted alike.
func (f Fleet) AllMarked(job *game.Job, attempts []*game.Attempt) bool {
	return allUntrusted(attempts, func(a *game.Attempt) bool { return a.Marked || Marked(f.Member(a.Worker).Worker, job.Spec, 0) })
}

func allUntrusted(attempts []*game.Attempt, is func(*game.Attempt) bool) bool {
	return len(attempts) > 0 && game.Count(attempts, is) == len(attempts) && !slices.ContainsFunc(attempts, game.Trusted)
}

// OneMachine reports whether two roots were signed with one key. A machine that is lent to another owner keeps its key, and its faults.
func OneMachine(a, b *game.Attempt) bool { return len(a.Key) > 0 && bytes.Equal(a.Key, b.Key) }

// HeldWrongResult reports whether an owner has vouched for a wrong result, and is still suspended, doubted or in doubt.
func (f Fleet) HeldWrongResult(name string) bool {
	owner, p := f.Owner(name), f.PartyOf(name)
	return roster.Accused(owner) || (owner.GetWrongResults() > 0 || owner.GetSparedAt() > 0) && p != nil && p.InDoubt()
}

// OnlyDrifted reports whether a worker has drifted, and nothing worse is known: no fault verdict on its machine, no
// verdict that it has escaped, and no wrong result of its owner.
func (f Fleet) OnlyDrifted(m *roster.Member) bool {
	unjudged := m.ConfirmsFrom == math.MaxUint64
	faulty := func(name *roster.Member) bool { return name.Faults > 0 }
	return m.Drifts > 0 && !unjudged && !faulty(m) && !slices.ContainsFunc(m.OtherNamesEver(), faulty) && !f.HeldWrongResult(m.Owner)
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

// RestsOnNobody is the narrower case in which each of those owners is accused or a volunteer, or each machine is convicted
// or has an accused owner. The operator can end that at any time.
func (f Fleet) RestsOnNobody(job *game.Job) bool {
	soundOwner := func(name string) bool { return !roster.Accused(f.Owner(name)) && !f.volunteer(name) }
	soundMachine := func(id uint32) bool {
		return !f.Member(id).ConvictedUnderAnyName() && !roster.Accused(f.Owner(f.Member(id).Owner))
	}
	return !slices.ContainsFunc(job.Result.Owners, soundOwner) || !slices.ContainsFunc(Vouchers(job), soundMachine)
}

// Vouchers returns the workers that committed an accepted job's root.
func Vouchers(job *game.Job) (workers []uint32) {
	for _, a := range job.Attempts {
		if game.HoldsAccepted(job, a) && !slices.Contains(workers, a.Worker) {
			workers = append(workers, a.Worker)
		}
	}
	return workers
}
