package ensemble

import (
	"context"
	"errors"
	"io"
	"iter"
	"maps"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// EarlierJobs are those that a night goes on from. Batches has that of each, by its name.
type EarlierJobs struct {
	// Called is what messages call their night.
	Called  string
	Batches map[string]string
	// carried has the digests of the row that each was made of. It has "" for a job of an earlier release, or of no table.
	carried map[string]string
	*client.Client
}

// JobsOf takes the [client.Client.BestRuns] of a batch.
func JobsOf(c *client.Client, batch string, runs map[string]client.Run) EarlierJobs {
	b := EarlierJobs{Called: batch, Batches: map[string]string{}, carried: map[string]string{}, Client: c}
	for name, run := range runs {
		b.Batches[name], b.carried[name] = batch, run.GetCells()
	}
	return b
}

// CheckRows refuses a row that would go on from its neighbour's output. cells are those of tonight's table, and jobs yields the
// name of each of its jobs, with its arguments and its input. asFile is the name of the file that holds that input, if one does.
func (b EarlierJobs) CheckRows(ctx context.Context, cells batchfile.Cells, jobs iter.Seq2[string, string], asFile string) error {
	if len(b.carried) == 0 || cells == nil {
		return nil
	} else if hadAll, err := cells.CheckCarried(b.carried, b.Called); err != nil {
		return cli.Exit(err, cli.ExitBadInput, batchfile.NameTheRows)
	} else if hadAll || len(b.Batches) == 0 {
		return nil
	}
	specs, err := forEachRow(ctx, oneForEachRow(slices.Collect(maps.Keys(b.Batches))), func(ctx context.Context, name string) (*pb.Spec, error) {
		return b.specOf(ctx, b.Batches[name], name)
	})
	if err != nil {
		return err
	}
	maps.DeleteFunc(specs, func(_ string, spec *pb.Spec) bool { return spec == nil })
	files := textsThatDiffer(specs)
	if asFile != "" {
		files[path.Clean(asFile)] = true
	}
	texts, err := forEachRow(ctx, specs, func(ctx context.Context, spec *pb.Spec) (string, error) { return b.textOf(ctx, spec, files) })
	if err != nil {
		return err
	}
	mayBeShort, err := b.mayLackLastRows(ctx, specs)
	if err != nil {
		return err
	}
	var names []string
	for name := range jobs {
		names = append(names, name)
	}
	chosen, tonight := oneForEachRow(names), map[string]string{}
	for name, text := range jobs {
		if row, _, _ := strings.Cut(name, ","); chosen[row] == name {
			tonight[row] = text
		}
	}
	then, now := columnsOfWords(texts, tonight, cells)
	if err := now.CheckPlaces(then, b.Called, mayBeShort); err != nil {
		return cli.Exit(err, cli.ExitBadInput, batchfile.NameTheRows)
	}
	return nil
}

// oneForEachRow picks among the names of jobs. With a pattern beside the table, a row has several, such as 1,seed=7.
func oneForEachRow(names []string) map[string]string {
	chosen := map[string]string{}
	for _, name := range names {
		if row, _, _ := strings.Cut(name, ","); chosen[row] == "" || name < chosen[row] {
			chosen[row] = name
		}
	}
	return chosen
}

// forEachRow makes a request for each row, several at once.
func forEachRow[In, Out any](ctx context.Context, rows map[string]In, ask func(context.Context, In) (Out, error)) (map[string]Out, error) {
	const atOnce = 64
	var mu sync.Mutex
	answers := map[string]Out{}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for row, in := range rows {
		group.Go(func() error {
			answer, err := ask(ctx, in)
			mu.Lock()
			defer mu.Unlock()
			answers[row] = answer
			return err
		})
	}
	return answers, group.Wait()
}

// specOf returns nil if there is no such job. A saved output can outlive its batch.
func (b EarlierJobs) specOf(ctx context.Context, batch, name string) (*pb.Spec, error) {
	reply, err := b.Job(ctx, batch, name)
	if errors.Is(err, client.ErrNotFound) {
		return nil, nil
	}
	return reply.GetJob().GetSpec(), err
}

// mayLackLastRows reports whether the table may have been longer than these jobs show. A night leaves out the rows that the one before
// has no output for, and a job that has failed is not saved.
func (b EarlierJobs) mayLackLastRows(ctx context.Context, specs map[string]*pb.Spec) (bool, error) {
	last := 0
	for row := range specs {
		place, _ := strconv.Atoi(row)
		last = max(last, place)
	}
	row := strconv.Itoa(last)
	if specs[row] == nil {
		return false, nil
	} else if slices.ContainsFunc(specs[row].Files, func(m *pb.Mount) bool { return m.OutputOf != "" }) {
		return true, nil
	}
	name := oneForEachRow(slices.Collect(maps.Keys(b.Batches)))[row]
	next, err := b.specOf(ctx, b.Batches[name], strconv.Itoa(last+1)+name[len(row):])
	return next != nil, err
}

// textsThatDiffer returns the names of the files that --as-file may have given: they came from no path, and are not alike in all jobs.
func textsThatDiffer(specs map[string]*pb.Spec) map[string]bool {
	roots, differs := map[string][]byte{}, map[string]bool{}
	for _, spec := range specs {
		for _, m := range spec.Files {
			if m.Origin != 0 || m.OutputOf != "" || m.Name == folder.StartName {
				continue
			} else if root, isSeen := roots[m.Name]; isSeen && !slices.Equal(root, m.Root) {
				differs[m.Name] = true
			}
			roots[m.Name] = m.Root
		}
	}
	return differs
}

// textOf returns the arguments and the input of a job, and its files of these names.
func (b EarlierJobs) textOf(ctx context.Context, spec *pb.Spec, files map[string]bool) (string, error) {
	const maxBytes = 1 << 20 // no INPUT is as long
	mounts := slices.DeleteFunc(slices.Clone(spec.Files), func(m *pb.Mount) bool { return !files[m.Name] || m.OutputOf != "" || m.Pack.GetSize() > maxBytes })
	var disk pack.Disk
	var err error
	if content.IsBlob(spec.Input) || slices.ContainsFunc(mounts, func(m *pb.Mount) bool { return content.IsBlob(m.Pack) }) {
		var release func()
		if disk, release, err = b.Blobs(ctx); err != nil {
			return "", err
		}
		defer release()
	}
	parts := slices.Clone(spec.GetArgs())
	if size := spec.GetInput().GetSize(); size > 0 && size <= maxBytes {
		input, err := pack.ReadAll(disk, spec.Input)
		if err != nil {
			return "", err
		}
		parts = append(parts, string(input))
	}
	for _, m := range mounts {
		if err == nil {
			err = pack.EachFile(disk, m.Pack, m.Root, func(_ string, _ uint64, contents io.Reader) error {
				text, err := io.ReadAll(contents)
				parts = append(parts, string(text))
				return err
			})
		}
	}
	return strings.Join(parts, " "), err
}
