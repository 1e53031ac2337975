package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
)

// A node may have to read each output that a job gathers. A submission gets the time that a slow link needs for this much, for each.
const bytesPerGathered = 256 << 10

// everyJob stands for each job's name in turn. No name has it.
const everyJob = "*"

// A spreader replaces the files that name all the jobs of a batch. It has those jobs, in order, by the batch's name.
type spreader map[string][]Run

func (s spreader) spread(ctx context.Context, c *Client, index int, files []File) (all []File, err error) {
	for _, f := range files {
		batch, isAll := strings.CutSuffix(f.OutputOf, "/"+everyJob)
		if !isAll || f.Path != "" {
			all = append(all, f)
			continue
		}
		pattern := cmp.Or(f.Name, path.Join(everyJob, f.From))
		if !strings.Contains(pattern, everyJob) {
			return nil, &JobError{index, fmt.Sprintf("all the outputs of %s would have the name %.80q: put a * where each job's name goes", batch, f.Name)}
		}
		if s[batch] == nil {
			if s[batch], err = c.soundRuns(ctx, batch); errors.Is(err, ErrInvalid) || errors.Is(err, ErrNotFound) {
				return nil, &JobError{index, err.Error()}
			} else if err != nil {
				return nil, err
			}
		}
		for _, run := range s[batch] {
			f.Name, f.OutputOf = strings.ReplaceAll(pattern, everyJob, run.Name), run.Batch+"/"+run.Name
			all = append(all, f)
		}
	}
	return all, nil
}

// soundRuns fails unless every job of a batch has one. A mean over part of an ensemble would pass for that of the whole.
func (c *Client) soundRuns(ctx context.Context, batch string) (runs []Run, err error) {
	best, err := c.BestRuns(ctx, batch)
	for _, name := range slices.Sorted(maps.Keys(best)) {
		if !best[name].IsSound() {
			return nil, &failure{ErrInvalid, fmt.Sprintf("%s/%s has no output to build on: `wait` for %[1]s or `retry` it, or list the jobs that you want one by one", batch, name)}
		}
		runs = append(runs, best[name])
	}
	return runs, err
}
