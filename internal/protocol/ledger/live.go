package ledger

import (
	"cmp"
	"iter"
	"maps"
	"slices"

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
