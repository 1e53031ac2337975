package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Once a job of an executable is decided, each root that is refuted and has no verdict is judged by the claims that came
// with it (referee/absent.go). A witness opens the state before the first section in which the two differ.
// No result rests on this. See journal/silent-liars.md.

func claimsKey(job *ledgerpb.Job, c game.Commitment) key {
	return claims.key().job(IDOf(job)).bytes(c.Key())
}

func certificateKey(worker uint32, publicKey []byte) key {
	return certificates.key().u32(worker).bytes(publicKey)
}

// keepClaims stores what evidence against a root would need.
func (t *tx) keepClaims(h Held, c *ledgerpb.Commit) {
	if len(c.Claims) > 0 && !game.CommitmentOf(c).ClaimedFrom(h.Job, h.InheritedSections, h.Attempt) {
		t.store.Set(claimsKey(h.Job, game.CommitmentOf(c)), c.Claims)
	}
	if k := certificateKey(h.Worker, c.Key); len(c.Certificate) > 0 {
		if _, has := t.store.Get(k); !has {
			t.store.Set(k, c.Certificate)
		}
	}
}

// dropClaims is for a job that closes. It keeps those of the accepted root, which a recall or an audit may yet refute,
// and all of them while a witness is still to come.
func (t *tx) dropClaims(job *ledgerpb.Job) {
	for _, a := range job.Attempts {
		if program.KindOf(job.Spec) == program.Executable && game.Committed(a) && !game.HoldsAccepted(job, a) && !t.isPutOff(job) && !recallPending(job) {
			t.store.Delete(claimsKey(job, game.CommitmentOf(a)))
		}
	}
}

func readCommitment(r Reader, h Held) *pb.Commitment {
	outline, _ := r.Get(outlineKey(h.Job, game.CommitmentOf(h.Attempt)))
	c := &pb.Commitment{Attempt: h.Id, Root: h.Root, Signature: h.Signature, Outline: slices.Clone(outline)}
	stored, _ := r.Get(claimsKey(h.Job, game.CommitmentOf(h.Attempt)))
	c.Claims = slices.Clone(stored)
	return c
}

// unnamed reports whether an attempt has signed a root that is refuted, and could be blamed for that but has not been.
func unnamed(h Held) bool {
	return h.Refuted != nil && h.Verdict == 0 && game.Committed(h.Attempt) && !game.Is(h.Attempt, game.Finished) && !trust.Unsure(h.Job)
}

// sectionToName returns where a refuted root parts from another, if a verdict could come of that.
func (t *tx) sectionToName(h Held, other *ledgerpb.Attempt) (trace.Span, bool) {
	if !unnamed(h) || !game.Stands(h.Job, other) || !game.Differ(h.Attempt, other) {
		return trace.Span{}, false
	}
	steps := t.gameOf(h.Job).WhereWrong(h.Attempt, other)
	section := trace.Span{First: steps.First, Last: steps.Last}
	_, claimed := trace.ClaimAbout(h.Job.Spec, readCommitment(t.store, h), section)
	return section, claimed && !game.Inherited(h.Job, h.Attempt, section.Last)
}

// mayTestify reports whether a witness's run shows how a run goes that never stopped. An accomplice of a hostile lab could
// pretend that, so only a trusted replay convicts a worker. Any whole run will do for its further faults.
func (t *tx) mayTestify(witness *ledgerpb.Attempt, against Held) bool {
	w := t.Worker(against.Worker)
	convicted := w.Hold == pb.Hold_HOLD_CONVICTED && w.KeyChanges == against.KeyChanges
	return witness.Platform == against.Platform && witness.Inherits == 0 && (convicted || t.replays(against.Job, witness))
}

// witnessAgainst returns one that has yet to be heard against an attempt, or nil. It also reports whether any could be of use.
func (t *tx) witnessAgainst(h Held) (witness *ledgerpb.Attempt, section trace.Span, nameable bool) {
	for _, a := range h.Job.Attempts {
		section, ok := t.sectionToName(h, a)
		if nameable = nameable || ok; ok && game.Callable(a) && !slices.Contains(h.Witnesses, a.Id) && t.mayTestify(a, h) {
			return a, section, true
		}
	}
	if unnamed(h) && !game.Opposed(h.Job, h.Attempt) { // so only a replay can say where it parts from the truth
		nameable = game.Culprit(h.Job, h.Attempt) == h.Attempt && len(readCommitment(t.store, h).Claims) > 0
	}
	return nil, trace.Span{}, nameable
}

// lacksWitness reports whether a replay would let an attempt of a job be named.
func (t *tx) lacksWitness(job *ledgerpb.Job) bool {
	return slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		witness, _, nameable := t.witnessAgainst(Held{a, job})
		heard := slices.ContainsFunc(a.Witnesses, func(id uint64) bool { return !game.WithID(job.Attempts, id).Silent })
		return nameable && witness == nil && !heard
	})
}

// nameAbsent calls a witness, and reports whether it did. It does not wait for late answers, or a liar could work on meanwhile.
func (t *tx) nameAbsent(job *ledgerpb.Job) bool {
	for _, a := range job.Attempts {
		if witness, section, _ := t.witnessAgainst(Held{a, job}); witness != nil {
			t.interrupt(witness, game.Naming, referee.Section(section))
			t.countDisputes(job, +1) // so that status shows that a verdict may yet come
			witness.Accuses, a.Witnesses = a.Id, append(a.Witnesses, witness.Id)
			return true
		}
	}
	return false
}

// named takes the referee's ruling on the attempt that a witness was called against, which may be nil.
func (t *tx) named(witness Held, ruling *pb.Ruling) {
	t.dismiss(witness)
	h := Held{game.WithID(witness.Job.Attempts, witness.Accuses), witness.Job}
	if _, ok := t.sectionToName(h, witness.Attempt); ok && t.mayTestify(witness.Attempt, h) && ruling.GetEvidence().GetTask().GetAttempt() == h.Id {
		if game.Questioned(h.Attempt) {
			t.breakOff(h, pb.DisputeState_DISPUTE_STATE_ABANDONED)
		}
		t.rule(h, ruling, 1)
	}
}

// ReadHearings returns the indexes of a batch's jobs in which a verdict is on its way: a witness is sought or has been
// called, an endless run is being stopped, or a dispute is moving. One in which a side is overdue may never move again.
func ReadHearings(r Reader, batch uint32) (indexes []uint32) {
	for at := range scanIndex(r, openJobs.key().u32(batch), nil) {
		job := ReadJob(r, JobID{batch, decodeID(at)})
		if job.WantsOpponent || slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
			return game.Stopping(a) || game.Questioned(a) && a.Purpose == game.Naming || game.DisputeOf(job, a) != nil && game.CanDeliver(job, a)
		}) {
			indexes = append(indexes, RunOf(job).Index)
		}
	}
	return indexes
}

// Accused returns [referee.Case.Accused] for the answer to a question. No worker may see it, since claims give their root away.
func (l *Ledger) Accused(r Reader, ask *pb.Ask) *pb.Evidence {
	witness, ok := l.Attempt(ask.Attempt)
	if !ok || witness.Serial != ask.Serial || witness.Purpose != game.Naming {
		return nil
	}
	h := Held{game.WithID(witness.Job.Attempts, witness.Accuses), witness.Job}
	certificate, _ := r.Get(certificateKey(h.Worker, h.Key))
	return &pb.Evidence{WorkerCertificate: slices.Clone(certificate), Task: h.Task(), Commitment: readCommitment(r, h)}
}
