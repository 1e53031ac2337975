package client

import (
	"archive/tar"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A node may have to read each output that a job gathers. A submission gets the time that a slow link needs for this much, for each.
const bytesPerGathered = 256 << 10

// everyJob stands for each job's name in turn. No name has it.
const everyJob = "*"

// A spreader replaces the files that name all the jobs of a batch.
type spreader struct {
	// runs has those jobs, in order, by the batch's name. samples are by a program, a pattern, a batch and a name in its outputs.
	runs    map[string][]Run
	samples map[[4]string][]string
}

func newSpreader() spreader { return spreader{map[string][]Run{}, map[[4]string][]string{}} }

func (s spreader) spread(ctx context.Context, c *Client, index int, job Job) (all []File, err error) {
	var samples []string
	folders := map[string]bool{} // of members, by their names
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
		key := [4]string{job.Program, pattern, batch, f.From}
		if _, known := s.samples[key]; !known {
			if s.samples[key], err = c.samplesOf(ctx, job.Program, pattern, f.From, s.runs[batch]); err != nil {
				return nil, err
			}
		}
		samples = append(samples, s.samples[key]...)
		for _, run := range s.runs[batch] {
			f.Name, f.OutputOf = strings.ReplaceAll(pattern, everyJob, run.Name), run.Batch+"/"+run.Name
			if pattern == everyJob {
				folders[f.Name] = true
			}
			all = append(all, f)
		}
	}
	given := map[string]bool{}
	for i := 0; i < len(all) && len(samples) > 0; i++ {
		given[cmp.Or(all[i].Name, all[i].From, filepath.Base(all[i].Path))] = true
	}
	isGiven := func(name string) bool {
		top, _, _ := strings.Cut(name, "/")
		return given[name] || folders[top]
	}
	if samples = slices.DeleteFunc(samples, isGiven); len(samples) > 0 {
		return nil, &JobError{index, fmt.Sprintf("its program has %.300s from its trial, which would pass for gathered outputs: "+
			"gather under another name, or move those files out of the folder, and give them to `program add` with --file. If one is no sample, list it among the job's files", strings.Join(samples, ", "))}
	}
	return all, nil
}

// samplesOf returns those of a program's own files that a job would take for gathered ones.
func (c *Client) samplesOf(ctx context.Context, program, pattern, from string, runs []Run) ([]string, error) {
	build, err := c.nativeBuild(ctx, program)
	if err != nil || len(runs) == 0 {
		return nil, err
	}
	pattern = strings.NewReplacer("[", `\[`, "?", `\?`).Replace(pattern)
	names, read := bundle.Glob(build, pattern)
	if pattern == everyJob { // every name matches that, so a job must go by what is in a member's folder
		return c.placedAsIn(ctx, runs[0], from, read)
	}
	// With no sample of that name, the trial may have had a wider pattern. At the top of the folder, that would match the lab's other data too.
	if len(names) == 0 && strings.Contains(pattern, "/") && !bundle.WasGiven(build, pattern) {
		elements := strings.Split(pattern, "/")
		for i, element := range elements {
			if _, after, hasStar := strings.Cut(element, everyJob); hasStar {
				elements[i] = everyJob + path.Ext(after)
			}
		}
		_, names = bundle.Glob(build, path.Join(elements...))
		names = slices.DeleteFunc(names, func(name string) bool { return strings.Count(name, "/") >= len(elements) })
	}
	return names, nil
}

// placedAsIn returns those names which, but for their first element, a run's output has below from.
func (c *Client) placedAsIn(ctx context.Context, run Run, from string, names []string) (alike []string, err error) {
	places := map[string][]string{}
	for _, name := range names {
		if _, inside, isBelow := strings.Cut(name, "/"); isBelow {
			places[path.Join(from, inside)] = append(places[path.Join(from, inside)], name)
		}
	}
	if len(places) == 0 || run.Result.GetFiles() == nil {
		return nil, nil
	}
	err = c.readOutput(ctx, run.Batch, run.Name, 0, func(_ *pb.Result, output io.Reader) error {
		for archive := tar.NewReader(output); ; {
			header, err := archive.Next()
			if err == io.EOF {
				return nil
			} else if err != nil {
				return err
			}
			alike = append(alike, places[header.Name]...)
		}
	})
	return alike, err
}

// nativeBuild returns nil if there is no such program.
func (c *Client) nativeBuild(ctx context.Context, program string) ([]byte, error) {
	p, err := c.Program(ctx, program)
	if err != nil || p.GetBundle() == nil {
		return nil, err // the cluster refuses a job that has none
	}
	file, err := c.Fetch(ctx, &pb.Content{Sha256: p.Digest, Size: p.Bundle.Size})
	if err != nil {
		return nil, err
	}
	b, err := bundle.Unpack(file)
	if err != nil {
		return nil, err
	}
	return b.Builds[bundle.Native], nil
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
