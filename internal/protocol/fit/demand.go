package fit

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// One refresh holds up the log, so it looks at this many jobs that are left. So many ended ones cost as much as one of those.
	jobsPerRefresh, endedPerJob = 1024, 32
	// Hardly any program has more than one or two smallest jobs.
	maxSmallestPerProgram = 4
)

// A Demand is the smallest jobs that each working batch has left. A worker that can take none of them can take none of the batch.
// Its zero value is empty. It is never changed in place, so it is safe for concurrent use.
type Demand struct {
	batches map[uint32]search
	// Over all batches, so that an idle worker need not look at each: the smallest jobs of each program,
	// oldest batch first, and the programs of the batches that have not been read.
	overall []Job
	unread  [][]byte
	newest  uint32
}

// A search goes through a batch from its last job to its first, a part at a time. Of equal jobs it keeps the last,
// which is the last to end. It begins again when one that it has kept has ended, or when jobs are recalled.
type search struct {
	batch    *ledgerpb.Batch
	recalls  uint32
	unread   uint32 // the jobs below this index
	hasRead  bool   // all of them, at least once
	smallest []Job
}

// A Job is one that may still need a run.
type Job struct {
	Spec         *pb.Spec // that of its present leg, if it has legs
	Batch, Index uint32
	size         resources.Size
}

// Smallest returns the jobs of a batch than which no other of their program needs both less memory and less disk.
func (d Demand) Smallest(batch uint32) []Job { return d.batches[batch].smallest }

// Overall returns the same over all working batches, oldest batch first.
func (d Demand) Overall() []Job { return d.overall }

// Unread returns the programs of the batches that may yet have smaller ones.
func (d Demand) Unread() [][]byte { return d.unread }

// Newest returns the latest batch that those two cover.
func (d Demand) Newest() uint32 { return d.newest }

// Any reports whether one of the batches up to that was working.
func (d Demand) Any() bool { return len(d.batches) > 0 }

// HasRead reports whether all of a batch's jobs have been looked at. Until then it may have smaller ones.
func (d Demand) HasRead(batch uint32) bool { return d.batches[batch].hasRead }

// Best returns the job of a batch that fits a worker best, or nil if the batch has none left.
func (d Demand) Best(w *ledger.Worker, c *pb.Capacity, b *ledger.Batch) (job *pb.Spec, best Fit) {
	for _, j := range d.Smallest(b.Id) {
		if f := Of(w, c, j.Spec, b.Shared); job == nil || f > best {
			job, best = j.Spec, f
		}
	}
	return job, best
}

// Rest returns how long to wait before the next refresh, whatever comes meanwhile. A refresh visits every working batch while
// the log waits, for a few microseconds each. One for each new batch would make a stream of submissions take quadratic time.
func (d Demand) Rest() time.Duration { return time.Duration(len(d.batches)) * 100 * time.Microsecond }

// Refreshed returns the demand as it is now. A large batch takes several calls.
func (d Demand) Refreshed(l *ledger.Ledger, store ledger.Reader) Demand {
	next, budget := Demand{batches: map[uint32]search{}}, jobsPerRefresh*endedPerJob
	batches := l.Batches()
	for _, b := range slices.Backward(batches) {
		if !ledger.Working(b.Batch) {
			continue
		}
		s := d.batches[b.Id]
		ended := func(j Job) bool {
			if job := l.Job(ledger.JobID{Batch: b.Id, Index: j.Index}); job != nil {
				return !isLeft(l, job) || job.Spec.Leg.GetNumber() != j.Spec.Leg.GetNumber()
			}
			return j.Index < b.Started || !ledger.Running(b.Batch) || l.Parked(j.Spec)
		}
		if s.batch != b.Batch || b.OpenRecalls > s.recalls || len(s.smallest) == 0 && s.unread == 0 || slices.ContainsFunc(s.smallest, ended) {
			s = search{batch: b.Batch, unread: b.Jobs, hasRead: s.hasRead, smallest: slices.DeleteFunc(slices.Clone(s.smallest), func(j Job) bool { return s.batch != b.Batch || ended(j) })}
		}
		s.recalls, budget = b.OpenRecalls, s.goOn(l, store, budget)
		s.hasRead = s.hasRead || s.unread == 0
		next.batches[b.Id] = s
	}
	next.sumUp(batches)
	return next
}

func (d *Demand) sumUp(batches []*ledger.Batch) {
	byProgram, unread := map[string][]Job{}, map[string]bool{}
	for _, b := range batches {
		s, working := d.batches[b.Id]
		d.newest = b.Id
		for _, job := range s.smallest {
			if kept := byProgram[string(job.Spec.Program)]; !slices.ContainsFunc(kept, job.isNoSmallerThan) {
				byProgram[string(job.Spec.Program)] = append(slices.DeleteFunc(kept, func(k Job) bool { return k.isNoSmallerThan(job) }), job)
			}
		}
		for _, program := range b.Programs {
			if (working && !s.hasRead || !ledger.FullyStaged(b.Batch)) && !unread[string(program)] {
				unread[string(program)], d.unread = true, append(d.unread, program)
			}
		}
	}
	for _, jobs := range byProgram {
		d.overall = append(d.overall, jobs...)
	}
	slices.SortFunc(d.overall, func(a, b Job) int { return cmp.Or(cmp.Compare(a.Batch, b.Batch), cmp.Compare(b.Index, a.Index)) })
}

func (j Job) isNoSmallerThan(other Job) bool {
	return other.size.Within(j.size) && bytes.Equal(j.Spec.Program, other.Spec.Program)
}

func isLeft(l *ledger.Ledger, job *ledgerpb.Job) bool {
	return job != nil && game.Undecided(job) && !l.Parked(job.Spec)
}

// goOn returns what is left of its budget. It overspends until it has one job, or the batch would seem to need no worker.
func (s *search) goOn(l *ledger.Ledger, store ledger.Reader, budget int) int {
	for ; s.unread > 0 && (budget > 0 || len(s.smallest) == 0); budget-- {
		s.unread--
		id := ledger.JobID{Batch: s.batch.Id, Index: s.unread}
		job := l.Job(id)
		if job == nil && id.Index >= s.batch.Started && ledger.Running(s.batch) {
			job = ledger.ReadJob(store, id)
		}
		if job == nil {
			continue
		}
		if budget -= endedPerJob; isLeft(l, job) {
			s.offer(Job{job.Spec, job.Batch, job.Index, resources.SizeOf(job.Spec)})
		} else if budget < 0 && l.Parked(job.Spec) { // all of them may be
			break
		}
	}
	return budget
}

func (s *search) offer(job Job) {
	if slices.ContainsFunc(s.smallest, job.isNoSmallerThan) {
		return
	}
	s.smallest = slices.DeleteFunc(slices.Clone(s.smallest), func(kept Job) bool { return kept.isNoSmallerThan(job) })
	rivals := 0
	for _, kept := range s.smallest {
		if bytes.Equal(kept.Spec.Program, job.Spec.Program) {
			rivals++
		}
	}
	if rivals < maxSmallestPerProgram {
		s.smallest = append(s.smallest, job)
	}
}
