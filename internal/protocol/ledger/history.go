package ledger

import (
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/labs"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The functions here read the store alone, so they can run on a snapshot of it
// beside Apply. Those that list take a page, nil for the first, and yield each
// record with the page that would start at it.

// ReadBatch returns the fully staged batch of that name, or nil.
func ReadBatch(r Reader, name string) *ledgerpb.Batch {
	if id, ok := r.Get(batchNames.key().name(name)); ok {
		if b := get[ledgerpb.Batch](r, batches.key().bytes(id)); FullyStaged(b) {
			return b
		}
	}
	return nil
}

// ReadBatches lists the fully staged batches, oldest first.
func ReadBatches(r Reader, page []byte) iter.Seq2[[]byte, *ledgerpb.Batch] {
	return func(yield func([]byte, *ledgerpb.Batch) bool) {
		for at, b := range scan[ledgerpb.Batch](r, batches.key(), page) {
			if FullyStaged(b) && !yield(at, b) {
				return
			}
		}
	}
}

// ReadBatchByID returns a batch, or nil.
func ReadBatchByID(r Reader, id uint32) *ledgerpb.Batch {
	return get[ledgerpb.Batch](r, batches.key().u32(id))
}

// ReadJob returns a job's record, started or not, or nil.
func ReadJob(r Reader, id JobID) *ledgerpb.Job { return get[ledgerpb.Job](r, jobs.key().job(id)) }

// ReadJobNamed returns a job of b, or nil.
func ReadJobNamed(r Reader, b *ledgerpb.Batch, name string) *ledgerpb.Job {
	index, ok := r.Get(jobNames.key().u32(b.Id).name(name))
	if !ok {
		return nil
	}
	return game.AsRead(b, ReadJob(r, JobID{b.Id, decodeID(index)}))
}

// ReadJobs lists the jobs of b, in the order in which they start.
func ReadJobs(r Reader, b *ledgerpb.Batch, page []byte) iter.Seq2[[]byte, *ledgerpb.Job] {
	return func(yield func([]byte, *ledgerpb.Job) bool) {
		for at, job := range ReadRecords(r, b, page) {
			if game.IsEarlierLeg(job) || !yield(at, job) {
				return
			}
		}
	}
}

// ReadOutput returns an accepted job's output, or nil if it is a blob.
func ReadOutput(r Reader, job *ledgerpb.Job) []byte {
	if content.IsBlob(job.GetResult().GetOutput()) {
		return nil
	}
	data, _ := r.Get(outputs.key().job(IDOf(job)))
	return data
}

// ReadVerdicts lists the verdicts on b, or on every batch if b is nil.
func ReadVerdicts(r Reader, b *ledgerpb.Batch, page []byte) iter.Seq2[[]byte, *pb.Verdict] {
	return scan[pb.Verdict](r, verdicts.within(b.GetId()), page)
}

// ReadVerdict returns the verdict on an attempt of job, or nil.
func ReadVerdict(r Reader, job *ledgerpb.Job, a *ledgerpb.Attempt) *pb.Verdict {
	return get[pb.Verdict](r, verdicts.key().u32(job.Batch).u64(a.Verdict))
}

// ReadEvidence returns the evidence for a fault verdict, or nil.
func ReadEvidence(r Reader, verdict uint64) *pb.Evidence {
	return get[pb.Evidence](r, evidence.key().u64(verdict))
}

// ReadWorker returns a worker's record, or nil.
func ReadWorker(r Reader, id uint32) *ledgerpb.Worker {
	return get[ledgerpb.Worker](r, workers.key().u32(id))
}

// ReadWorkers lists the workers, in the order enrolled.
func ReadWorkers(r Reader, page []byte) iter.Seq2[[]byte, *ledgerpb.Worker] {
	return scan[ledgerpb.Worker](r, workers.key(), page)
}

// ReadBlob returns the blob with that digest if a record names it, or nil.
func ReadBlob(r Reader, digest []byte) *pb.Content {
	if use := get[ledgerpb.BlobUse](r, blobs.key().bytes(digest)); use != nil {
		return &pb.Content{Sha256: digest, Size: use.Size}
	}
	return nil
}

// LabHasBlob reports whether one of a lab's batches or programs has named a blob.
func LabHasBlob(r Reader, lab labs.Lab, digest []byte) bool {
	return slices.Contains(get[ledgerpb.BlobUse](r, blobs.key().bytes(digest)).GetLabs(), string(lab))
}

// ReadBlobs lists every blob that a record names.
func ReadBlobs(r Reader) iter.Seq[*pb.Content] {
	return func(yield func(*pb.Content) bool) {
		for digest, use := range scan[ledgerpb.BlobUse](r, blobs.key(), nil) {
			if !yield(&pb.Content{Sha256: digest, Size: use.Size}) {
				return
			}
		}
	}
}

// ReadOwner returns an owner's record, or nil.
func ReadOwner(r Reader, name string) *ledgerpb.Owner {
	return get[ledgerpb.Owner](r, owners.key().name(name))
}

// ReadOwners lists the owners, by name.
func ReadOwners(r Reader, page []byte) iter.Seq2[[]byte, *ledgerpb.Owner] {
	return scan[ledgerpb.Owner](r, owners.key(), page)
}

// ReadTokens lists the tokens, by id.
func ReadTokens(r Reader, page []byte) iter.Seq2[[]byte, *pb.Token] {
	return scan[pb.Token](r, tokens.key(), page)
}
