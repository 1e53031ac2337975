package report_test

import (
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestABatchThatWaitsOnlyForRecallsSaysSo(t *testing.T) {
	b := &pb.Batch{Jobs: 3, Started: 3, Accepted: 3, OpenRecalls: 2}
	if reason := report.Holdup(b, nil, nil); !strings.Contains(reason, "2 results are recalled") {
		t.Errorf("it is %s, because %q", report.State(b), reason)
	}
	b.Accepted = 2
	if reason := report.Holdup(b, nil, nil); reason != "" {
		t.Errorf("with a job to run, it is held up because %q", reason)
	}
}

func TestAJobWhoseWorkerIsOfflineSaysSo(t *testing.T) {
	story := &pb.GetJobResponse{Job: &pb.Job{Attempts: []*pb.Attempt{{Offline: new(pb.Running)}}}, WaitsFor: "a worker has it to run"}
	if why := report.WhyOpen(story); !strings.Contains(why, "offline") {
		t.Error(why)
	}
}
