package ledger

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The indexes here let a person find things without a scan. No rule reads them,
// and a job that goes well adds to none but, rarely, its batch's milestones.

// A batch passes a milestone each time this share of its jobs has ended. Unlike
// samples by the clock, these are bounded however long the batch takes.
const milestonesPerBatch = 512

// indexOutcome notes that a job of b has just ended.
func (t *tx) indexOutcome(b *ledgerpb.Batch, job *ledgerpb.Job) {
	if job.Result.Outcome != pb.Outcome_OUTCOME_ACCEPTED {
		t.store.Set(notAccepted.key().job(IDOf(job)), nil)
	}
	ended, stride := b.Accepted+b.BothWrong+b.Unresolved, (b.Jobs-1)/milestonesPerBatch+1
	if b.Stopped == "" && ((ended-1)%stride == 0 || ended == b.Jobs) {
		put(t.store, milestones.key().u32(b.Id).u32(ended), &ledgerpb.Milestone{AtMs: t.nowMs, Ended: ended})
	}
}

func (t *tx) indexDispute(job *ledgerpb.Job) { t.store.Set(disputed.key().job(RunOf(job)), nil) }

// indexVerdict lists a verdict under its batch, under its worker, and among all.
// Its id is inverted, so that the newest comes first.
func (t *tx) indexVerdict(h Held) {
	for _, scope := range []key{verdictScope(h.Job.Batch, 0), verdictScope(0, h.Worker), verdictScope(0, 0)} {
		t.store.Set(scope.u64(^h.Verdict), encodeID(h.Job.Batch))
	}
}

func verdictScope(batch, worker uint32) key { return newVerdicts.key().u32(batch).u32(worker) }

// ReadMilestones returns a batch's milestones, in order.
func ReadMilestones(r Reader, b *ledgerpb.Batch) (all []*ledgerpb.Milestone) {
	for _, m := range scan[ledgerpb.Milestone](r, milestones.key().u32(b.Id), nil) {
		all = append(all, m)
	}
	return all
}

// FindBatches lists the fully staged batches, newest first.
func FindBatches(r Reader, page []byte) iter.Seq2[[]byte, *ledgerpb.Batch] {
	return func(yield func([]byte, *ledgerpb.Batch) bool) {
		id := get[ledgerpb.Counters](r, counters.key()).GetBatch()
		if len(page) == len(encodeID(id)) {
			id = min(id, decodeID(page))
		}
		for ; id > 0; id-- {
			if b := ReadBatchByID(r, id); b != nil && FullyStaged(b) && !yield(encodeID(id), b) {
				return
			}
		}
	}
}

// FindVerdicts lists verdicts, newest first: those of a batch, those on a
// worker, or all if both are zero.
func FindVerdicts(r Reader, batch, worker uint32, page []byte) iter.Seq2[[]byte, *pb.Verdict] {
	return func(yield func([]byte, *pb.Verdict) bool) {
		for at, batch := range scanIndex(r, verdictScope(batch, worker), page) {
			v := get[pb.Verdict](r, verdicts.key().bytes(batch).u64(^binary.BigEndian.Uint64(at)))
			if v != nil && !yield(at, v) {
				return
			}
		}
	}
}

// ReadVerdictByID returns a verdict, or nil.
func ReadVerdictByID(r Reader, id uint64) *pb.Verdict {
	batch, ok := r.Get(verdictScope(0, 0).u64(^id))
	if !ok {
		return nil
	}
	return get[pb.Verdict](r, verdicts.key().bytes(batch).u64(id))
}

// FindJobsNamed lists the jobs of b whose names start with prefix, and hold part in either case, by name.
func FindJobsNamed(r Reader, b *ledgerpb.Batch, prefix, part string, page []byte) iter.Seq2[[]byte, *ledgerpb.Job] {
	part = strings.ToLower(part)
	return func(yield func([]byte, *ledgerpb.Job) bool) {
		for at, index := range scanIndex(r, jobNames.key().u32(b.Id).name(prefix), page) {
			if strings.Contains(strings.ToLower(prefix+string(at)), part) && !yield(at, game.AsRead(b, ReadJob(r, JobID{b.Id, decodeID(index)}))) {
				return
			}
		}
	}
}

// FindJobs lists the jobs of b that pass a filter, in the order in which they start.
func FindJobs(r Reader, b *ledgerpb.Batch, filter pb.JobFilter, page []byte) iter.Seq2[[]byte, *ledgerpb.Job] {
	index, filtered := map[pb.JobFilter]table{
		pb.JobFilter_JOB_FILTER_OPEN:         openJobs,
		pb.JobFilter_JOB_FILTER_DISPUTED:     disputed,
		pb.JobFilter_JOB_FILTER_NOT_ACCEPTED: notAccepted,
	}[filter]
	if !filtered {
		return ReadJobs(r, b, page)
	}
	return func(yield func([]byte, *ledgerpb.Job) bool) {
		for at := range scanIndex(r, index.key().u32(b.Id), page) {
			if decodeID(at) < b.Jobs && !yield(at, ReadJob(r, JobID{b.Id, decodeID(at)})) { // the rest are earlier legs
				return
			}
		}
		if index == notAccepted && b.Stopped != "" { // those that never started are in no index
			ReadJobs(r, b, slices.MaxFunc([][]byte{page, encodeID(b.Started)}, bytes.Compare))(yield)
		}
	}
}

// scanIndex yields the rest of each key under prefix, from page on, and its value.
func scanIndex(r Reader, prefix key, page []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func([]byte, []byte) bool) {
		for k, value := range r.Scan(prefix.bytes(page), prefix.end()) {
			if !yield(bytes.Clone(k[len(prefix):]), value) {
				return
			}
		}
	}
}
