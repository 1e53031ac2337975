package show

import (
	"bufio"
	"encoding/json"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/client"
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

func TestProgressSaysWhenTheTimeLeftIsUnknown(t *testing.T) {
	b := &pb.Batch{Jobs: 1000, Accepted: 598, Unresolved: 2}
	for want, outlook := range map[string]*pb.Outlook{
		"60%  600/1000 ended  2 not accepted":                                                             nil,
		"75%  600/1000 ended  8 running  about 41s left  2 not accepted":                                  {Share: 0.75, Running: 8, LeftMs: 41_000},
		"99%  600/1000 ended  1 running for up to 7s  time left unknown until a run ends  2 not accepted": {Share: 1, Running: 1, OpenEndedMs: 7000},
	} {
		if got := describe(b, outlook); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
	b.OpenDisputes = 1
	if got, want := describe(b, nil), "60%  600/1000 ended  2 not accepted  1 dispute"; got != want {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestAFollowedLogMarksEveryLineOfAWorkerAndRepeatsNone(t *testing.T) {
	var out strings.Builder
	logs := Logs{Out: &terminal.Output{Writer: bufio.NewWriter(&out)}, Following: true}
	for _, log := range []client.Log{
		{Origin: "a", Stdout: &pb.Tail{Data: []byte("\x1b[31mone\x1b[0m\ntw")}},
		{Origin: "a is silent"},
		{Origin: "a", Stdout: &pb.Tail{Offset: 5, Data: []byte("one\x1b[0m\ntwo\rverified\b\u202e\u009b\a\r\n")}},
		{Origin: "a", Stdout: &pb.Tail{Data: []byte("back\n")}},
		{Origin: "a", Stdout: &pb.Tail{Offset: 1<<64 - 2, Data: []byte("far\n")}},
		{Origin: "output", Verified: true, Stdout: &pb.Tail{Data: []byte("one\ntwo")}},
	} {
		logs.Print(&log)
	}
	if want := "[unverified] one\n[unverified] two\n[unverified] verified\n[unverified] far\none\ntwo\n"; out.String() != want {
		t.Errorf("got %q, want %q", out.String(), want)
	}
}
