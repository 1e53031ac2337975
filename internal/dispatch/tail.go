package dispatch

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// A change of plan must gain at least this, for what the messages cost.
	worthMoving = 100 * time.Millisecond
	// A run that has begun may merely have lost a report or two.
	worthRacing = 400 * time.Millisecond
	// A worker that has just come back needs a moment to say what it holds.
	firstReports = time.Second
	// Backups stop here, leaving a job's other attempts for real trouble.
	maxAttemptsForBackup = ledger.MaxAttempts / 8
)

// A straggler is an attempt that its job is waiting for, in a batch that has
// no jobs left to start.
type straggler struct {
	attempt uint64
	due     time.Duration
}

func (d *Dispatcher) listStragglers(queues []*queue, tail []ledger.Held) {
	for _, q := range queues {
		q.late = q.late[:0]
	}
	for _, h := range tail {
		if len(h.Job.Attempts) >= maxAttemptsForBackup || !d.critical(h) {
			continue
		}
		q := d.queues[h.Job.Batch]
		q.late = append(q.late, straggler{h.Id, d.watchOf(h.Attempt).due})
	}
	for _, q := range queues {
		slices.SortStableFunc(q.late, func(a, b straggler) int { return cmp.Compare(b.due, a.due) })
	}
}

// critical reports whether h is the best hope in its race.
func (d *Dispatcher) critical(h ledger.Held) bool {
	return !slices.ContainsFunc(h.Job.Attempts, func(a *pb.Attempt) bool {
		return a.State == ledger.Granted && ledger.Race(a) == ledger.Race(h.Attempt) && d.watchOf(a).due < d.watchOf(h.Attempt).due
	})
}

func (d *Dispatcher) watchOf(a *pb.Attempt) *watch { return d.watch(d.machine(a.Worker), a.Id) }

// relieve offers a job that m would finish well before a straggler does, if
// there is one. A straggler still in a queue is moved. One that is running is
// raced, and the ledger cancels the loser.
func (d *Dispatcher) relieve(q *queue, m *machine, w *ledger.Worker) offer {
	if len(q.late) == 0 || w.Suspect() || m.stale { // stale: it has just been given something
		return offer{}
	}
	wait := d.waitAt(m, w, q)
	const search = 16
	for i, s := range q.late[:min(search, len(q.late))] {
		h, ok := d.ledger.Attempt(s.attempt)
		if !ok || h.State != ledger.Granted || !m.fits(w, h.Job.Spec) || d.ledger.Kinship(h.Job, w, h.Attempt) >= ledger.SameWorker {
			continue
		}
		straggling := d.watchOf(h.Attempt)
		// A machine that claims to be faster than most could otherwise oust any
		// honest worker that its accomplice is paired with.
		typical, _ := d.typicalRun(h.Job.Spec)
		theirs, ours := straggling.due-d.now, wait+max(typical, d.runTime(m, h.Job.Spec))
		if straggling.started && theirs < 2*ours+worthRacing || theirs < ours+ours/4+worthMoving || !d.mayOvertake(q, h, wait) {
			continue
		}
		q.late = slices.Delete(q.late, i, i+1)
		// One owner cannot have two attempts, so its own machine must take over.
		return offer{job: h.Job, urgent: true, straggler: h.Id, replaces: !straggling.started || h.Owner == w.Party()}
	}
	return offer{}
}

// mayOvertake protects a run that has begun, or may have, from a rival that only
// looks faster because nobody has timed it on this batch.
func (d *Dispatcher) mayOvertake(q *queue, h ledger.Held, wait time.Duration) bool {
	w, holder := d.watchOf(h.Attempt), d.machine(h.Worker)
	// A new leader cannot tell a queued attempt from one that is hours into its run.
	unseen := h.Id < d.inherited && (!holder.met || d.now-holder.metAt < firstReports)
	if !w.started && !unseen {
		return true
	}
	spec := h.Job.Spec
	ours, seen := q.runTime(spec)
	typical, known := d.typicalRun(spec)
	if !w.started {
		return (known || seen) && d.now >= 2*(wait+max(ours, typical))+worthRacing
	}
	if !known && !seen {
		ours = d.patience.Progress + handling(spec) // its first step may just be long
	}
	// A slow start, or a report just before a step ends, says little of the rest.
	const watchedShare = 16
	return d.now-w.began >= ours/watchedShare && w.due-d.now >= 2*(wait+ours)+worthRacing
}

// waitAt returns how long a job of q would wait at m if it went ahead of other
// batches' jobs. Going ahead of its own batch's would gain that batch nothing.
func (d *Dispatcher) waitAt(m *machine, w *ledger.Worker, q *queue) (wait time.Duration) {
	if m.queued < m.slots {
		return 0
	}
	for _, h := range w.Queue() {
		if seen := d.watch(m, h.Id); seen.started || h.Urgent || h.Job.Batch == q.batch.Id {
			wait += seen.left
		}
	}
	return wait / time.Duration(m.slots)
}
