package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Batch is live from its first staged job until its last job closes, and again
// while it has open recalls.
type Batch struct {
	*ledgerpb.Batch
	open map[uint32]*ledgerpb.Job // by index
}

// FullyStaged reports whether all of a batch's jobs are in the ledger. Until then no job runs and no client sees
// the batch, which makes a submission atomic.
func FullyStaged(b *ledgerpb.Batch) bool { return b.Staged == b.Jobs }

// Running reports whether a batch has jobs that still need an outcome.
func Running(b *ledgerpb.Batch) bool { return FullyStaged(b) && b.EndedMs == 0 }

// Working reports whether a batch may have work to give out: it is running, some of
// its results have been recalled, or a liar in it lacks an opponent.
func Working(b *ledgerpb.Batch) bool { return Running(b) || b.OpenRecalls+b.WantedOpponents > 0 }

// Batch returns a live batch, or nil.
func (l *Ledger) Batch(id uint32) *Batch { return l.batches[id] }

func (l *Ledger) batchOf(job *ledgerpb.Job) *ledgerpb.Batch { return l.batchRecord(job.Batch) }

// batchRecord returns a batch, or nil. One that has ended is not in memory, so it is found only during Apply.
func (l *Ledger) batchRecord(id uint32) *ledgerpb.Batch {
	if b := l.batches[id]; b != nil {
		return b.Batch
	}
	if l.applying == nil {
		return nil
	}
	return ReadBatchByID(l.applying, id)
}

func (t *tx) stage(c *ledgerpb.Stage) {
	if slices.ContainsFunc(c.Jobs, t.unfounded) {
		return
	}
	b := t.staging(c)
	if b == nil || c.First != b.Staged || len(c.Jobs) > int(b.Jobs-b.Staged) {
		return
	}
	for _, staged := range c.Jobs {
		job := game.NewJob(b.Batch, staged, t.unreadAncestor(staged))
		put(t.store, jobs.key().job(IDOf(job)), job)
		t.store.Set(jobNames.key().u32(b.Id).name(job.Name), encodeID(job.Index))
		for _, c := range content.InputBlobs(job.Spec) {
			t.useBlob(c, b.Name)
		}
		for _, source := range t.sources(staged) {
			t.store.Set(users.key().job(source).job(IDOf(job)), nil)
			b.BuiltOnOthers = true
		}
		b.share(job.Spec)
		b.Staged++
	}
	b.SubmittedMs = t.nowMs
	t.dirtyBatches.add(b)
}

// staging returns the batch that c adds to, or nil if there is none. A new submission may take over the name of a
// batch that is not fully staged.
func (t *tx) staging(c *ledgerpb.Stage) *Batch {
	name := batchNames.key().name(c.Batch.Name)
	if id, ok := t.store.Get(name); ok {
		b := t.batches[decodeID(id)]
		switch {
		case b == nil || FullyStaged(b.Batch):
			return nil
		case mayComplete(c.Batch, b.Batch):
			return b
		case c.First == 0:
			t.discard(b)
		}
	}
	if c.First != 0 {
		return nil
	}
	t.counters.Batch++
	b := t.enliven(&ledgerpb.Batch{
		Id: t.counters.Batch, Name: c.Batch.Name, Digest: c.Batch.Digest, TimelessDigest: c.Batch.TimelessDigest,
		Options: c.Batch.Options, Programs: c.Batch.Programs, Temporary: c.Batch.Temporary, Jobs: c.Batch.Jobs, RetryOf: c.Batch.RetryOf,
		ClockSecond: c.Batch.ClockSecond,
	})
	for _, p := range b.Temporary {
		t.useBlob(bundleOf(p), b.Name)
	}
	t.store.Set(name, encodeID(b.Id))
	t.store.Set(liveBatches.key().u32(b.Id), nil)
	t.dirtyBatches.add(b)
	return b
}

// mayComplete reports whether a call may complete what another has begun. That was never confirmed, so nothing of it may
// last that the call has not asked for. Nor may a clock start earlier than the call wants, since its inputs may be newer.
func mayComplete(call, begun *ledgerpb.Batch) bool {
	sameProgram := func(p, q *pb.Program) bool { return p.Name == q.Name && bytes.Equal(p.Digest, q.Digest) }
	return bytes.Equal(call.Digest, begun.Digest) && call.RetryOf == begun.RetryOf && proto.Equal(call.Options, begun.Options) &&
		call.ClockSecond <= begun.ClockSecond && slices.EqualFunc(call.Temporary, begun.Temporary, sameProgram)
}

// ReadStaged returns how many jobs of a submission are in the ledger, from this try or from one that it may complete.
func ReadStaged(r Reader, call *ledgerpb.Batch) uint32 {
	if id, ok := r.Get(batchNames.key().name(call.Name)); ok {
		if begun := ReadBatchByID(r, decodeID(id)); mayComplete(call, begun) {
			return begun.Staged
		}
	}
	return 0
}

func (t *tx) discard(b *Batch) {
	if b == nil || FullyStaged(b.Batch) {
		return
	}
	for _, p := range b.Temporary {
		t.releaseBlob(bundleOf(p))
	}
	for index := range b.Staged {
		for _, c := range content.InputBlobs(ReadJob(t.store, JobID{b.Id, index}).Spec) {
			t.releaseBlob(c)
		}
	}
	for _, prefix := range []key{jobs.key().u32(b.Id), jobNames.key().u32(b.Id), alarms.key().u32(b.Id)} {
		t.store.DeleteRange(prefix, prefix.end())
	}
	t.store.Delete(batchNames.key().name(b.Name))
	t.store.Delete(batches.key().u32(b.Id))
	t.retire(b)
}

func (t *tx) age(b *Batch, ageMs int64) {
	if b != nil && Running(b.Batch) && ageMs > b.AgeMs {
		b.AgeMs = ageMs
		t.dirtyBatches.add(b)
	}
}

// stop ends a batch early. Jobs that never started are only counted, however
// many they are: their result follows from the batch's record when it is read.
func (t *tx) stop(b *Batch, reason string) {
	if b == nil || !Running(b.Batch) || b.Stopped != "" {
		return
	}
	b.Stopped = cmp.Or(reason, "stopped")
	b.Unresolved += b.Jobs - b.Started
	if b.Started < b.Jobs {
		b.UnstartedStatement = new(t.log(unstartedStatement(b.Batch, t.nowMs)))
	}
	for _, job := range b.OpenJobs() {
		t.turn(job).GiveUpFor(b.Stopped)
	}
	b.Paused = ""
	t.tally(b)
}

// cancelJob gives up one job. Jobs start in order, and a batch's counts rely on that, so one
// that has not started is only marked. It ends when its turn comes, and no worker gets it.
//
// A job that has its outcome is left alone, so this cannot take away a result or its recall.
func (t *tx) cancelJob(id JobID) {
	b := t.batches[id.Batch]
	if b == nil || !Running(b.Batch) || id.Index >= b.Jobs {
		return
	}
	if job := t.jobs[id]; job != nil && job.Result == nil {
		game.Cancel(job)
		t.reconsider(job)
	} else if id.Index >= b.Started {
		job = ReadJob(t.store, id)
		game.Cancel(job)
		put(t.store, jobs.key().job(id), job)
	}
}

// tally notes that a batch's counts have changed.
func (t *tx) tally(b *Batch) {
	if b.EndedMs == 0 && b.Accepted+b.BothWrong+b.Unresolved == b.Jobs {
		b.EndedMs, b.EndedClockMs, b.Paused = t.nowMs, t.ClockMs(), ""
	}
	t.dirtyBatches.add(b)
}

func (t *tx) saveBatch(b *Batch) {
	if t.batches[b.Id] == nil {
		return // discarded
	}
	put(t.store, batches.key().u32(b.Id), b.Batch)
	if b.EndedMs != 0 && len(b.open) == 0 {
		t.retire(b)
	}
}
