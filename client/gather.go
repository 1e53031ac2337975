package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A node may have to read each output that a job gathers. A submission gets the time that a slow link needs for this much, for each.
const bytesPerGathered = 256 << 10

// everyJob stands for each job's name in turn. No name has it.
const everyJob = "*"

// A spreader replaces the files that name all the jobs of a batch.
type spreader struct {
	// runs has those jobs, in order, by the batch's name. samples are by a program and a pattern.
	runs    map[string][]Run
	samples map[[2]string][]string
}

func newSpreader() spreader { return spreader{map[string][]Run{}, map[[2]string][]string{}} }

func (s spreader) spread(ctx context.Context, c *Client, index int, job Job) (all []File, err error) {
	var samples []string
	for _, f := range job.Files {
		batch, isAll := strings.CutSuffix(f.OutputOf, "/"+everyJob)
		if !isAll || f.Path != "" {
			all = append(all, f)
			continue
		}
		pattern := cmp.Or(f.Name, path.Join(everyJob, f.From))
		if !strings.Contains(pattern, everyJob) {
			return nil, &JobError{index, fmt.Sprintf("all the outputs of %s would have the name %.80q: put a * where each job's name goes", batch, f.Name)}
		}
		if s.runs[batch] == nil {
			if s.runs[batch], err = c.soundRuns(ctx, batch); errors.Is(err, ErrInvalid) || errors.Is(err, ErrNotFound) {
				return nil, &JobError{index, err.Error()}
			} else if err != nil {
				return nil, err
			}
		}
		key := [2]string{job.Program, pattern}
		if _, known := s.samples[key]; !known {
			if s.samples[key], err = c.samplesOf(ctx, job.Program, pattern); err != nil {
				return nil, err
			}
		}
		samples = append(samples, s.samples[key]...)
		for _, run := range s.runs[batch] {
			f.Name, f.OutputOf = strings.ReplaceAll(pattern, everyJob, run.Name), run.Batch+"/"+run.Name
			all = append(all, f)
		}
	}
	given := map[string]bool{}
	for i := 0; i < len(all) && len(samples) > 0; i++ {
		given[cmp.Or(all[i].Name, all[i].From, filepath.Base(all[i].Path))] = true
	}
	if samples = slices.DeleteFunc(samples, func(name string) bool { return given[name] }); len(samples) > 0 {
		return nil, &JobError{index, fmt.Sprintf("its program has %.300s from its trial, which would pass for gathered outputs: "+
			"gather under another name, or move those files out of the folder, and give them to `program add` with --file", strings.Join(samples, ", "))}
	}
	return all, nil
}

// samplesOf returns those of a program's own files that a job would take for gathered ones.
func (c *Client) samplesOf(ctx context.Context, program, pattern string) ([]string, error) {
	if pattern == everyJob { // every name matches that, so no job can go by it
		return nil, nil
	}
	name, digest, _ := strings.Cut(program, "@")
	lab, err := c.Lab(ctx)
	if err != nil {
		return nil, err
	}
	for p, err := range c.Programs(ctx) {
		if err != nil {
			return nil, err
		} else if labs.Lab(lab).FullName(p.Name) != labs.Lab(lab).FullName(name) || !strings.HasPrefix(hex.EncodeToString(p.Digest), digest) || p.Bundle == nil {
			continue
		}
		file, err := c.Fetch(ctx, &pb.Content{Sha256: p.Digest, Size: p.Bundle.Size})
		if err != nil {
			return nil, err
		}
		b, err := bundle.Unpack(file)
		if err != nil {
			return nil, err
		}
		return bundle.Glob(b.Builds[bundle.Native], strings.NewReplacer("[", `\[`, "?", `\?`).Replace(pattern)), nil
	}
	return nil, nil // the cluster refuses the job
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
