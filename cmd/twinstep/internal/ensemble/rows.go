package ensemble

import (
	"context"
	"strings"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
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
	return last.CheckRows(ctx, e.cells, func(yield func(name, text string) bool) {
		for _, m := range e.members {
			if !yield(m.Name, strings.Join(m.Args, " ")+" "+m.Input) {
				return
			}
		}
	}, "")
}
