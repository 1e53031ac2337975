package show

import (
	"bufio"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestControlCharactersFromTheClusterNeverReachTheTerminal(t *testing.T) {
	const hostile = "a\x1b]0;owned\a\r\u009b2J\u202e\x7f\U000e0001"
	result := &pb.Result{Outcome: pb.Outcome_OUTCOME_UNRESOLVED, Reason: hostile, Owners: []string{hostile}}
	for _, asJSON := range []bool{false, true} {
		var out strings.Builder
		o := &terminal.Output{Writer: bufio.NewWriter(&out), JSON: asJSON}
		if err := Results.Print(o, These(&pb.JobResult{Name: hostile, Result: result})); err != nil {
			t.Fatal(err)
		}
		if !asJSON {
			tellJob(o, hostile, &pb.GetJobResponse{Job: &pb.Job{Result: result, Attempts: []*pb.Attempt{{Error: hostile}}}})
		}
		o.Flush()
		if strings.ContainsFunc(out.String(), func(r rune) bool { return r != '\n' && (r < ' ' || r > '~') }) {
			t.Errorf("got %q", out.String())
		}
		var line resultLine
		if asJSON && (json.Unmarshal([]byte(out.String()), &line) != nil || line.Reason != hostile) {
			t.Errorf("a script would read %q", line.Reason)
		}
	}
}

func TestTheRateCountsOnlyWhatWasSeenToHappen(t *testing.T) {
	var p Progress
	began := time.Unix(1e9, 0)
	if got, want := p.describe(&pb.Batch{Jobs: 1000, Accepted: 500}, began), "50%  500/1000"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
	got := p.describe(&pb.Batch{Jobs: 1000, Accepted: 598, Unresolved: 2, OpenDisputes: 1}, began.Add(10*time.Second))
	if want := "60%  600/1000  10.0 jobs/s  41s left  2 not accepted  1 dispute"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}
