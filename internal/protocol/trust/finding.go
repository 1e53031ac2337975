package trust

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// PenaltyOf returns a finding's row of [Penalties], as it applies to an attempt by this worker.
func PenaltyOf(f Finding, w *ledgerpb.Worker, job *game.Job, a *game.Attempt) Penalty {
	p := Penalties[f]
	if game.CameLate(job, a) && !slices.Contains(game.TakersOfResult(job), a) {
		p = p.afterAcceptance()
	}
	if mayBeFramed(w, job, a) {
		p.Untrusted, p.Worker = false, 0
	}
	return p
}

// mayBeFramed reports whether a trusted worker keeps its trust and its replays, though it is refuted. It does in a job with no
// one right result. The referee's own worker goes on replaying whatever is found, so a hostile step function could
// have all its replays made again without end. There it needs a fault verdict, unless it is a finisher, which can get none.
func mayBeFramed(w *ledgerpb.Worker, job *game.Job, a *game.Attempt) bool {
	return w.Trusted && !game.AtFault(a) &&
		(game.Unsure(job) || w.Owner == game.Referee && a.Finishes == 0 && program.KindOf(job.Spec) == program.StepFunction)
}

// FoundWrong returns the attempt whose worker has been found wrong through a, so that all its results are in question, or nil.
// It reads from a job's record what the findings have come to.
func FoundWrong(r Records, job *game.Job, a *game.Attempt) *game.Attempt {
	if game.AtFault(a) {
		return a
	}
	if !a.Exposed && (a.Refuted == nil || !referee.MayMiss(job.Spec, a.Refuted) && !game.HoldsAccepted(job, a) && !game.WronglyFinished(job, a)) {
		return nil
	}
	buildsDiffer := a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT && !Drifted(r.Record(a.Worker), a)
	unfinishable := a.Verdict == 0 && !game.Agreed(job) && game.Unfinishable(job) != nil
	culprit := game.Culprit(job, a)
	if program.KindOf(job.Spec) == program.StepFunction && (buildsDiffer || unfinishable) || mayBeFramed(r.Record(culprit.Worker), job, culprit) {
		return nil
	}
	return culprit
}

// OfExposure returns the finding on an attempt that is exposed.
func OfExposure(w *ledgerpb.Worker, job *game.Job, a *game.Attempt) Finding {
	switch {
	case program.KindOf(job.Spec) == program.Executable:
		return ExposedInExecutable
	case Drifted(w, a):
		return ExposedAsDrift
	}
	return Exposed
}

// Drifted reports whether an attempt has a drift verdict that counts against its worker. One that has never been
// marked has only run a program whose builds differ, which is the lab's doing.
func Drifted(w *ledgerpb.Worker, a *game.Attempt) bool {
	return a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT && HasDrifted(w)
}

// OfDrift returns the finding on a drift that is known to have reached some steps, of which any may be nil.
func OfDrift(spec *pb.Spec, steps ...*pb.Steps) Finding {
	if slices.ContainsFunc(steps, func(s *pb.Steps) bool { return Hidden(spec, s) }) {
		return HiddenDrift
	}
	return ShownDrift
}

// OfWrongResult returns the finding on a holder of an accepted root that is refuted. Only a verdict on this very attempt rules
// out a drift. One on another holder would not do: a cheat can lose on purpose, with a root that a hostile program gives to everybody.
func OfWrongResult(job *game.Job, a *game.Attempt) Finding {
	switch {
	case game.Unsure(job):
		return WrongResultOrChance
	case program.KindOf(job.Spec) == program.Executable || a.VerdictKind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP:
		return WrongResult
	}
	return WrongResultOrDrift
}

// EndsDoubt reports whether an attempt's verdict is [WrongStepInResult]. It leaves alone an owner that the operator has resumed meanwhile.
func EndsDoubt(owner *ledgerpb.Owner, job *game.Job, a *game.Attempt) bool {
	return a.VerdictKind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP && game.HoldsAccepted(job, a) && a.Refuted != nil && !game.Unsure(job) && owner.SparedAt > 0
}

// WasChecked reports whether a draw was held to check an attempt's root, so that a lie would have been a gamble.
// The order of the grants does not tell, because an accomplice can hold an earlier attempt and decide later what to
// make of it. In a job that had no draw for any untrusted root, it is true of the earliest attempt that has committed.
func WasChecked(job *game.Job, a *game.Attempt) bool {
	drawnFor := func(b *game.Attempt) bool {
		return b.StoodIn || slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return d.Checks == b.Id })
	}
	if !slices.ContainsFunc(job.Attempts, func(b *game.Attempt) bool { return !game.Trusted(b) && drawnFor(b) }) {
		return slices.IndexFunc(job.Attempts, game.Committed) == slices.Index(job.Attempts, a)
	}
	return drawnFor(a)
}

// A Since says whether a search goes back as far as a voucher. A wall clock may be wrong, so it never ends a search.
type Since func(*ledgerpb.Voucher) bool

// After reaches the results that were accepted after an attempt had committed.
func After(a *game.Attempt) Since {
	return func(v *ledgerpb.Voucher) bool {
		return v.ListedAt.GetStatements() > a.CommittedAt.GetStatements() || v.AtMs >= a.EndedMs && ADayBefore(a)(v)
	}
}

// ADayBefore reaches those of the day before that too.
func ADayBefore(a *game.Attempt) Since {
	return func(v *ledgerpb.Voucher) bool { return v.ListedAt.GetClockMs() > a.CommittedAt.GetClockMs()-DayMs }
}

// Searched reports whether a search of an owner's party for one more wrong result would find little that is new. The last one
// came after that result was accepted, and went back about as far. Without this, each of its many wrong results would begin another.
func Searched(owner *ledgerpb.Owner, job *game.Job, a *game.Attempt) bool {
	const aboutMs = DayMs / 24
	return (owner.Suspended || job.GetOutcomeStatement() < owner.SparedAt) && owner.SearchedForMs != nil && a.CommittedAt.GetClockMs() > *owner.SearchedForMs-aboutMs
}
