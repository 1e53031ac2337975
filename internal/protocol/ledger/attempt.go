package ledger

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The states of an attempt, by shorter names.
const (
	Granted   = pb.AttemptState_ATTEMPT_STATE_RUNNING
	Committed = pb.AttemptState_ATTEMPT_STATE_COMMITTED
	TimedOut  = pb.AttemptState_ATTEMPT_STATE_TIMED_OUT
	failed    = pb.AttemptState_ATTEMPT_STATE_FAILED
)

// MaxAsks is how many of its questions a worker is sent at a time, oldest attempt first.
const MaxAsks = 256

// grant starts an attempt. The leader chose the worker, but whether that worker
// may have this job is decided here.
func (t *tx) grant(c *ledgerpb.Grant) {
	b := t.batches[c.Batch]
	if b == nil || !FullyStaged(b.Batch) {
		return
	}
	id := JobID{c.Batch, c.Index}
	if Starting(b.Batch) && c.Index == b.Started && c.Index < b.Jobs {
		if b.Started++; b.Started == 1 {
			b.BegunClockMs = t.ClockMs()
		}
		t.dirtyBatches.add(b)
		t.store.Set(openJobs.key().job(id), nil)
		t.open(ReadJob(t.store, id))
		game.Start(t.jobs[id], format.Current)
		t.reconsider(t.jobs[id])
	}
	job, w := t.jobs[id], t.Worker(c.Worker)
	if job == nil || w == nil || !game.TakesGrant(job, c) || !t.MayWork(w) || !t.Meets(job, w) || c.Finishes != 0 && !w.Trusted {
		return
	}
	if t.counters.Attempt++; w.awaitsVerdict() {
		t.raise(w, &w.ConfirmsFrom, t.Horizon())
	}
	t.turn(job).Grant(t.counters.Attempt, t.runner(w), c)
}

func (l *Ledger) runner(w *Worker) game.Runner {
	return game.Runner{
		Worker: w.Id, KeyChanges: w.KeyChanges, Owner: w.speaksFor(), Party: w.Party(),
		Interchangeable: l.Owner(w.Owner).GetInterchangeable() && !w.Trusted,
	}
}

// running returns an attempt only if it may still commit. Commands about a run go through it, so a late or repeated
// one does nothing.
func (t *tx) running(id uint64) (Held, bool) {
	h, ok := t.attempts[id]
	return h, ok && game.Granted(h.Attempt)
}

// awaited returns an attempt only if it still owes an answer to this question. So a late or repeated answer does
// nothing.
func (t *tx) awaited(id uint64, serial uint32) (Held, bool) {
	h, ok := t.attempts[id]
	return h, ok && game.Awaited(h.Attempt) && h.Serial == serial
}

func (t *tx) closeRun(c *ledgerpb.Close) {
	if c.Reason == ledgerpb.Close_REASON_NOT_STARTED {
		if job := t.jobs[JobID{c.Batch, c.Index}]; job != nil {
			t.turn(job).Lapse(c.Draw, c.Leg)
		}
	} else if h, ok := t.running(c.Attempt); ok {
		key := t.Worker(h.Worker).Key // a new key would have ended the attempt, so this one is that of its grant
		if c.Prefix == nil || !trace.PrefixSigned(key, h.Task(), c.Prefix) {
			key = nil
		}
		t.turn(h.Job).Close(h.Attempt, c, key)
	}
}

func (l *Ledger) hold(h Held) {
	l.attempts[h.Id] = h
	w := l.Worker(h.Worker)
	at, _ := w.find(h.Id)
	w.Held = slices.Insert(w.Held, at, h)
}

func (t *tx) letGo(a *ledgerpb.Attempt) {
	delete(t.attempts, a.Id)
	w := t.Worker(a.Worker)
	at, _ := w.find(a.Id)
	w.Held = slices.Delete(w.Held, at, at+1)
	t.told.add(w.Id)
}

func (w *Worker) find(attempt uint64) (int, bool) {
	return slices.BinarySearchFunc(w.Held, attempt, func(h Held, id uint64) int { return cmp.Compare(h.Id, id) })
}

// Queue returns the attempts that a worker has yet to commit, in the order in
// which it should start them.
func (w *Worker) Queue() []Held {
	var overtaking, urgent, rest []Held
	for _, h := range w.Held {
		switch {
		case !game.Granted(h.Attempt):
		case h.Overtakes != 0:
			overtaking = append(overtaking, h)
		case h.Urgent:
			urgent = append(urgent, h)
		default:
			rest = append(rest, h)
		}
	}
	if overtaking == nil && urgent == nil {
		return rest
	}
	return slices.Concat(overtaking, urgent, rest)
}

// Commitments counts the runs of a job that have been finished.
func Commitments(job *ledgerpb.Job) int { return game.Count(job.Attempts, game.Committed) }
