package ledger

import (
	"bytes"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An audit is a batch whose jobs repeat accepted ones, on trusted workers only.
// So it is queued, bounded, watched and cancelled like any other batch, its
// outputs are there to be fetched.

// auditNeeds is Needs for a job of an audit.
func (l *Ledger) auditNeeds(job *ledgerpb.Job) Need {
	return Need{Replay: !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return trusted(a) && (underWay(a) || l.vouches(job, a) && !unresponsive(a))
	})}
}

// Vouchers returns the workers that committed an accepted job's root.
func Vouchers(job *ledgerpb.Job) (workers []uint32) {
	for _, a := range job.Attempts {
		if holdsAccepted(job, a) && !slices.Contains(workers, a.Worker) {
			workers = append(workers, a.Worker)
		}
	}
	return workers
}

// indexVouchers lets an audit find a worker's work without reading all history.
// It costs a key for each worker and batch, not for each job.
func (t *tx) indexVouchers(job *ledgerpb.Job) {
	for _, id := range Vouchers(job) {
		if w := t.Worker(id); w.VouchedBatch != job.Batch {
			w.VouchedBatch = job.Batch
			t.store.Set(vouchedIn.key().u32(id).u32(job.Batch), nil)
			t.dirtyWorkers.add(w)
		}
	}
}

// compareWithAudited refutes the root of the job that a replay repeats, if the two
// differ. A trace can go wrong and still end right, and then there is no alarm.
func (t *tx) compareWithAudited(replay Held) {
	job := t.findJob(JobID{replay.Job.Audited.Batch, replay.Job.Audited.Index})
	if job.GetResult().GetRoot() == nil || bytes.Equal(job.Result.Root, replay.Root) {
		return
	}
	t.reopen(job)
	for _, a := range job.Attempts {
		if h := (Held{a, job}); holdsAccepted(job, a) && a.Refuted == nil {
			t.refute(h, t.whereWrong(h, replay))
		}
	}
	audit := t.batches[replay.Job.Batch]
	if sameOutput(job.Result, replay.Job.Result) {
		audit.WrongTraces++
		if Recalled(job) {
			t.endRecall(job, recallRefuted)
		}
		return
	}
	audit.Alarms++
	t.condemn(job, &pb.Alarm{
		Reason: "a trusted replay gave another output", Audit: audit.Name, AuditJob: replay.Job.Name, Replayed: replay.Job.Result,
	})
}

// ReadBatchByID returns a batch, or nil.
func ReadBatchByID(r Reader, id uint32) *ledgerpb.Batch {
	return get[ledgerpb.Batch](r, batches.key().u32(id))
}

// ReadVouchedBatches lists the batches in which a worker vouched for a job.
func ReadVouchedBatches(r Reader, worker uint32) (ids []uint32) {
	prefix := vouchedIn.key().u32(worker)
	for k := range r.Scan(prefix, prefix.end()) {
		ids = append(ids, decodeID(k[len(prefix):]))
	}
	return ids
}
