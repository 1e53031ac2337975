package ledger

import (
	"cmp"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file closes runs, and carries out the steps by which they are finished (game/finish.go).

// closeRun is final. If a first attempt could add to its prefix, it would wait to see who checks it, and only then lie.
func (t *tx) closeRun(c *ledgerpb.Close) {
	if c.Reason == ledgerpb.Close_REASON_NOT_STARTED {
		if job := t.jobs[JobID{c.Batch, c.Index}]; int(c.Draw) < len(job.GetDraws()) && game.Owed(job.Draws[c.Draw]) && job.Spec.Leg.GetNumber() == c.Leg {
			job.Draws[c.Draw].Lapsed = true
			t.reconsider(job)
		}
		return
	}
	h, ok := t.running(c.Attempt)
	if !ok {
		return
	}
	// A trusted run is never checked or finished, so its prefix is kept only if it ends the checks of others.
	wanted := !game.Trusted(h.Attempt) || game.HasCheckedEnough(h.Job, h.Attempt, c.Prefix.GetOutline())
	// A new key would have ended the attempt, so this one is that of its grant.
	if key := t.Worker(h.Worker).Key; c.Prefix != nil && wanted && trace.PrefixSigned(key, h.Task(), c.Prefix) {
		h.Prefix, h.Key, h.CommittedAt = &pb.Prefix{Outline: c.Prefix.Outline, Signature: c.Prefix.Signature}, key, t.moment()
	}
	// An attempt that the worker gave back always has an error. One that the cluster called off has none.
	state, said := cancelled, cmp.Or(c.Error, "the worker gave no reason")
	switch {
	case h.Finishes != 0: // its state may be made up, so this says nothing of its worker or of the job
		h.Error = c.Error
	case c.Reason == ledgerpb.Close_REASON_SILENT:
		state = TimedOut
		t.suspectOfOutage(h.Attempt, reputation.ForTimeout)
	case c.Reason == ledgerpb.Close_REASON_GIVEN_BACK:
		h.Error = said
		t.suspectOfHandingBack(h.Attempt)
	case c.Reason == ledgerpb.Close_REASON_FAILED:
		state, h.Error = failed, said
		t.suspectOfOutage(h.Attempt, reputation.ForGivingBack)
	case !game.HasCheckedEnough(h.Job, h.Attempt, game.PrefixOf(h.Attempt)):
		game.Miss(h.Attempt)
	}
	if t.takeBack(h, state); state == failed {
		t.stakeReplay(h.Job)
	}
	t.gameOf(h.Job).MatchPrefixes()
	t.gameOf(h.Job).NoteInheritance(h.Attempt)
}

// takeBack ends an attempt that has not committed.
func (t *tx) takeBack(h Held, state pb.AttemptState) {
	game.Close(h.Attempt, state)
	h.EndedMs, h.SinceMs = t.nowMs, t.ClockMs()
	t.expectLateRoot(h)
	t.stopped(h)
	t.release(h)
	t.reconsider(h.Job)
}

func (t *tx) askForState(c *ledgerpb.Open) {
	job := t.jobs[JobID{c.Batch, c.Index}]
	if job == nil {
		return
	}
	closed := game.Finishable(job)
	if opener := game.Opener(job, closed); opener != nil {
		closed.Opener = opener.Id
		t.ask(opener, game.Opening, referee.State(job.Spec, game.PrefixOf(closed)))
		t.reconsider(job)
	}
}

const longFinishUs = 60_000_000

// opened keeps the state that an attempt was asked for.
func (t *tx) opened(h Held, state *pb.Opened) {
	game.OpenedFor(h.Job, h.Attempt).Opened = state
	t.useBlob(state.Snapshot, t.batches[h.Job.Batch].Name)
	t.withdraw(h.Attempt)
	// No other machine has the output, and this one may be gone by the end of a long finish.
	if h.Interchangeable || h.RunUs >= longFinishUs {
		t.askEarly(h.Job)
	}
}

// dropStates lets go of those that no finish needs any more.
func (t *tx) dropStates(job *ledgerpb.Job) {
	for _, a := range job.Attempts {
		if a.Opened != nil && !game.NeedsState(job, a) {
			t.releaseBlob(a.Opened.Snapshot)
			a.Opened = nil
		}
	}
}

// ReadContradicts reports whether a running attempt's prefix differs from a root of its job.
func ReadContradicts(r Reader, job *ledgerpb.Job, committed *ledgerpb.Attempt, signed trace.Prefix) bool {
	outline, ok := r.Get(outlineKey(job, game.CommitmentOf(committed)))
	return ok && !trace.Prefix(outline).Extends(signed)
}

func mayFinish(job *ledgerpb.Job, w *Worker, c *ledgerpb.Grant) bool {
	closed := game.Finishable(job)
	return closed.GetId() == c.Finishes && closed.Opened != nil && w.Trusted && platform.Decides(c.Platform, job.Spec)
}
