package ledger

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"

	"github.com/twinstep/twinstep/internal/protocol/format"
)

// The states of an attempt, by shorter names.
const (
	Granted   = pb.AttemptState_ATTEMPT_STATE_RUNNING
	Committed = pb.AttemptState_ATTEMPT_STATE_COMMITTED
	cancelled = pb.AttemptState_ATTEMPT_STATE_CANCELLED
	TimedOut  = pb.AttemptState_ATTEMPT_STATE_TIMED_OUT
	failed    = pb.AttemptState_ATTEMPT_STATE_FAILED
)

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
		t.jobs[id].Rules = rulesFor(t.jobs[id].Spec, format.Current)
		t.reconsider(t.jobs[id])
	}
	job, w := t.jobs[id], t.Worker(c.Worker)
	if job == nil || len(job.Attempts) != int(c.After) || len(game.RecentAttempts(job)) >= game.MaxAttempts || w == nil || !t.MayWork(w) {
		return
	}
	if job.Cancelled && job.Result == nil {
		return
	}
	if !t.Meets(job, w) || c.Finishes != 0 && !mayFinish(job, w, c) {
		return
	}
	t.counters.Attempt++
	a := t.attemptBy(w)
	a.Id, a.Urgent, a.Platform, a.Finishes, a.Hurried = t.counters.Attempt, c.Urgent, c.Platform, c.Finishes, c.Hurried
	a.GrantedMs, a.SinceMs, a.AllowedMs = t.nowMs, t.ClockMs(), c.AllowedMs
	if w.awaitsVerdict() {
		t.raise(w, &w.ConfirmsFrom, t.Horizon())
	}
	for _, d := range game.OwedBy(job, w.Party()) {
		d.Attempt = a.Id
	}
	game.Inherit(job, a, func(leaver *ledgerpb.Attempt) bool {
		return t.fleet().MayVouch(job, leaver) && trust.MayConfirm(t.fleet(), job, leaver)
	})
	job.Attempts, w.jobs = append(job.Attempts, a), append(w.jobs, job)
	t.hold(Held{a, job})
	if grantHints(Held{a, job}, c); c.DeliverEarly {
		t.askEarly(job)
	}
	t.told.add(w.Id)
	t.reconsider(job)
}

// attemptBy returns a new attempt, with all that its worker decides.
func (l *Ledger) attemptBy(w *Worker) *ledgerpb.Attempt {
	return &ledgerpb.Attempt{
		State: Granted, Worker: w.Id, KeyChanges: w.KeyChanges, Owner: w.speaksFor(), Party: w.Party(),
		Interchangeable: l.Owner(w.Owner).GetInterchangeable() && !w.Trusted,
	}
}

// running returns an attempt only if it may still commit. Commands about a run go through it, so a late or repeated
// one does nothing.
func (t *tx) running(id uint64) (Held, bool) {
	h, ok := t.attempts[id]
	return h, ok && game.Granted(h.Attempt)
}

func (t *tx) commit(c *ledgerpb.Commit) {
	h, ok := t.running(c.Attempt)
	if !ok {
		return
	}
	if t.forgetClosedRuns(h); t.stoppedInVain(h) {
		t.takeBack(h, cancelled)
		return
	}
	// A job is picked for a trusted replay when a root is committed for the second time. It is then
	// too late for that pair to choose honesty. Each root is picked or not by itself, or else
	// colluders could first spend two roots that cost nothing, to learn whether a lie is safe.
	b := t.batches[h.Job.Batch]
	holders := game.Count(h.Job.Attempts, game.CommitmentOf(c).HeldBy)
	if holders == 1 && t.rand.Float64() < b.Options.GetTrustedShare() {
		// No stop may call that replay off, if other jobs are accepted without one. It could expose their liars.
		h.Job.NeedsReplay, h.Job.StoodIn = true, h.Job.StoodIn || b.Options.GetTrustedShare() < 1
	}
	h.EndedMs, h.CommittedAt, h.TraceMib = t.nowMs, t.moment(), c.TraceMib
	h.RunUs = min(c.RunUs, uint64(h.HeldMs()+1)*1000*sideBySide(h.Attempt)) // no claim can stretch a timeout
	t.told.add(h.Worker)
	t.reconsider(h.Job)
	if h.Finishes != 0 {
		t.release(h)
		if h.Attempt = game.Finish(h.Job, h.Attempt, c); h.Attempt == nil {
			return
		}
	} else {
		if holders == 0 && len(c.Outline) > 0 {
			t.store.Set(outlineKey(h.Job, game.CommitmentOf(c)), c.Outline)
		}
		game.Commit(h.Job, h.Attempt, c)
		t.gameOf(h.Job).MatchPrefixes()
		t.gameOf(h.Job).NoteInheritance(h.Attempt)
		t.keepClaims(h, c)
	}
	t.stopped(h)
	if other := game.RefutedAlike(h.Job, h.Attempt); other != nil && h.Refuted == nil {
		h.OnlyOverruled = other.OnlyOverruled
		t.refute(h, other.Refuted)
	}
	for _, d := range h.Job.Draws { // nobody need take its place now
		d.Lapsed = d.Lapsed || h.Late && game.Owed(d) && !d.Bounded
	}
}

// HeldMs returns for how long an attempt that has ended was running, with those that it inherits from.
func (h Held) HeldMs() (ms int64) {
	for a := h.Attempt; a != nil; a = game.WithID(h.Job.Attempts, a.Inherits) {
		ms += max(0, a.EndedMs-a.GrantedMs)
	}
	return ms
}

// miss has a job look for another run, beside one that has passed its deadline. A miss brings no suspicion, because
// the deadline rests on an estimate that may be far too short for this job.
func (t *tx) miss(c *ledgerpb.Miss) {
	if h, ok := t.attempts[c.Attempt]; ok && (game.Is(h.Attempt, game.Running) || game.Granted(h.Attempt) && c.OverranTo > h.OverranTo) {
		h.OverranTo = c.OverranTo
		game.Miss(h.Attempt)
		t.reconsider(h.Job)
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

// close moves a job to history, which frees its traces.
func (t *tx) close(job *ledgerpb.Job) {
	for _, a := range job.Attempts {
		if game.Is(a, game.Ready|game.Silent) {
			t.release(Held{a, job})
		}
		game.Release(a)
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
	t.freeStart(job)
	t.returnInputs(job)
}

// Spent reports whether an attempt's trace can no longer help its job to a result.
func Spent(h Held) bool {
	return game.Is(h.Attempt, game.Ready|game.Silent) && !game.Stands(h.Job, h.Attempt)
}

func (t *tx) freeTrace(c *ledgerpb.FreeTrace) {
	if h, ok := t.attempts[c.Attempt]; ok && Spent(h) {
		if slices.Contains(trust.SharersOfWrongRoots(h.Job), h.Attempt) { // which would otherwise be done as the job closes
			t.warnOf(h.Job, []*ledgerpb.Attempt{h.Attempt})
		}
		if unjudged(h) {
			t.find(trust.Unjudged, h)
		}
		game.Release(h.Attempt)
		t.release(h)
		t.reconsider(h.Job)
	}
}

func (l *Ledger) hold(h Held) {
	l.attempts[h.Id] = h
	w := l.Worker(h.Worker)
	at, _ := w.find(h.Id)
	w.Held = slices.Insert(w.Held, at, h)
}

func (t *tx) release(h Held) {
	delete(t.attempts, h.Id)
	w := t.Worker(h.Worker)
	at, _ := w.find(h.Id)
	w.Held = slices.Delete(w.Held, at, at+1)
	t.told.add(w.Id)
}

func (w *Worker) find(attempt uint64) (int, bool) {
	return slices.BinarySearchFunc(w.Held, attempt, func(h Held, id uint64) int { return cmp.Compare(h.Id, id) })
}

func (t *tx) hasten(c *ledgerpb.Hasten) {
	if h, ok := t.running(c.Attempt); ok && !h.Urgent {
		h.Urgent = true
		t.told.add(h.Worker)
		t.reconsider(h.Job)
	}
}

// Queue returns the attempts that a worker has yet to commit, in the order in
// which it should start them.
func (w *Worker) Queue() []Held {
	var urgent, rest []Held
	for _, h := range w.Held {
		switch {
		case !game.Granted(h.Attempt):
		case h.Urgent:
			urgent = append(urgent, h)
		default:
			rest = append(rest, h)
		}
	}
	if urgent == nil {
		return rest
	}
	return append(urgent, rest...)
}

// Commitments counts the runs of a job that have been finished.
func Commitments(job *ledgerpb.Job) int { return game.Count(job.Attempts, game.Committed) }
