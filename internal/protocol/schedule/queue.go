package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A batch that is half submitted for this long has lost its submitter.
const abandonedAfterMs = 60 * 60 * 1000

// A queue is a running batch's supply of work.
//
// A job's two attempts are granted apart: the first puts it in the pool of
// halves, and any other owner's worker may draw it from there. An owner with
// most of the fleet finds few halves of others, so it starts jobs until the
// pool is full of its own, and then all other workers do nothing but finish
// them. That is the best pairing there is, with no owner ever counted.
type queue struct {
	batch   *ledgerpb.Batch
	halves  pool
	repairs pool          // jobs that need another run, after a dispute or a timeout
	late    []straggler   // from the last sweep, latest first
	thinsAt time.Duration // when half of the fleet will have run out of it
	service time.Duration
	age     time.Duration
	typical median // of the paces of its finished runs
	// The best pace and the shortest run among those under way, or zero.
	fastest float64
	run     time.Duration
	brief   bool // its latest grant was of less than a helping
	held    bool // by any untrusted worker, at the last sweep

	// Within one plan.
	starting uint32         // jobs that it starts
	misses   map[string]int // by owner
	urgent   bool
}

// openQueues returns a queue for each running batch, and ends overdue batches.
func (d *Scheduler) openQueues(store ledger.Reader, elapsed time.Duration, wallMs int64) []*queue {
	var queues []*queue
	pruning := false
	for _, b := range d.ledger.Batches() {
		switch {
		case !ledger.Whole(b.Batch) && wallMs-b.SubmittedMs > abandonedAfterMs:
			d.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Discard{Discard: &ledgerpb.Discard{Batch: b.Id}}})
		case ledger.Pruning(b.Batch) && !pruning:
			pruning = true // one at a time, so that no entry is long
			d.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Drop{Drop: &ledgerpb.Drop{Batch: b.Id}}})
		case !ledger.Working(b.Batch):
		case d.queues[b.Id] == nil:
			d.queues[b.Id] = &queue{batch: b.Batch, age: time.Duration(b.AgeMs)*time.Millisecond + min(elapsed, MaxTick)}
			d.recall(store, b.Batch)
			queues = append(queues, d.queues[b.Id])
		case d.inTime(d.queues[b.Id], elapsed):
			queues = append(queues, d.queues[b.Id])
		}
	}
	for id, q := range d.queues {
		if !ledger.Working(q.batch) {
			delete(d.queues, id)
		}
	}
	return queues
}

// inTime ages a batch, and stops it at its deadline. Unresolved is final, so no
// wall clock has a say: one that steps ahead would end the night. Each leader
// counts on from the age that the last one logged.
func (d *Scheduler) inTime(q *queue, elapsed time.Duration) bool {
	q.age += elapsed
	switch b, ageMs := q.batch, q.age.Milliseconds(); {
	case b.Options.GetDeadlineAfterMs() == 0 || !ledger.Running(b):
	case ageMs >= b.Options.DeadlineAfterMs:
		stop := &ledgerpb.Stop{Batch: b.Id, Reason: "the batch's deadline passed"}
		d.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Stop{Stop: stop}})
		return false
	case ageMs-b.AgeMs >= min(max(b.Options.DeadlineAfterMs/100, 1000), 30_000):
		d.propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Age{Age: &ledgerpb.Age{Batch: b.Id, AgeMs: ageMs}}})
	}
	return true
}

// file puts a job in the pool that its needs call for.
func (d *Scheduler) file(job *ledgerpb.Job) {
	var need ledger.Need
	if len(job.Attempts) < ledger.MaxAttempts {
		need = d.ledger.Needs(job)
	}
	d.replays.set(job, need.Replay, d.now)
	if q := d.queues[job.Batch]; q != nil {
		half := len(job.Attempts) == 0 || len(job.Attempts) == 1 && need.Runs == 1
		q.halves.set(job, need.Runs > 0 && half, d.now)
		q.repairs.set(job, need.Runs > 0 && !half, d.now)
	}
}

// rank readies the queues that have work to give, and puts them in order.
func (d *Scheduler) rank(queues []*queue) []*queue {
	if len(queues) == 0 {
		return nil
	}
	lowest := slices.MinFunc(queues, func(a, b *queue) int { return cmp.Compare(a.priority(), b.priority()) }).priority()
	queues = slices.DeleteFunc(queues, func(q *queue) bool {
		q.misses = map[string]int{}
		q.urgent = q.priority() > lowest || d.young(q)
		return !q.supplied()
	})
	slices.SortStableFunc(queues, d.compare)
	return queues
}

// young batches go ahead of their equals, so that a small one need not wait
// behind the night. A batch is young until it has started a job for each slot.
func (d *Scheduler) young(q *queue) bool { return int(q.batch.Started+q.starting) <= max(64, d.slots) }

func (d *Scheduler) compare(a, b *queue) int {
	age := func(q *queue) int {
		if d.young(q) {
			return 0
		}
		return 1
	}
	return cmp.Or(cmp.Compare(b.priority(), a.priority()), cmp.Compare(age(a), age(b)), cmp.Compare(a.service, b.service))
}

func (q *queue) priority() int32 { return q.batch.Options.GetPriority() }

// mayStart reports whether the batch has a job to start now.
func (q *queue) mayStart() bool {
	b := q.batch
	started := int(b.Started + q.starting)
	underway := started - int(b.Accepted+b.BothWrong+b.Unresolved+b.OpenDisputes)
	return ledger.Running(b) && started < int(b.Jobs) && (!q.brief || underway < maxBriefUnderway)
}

// unrun reports whether any of the batch's jobs lacks a run.
func (q *queue) unrun() bool { return q.mayStart() || len(q.halves.entries)+len(q.repairs.entries) > 0 }

// supplied reports whether the batch has work for anyone.
func (q *queue) supplied() bool { return q.unrun() || len(q.late) > 0 }

// ending reports whether q, which may be nil, has no jobs left to start.
func (q *queue) ending() bool { return q != nil && q.batch.Started == q.batch.Jobs }
