package ensemble

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

// checkRows refuses a row that would go on from its neighbour's files.
func (e *execution) checkRows() error {
	last := e.after.last
	then, now := last.Night.Cells, e.night.Cells
	if now != nil && then == nil && last.Night.Began == 0 { // an earlier release has kept only a digest of each member that ran
		then, now = batchfile.Cells{"all": last.Lineup.Members}, batchfile.Cells{"all": {}}
		for _, m := range e.members {
			if last.Lineup.Members[m.Name] != "" {
				now["all"][m.Name] = m.digest("")
			}
		}
	}
	if err := now.CheckPlaces(then, strings.TrimSuffix(e.after.dir, "/"), false); err != nil {
		return cli.Exit(err, cli.ExitBadInput, batchfile.NameTheRows)
	}
	return nil
}

// checkRowsOfBatch is for a night that another command or an earlier release has saved, and that so has no memo with its table.
func (e *execution) checkRowsOfBatch(ctx context.Context, c *client.Client) error {
	if e.after.last == nil || e.after.last.Night.Began != 0 || e.after.last.Night.Cells != nil {
		return nil
	}
	last := EarlierJobs{Called: e.after.dir, Batches: map[string]string{}, Client: c}
	for name, saved := range e.after.last.Folders {
		if saved.Batch != "" && saved.Cluster == e.pin {
			last.Batches[name] = saved.Batch
		}
	}
	if e.isPastRecognition() {
		if err := last.requireAnyJob(ctx); err != nil {
			return err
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

// isPastRecognition reports whether the table has been written since an earlier release saved last night, and that one's digests fit none of the members.
func (e *execution) isPastRecognition() bool {
	then := e.after.last.Lineup.Members
	if e.cells.Len() < 2 || len(then) == 0 || len(e.memo.Batches) > 0 || slices.ContainsFunc(e.members, func(m Member) bool { return then[m.Name] == m.digest("") }) {
		return false
	}
	table, tableErr := os.Stat(e.table)
	saved, err := os.Stat(filepath.Join(e.after.dir, memoName))
	return tableErr == nil && err == nil && home.StatusTime(table) >= saved.ModTime().UnixNano()
}

// requireAnyJob is for a night of which only the cluster can tell what its rows were.
func (b EarlierJobs) requireAnyJob(ctx context.Context) error {
	for _, batch := range slices.Compact(slices.Sorted(maps.Values(b.Batches))) {
		if _, err := b.Batch(ctx, batch); !errors.Is(err, client.ErrNotFound) {
			return err
		}
	}
	return cli.Exit(fmt.Errorf("the table has been written since an earlier release of twinstep saved %s, and nothing shows whether its rows have moved", b.Called), cli.ExitBadInput, batchfile.NameTheRows)
}

// CheckRowsOfFile makes the check of rows that a sweep has left to its submission, because it could not see the earlier batch.
func CheckRowsOfFile(ctx context.Context, c *client.Client, jobs []batchfile.Job) error {
	last, cells, texts, asFile := EarlierJobs{Batches: map[string]string{}, Client: c}, batchfile.Cells{}, map[string]string{}, ""
	for _, job := range jobs {
		at := slices.IndexFunc(job.Files, func(f batchfile.File) bool { return f.OutputOf != "" })
		if len(job.Row) == 0 || at < 0 {
			continue
		}
		batch, name := path.Split(job.Files[at].OutputOf)
		if last.Called = cmp.Or(last.Called, path.Clean(batch)); last.Called != path.Clean(batch) {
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
	runs, err := c.BestRuns(ctx, last.Called)
	if errors.Is(err, client.ErrNotFound) {
		return nil // the submission will say so
	} else if err != nil {
		return err
	}
	for name := range runs {
		last.Batches[name] = last.Called
	}
	return last.CheckRows(ctx, cells, maps.All(texts), asFile)
}
