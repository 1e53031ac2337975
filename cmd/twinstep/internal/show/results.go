package show

import (
	"encoding/hex"
	"fmt"
	"iter"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func outcome(r *pb.Result) string { return terminal.Word(r.GetOutcome(), "OUTCOME_") }

// shortHex is enough of a hash for a person to compare.
func shortHex(hash []byte) string { return fmt.Sprintf("%.6x", hash) }

// Results shows jobs that have ended.
var Results = View[*pb.JobResult]{
	none:    "No job has ended yet.",
	headers: []string{"JOB", "OUTCOME", "SHA-256", "VOUCHED FOR BY", "REASON"},
	cells: func(job *pb.JobResult) []any {
		r := job.Result
		digest, _ := content.OfResult(r)
		return []any{job.Name, coloured(outcome(r)), shortHex(digest), strings.Join(r.GetOwners(), ", "), r.GetReason()}
	},
	json: func(job *pb.JobResult) any { return newResultLine(job.Name, job.Result) },
}

type resultLine struct {
	Name    string   `json:"name"`
	Outcome string   `json:"outcome,omitempty"`
	SHA256  string   `json:"sha256,omitempty"`
	Bytes   uint64   `json:"bytes,omitempty"`
	Files   uint32   `json:"files,omitempty"`
	Owners  []string `json:"owners,omitempty"`
	Reason  string   `json:"reason,omitempty"`
}

func newResultLine(name string, r *pb.Result) resultLine {
	if r == nil {
		return resultLine{Name: name}
	}
	digest, size := content.OfResult(r)
	return resultLine{name, outcome(r), hex.EncodeToString(digest), size, r.Files.GetCount(), r.Owners, r.Reason}
}

// Downloads lists only the jobs that were not accepted, and counts the outputs saved in dir.
func Downloads(out *terminal.Output, results iter.Seq2[*pb.JobResult, error], dir string) error {
	if out.JSON {
		return Results.Print(out, results)
	}
	saved, others := 0, terminal.Table{Headers: Results.headers}
	for r, err := range results {
		switch {
		case err != nil:
			return err
		case r.GetResult().GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED:
			saved++
		default:
			others.Add(Results.cells(r)...)
		}
	}
	others.Write(out, "")
	out.Line("Saved %s in %s.", terminal.Count(saved, "output"), dir)
	return nil
}
