package report

import (
	"testing"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAJobThatAnAncestorsRecallHoldsBackIsNotCalledAccepted(t *testing.T) {
	job := &pb.Job{Result: &pb.Result{Outcome: pb.Outcome_OUTCOME_ACCEPTED}}
	for want, facts := range map[string]*pb.JobResult{
		"accepted": nil, "recalled": {Recalled: true}, "blocked": {Recalled: true, RecallBlocked: true}, "lost": {Lost: true}, "alarm": {Alarm: true, Recalled: true},
	} {
		use := Use(job, facts)
		if state, why := JobState(job, use), NotYetUsable(use); state != want || (why == "") != (want == "accepted" || want == "alarm") {
			t.Errorf("with %v it is %s, and not to be used because %q", facts, state, why)
		}
	}
}
