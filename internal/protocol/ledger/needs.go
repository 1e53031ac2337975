package ledger

import (
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A Need is the attempts that a job lacks.
type Need struct {
	// Runs on untrusted workers.
	Runs int
	// A run on a trusted one.
	Replay bool
}

// Needs returns what a job lacks, if every attempt under way goes well. In a
// dispute that is one more run: winning proves a step, not a result.
func (l *Ledger) Needs(job *ledgerpb.Job) Need {
	if job.Result != nil {
		return l.recallNeeds(job)
	}
	if job.Audited != nil {
		return l.auditNeeds(job)
	}
	if awaitsReplay(job) {
		return Need{Replay: !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
			return trusted(a) && underWay(a)
		})}
	}
	lacking := 2
	for _, a := range job.Attempts {
		if !l.vouches(job, a) {
			continue
		}
		lacking = min(lacking, 1)
		// A pair is no use unless one of the two can hand over the output.
		if l.canDeliver(job, a) && slices.ContainsFunc(job.Attempts, func(b *ledgerpb.Attempt) bool {
			return b.Owner != a.Owner && !differ(a, b) && l.vouches(job, b)
		}) {
			lacking = 0
		}
	}
	// Pairing is blind: the second attempt waits for the first root. Otherwise
	// colluders could tell when they held both, and lie only then.
	if !l.batches[job.Batch].Options.GetBothAtOnce() {
		lacking = min(lacking, 1)
	}
	return Need{Runs: max(0, lacking-runsThatVouch(job))}
}

// Barred reports whether an owner may not be given a job. It already has an attempt
// that counts, or it has had its share of the job's attempts.
func (l *Ledger) Barred(job *ledgerpb.Job, owner string) bool {
	tries := 0
	for _, a := range job.Attempts {
		if a.Owner != owner {
			continue
		}
		if underWay(a) || l.vouches(job, a) && !unresponsive(a) {
			return true
		}
		tries++
	}
	return tries >= maxAttemptsOfOneOwner && owner != Referee || l.barredFromRecall(job, owner)
}

// hasPlace reports whether a job has a place for w, as a spare if covers is set.
// No grant ever takes a place from another attempt: run times are claims, and
// colluders could make their honest partner look slow.
func (t *tx) hasPlace(job *ledgerpb.Job, w *Worker, covers uint64) bool {
	if t.Barred(job, w.Party()) {
		return false
	}
	if covers == 0 {
		return w.Trusted || t.Needs(job).Runs > 0
	}
	covered, held := t.attempts[covers]
	return held && covered.Job == job && !w.Trusted && Coverable(job, covered.Attempt)
}
