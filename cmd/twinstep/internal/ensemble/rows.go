package ensemble

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

// checkLastNight refuses a row that would go on from its neighbour's files, and outputs that do not say in what folder their jobs have ended.
func (e *execution) checkLastNight() error {
	last, called := e.after.last, strings.TrimSuffix(e.after.dir, "/")
	isUnrecorded := last.Command != "" && last.Night.Began == 0
	if isUnrecorded && len(e.after.taken) == 0 {
		return refuseUnrecorded(called)
	} else if isUnrecorded && last.Night.Cells == nil && e.cells.Len() > 1 {
		return cli.Exit(fmt.Errorf("an earlier release of twinstep has saved %s, so nothing shows whether the rows of the table have moved", called), cli.ExitBadInput, batchfile.NameTheRows)
	} else if err := e.cells.CheckPlaces(last.Night.Cells, called, false); err != nil {
		return cli.Exit(err, cli.ExitBadInput, batchfile.NameTheRows)
	}
	return nil
}

// checkLastBatch is [execution.checkLastNight] for a night that another command has saved. If its jobs carried no cells, only the cluster knows what they were.
func (e *execution) checkLastBatch(ctx context.Context, c *client.Client) error {
	if e.after.last == nil || e.after.last.Command != "" {
		return nil
	}
	last := EarlierJobs{Called: e.after.dir, Batches: map[string]string{}, carried: map[string]string{}, Client: c}
	for name, saved := range e.after.last.Folders {
		if saved.Batch != "" {
			last.carried[name] = saved.cells
		}
		if saved.Batch != "" && saved.Cluster == e.pin {
			last.Batches[name] = saved.Batch
		}
	}
	if first := e.members[0].Name; len(e.after.taken) == 0 && last.Batches[first] != "" && e.after.last.Folders[first].Files[folder.RecordName] == "" {
		spec, err := last.specOf(ctx, last.Batches[first], first)
		if err != nil {
			return err
		} else if spec.GetBundle().GetDiskBytes() > 0 {
			if tree, _ := treeOf(ctx, c, content.OfProgram(spec)); tree != nil && tree.HasNoRecords { // the program may have been dropped
				return refuseUnrecorded(e.after.dir)
			}
		}
	}
	return last.CheckRows(ctx, e.cells, func(yield func(name, text string) bool) {
		for _, m := range e.members {
			if !yield(m.Name, strings.Join(m.Args, " ")+" "+m.Input) {
				return
			}
		}
	}, "")
}

// CheckSweep completes the lines of `sweep --after` in a batch file, or refuses them.
func CheckSweep(ctx context.Context, c *client.Client, jobs []batchfile.Job) error {
	if err := checkRowsOfFile(ctx, c, jobs); err != nil {
		return err
	}
	return StateEdits(ctx, c, jobs)
}

// checkRowsOfFile makes the check of rows that a sweep has left to its submission, because it could not see the earlier batch.
func checkRowsOfFile(ctx context.Context, c *client.Client, jobs []batchfile.Job) error {
	last, cells, texts, asFile := "", batchfile.Cells{}, map[string]string{}, ""
	for _, job := range jobs {
		at := slices.IndexFunc(job.Files, func(f batchfile.File) bool { return f.OutputOf != "" })
		if len(job.Row) == 0 || at < 0 {
			continue
		}
		batch, name := path.Split(job.Files[at].OutputOf)
		if last = cmp.Or(last, path.Clean(batch)); last != path.Clean(batch) {
			continue
		}
		cells.SetRow(name, job.Row)
		texts[name] = strings.Join(job.Args, " ") + " " + string(job.Input)
		if f := job.Files[len(job.Files)-1]; f.Text != nil {
			asFile, texts[name] = f.Name, texts[name]+*f.Text
		}
	}
	if len(cells) == 0 {
		return nil
	}
	runs, err := c.BestRuns(ctx, last)
	if errors.Is(err, client.ErrNotFound) {
		return nil // the submission will say so
	} else if err != nil {
		return err
	}
	return JobsOf(c, last, runs).CheckRows(ctx, cells, maps.All(texts), asFile)
}
