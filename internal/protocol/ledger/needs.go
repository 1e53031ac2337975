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
	return Need{Runs: max(0, lacking-count(job.Attempts, underWay))}
}

// Kinship is how close a worker is to a job's earlier attempts.
type Kinship int

const (
	// Stranger: the worker's owner is new to the job.
	Stranger Kinship = iota
	// SameOwner: its owner has had an attempt, which no longer counts.
	SameOwner
	// SameWorker: so has the worker itself.
	SameWorker
	// Barred: its owner has an attempt that counts, and a second would not.
	Barred
)

// Kinship says whether w may run a job, and how good a choice it is.
func (l *Ledger) Kinship(job *ledgerpb.Job, w *Worker) Kinship {
	if l.barredFromRecall(job, w.Party()) {
		return Barred
	}
	kinship := Stranger
	for _, a := range job.Attempts {
		switch {
		case a.Owner != w.Party():
		case underWay(a), l.vouches(job, a) && !unresponsive(a):
			return Barred
		case a.Worker == w.Id:
			kinship = SameWorker
		default:
			kinship = max(kinship, SameOwner)
		}
	}
	return kinship
}

// hasPlace reports whether a job has a place for w. No grant ever takes one from
// another attempt: run times are claims, and colluders could make their honest
// partner look slow. Only a trusted replay can overtake a run, and once it has,
// anyone may supply the second owner.
func (t *tx) hasPlace(job *ledgerpb.Job, w *Worker) bool {
	return (w.Trusted || t.Needs(job).Runs > 0 || Replayed(job)) && t.Kinship(job, w) != Barred
}
