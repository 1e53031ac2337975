package game

import (
	"bytes"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A leg that is run again may end in another state than the accepted one: because that was false, or because an upgrade has
// changed the rules. The run's output may be right all the same, and only the rest of the run can show that.
//
// So the later legs are astray. No run from the new state can have their roots, so they are judged by their outputs (byoutput.go).
// Trusted workers replay them in order, each from the end of the replay before, and the output of the last leg decides.

// Astray reports whether a job is such a leg.
func Astray(job *Job) bool { return job.GetAstrayFrom() != 0 }

// laterLegsDecide reports whether a delivery can be carried on to an output that the lab has been given.
func (t Turn) laterLegsDecide(f *pb.Finding) bool {
	if !IsEarlierLeg(t.Job) || !goesOn(t.Job, f) {
		return false
	}
	last := t.latestLeg().Job
	return Agreed(last) && !last.Alarm
}

// handOn gives the next leg the end of a run that is believed. Unless that leg was run from such a state, the rest of the run goes astray.
func (t Turn) handOn(f *pb.Finding, asAccepted bool) {
	next := t.nextLeg()
	switch leg := next.Job; {
	case Astray(leg) && Doubted(leg) && ReviewedFor(t.Job, ForNextLeg): // it has yet to be replayed
	case Astray(leg) && !bytes.Equal(f.Output.GetSha256(), StartOf(leg).GetSha256()), !Astray(leg) && !asAccepted:
		for later := t; IsEarlierLeg(later.Job); {
			later = later.nextLeg()
			later.goAstray()
		}
	case t.Host.Lost(StartOf(leg).GetSha256()) && byOutput(leg): // these bytes will do as well
		next.do(Reopen{})
		next.releaseStart()
		next.revisit()
	}
	t.restoreStart(f)
}

func (t Turn) goAstray() {
	leg := t.Job
	if t.do(Reopen{}); !byOutput(leg) {
		t.do(FollowUp{})
		t.stopComparing()
	}
	leg.AstrayFrom, leg.ReplayDiffered = t.Clerk.Now().Attempt, false
	t.addReason(ForDoubt)
	t.awaitNewStart()
}

// awaitNewStart takes its start from a leg that is judged by its output, and calls off the replays that began from there.
func (t Turn) awaitNewStart() {
	for _, a := range t.Job.Attempts {
		if Granted(a) {
			t.takeBack(a, cancelled)
		} else if Held(a) {
			t.setAside(a)
		}
	}
	t.releaseStart()
	t.Reopen()
}

// refutedLeg returns the job itself if the referee has refuted its root, or else such a leg that has sent it astray.
func (t Turn) refutedLeg() (Turn, bool) {
	for !Overturned(t.Job) && Astray(t.Job) {
		t = t.legBefore()
	}
	return t, Overturned(t.Job)
}
