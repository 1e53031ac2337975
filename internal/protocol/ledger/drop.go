package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A drop gives up a batch's outputs at once, and its inputs and temporary programs a day later, once no recall needs them.
// A result can still be checked after that, for as long as other records name all that its job needs. So a drop never
// shields a wrong result that could be found. No result changes. During a backup, all this may wait (pin.go).

// prunedPerEntry keeps an entry of a drop as short as one of a submission.
const prunedPerEntry = 256

// InputsKept reports whether a job can still be run from its first step. The start of a later leg can be computed again.
func InputsKept(r Reader, job *ledgerpb.Job) bool {
	return !game.Pruned(job) || !slices.ContainsFunc(game.Needs(job), func(c *pb.Content) bool { return ReadBlob(r, c.Sha256) == nil })
}

// Checkable reports whether a new run of a job could also be judged. Without the outlines, the referee could
// not tell a wrong result from a wrong replay. An older job is judged by its output alone.
func Checkable(r Reader, job *ledgerpb.Job) bool {
	return (!job.OutlinesGone || game.Older(job)) && InputsKept(r, job)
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
		if t.prune(b, &b.PrunedInputs, t.giveUpInputs); b.PrunedInputs == b.Jobs {
			t.removeTemporary(b)
			t.pruneOutlines(t.batchRecord(b.Id))
		}
	case b.PrunedInputs == b.Jobs && b.PrunedOutlines < b.Started && beyondRecall(t.store, b, t.nowMs):
		t.pruneOutlines(b)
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

// giveUpInputs marks each leg of a job as pruned, and returns what those have named.
func (t *tx) giveUpInputs(job *ledgerpb.Job) []*pb.Content {
	inputs := content.InputBlobs(trace.WholeRun(job.Spec))
	for _, leg := range t.legsUpTo(job) {
		if !leg.StartFreed {
			inputs = append(inputs, game.StartOf(leg))
		}
		t.amend(leg, game.Prune)
	}
	return inputs
}

// amend changes a job that findJob returned, without opening it. Its stored record may lack the result that a reader is shown.
func (t *tx) amend(job *ledgerpb.Job, change func(*ledgerpb.Job)) {
	stored := get[ledgerpb.Job](t.store, jobs.key().job(IDOf(job)))
	change(job)
	change(stored)
	put(t.store, jobs.key().job(IDOf(job)), stored)
}

// pruneOutlines deletes the outlines and claims of the next few jobs that cannot be run again.
// It comes last, since jobs of one batch share inputs.
func (t *tx) pruneOutlines(b *ledgerpb.Batch) {
	t.prune(b, &b.PrunedOutlines, func(job *ledgerpb.Job) []*pb.Content {
		if job.Index < b.Started && !InputsKept(t.store, job) {
			for _, leg := range t.legsUpTo(job) {
				for _, a := range leg.Attempts {
					if game.Committed(a) {
						t.store.Delete(outlineKey(leg, game.CommitmentOf(a)))
						t.store.Delete(claimsKey(leg, game.CommitmentOf(a)))
					}
				}
				t.amend(leg, game.PruneOutlines)
			}
		}
		return nil
	})
	if b.PrunedOutlines >= b.Started {
		t.store.Delete(dropping.key().u32(b.Id))
		t.boundClaims(b)
	}
}

// Claims are large, and only a drop frees their room. So they stay for only this many of the batches that were
// dropped last, and for this many runs. An alarm needs none.
const batchesWithClaims, runsWithClaims = 1024, 100_000

// boundClaims is for a batch whose drop has ended. Its own claims stay, however many they are.
func (t *tx) boundClaims(b *ledgerpb.Batch) {
	var runs, count uint32
	for range scanIndex(t.store, claims.key().u32(b.Id), nil) {
		runs, count = b.Jobs+b.Legs, 1
		break
	}
	if count == 0 {
		return
	}
	var earlier []key
	for k := range scanIndex(t.store, lateClaims.key(), nil) {
		earlier = append(earlier, lateClaims.key().bytes(k))
	}
	for _, k := range slices.Backward(earlier) {
		its, _ := t.store.Get(k)
		if runs, count = runs+decodeID(its), count+1; runs > runsWithClaims || count > batchesWithClaims {
			gone := claims.key().bytes(k[len(k)-4:])
			t.store.DeleteRange(gone, gone.end())
			t.store.Delete(k)
		}
	}
	t.store.Set(lateClaims.key().u64(uint64(b.DroppedMs)).u32(b.Id), key(nil).u32(b.Jobs+b.Legs))
}

// markPrunedJobs converts what earlier releases have pruned. They deleted the outlines of each job that had any blob,
// or whose batch had a temporary program. They never released the software of a job's program.
func markPrunedJobs(u *upgrade) {
	var b *ledgerpb.Batch
	convertEach(u, jobs, func(w Writer, _ key, job *ledgerpb.Job) {
		if b.GetId() != job.Batch {
			b = ReadBatchByID(w, job.Batch)
		}
		if game.Pruned(job) || RunOf(job).Index >= b.GetPrunedInputs() {
			return
		}
		game.Prune(job)
		if len(content.InputBlobs(job.Spec))+len(b.Temporary) > 0 {
			game.PruneOutlines(job)
		}
		digest := job.Spec.GetBundle().GetSoftware().GetSha256()
		if use := get[ledgerpb.BlobUse](w, blobs.key().bytes(digest)); use == nil || game.IsEarlierLeg(job) {
			return
		} else if use.Uses--; use.Uses > 0 {
			put(w, blobs.key().bytes(digest), use)
		} else {
			w.Delete(blobs.key().bytes(digest))
			w.Delete(lostBlobs.key().bytes(digest))
		}
	})
}
