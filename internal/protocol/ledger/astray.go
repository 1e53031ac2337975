package ledger

import (
	"bytes"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A leg that is run again may end in another state than the accepted one: because that was false, or because an upgrade has
// changed the rules. The run's output may be right all the same, and only the rest of the run can show that.
//
// So the later legs are astray. No run from the new state can have their roots, so they are judged as older jobs are (older.go).
// Trusted workers replay them in order, each from the end of the replay before, and the output of the last leg decides.

// judgedByOutput reports whether a new run of a job may have another root than the accepted one, with nobody at fault.
func judgedByOutput(job *ledgerpb.Job) bool { return Older(job) || job.Astray }

// laterLegsDecide reports whether a delivery can be carried on to an output that the lab has been given.
func (t *tx) laterLegsDecide(leg *ledgerpb.Job, f *pb.Finding) bool {
	if !IsEarlierLeg(leg) || !goesOn(leg, f) {
		return false
	}
	last := t.findJob(RunOf(leg))
	return game.Agreed(last) && !last.Alarm
}

// handOn gives the next leg the end of a run that is believed. Unless that leg was run from such a state, the rest of the run goes astray.
func (t *tx) handOn(leg *ledgerpb.Job, f *pb.Finding, asAccepted bool) {
	next := t.nextLeg(leg)
	switch {
	case next.Astray && next.Doubted && leg.OutputWanted: // it has yet to be replayed
	case next.Astray && !bytes.Equal(f.Output.GetSha256(), startOf(next).GetSha256()), !next.Astray && !asAccepted:
		for later := leg; IsEarlierLeg(later); {
			later = t.nextLeg(later)
			t.sendAstray(later)
		}
	case t.Lost(startOf(next).GetSha256()) && judgedByOutput(next): // these bytes will do as well
		t.reopen(next)
		t.releaseStart(next)
		t.reviewRecall(next, false)
	}
	t.restoreStart(leg, f)
}

func (t *tx) sendAstray(leg *ledgerpb.Job) {
	if t.reopen(leg); !judgedByOutput(leg) {
		t.followUpUndecided(leg)
		t.stopOlder(leg)
	}
	leg.Astray, leg.AstrayFrom, leg.Doubted, leg.ReplayDiffered = true, t.Horizon(), true, false
	countAfresh(leg)
	t.awaitNewStart(leg)
}

// awaitNewStart takes its start from a leg that is judged by its output, and calls off the replays that began from there.
func (t *tx) awaitNewStart(leg *ledgerpb.Job) {
	for _, a := range leg.Attempts {
		if game.Granted(a) {
			t.takeBack(Held{a, leg}, cancelled)
		} else if game.Held(a) {
			t.setAside(Held{a, leg})
		}
	}
	t.releaseStart(leg)
	t.openRecall(leg)
}

// refutedLeg returns the job itself if the referee has refuted its root, or else such a leg that has sent it astray, or nil.
func (t *tx) refutedLeg(job *ledgerpb.Job) *ledgerpb.Job {
	for ; !game.Overturned(job); job = t.findLeg(job, job.Spec.Leg.Number-1) {
		if !job.Astray {
			return nil
		}
	}
	return job
}
