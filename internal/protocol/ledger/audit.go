package ledger

import (
	"bytes"
	"iter"
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An audit is a batch whose jobs repeat accepted ones, on trusted workers only.
// So it is queued, bounded, watched and cancelled like any other batch, its
// outputs are there to be fetched, and what it audits is never opened again.

// auditNeeds is Needs for a job of an audit.
func (l *Ledger) auditNeeds(job *ledgerpb.Job) Need {
	return Need{Replay: !slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool {
		return trusted(a) && (underWay(a) || l.vouches(job, a) && !unresponsive(a))
	})}
}

// Vouchers returns the workers that committed an accepted job's root.
func Vouchers(job *ledgerpb.Job) (workers []uint32) {
	for _, a := range job.Attempts {
		if committed(a) && bytes.Equal(a.Root, job.GetResult().GetRoot()) && !slices.Contains(workers, a.Worker) {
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

// compareWithAudited raises an alarm if a replay's root is not the accepted one.
func (t *tx) compareWithAudited(replay *ledgerpb.Job) {
	id := JobID{replay.Audited.Batch, replay.Audited.Index}
	job := ReadJob(t.store, id)
	if job.GetResult().GetRoot() == nil || bytes.Equal(job.Result.Root, replay.Result.Root) {
		return
	}
	audit := t.batches[replay.Batch]
	audit.Alarms++
	alarm := &pb.Alarm{Audit: audit.Name, AuditJob: replay.Name, Replayed: replay.Result}
	for _, id := range Vouchers(job) {
		alarm.Workers = append(alarm.Workers, t.Worker(id).Owner+"/"+t.Worker(id).Name)
	}
	t.raiseAlarm(id, alarm)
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

// ReadAlarms lists the alarms on b, or on every batch if b is nil.
func ReadAlarms(r Reader, b *ledgerpb.Batch, page []byte) iter.Seq2[[]byte, *pb.Alarm] {
	prefix := alarms.key()
	if b != nil {
		prefix = prefix.u32(b.Id)
	}
	return scan[pb.Alarm](r, prefix, page)
}
