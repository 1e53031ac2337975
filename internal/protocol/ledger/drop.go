package ledger

import (
	"slices"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// prunedPerEntry keeps an entry of a drop as short as one of a submission.
const prunedPerEntry = 256

// Pruning reports whether a batch has been dropped, and still names blobs that
// it has no need of. It stays live meanwhile, so any leader can carry on.
func Pruning(b *ledgerpb.Batch) bool { return b.DroppedMs != 0 && b.Pruned < b.Jobs }

// drop gives up the outputs of a batch whose jobs have all closed. No job's
// record changes, so results and verdicts read as they did.
func (t *tx) drop(c *ledgerpb.Drop) {
	b := t.batches[c.Batch]
	if b == nil {
		b = t.beginDrop(c.Batch)
	}
	if b == nil || !Pruning(b.Batch) {
		return
	}
	// The store cannot be written while it is scanned.
	var unneeded []*pb.Content
	last := min(b.Pruned+prunedPerEntry, b.Jobs)
	for k, data := range t.store.Scan(jobs.key().job(JobID{b.Id, b.Pruned}), jobs.key().job(JobID{b.Id, last})) {
		job := decode[ledgerpb.Job](k, data)
		unneeded = append(unneeded, job.GetResult().GetOutput())
		for _, m := range job.Spec.Files {
			unneeded = append(unneeded, m.Pack)
		}
		if !slices.ContainsFunc(job.Attempts, atFault) { // or its evidence needs the input
			unneeded = append(unneeded, job.Spec.Input)
		}
	}
	for _, c := range unneeded {
		t.releaseBlob(c)
	}
	b.Pruned = last
	t.dirtyBatches.add(b)
}

// beginDrop brings a batch back from history, unless it was dropped before.
func (t *tx) beginDrop(id uint32) *Batch {
	record := ReadBatchByID(t.store, id)
	if record == nil || record.DroppedMs != 0 {
		return nil
	}
	record.DroppedMs = t.nowMs
	for _, prefix := range []key{outputs.key().u32(id), outlines.key().u32(id)} {
		t.store.DeleteRange(prefix, prefix.end())
	}
	t.store.Set(liveBatches.key().u32(id), nil)
	t.batches[id] = &Batch{Batch: record}
	return t.batches[id]
}

func atFault(a *ledgerpb.Attempt) bool {
	return a.Verdict != 0 && a.VerdictKind != pb.VerdictKind_VERDICT_KIND_DRIFT
}
