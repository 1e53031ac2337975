package main

import (
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func salvageCommand(a *cli.App) *cobra.Command {
	var dir string
	command := &cobra.Command{
		Use:   "salvage SOURCE --out DIR",
		Short: "Save the results of a build from before the first release",
		Long: `SOURCE is a stopped node's directory, or a backup, with "an early data format with no number".
No node can start on that. This saves each accepted output as DIR/BATCH/JOB, and lists every
job that has ended in DIR/results.jsonl. SOURCE is not changed.

An output that has an alarm is not saved. It exits 3 if one has an alarm, is recalled, or is missing.`,
		Example: `  twinstep salvage /var/lib/twinstep --out saved`,
		Args:    cli.Arguments("SOURCE"),
		RunE: func(_ *cobra.Command, args []string) error {
			if err := outputs.CheckUnused(dir); err != nil {
				return err
			}
			scratch := filepath.Join(dir, ".partial-salvage")
			if err := os.MkdirAll(scratch, 0o777); err != nil {
				return cli.BadInput(err)
			}
			defer os.RemoveAll(scratch)
			list, err := os.Create(filepath.Join(scratch, "results.jsonl"))
			if err != nil {
				return err
			}
			var jobs, saved, lacking int
			err = coordinator.Salvage(args[0], scratch, func(job coordinator.Salvaged) error {
				line, err := salvageJob(dir, job)
				if jobs++; line.Saved {
					saved++
				}
				if line.Alarm || line.Recalled || line.Missing != "" {
					lacking++
				}
				return errors.Join(err, json.NewEncoder(list).Encode(line))
			})
			if err = errors.Join(err, list.Close()); err != nil {
				return fmt.Errorf("cannot salvage %s: %w", args[0], err)
			}
			if err := os.Rename(list.Name(), filepath.Join(dir, "results.jsonl")); err != nil {
				return err
			}
			a.Out.Line("Listed %s, and saved %s in %s.", terminal.Count(jobs, "result"), terminal.Count(saved, "output"), dir)
			if lacking > 0 {
				return cli.Exit(fmt.Errorf("do not rely on %s", terminal.Count(lacking, "accepted job")), cli.ExitNotAccepted,
					"results.jsonl says which have an alarm, are recalled or are missing. A backup has the outputs that are only in a bucket.")
			}
			return nil
		},
	}
	command.Flags().StringVar(&dir, "out", "", "save in `DIR`, which is new or empty (required)")
	command.MarkFlagRequired("out")
	return command
}

type salvagedLine struct {
	Batch    string   `json:"batch"`
	Name     string   `json:"name"`
	Outcome  string   `json:"outcome"`
	Reason   string   `json:"reason,omitempty"`
	SHA256   string   `json:"sha256,omitempty"`
	Owners   []string `json:"owners,omitempty"`
	Alarm    bool     `json:"alarm,omitempty"`
	Recalled bool     `json:"recalled,omitempty"`
	Dropped  bool     `json:"dropped,omitempty"`
	Missing  string   `json:"missing,omitempty"`
	Saved    bool     `json:"saved"`
}

// salvageJob fails only if it cannot write. An output that cannot be read must not keep the others from being saved.
func salvageJob(dir string, job coordinator.Salvaged) (salvagedLine, error) {
	r := job.Result
	digest, _ := content.OfResult(r)
	line := salvagedLine{
		Batch: job.Batch.Name, Name: job.Name, Outcome: terminal.Word(r.Outcome, "OUTCOME_"), Reason: r.Reason, SHA256: hex.EncodeToString(digest),
		Owners: r.Owners, Alarm: job.Alarm, Dropped: job.Batch.DroppedMs != 0,
		Recalled: job.Recall == pb.Recall_RECALL_OPEN || job.Recall == pb.Recall_RECALL_UNCHECKED,
	}
	if r.Outcome != pb.Outcome_OUTCOME_ACCEPTED || line.Alarm || line.Dropped {
		return line, nil
	}
	if !filepath.IsLocal(line.Batch) || !filepath.IsLocal(line.Name) {
		line.Missing = "its name is not that of a file"
		return line, nil
	}
	output, err := job.Open()
	if err != nil {
		line.Missing = err.Error()
		return line, nil
	}
	defer output.Close()
	path := filepath.Join(dir, line.Batch, line.Name)
	if err := os.MkdirAll(filepath.Dir(path), 0o777); err != nil {
		return line, err
	}
	if line.Saved = true; r.Files != nil {
		return line, client.SaveFiles(output, r.Files, path)
	}
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return line, err
	}
	_, err = io.Copy(file, output)
	return line, errors.Join(err, file.Close())
}
