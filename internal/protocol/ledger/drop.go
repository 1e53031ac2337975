package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A drop gives up a batch's outputs at once, and its inputs, outlines and temporary programs only when no
// recall can need them any more. So a drop never shields a wrong result, on which later
// jobs may have been built. No job's record changes. During a backup, all this may wait (pin.go).

// prunedPerEntry keeps an entry of a drop as short as one of a submission.
const prunedPerEntry = 256

// InputsKept reports whether a job of b can still be run.
func InputsKept(b *ledgerpb.Batch, job *ledgerpb.Job) bool {
	return RunOf(job).Index >= b.PrunedInputs || len(content.InputBlobs(job.Spec))+len(b.Temporary) == 0
}

// NextDrop returns a dropped batch that has more blobs to give up now, or zero.
func NextDrop(r Reader, nowMs int64) uint32 {
	for id := range scanIndex(r, dropping.key(), nil) {
		b := ReadBatchByID(r, decodeID(id))
		if (b.PrunedOutputs < b.Jobs || beyondRecall(r, b, nowMs)) && !dropWaits(r, b.Id, nowMs) {
			return b.Id
		}
	}
	return 0
}

// beyondRecall needs a day on the cluster's clock too, which is what recalls go by. A wall clock may be wrong,
// and no lie is exposed while the cluster is down.
func beyondRecall(r Reader, b *ledgerpb.Batch, nowMs int64) bool {
	_, live := r.Get(liveBatches.key().u32(b.Id))
	c := get[ledgerpb.Counters](r, counters.key())
	awaited := slices.ContainsFunc(c.GetBacklogs(), func(backlog *ledgerpb.Backlog) bool { return b.Id <= newestBatch(backlog.Next) })
	return min(nowMs-b.EndedMs, c.GetClockMs()-b.EndedClockMs) >= trust.DayMs && !live && !awaited &&
		readJobIDs(r, pendingRecalls.key().u32(b.Id)) == nil && !checksFrom(r, b.EndedMs)
}

// checksFrom reports whether a job that began by some time is still being checked. That may take days, and then
// expose a lie that recalls the results of that time.
func checksFrom(r Reader, ms int64) bool {
	var live []uint32
	for id := range scanIndex(r, liveBatches.key(), nil) {
		live = append(live, decodeID(id))
	}
	for _, batch := range live {
		for index := range scanIndex(r, openJobs.key().u32(batch), nil) {
			job := ReadJob(r, JobID{batch, decodeID(index)})
			later := len(job.GetAttempts()) > 0 && job.Attempts[0].GrantedMs > ms
			if later && job.Spec.Leg == nil {
				break // jobs start in order, though their legs do not
			}
			if job != nil && !later && !game.Agreed(job) && Commitments(job) > 0 && !game.Idle(job) {
				return true
			}
		}
	}
	return false
}

// drop begins to drop a batch whose jobs have all closed, or takes its drop further.
func (t *tx) drop(c *ledgerpb.Drop) {
	b := t.batchRecord(c.Batch)
	if b == nil || b.DroppedMs == 0 && t.batches[b.Id] != nil {
		return
	}
	if b.DroppedMs == 0 {
		b.DroppedMs = t.nowMs
		put(t.store, batches.key().u32(b.Id), b)
		t.store.Set(dropping.key().u32(b.Id), callersBackups(t.store, t.nowMs))
	}
	if dropWaits(t.store, b.Id, t.nowMs) {
		return
	}
	if b.PrunedOutputs == 0 {
		t.store.DeleteRange(outputs.key().u32(b.Id), outputs.key().u32(b.Id).end())
		t.store.Set(dropping.key().u32(b.Id), nil)
	}
	switch {
	case b.PrunedOutputs < b.Jobs:
		t.prune(b, &b.PrunedOutputs, func(job *ledgerpb.Job) []*pb.Content { return []*pb.Content{job.Result.GetOutput()} })
	case b.PrunedInputs < b.Jobs && beyondRecall(t.store, b, t.nowMs):
		first := b.PrunedInputs
		t.prune(b, &b.PrunedInputs, t.unneededInputs)
		if t.pruneOutlines(b, first); b.PrunedInputs == b.Jobs {
			t.store.Delete(dropping.key().u32(b.Id))
			t.store.DeleteRange(claims.key().u32(b.Id), claims.key().u32(b.Id).end())
			t.removeTemporary(b)
		}
	}
}

// prune releases some blobs of each of the next few jobs of b, and advances next past them.
func (t *tx) prune(b *ledgerpb.Batch, next *uint32, blobsOf func(*ledgerpb.Job) []*pb.Content) {
	first := *next
	*next = min(first+max(prunedPerEntry/(1+b.Legs/b.Jobs), 1), b.Jobs)
	// This comes first, because releasing a lost blob may bring the batch back from the store.
	put(t.store, batches.key().u32(b.Id), b)
	for index := first; index < *next; index++ {
		for _, c := range blobsOf(t.findJob(JobID{b.Id, index})) {
			t.releaseBlob(c)
		}
	}
}

// pruneOutlines follows the pruning of inputs. A job with a small input can be run again at any time, so it keeps its
// outlines. Without them, the referee could not tell a wrong result from a wrong replay.
func (t *tx) pruneOutlines(b *ledgerpb.Batch, first uint32) {
	for index := first; index < b.PrunedInputs; index++ {
		for _, job := range t.legsUpTo(t.findJob(JobID{b.Id, index})) {
			for _, a := range job.Attempts {
				if game.Committed(a) && !InputsKept(b, job) {
					t.store.Delete(outlineKey(job, game.CommitmentOf(a)))
				}
			}
		}
	}
}

func (t *tx) unneededInputs(job *ledgerpb.Job) (inputs []*pb.Content) {
	for _, m := range job.Spec.Files {
		inputs = append(inputs, m.Pack)
	}
	faulted := false
	for _, leg := range t.legsUpTo(job) {
		if faulted = faulted || slices.ContainsFunc(leg.Attempts, game.AtFault); !leg.StartFreed {
			inputs = append(inputs, leg.Spec.Leg.GetStart())
		}
	}
	if !faulted { // or its evidence needs the input
		inputs = append(inputs, job.Spec.Input)
	}
	return inputs
}
