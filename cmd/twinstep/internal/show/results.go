package show

import (
	"encoding/hex"
	"fmt"
	"iter"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func outcome(r *pb.Result) string { return terminal.Word(r.GetOutcome(), "OUTCOME_") }

// standingOf is a job's outcome, unless something has happened to its output since.
func standingOf(job *pb.JobResult) string {
	switch usable.Of(job) {
	case usable.Alarmed:
		return "alarm"
	case usable.Lost:
		return "lost"
	case usable.Blocked, usable.Unrepeated:
		return "blocked"
	case usable.Recalled:
		return "recalled"
	}
	return outcome(job.Result)
}

// shortHex is enough of a hash for a person to compare.
func shortHex(hash []byte) string { return fmt.Sprintf("%.6x", hash) }

// Results shows jobs that have ended.
var Results = View[*pb.JobResult]{
	none:    "No job has ended yet.",
	headers: []string{"JOB", "OUTCOME", "SHA-256", "VOUCHED FOR BY", "REASON"},
	cells: func(job *pb.JobResult) []any {
		r := job.Result
		digest, _ := usableOutput(r)
		return []any{job.Name, coloured(standingOf(job)), shortHex(digest), strings.Join(r.GetOwners(), ", "), r.GetReason()}
	},
	json: func(job *pb.JobResult) any {
		line := newResultLine(job.Name, job.Result, job.Alarm)
		line.Recalled, line.Lost = job.Recalled && !job.Alarm, job.Lost && !job.Alarm
		return line
	},
}

type resultLine struct {
	Name       string   `json:"name"`
	Outcome    string   `json:"outcome,omitempty"`
	SHA256     string   `json:"sha256,omitempty"`
	Bytes      uint64   `json:"bytes,omitempty"`
	Files      uint32   `json:"files,omitempty"`
	Owners     []string `json:"owners,omitempty"`
	Reason     string   `json:"reason,omitempty"`
	FailedStep *uint64  `json:"failed_step,omitempty"`
	RanSteps   uint64   `json:"ran_steps,omitempty"` // of an executable
	Alarm      bool     `json:"alarm,omitempty"`
	// These two can come and go.
	Recalled bool `json:"recalled,omitempty"`
	Lost     bool `json:"lost,omitempty"`
}

func newResultLine(name string, r *pb.Result, alarm bool) resultLine {
	if r == nil {
		return resultLine{Name: name}
	}
	digest, size := usableOutput(r)
	return resultLine{name, outcome(r), hex.EncodeToString(digest), size, r.Files.GetCount(), r.Owners, r.Reason, r.FailedStep, r.Steps, alarm, false, false}
}

// usableOutput leaves out the files of a job that failed, which a script might take for its output.
func usableOutput(r *pb.Result) (digest []byte, size uint64) {
	if content.Failed(r) {
		return nil, 0
	}
	return content.OfResult(r)
}

// Downloads lists only the jobs that fell short, and counts the outputs saved in dir. It asks for that name last, since it may depend on them.
func Downloads(out *terminal.Output, results iter.Seq2[*pb.JobResult, error], dir func() string) error {
	if out.JSON {
		return Results.Print(out, results)
	}
	saved, others := 0, terminal.Table{Headers: Results.headers}
	for r, err := range results {
		if err != nil {
			return err
		}
		if usable.Of(r).HasOutput() {
			saved++
		}
		if standingOf(r) != "accepted" {
			others.Add(Results.cells(r)...)
		}
	}
	others.Write(out, "")
	out.Line("Saved %s in %s.", terminal.Count(saved, "output"), dir())
	return nil
}
