package game

// A flipped bit can make an executable's run endless. Such a run signs no root, so nothing could be proved against it.
// So a run that has gone past the step in which a trusted replay ended is not called off with the others. It is told to
// fail in its next step and commit. Its trace went wrong before that, and an ordinary dispute names the step.
// See journal/bugs/b2-known-48-endless-flip-was-never-named.md.

// stopEndless is for a run that its job no longer needs. It reports whether the run is to give a root all the same.
func (t Turn) stopEndless(a *Attempt) bool {
	if a.OverranTo == 0 || t.Job.Result == nil || Trusted(a) {
		return false
	}
	if replay := t.BelievedReplay(); a.StopAfter == 0 && replay.GetSteps() > 0 && a.OverranTo > replay.Steps {
		a.StopAfter, a.SinceMs = replay.Steps, t.Clerk.Now().ClockMs
		t.do(Tally{OpenDisputes: +1}) // so that status shows that a verdict may yet come
		t.do(Tell{Attempt: a})
	}
	return a.StopAfter != 0
}

// stopped is for such a run when it has ended, with a root or without. The end of that root is made up, so it must never stand.
func (t Turn) stopped(a *Attempt) {
	if a.StopAfter == 0 {
		return
	}
	if t.do(Tally{OpenDisputes: -1}); Committed(a) {
		t.refuteOverruled(t.BelievedReplay())
	}
}

// stoppedInVain reports whether the replay for which a run was stopped has since been put in doubt.
func (g Game) stoppedInVain(a *Attempt) bool {
	if a.StopAfter == 0 {
		return false
	}
	replay := g.BelievedReplay()
	return replay.GetSteps() != a.StopAfter || replay.Silent && !HoldsAccepted(g.Job, replay) || objected(g.Job, replay)
}
