package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// issue stores the verdict that an attempt has just been given, and has its worker bear it.
func (t *tx) issue(h Held, ruling *pb.Ruling, rounds int) {
	t.counters.Verdict++
	t.indexVerdict(h)
	w := t.Worker(h.Worker)
	if game.AtFault(h.Attempt) {
		put(t.store, evidence.key().u64(h.Verdict), ruling.Evidence)
		for _, state := range game.EvidenceContent(ruling) {
			t.useBlob(state, t.batches[h.Job.Batch].Name)
		}
		t.keepEvidence(h, ruling.Evidence)
		t.findFault(h)
	} else {
		t.findDrift(h, ruling)
	}
	put(t.store, verdicts.key().u32(h.Job.Batch).u64(h.Verdict), &pb.Verdict{
		Id: h.Verdict, Batch: t.batches[h.Job.Batch].Name, Job: h.Job.Name, Attempt: h.Id,
		Worker: w.Name, Owner: w.Owner, Rounds: uint32(rounds), IssuedMs: t.nowMs,
		Ruling: &pb.Ruling{
			Kind: ruling.Kind, Step: trace.InWholeRun(h.Job.Spec, ruling.Step), Before: ruling.Before, Claimed: ruling.Claimed, Correct: ruling.Correct, Place: ruling.Place,
			InAbsence: ruling.InAbsence,
		},
	})
}

// ReadHearings returns the indexes of a batch's jobs in which a verdict is on its way: a witness is sought or has been
// called, an endless run is being stopped, or a dispute is moving. One in which a side is overdue may never move again.
func ReadHearings(r Reader, batch uint32) (indexes []uint32) {
	for at := range scanIndex(r, openJobs.key().u32(batch), nil) {
		job := ReadJob(r, JobID{batch, decodeID(at)})
		if game.SeeksOpponent(job) && !game.Recalled(job) || slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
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
