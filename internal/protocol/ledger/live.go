package ledger

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// This file keeps the batches and jobs that are in memory, so that nobody has to search or sort all of them to find a few.

// Batches returns the live batches, oldest first. The list is the caller's own.
func (l *Ledger) Batches() []*Batch { return slices.Clone(l.inOrder) }

// LiveBatches yields them with no copy, so no entry may be applied meanwhile.
func (l *Ledger) LiveBatches() iter.Seq[*Batch] { return slices.Values(l.inOrder) }

// BatchesAfter is the same for those that are newer than one.
func (l *Ledger) BatchesAfter(id uint32) iter.Seq[*Batch] {
	return slices.Values(l.inOrder[l.placeOf(id+1):])
}

// OpenCount returns how many jobs have started and not closed.
func (l *Ledger) OpenCount() int { return len(l.jobs) }

// OpenJobs returns those jobs, in order.
func (l *Ledger) OpenJobs() []JobID {
	ids := make([]JobID, 0, len(l.jobs))
	for _, b := range l.inOrder {
		for _, index := range slices.Sorted(maps.Keys(b.open)) {
			ids = append(ids, JobID{b.Id, index})
		}
	}
	return ids
}

// OpenJobs returns those of one batch, in order.
func (b *Batch) OpenJobs() []*ledgerpb.Job {
	return slices.SortedFunc(b.AnyOpenJobs(), func(x, y *ledgerpb.Job) int { return cmp.Compare(x.Index, y.Index) })
}

// AnyOpenJobs yields them in no order, so no rule may use it.
func (b *Batch) AnyOpenJobs() iter.Seq[*ledgerpb.Job] { return maps.Values(b.open) }

// enliven brings a batch into memory.
func (l *Ledger) enliven(record *ledgerpb.Batch) *Batch {
	b := &Batch{Batch: record, open: map[uint32]*ledgerpb.Job{}}
	l.batches[b.Id], l.inOrder = b, slices.Insert(l.inOrder, l.placeOf(b.Id), b)
	return b
}

func (t *tx) retire(b *Batch) {
	at := t.placeOf(b.Id)
	t.inOrder = slices.Delete(t.inOrder, at, at+1)
	delete(t.batches, b.Id)
	t.store.Delete(liveBatches.key().u32(b.Id))
	t.toldBatches.add(b.Id)
}

func (l *Ledger) placeOf(id uint32) int {
	at, _ := slices.BinarySearchFunc(l.inOrder, id, func(other *Batch, id uint32) int { return cmp.Compare(other.Id, id) })
	return at
}

// place lists an open job under its index.
func (l *Ledger) place(job *ledgerpb.Job) {
	l.jobs[IDOf(job)], l.batches[job.Batch].open[job.Index] = job, job
}

func (l *Ledger) indexDraws(job *ledgerpb.Job) {
	for _, d := range job.Draws {
		if l.drawn[d.Party] == nil {
			l.drawn[d.Party] = map[*ledgerpb.Job]bool{}
		}
		l.drawn[d.Party][job] = true
	}
}

func (l *Ledger) unindexDraws(job *ledgerpb.Job) {
	for _, d := range job.Draws {
		delete(l.drawn[d.Party], job)
	}
}

// open brings a job into memory.
func (l *Ledger) open(job *ledgerpb.Job) {
	l.place(job)
	l.indexDraws(job)
	for _, a := range job.Attempts {
		w := l.Worker(a.Worker)
		if w.jobs = append(w.jobs, job); game.Held(a) {
			l.hold(Held{a, job})
		}
	}
}

// archive undoes that.
func (t *tx) archive(job *ledgerpb.Job) {
	for _, a := range job.Attempts {
		w := t.Worker(a.Worker)
		w.jobs = slices.DeleteFunc(w.jobs, func(j *ledgerpb.Job) bool { return j == job })
	}
	if t.closed == nil {
		t.closed = map[JobID]*ledgerpb.Job{}
	}
	t.closed[IDOf(job)] = job
	b := t.batches[job.Batch]
	delete(b.open, job.Index)
	t.unindexDraws(job)
	t.dirtyBatches.add(b)
	delete(t.jobs, IDOf(job))
	t.store.Delete(openJobs.key().job(IDOf(job)))
}

// findJob returns a job as it stands in the middle of an entry, open or not, or nil.
func (t *tx) findJob(id JobID) *ledgerpb.Job {
	if job := t.jobs[id]; job != nil {
		return job
	}
	if job := t.closed[id]; job != nil {
		return job // the store does not have its latest changes yet
	}
	return ReadJob(t.store, id)
}

// reopen brings a job that findJob returned back into memory, with its batch, so that
// they can be changed. The job closes again by itself unless it is recalled.
func (t *tx) reopen(job *ledgerpb.Job) {
	if t.batches[job.Batch] == nil {
		t.enliven(t.batchRecord(job.Batch))
		t.toldBatches.add(job.Batch)
		t.store.Set(liveBatches.key().u32(job.Batch), nil)
	}
	if t.jobs[IDOf(job)] == nil {
		t.store.Set(openJobs.key().job(IDOf(job)), nil)
		t.open(job)
	}
	t.reconsider(job)
}
