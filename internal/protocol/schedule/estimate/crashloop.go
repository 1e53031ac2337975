package estimate

import (
	"slices"
	"time"
)

// Suspicion follows a machine's name, so one that dies before it ends a run and comes back under a new name never has any. Each of
// its lives costs trusted replays. So its owner's new machines must first outlive the dead ones, and then get one run. See journal/crash-loops.md.

// newcomer is how far a machine has shown that it lasts.
type newcomer struct {
	joinedAt   time.Duration // when this leader first heard from it, or zero
	tried      bool          // it has been granted a run
	handsOn    bool          // it has gone on to sign sections that an heir would keep
	waitsUntil time.Duration // if it joined during a crash loop
}

func (w *Worker) hasLasted() bool { return w.finished || w.HasVouched || w.handsOn }

// IsOnProbation reports whether a machine joined during a crash loop, and has yet to show that it is no part of that.
func (w *Worker) IsOnProbation() bool { return w.cameInLoop && !w.hasLasted() }

// A crashLoop is what has become of an owner's latest new machines.
type crashLoop struct {
	tried []*Worker // oldest first. None has lasted.
	// Dead is those of them that are gone, if that makes a crash loop.
	Dead []*Worker
	wait time.Duration // for the next
	// Machines that die by the clock never outlive that wait, and yet may have time for a run. So one is tried now and then: a
	// rest after the last try, or many rests unless the latest that waited has lived for longer than a run.
	rest, triedAt time.Duration
	waiter        *Worker
	lastJoinAt    time.Duration
}

// life returns for how long a machine was there, and when that ended.
func (w *Worker) life() (lasted, until time.Duration) {
	until = max(w.LeftAt, w.HeardAt)
	return until - w.joinedAt, until
}

func (s *State) isTimeToTry(o *Owner) bool {
	rests := time.Duration(restsPerBlindTry)
	if o.waiter != nil && !o.waiter.tried {
		if lasted, _ := o.waiter.life(); lasted > Scale(s.TypicalRun, AboutAsFast) {
			rests = 1
		}
	}
	return (s.Now-o.triedAt)/rests > o.rest
}

func (s *State) noteJoining(w *Worker) {
	o := w.Owner
	if w.joinedAt = max(s.Now, 1); w.Trusted || w.hasLasted() {
		return
	}
	s.weighCrashLoop(o)
	if o.lastJoinAt = s.Now; len(o.Dead) > 0 && !w.tried {
		if w.cameInLoop = true; s.isTimeToTry(o) {
			o.triedAt = s.Now
		} else {
			w.waitsUntil, o.waiter = s.Now+o.wait, w
		}
	}
}

func (s *State) noteFirstGrant(w *Worker) {
	if o := w.Owner; !w.tried && !w.Trusted && !w.hasLasted() {
		o.tried, o.triedAt = append(o.tried[max(len(o.tried)+1-newcomersJudged, 0):], w), s.Now
	}
	w.tried = true
}

// weighCrashLoop finds one if most of an owner's latest new machines have died, and several of them one after another.
// So machines that are lost together make none, and nor do the usual losses of a large fleet.
func (s *State) weighCrashLoop(o *Owner) {
	if o.Dead = o.Dead[:0]; len(o.tried) == 0 {
		return
	}
	for i, w := range slices.Backward(o.tried) {
		if w.hasLasted() { // whatever ailed the earlier ones is over
			o.tried = o.tried[i+1:]
			break
		}
	}
	var inTurn int
	var longest, diedAt time.Duration
	for _, w := range o.tried {
		if w.Present || s.Now < w.ExcusedUntil || w.joinedAt == 0 {
			continue
		}
		lasted, at := w.life()
		if o.Dead, longest = append(o.Dead, w), max(longest, lasted); w.joinedAt >= diedAt {
			inTurn, diedAt = inTurn+1, at
		}
	}
	if longest < briefLife {
		inTurn++
	}
	o.rest = max(briefLife, s.MeanRun) << max(inTurn-deathsInTurn, 0)
	o.wait = min(2*longest, o.rest)
	if inTurn < deathsInTurn || 2*len(o.Dead) <= len(o.tried) {
		o.Dead = o.Dead[:0]
	} else if s.Now-max(o.lastJoinAt, diedAt) > crashLoopLasts+o.wait {
		o.Dead, o.tried = nil, nil
	}
}
