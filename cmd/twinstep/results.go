package main

import (
	"context"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func init() { register(forLab, resultsCommand) }

func resultsCommand(a *app) *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:   "results BATCH",
		Short: "List the jobs that have ended, and download their outputs",
		Long: `Lists the jobs that have ended so far. A job's line never changes.

With --out, it saves each accepted output as DIR/NAME, checked against its digest.
People then see only the jobs that were not accepted; --json still lists all.`,
		Example: `  twinstep results mon --out outputs
  twinstep results mon --json | jq -r 'select(.outcome != "accepted") | .name'`,
		Args: arguments("BATCH"),
	}
	command.Flags().StringVar(&dir, "out", "", "save each accepted output in `DIR`")

	return a.listing(command, func(ctx context.Context, c *client.Client, args []string) error {
		if dir == "" {
			return resultView.print(a, c.Results(ctx, args[0]))
		}
		ctx, stop := interruptible(ctx) // to leave no partial file
		defer stop()
		if a.json {
			return resultView.print(a, c.Download(ctx, args[0], dir))
		}
		saved, others := 0, table{headers: resultView.headers}
		for r, err := range c.Download(ctx, args[0], dir) {
			switch {
			case err != nil:
				return err
			case r.GetResult().GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED:
				saved++
			default:
				others.add(resultView.cells(r)...)
			}
		}
		others.write(a.out, "")
		a.line("Saved %s in %s.", count(saved, "output"), dir)
		return nil
	})
}

func outcome(r *pb.Result) string { return word(r.GetOutcome(), "OUTCOME_") }

// shortHex is enough of a hash for a person to compare.
func shortHex(hash []byte) string { return fmt.Sprintf("%.6x", hash) }

var resultView = view[*pb.JobResult]{
	none:    "No job has ended yet.",
	headers: []string{"JOB", "OUTCOME", "SHA-256", "VOUCHED FOR BY", "REASON"},
	cells: func(job *pb.JobResult) []any {
		r := job.Result
		return []any{job.Name, coloured(outcome(r)), shortHex(r.GetOutput().GetSha256()), strings.Join(r.GetOwners(), ", "), r.GetReason()}
	},
	json: func(job *pb.JobResult) any { return newResultLine(job.Name, job.Result) },
}

type resultLine struct {
	Name    string   `json:"name"`
	Outcome string   `json:"outcome,omitempty"`
	SHA256  string   `json:"sha256,omitempty"`
	Bytes   uint64   `json:"bytes,omitempty"`
	Owners  []string `json:"owners,omitempty"`
	Reason  string   `json:"reason,omitempty"`
}

func newResultLine(name string, r *pb.Result) resultLine {
	if r == nil {
		return resultLine{Name: name}
	}
	return resultLine{name, outcome(r), hex.EncodeToString(r.Output.GetSha256()), r.Output.GetSize(), r.Owners, r.Reason}
}
