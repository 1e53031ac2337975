package drill

import (
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// ruled returns a dispute as it was held in its second round, and the story of
// its job once it has been ruled on in its third.
func ruled() (heldDispute, *pb.GetJobResponse) {
	held := &pb.Dispute{Left: 1, Right: 2, State: pb.DisputeState_DISPUTE_STATE_OPEN, Rounds: []*pb.Round{
		{LastState: 100, AskedMs: 10}, {FirstState: 64, LastState: 100, AskedMs: 20},
	}}
	ended := proto.CloneOf(held)
	ended.State = pb.DisputeState_DISPUTE_STATE_RULED
	ended.Rounds = append(ended.Rounds, &pb.Round{FirstState: 70, LastState: 70, AskedMs: 900})
	return heldDispute{Dispute: held}, &pb.GetJobResponse{
		Job:      &pb.Job{Attempts: []*pb.Attempt{{Id: 1, Serial: 3}, {Id: 2, Serial: 3}}, Disputes: []*pb.Dispute{ended}},
		Verdicts: []*pb.Verdict{{Attempt: 2, Rounds: 3}},
	}
}

func TestADisputeThatDidNotResumeAtItsRoundFailsTheDrill(t *testing.T) {
	if err := resumed(ruled()); err != nil {
		t.Fatalf("one that did resume %v", err)
	}
	for name, spoil := range map[string]func(*pb.GetJobResponse, *pb.Dispute){
		"was opened again":         func(s *pb.GetJobResponse, d *pb.Dispute) { s.Job.Disputes = append(s.Job.Disputes, d) },
		"was ruled on twice":       func(s *pb.GetJobResponse, _ *pb.Dispute) { s.Verdicts = append(s.Verdicts, s.Verdicts[0]) },
		"has no verdict":           func(s *pb.GetJobResponse, _ *pb.Dispute) { s.Verdicts = nil },
		"was abandoned":            func(_ *pb.GetJobResponse, d *pb.Dispute) { d.State = pb.DisputeState_DISPUTE_STATE_ABANDONED },
		"lost a round":             func(_ *pb.GetJobResponse, d *pb.Dispute) { d.Rounds = d.Rounds[:1] },
		"played a round again":     func(_ *pb.GetJobResponse, d *pb.Dispute) { d.Rounds[1].AskedMs = 800 },
		"went back to the top":     func(_ *pb.GetJobResponse, d *pb.Dispute) { d.Rounds[2] = d.Rounds[0] },
		"asked outside its rounds": func(s *pb.GetJobResponse, _ *pb.Dispute) { s.Job.Attempts[1].Serial++ },
	} {
		held, story := ruled()
		if spoil(story, story.Job.Disputes[0]); resumed(held, story) == nil {
			t.Errorf("a dispute that %s passed", name)
		}
	}
}

func TestAStormFailsOnAnyQuestionGivenUpAndWithoutDisputes(t *testing.T) {
	_, story := ruled()
	if err := damageTo([]*pb.GetJobResponse{story}).check(); err != nil {
		t.Fatal(err)
	}
	for name, spoil := range map[string]func(*pb.Job){
		"an abandoned dispute": func(j *pb.Job) { j.Disputes[0].State = pb.DisputeState_DISPUTE_STATE_ABANDONED },
		"a silent attempt":     func(j *pb.Job) { j.Attempts[0].Silent = true },
		"no dispute":           func(j *pb.Job) { j.Disputes = nil },
	} {
		_, story := ruled()
		if spoil(story.Job); damageTo([]*pb.GetJobResponse{story}).check() == nil {
			t.Errorf("a storm with %s passed", name)
		}
	}
}
