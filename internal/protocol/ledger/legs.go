package ledger

import (
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file finds the records of a run in legs (game/legs.go).

// HasLegs reports whether a batch's jobs run in legs.
func HasLegs(o *pb.BatchOptions) bool { return o.GetLegMs() != 0 || o.GetLegSteps() != 0 }

// LeastRunMs returns how long the lab has said that each of a batch's attempts takes. With legs, it has spoken of whole runs.
func LeastRunMs(o *pb.BatchOptions) int64 {
	if HasLegs(o) {
		return 0
	}
	return o.GetRunMs()
}

// RunOf returns the job that the lab knows a record by.
func RunOf(job *ledgerpb.Job) JobID { return IDOf(job).Or(job.LegOf) }

// Or returns the job of the same batch that has an index, or this one if that is nil.
func (id JobID) Or(index *uint32) JobID {
	if index != nil {
		id.Index = *index
	}
	return id
}

// openNextLeg takes all that is kept for a leg along to its new index, and opens the next at the old one.
func (t *tx) openNextLeg(leg, next *ledgerpb.Job) {
	t.batches[leg.Batch].Legs++
	t.place(leg)
	t.store.Set(openJobs.key().job(IDOf(leg)), nil)
	t.store.Set(legs.key().job(IDOf(next)).u32(leg.Spec.Leg.Number), encodeID(leg.Index))
	for _, a := range leg.Attempts {
		for _, keyOf := range []func(*ledgerpb.Job, game.Commitment) key{outlineKey, claimsKey} {
			if stored, ok := t.store.Get(keyOf(next, game.CommitmentOf(a))); ok {
				t.store.Set(keyOf(leg, game.CommitmentOf(a)), slices.Clone(stored))
				t.store.Delete(keyOf(next, game.CommitmentOf(a)))
			}
		}
	}
	t.open(next)
	t.reconsider(next)
}

func legID(r Reader, run JobID, number uint32) JobID {
	if index, ok := r.Get(legs.key().job(run).u32(number)); ok {
		run.Index = decodeID(index)
	}
	return run
}

// legsUpTo returns the legs before a record, in order, and then the record itself. A job with no legs comes alone.
func legsUpTo(r Reader, job *ledgerpb.Job, find func(JobID) *ledgerpb.Job) (all []*ledgerpb.Job) {
	for number := uint32(1); number < job.Spec.GetLeg().GetNumber(); number++ {
		all = append(all, find(legID(r, RunOf(job), number)))
	}
	return append(all, job)
}

func (t *tx) legsUpTo(job *ledgerpb.Job) []*ledgerpb.Job { return legsUpTo(t.store, job, t.findJob) }

// ReadLegs returns all the records of a job: those of its earlier legs, if it has any, and then its own.
func ReadLegs(r Reader, job *ledgerpb.Job) []*ledgerpb.Job {
	return legsUpTo(r, job, func(id JobID) *ledgerpb.Job { return ReadJob(r, id) })
}

// ReadFirstLeg returns the first of those alone.
func ReadFirstLeg(r Reader, job *ledgerpb.Job) *ledgerpb.Job {
	if job.GetSpec().GetLeg().GetNumber() <= 1 {
		return job
	}
	return ReadJob(r, legID(r, RunOf(job), 1))
}

// ReadRecords lists the jobs of b, and then their earlier legs.
func ReadRecords(r Reader, b *ledgerpb.Batch, page []byte) iter.Seq2[[]byte, *ledgerpb.Job] {
	return func(yield func([]byte, *ledgerpb.Job) bool) {
		for at, job := range scan[ledgerpb.Job](r, jobs.key().u32(b.Id), page) {
			if !yield(at, game.AsRead(b, job)) {
				return
			}
		}
	}
}
