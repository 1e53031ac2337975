package ledger

import "github.com/twinstep/twinstep/internal/protocol/game"

// A flipped bit can make an executable's run endless. Such a run signs no root, so nothing could be proved against it.
// So a run that has gone past the step in which a trusted replay ended is not called off with the others. It is told to
// fail in its next step and commit. Its trace went wrong before that, and an ordinary dispute names the step.
// See journal/bugs/b2-known-48-endless-flip-was-never-named.md.

// stopEndless is for a run that its job no longer needs. It reports whether the run is to give a root all the same.
func (t *tx) stopEndless(h Held) bool {
	if h.OverranTo == 0 || h.Job.Result == nil || game.Trusted(h.Attempt) {
		return false
	}
	if replay := t.replayOf(h.Job); h.StopAfter == 0 && replay.GetSteps() > 0 && h.OverranTo > replay.Steps {
		h.StopAfter, h.SinceMs = replay.Steps, t.ClockMs()
		t.countDisputes(h.Job, +1) // so that status shows that a verdict may yet come
		t.told.add(h.Worker)
	}
	return h.StopAfter != 0
}

// stopped is for such a run when it has ended, with a root or without. The end of that root is made up, so it must never stand.
func (t *tx) stopped(h Held) {
	if h.StopAfter == 0 {
		return
	}
	if t.countDisputes(h.Job, -1); game.Committed(h.Attempt) {
		t.refuteOverruled(h.Job, t.replayOf(h.Job))
	}
}

// stoppedInVain reports whether the replay for which a run was stopped has since been put in doubt.
func (t *tx) stoppedInVain(h Held) bool {
	replay := t.replayOf(h.Job)
	return h.StopAfter != 0 && (replay.GetSteps() != h.StopAfter || replay.Silent && !game.HoldsAccepted(h.Job, replay) || game.Objected(h.Job, replay))
}
