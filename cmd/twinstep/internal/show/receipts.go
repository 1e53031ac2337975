package show

import (
	"encoding/hex"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/storage/receipt"
)

// Receipt shows what a receipt has proved about the output at path.
func Receipt(out *terminal.Output, path string, r *receipt.Receipt) error {
	if out.JSON {
		return terminal.WriteJSON(out, struct {
			Statement *statement.Statement `json:"statement"`
			Index     int64                `json:"index"`
			checkpoint
		}{r.Statement, r.Index, checkpointOf(r.Checkpoint)})
	}
	spec := r.Spec
	out.Line("Verified: %s is the output of %s/%s that was accepted at %s.", path, r.Batch, r.Job, r.Time)
	out.Line("  program    %s, for %s", programName(spec.Program), terminal.Count(r.Steps(), "step"))
	out.Line("  input      %x", spec.Input.SHA256)
	if len(spec.Args) > 0 {
		out.Line("  arguments  %q", spec.Args)
	}
	for _, m := range spec.Files {
		out.Line("  files      %s", strings.TrimSpace(m.Name+" from the pack "+shortHex(m.Pack.SHA256)+" "+m.OutputOf))
	}
	for _, c := range r.Commitments {
		if c.Trusted {
			out.Line("  signed by  %s/%s, in a trusted replay", c.Owner, c.Worker)
		} else {
			out.Line("  signed by  %s/%s", c.Owner, c.Worker)
		}
	}
	out.Line("  log        statement %d of %d", r.Index+1, r.Checkpoint.N)
	out.Line("  CA         %s", r.Checkpoint.CA)
	out.Line("A receipt cannot show an alarm that came after it. `twinstep receipt %s %s` would.", r.Batch, r.Job)
	return nil
}

// Checkpoint shows a checkpoint of the receipt log, as it was signed.
func Checkpoint(out *terminal.Output, c *receipt.Checkpoint) error {
	if out.JSON {
		return terminal.WriteJSON(out, checkpointOf(c))
	}
	_, err := out.WriteString(c.Signed)
	return err
}

type checkpoint struct {
	Size   int64  `json:"log_size"`
	Root   string `json:"log_root"`
	LogKey string `json:"log_key"`
	CA     string `json:"ca"`
}

func checkpointOf(c *receipt.Checkpoint) checkpoint {
	return checkpoint{c.N, hex.EncodeToString(c.Hash[:]), c.LogKey, c.CA.String()}
}
