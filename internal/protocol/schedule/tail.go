package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// The end of a batch waits for its slowest attempts. Which those are is known only
// from what workers claim, so colluders can make any run look slow, and the ledger
// lets nothing overtake it but a trusted replay. Those are few, and go to the jobs
// that would otherwise end well after the rest. Waiting in line with other batches
// does not count: on a busy fleet every batch ends that way.

const (
	// A worker that has just come back needs a moment to say what it holds.
	firstReports = time.Second
	// A job has no more runs than this at once.
	maxRacers = ledger.MaxAttempts / 8
	// Urgent work could pass a queued attempt for ever.
	longestTurn = time.Minute
)

// A straggler is an attempt that its job is waiting for, in a batch that has
// no jobs left to start.
type straggler struct {
	attempt   uint64
	due, turn time.Duration // as in its watch
	holder    *machine
}

func (d *Scheduler) listStragglers(queues []*queue, tail []ledger.Held) {
	for _, q := range queues {
		q.late = q.late[:0]
	}
	for _, h := range tail {
		if mayRace(h.Job) && d.critical(h) {
			q, w := d.queues[h.Job.Batch], d.watchOf(h.Attempt)
			q.late = append(q.late, straggler{h.Id, w.due, w.turn, d.machine(h.Worker)})
		}
	}
	for _, q := range queues {
		slices.SortStableFunc(q.late, func(a, b straggler) int { return cmp.Compare(b.due, a.due) })
		q.thinsAt = 0
		if i := d.halfOfFleet(q.late); i >= 0 {
			q.late, q.thinsAt = q.late[:i], q.late[i].due
		}
		// Only the first few are looked at, so those that await their turn go behind.
		slices.SortStableFunc(q.late, func(a, b straggler) int { return cmp.Compare(b.due-b.turn, a.due-a.turn) })
	}
}

// noteTurns works out how much of each wait in m's queue comes of sharing the fleet
// among batches. The runs under way are no part of that, so it excuses no worker
// that is stuck or slow.
func (d *Scheduler) noteTurns(m *machine, queue []ledger.Held, shared bool) {
	waiting := queue[min(m.slots, len(queue)):]
	other := slices.IndexFunc(waiting, func(h ledger.Held) bool { return h.Job.Batch != waiting[0].Job.Batch })
	for i, h := range queue {
		w := m.watches[h.Id]
		w.turn = 0
		if i < m.slots || !shared || !m.present || w.started || d.now-w.seenAt >= longestTurn {
			continue
		}
		// An urgent attempt takes turns only with another batch that is ahead of it.
		if !h.Urgent || other >= 0 && i-m.slots >= other {
			next := m.watches[waiting[0].Id]
			w.turn = (w.due - w.left) - (next.due - next.left)
		}
	}
}

// mayRace bounds a job's races. Setbacks hardly count, since nothing but a race ends
// a run that creeps, and stallers could use up the bound for an accomplice.
func mayRace(job *ledgerpb.Job) bool {
	racers := 0
	for _, a := range job.Attempts {
		if a.State == ledger.Granted {
			racers++
		}
	}
	return racers < maxRacers && len(job.Attempts) < maxAttemptsToBypass
}

// halfOfFleet returns how many of the first stragglers it takes to fill half of the
// slots that are online, or -1 if all of them do not. While so many are still at a
// batch, to be in a queue is not to be late.
func (d *Scheduler) halfOfFleet(late []straggler) int {
	free, filled := max(1, d.slots/2), map[*machine]int{}
	return slices.IndexFunc(late, func(s straggler) bool {
		if filled[s.holder]++; s.holder.present && filled[s.holder] <= s.holder.slots {
			free--
		}
		return free < 0
	})
}

// critical reports whether h decides when its job ends. A job waits for all of its
// runs until it has been replayed, and then only for the first.
func (d *Scheduler) critical(h ledger.Held) bool {
	if d.ledger.Needs(h.Job).Runs > 0 {
		return false // it waits for a worker as well
	}
	if slices.ContainsFunc(h.Job.Attempts, delivering) {
		return false // it has all the runs that it needs
	}
	due, replayed := d.watchOf(h.Attempt).due, ledger.Replayed(h.Job)
	return !slices.ContainsFunc(h.Job.Attempts, func(a *ledgerpb.Attempt) bool {
		if a.State != ledger.Granted {
			return false
		}
		return a.Owner == ledger.Referee || replayed && d.watchOf(a).due < due || !replayed && d.watchOf(a).due > due
	})
}

func delivering(a *ledgerpb.Attempt) bool {
	return a.Purpose == ledgerpb.Purpose_PURPOSE_DELIVERY && ledger.Awaited(a) && !a.Bypassed
}

func (d *Scheduler) watchOf(a *ledgerpb.Attempt) *watch { return d.watch(d.machine(a.Worker), a.Id) }

// relieve offers a job that m would finish well before a straggler does, if there
// is one. A trusted worker replays it. Any other can only second a replay.
func (d *Scheduler) relieve(q *queue, m *machine, w *ledger.Worker) offer {
	busy := m.queued >= m.slots
	if w.Suspect() || busy && w.Trusted {
		return offer{}
	}
	tooClose := ledger.SameWorker
	if w.Trusted {
		tooClose = ledger.Barred // it may have lost a replay of the job, and be the only one
	}
	const search = 16
	for i, s := range q.late[:min(search, len(q.late))] {
		// Other batches may never leave a worker idle. One that is busy is offered
		// work only when it can start within the lead, which has to be worth the wait.
		if busy && s.due-s.turn < d.now+2*lead {
			break
		}
		h, ok := d.ledger.Attempt(s.attempt)
		if !ok || h.State != ledger.Granted || ledger.Replayed(h.Job) == w.Trusted || !m.fits(w, h.Job.Spec) ||
			d.ledger.Kinship(h.Job, w) >= tooClose || !d.critical(h) {
			continue
		}
		if d.outpaces(q, m, h) {
			q.late = slices.Delete(q.late, i, i+1)
			return offer{job: h.Job, urgent: true}
		}
	}
	return offer{}
}

// outpaces reports whether m, starting now, would take half the time that h has left.
func (d *Scheduler) outpaces(q *queue, m *machine, h ledger.Held) bool {
	w, spec := d.watchOf(h.Attempt), h.Job.Spec
	// One hiccup in a short run makes its worker's whole queue look hopeless.
	if d.now-w.seenAt < d.timeouts.hiccup() {
		return false
	}
	// m may look fast only because nobody has timed it on this batch.
	inBatch, seen := q.runTime(spec)
	typical, known := d.typicalRun(spec)
	ours := max(inBatch, typical, d.runTime(m, spec))
	if !known && !seen {
		ours = d.timeouts.Progress + handling(spec) // its first step may just be long
	}
	// A slow start, or a report just before a step ends, says little of the rest.
	const watchedShare = 16
	if w.started && d.now-w.began < ours/watchedShare {
		return false
	}
	// Nor does a place in a queue, until the run ahead has had time to show its pace.
	if !w.started && d.now-w.began < ours {
		return false
	}
	// A new leader cannot tell a queued attempt from one that is hours into its run.
	holder := d.machine(h.Worker)
	unseen := !w.started && h.Id < d.inherited && (holder.node == 0 || d.now-holder.metAt < firstReports)
	if unseen && (!known && !seen || d.now < 2*ours+d.timeouts.hiccup()) {
		return false
	}
	return w.due-w.turn >= max(d.now+ours, q.thinsAt)+ours+d.timeouts.hiccup()
}
