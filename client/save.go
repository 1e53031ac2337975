package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/saved"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const parallelSaves = 8

// A saving puts the outputs of some jobs in a folder.
type saving struct {
	*hoard
	to    *Folder
	batch *pb.Batch

	mu       sync.Mutex
	found    map[string]localCopy
	unsynced []string
	record   []saved.Output
}

// save puts the outputs of some jobs on the disk. The cluster's copies may be dropped as soon as it has returned.
func (f *Folder) save(ctx context.Context, b *pb.Batch, jobs []*pb.JobResult, from *hoard) error {
	defer from.meter.pause()
	wanted, err := f.wanted(b.Name, jobs)
	if err = cmp.Or(err, os.MkdirAll(f.Path, 0o777)); err != nil {
		return err
	}
	s := &saving{hoard: from, to: f, batch: b, found: make(map[string]localCopy, len(wanted))}
	lacking, err := sift(ctx, wanted, parallelSaves, s.find)
	if err == nil && len(lacking) > 0 {
		err = s.bring(ctx, lacking)
	}
	if err = cmp.Or(err, saved.Add(f.Path, s.record...)); err != nil {
		return err
	}
	if isSynced := f.Hidden && len(s.unsynced) == 0 && len(s.found) > 0; !isSynced {
		if err := durable.SyncTrees(f.Path, s.unsynced...); err != nil {
			return err
		}
	}
	for name, c := range s.found {
		f.copies.Store(name, c)
	}
	return nil
}

// note takes an output as being under its name.
func (s *saving) note(r *pb.JobResult, c localCopy, isSynced bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.found[r.Name] = c; !isSynced {
		s.unsynced = append(s.unsynced, r.Name)
	}
	if r.Result.Files != nil { // even if the early pass has, since that does not hold the folder's lock
		s.record = append(s.record, s.line(r, c))
	}
}

func (s *saving) line(r *pb.JobResult, c localCopy) saved.Output {
	line := s.originIn(s.batch)
	line.Name, line.Files, line.Cells = r.Name, c.files, r.Cells
	return line
}

// find reports whether nothing needs to be brought for a job.
func (s *saving) find(ctx context.Context, r *pb.JobResult) (isThere bool, _ error) {
	if s.to.skips(r) {
		return true, nil
	}
	s.meter.add(0, blobBytes(r.Result))
	var c localCopy
	isSynced := false // whoever wrote it may have been killed
	if s.to.Hidden {
		c, isSynced, isThere = s.inspect(ctx, s.batch, r)
	} else {
		c, isThere = copyAt(filepath.Join(s.to.Path, r.Name), r.Result)
	}
	if isThere {
		s.note(r, c, isSynced)
		s.meter.add(blobBytes(r.Result), 0)
	}
	return isThere, nil
}

// bring puts outputs under their names: from the early folder if they are there, and otherwise from the cluster.
func (s *saving) bring(ctx context.Context, jobs []*pb.JobResult) (err error) {
	// A folder is recorded before it appears, so that no crash leaves one without its origin.
	var awaited []saved.Output
	for _, r := range jobs {
		if r.Result.Files != nil {
			awaited = append(awaited, s.line(r, localCopy{}))
		}
	}
	if err := cmp.Or(saved.Add(s.to.Path, awaited...), s.open()); err != nil {
		return err
	}
	if !s.to.Hidden {
		if jobs, err = sift(ctx, jobs, parallelSaves, s.moveIn); err != nil {
			return err
		}
	}
	var listed []*pb.JobResult
	var indexes []uint32
	unlisted := map[string]*pb.JobResult{}
	for _, r := range jobs {
		if o := r.Result.Output; content.IsBlob(o) || o.GetSize() == 0 || len(o.Inline) > 0 {
			listed = append(listed, r)
		} else {
			unlisted[r.Name], indexes = r, append(indexes, r.Index)
		}
	}
	if _, err := sift(ctx, listed, fetchesAtOnce(listed), s.fetch); err != nil {
		return err
	}
	slices.Sort(indexes)
	for again, err := range s.resultsAt(ctx, s.batch.Name, indexes) {
		if err != nil {
			return err
		}
		listed = nil
		for _, now := range again {
			if r := proto.CloneOf(unlisted[now.Name]); r != nil { // only the bytes are taken, so they must fit the digest that the caller was told
				r.Result.Output.Inline, listed = now.GetResult().GetOutput().GetInline(), append(listed, r)
				delete(unlisted, r.Name)
			}
		}
		if _, err := sift(ctx, listed, parallelSaves, s.fetch); err != nil {
			return err
		}
	}
	if len(unlisted) > 0 {
		return &failure{ErrNotFound, fmt.Sprintf("the batch %q no longer has the results of %d jobs", s.batch.Name, len(unlisted))}
	}
	return nil
}

// fetchesAtOnce is larger for small blobs, whose time is mostly round trips.
func fetchesAtOnce(jobs []*pb.JobResult) int {
	const most, bytesInFlight = 32, 8 << 20
	var largest int64
	for _, r := range jobs {
		largest = max(largest, blobBytes(r.Result))
	}
	if largest <= 0 {
		return parallelSaves
	}
	return int(min(max(bytesInFlight/largest, parallelSaves), most))
}

// moveIn reports whether an output was in the early folder, and has its name now.
func (s *saving) moveIn(ctx context.Context, r *pb.JobResult) (bool, error) {
	c, isSynced, ok := s.inspect(ctx, s.batch, r)
	if !ok || s.to.makeRoomFor(r) != nil || os.Rename(filepath.Join(s.early.Path, r.Name), filepath.Join(s.to.Path, r.Name)) != nil {
		return false, nil
	}
	s.note(r, c, isSynced)
	s.meter.add(blobBytes(r.Result), 0)
	return true, nil
}

func (s *saving) fetch(ctx context.Context, r *pb.JobResult) (bool, error) {
	path := filepath.Join(s.to.Path, r.Name)
	err := s.saveOutput(ctx, r.Result, path, func() error { return s.to.makeRoomFor(r) })
	if err == nil {
		s.date(ctx, s.batch, r.Result, path)
	}
	if c, isThere := copyAt(path, r.Result); isThere { // another download into this folder may have got there first
		s.note(r, c, false)
		return true, nil
	}
	switch {
	case errors.Is(err, ErrLost):
		r.Lost = true // this download is the first to find that out
	case s.to != &s.early: // there, one failure must not keep the other outputs back
		return false, &outputError{r.Name, cmp.Or(err, errors.New("something has changed it while it was being saved"))}
	}
	return false, nil
}

// wanted returns the jobs whose outputs belong in the folder. One whose replay has differed is withheld, but may be right.
// So what may be a copy of it, perhaps with the lab's notes in it, is never moved aside without a fresh one in its place.
func (f *Folder) wanted(batch string, jobs []*pb.JobResult) (wanted []*pb.JobResult, err error) {
	var record map[string]saved.Output
	for _, r := range jobs {
		if HasOutput(r) {
			wanted = append(wanted, r)
		} else if _, absent := os.Lstat(filepath.Join(f.Path, r.Name)); absent == nil && f.keepsUnrepeated(r) {
			if record == nil {
				record, err = saved.Read(f.Path)
			}
			if cmp.Or(record[r.Name].Batch, batch) == batch {
				wanted = append(wanted, r)
			}
		}
	}
	return wanted, err
}

// keepsUnrepeated reports whether a job's replay has differed, and a copy of its output may stay. One in a hidden folder has never been handed over.
func (f *Folder) keepsUnrepeated(r *pb.JobResult) bool {
	return usable.Of(r) == usable.Unrepeated && !f.Hidden
}

// sift calls do for several items at once, and returns those with which it is not done, in order.
func sift[T any](ctx context.Context, items []T, atOnce int, do func(context.Context, T) (done bool, _ error)) (left []T, _ error) {
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	done := make([]bool, len(items))
	for range min(atOnce, len(items)) {
		group.Go(func() (err error) {
			for i := taken.Add(1) - 1; i < int64(len(items)) && err == nil && ctx.Err() == nil; i = taken.Add(1) - 1 {
				done[i], err = do(ctx, items[i])
			}
			return cmp.Or(err, ctx.Err())
		})
	}
	if err := group.Wait(); err != nil || !slices.Contains(done, false) {
		return nil, err
	}
	for i, item := range items {
		if !done[i] {
			left = append(left, item)
		}
	}
	return left, nil
}

func blobBytes(r *pb.Result) int64 {
	if !content.IsBlob(r.Output) {
		return 0
	}
	return int64(r.Output.Size)
}

// saveOutput puts an output at a path. It calls makeRoom once the output is whole and has been checked.
func (s *saver) saveOutput(ctx context.Context, r *pb.Result, path string, makeRoom func() error) error {
	if r.Files != nil {
		return s.saveFiles(ctx, r, path, makeRoom)
	}
	return s.save(ctx, r.Output, path, makeRoom)
}
