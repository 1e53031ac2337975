package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/durable"
	"github.com/twinstep/twinstep/internal/storage/saved"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const parallelSaves = 8

// Download is [Client.Results] that also saves each accepted output as dir/NAME,
// checked against its digest, before it yields the job. It creates dir if need be.
// An executable's output is a folder of the files that it wrote. By then the output is synced to the disk.
//
// An output that has an alarm counts as none. If a job has no output, the last thing that Download yields is an
// [*IncompleteError]. A file that has a job's name and is not its output, perhaps from last
// night, would pass for that, so it is moved into a hidden folder in dir. Nothing is deleted.
//
// The hidden file .twinstep-outputs in dir says where each folder has come from.
//
// If a download is killed or interrupted, the next one into that folder goes on with what it had fetched.
func (c *Client) Download(ctx context.Context, batch, dir string) iter.Seq2[*pb.JobResult, error] {
	return c.DownloadAfter(ctx, batch, dir, func(context.Context) error { return nil })
}

// HasOutput reports whether a job has an output to save. That may still be recalled.
func HasOutput(r *pb.JobResult) bool { return usable.Of(r).HasOutput() }

func (c *Client) download(ctx context.Context, batch string, to *Folder, from *hoard) iter.Seq2[*pb.JobResult, error] {
	return each(func(yield func([]*pb.JobResult, error) bool) {
		b, err := c.Batch(ctx, batch)
		if err == nil && b.DroppedMs != 0 {
			err = c.MoveAlarmedAside(ctx, b, to)
		}
		if err != nil {
			yield(nil, err)
			return
		}
		missing, handed := new(IncompleteError), map[string]usable.Answer{}
		origin := c.originIn(b)
		for jobs, err := range c.resultPages(ctx, &pb.ListResultsRequest{Batch: batch, Outputs: true, Unended: true}) {
			var ended []*pb.JobResult
			if err == nil {
				err = checkNames(jobs)
			}
			if err == nil {
				err = c.maySave(ctx)
			}
			if err == nil {
				err = c.auditMisfit(ctx, batch, to.save(ctx, origin, c.daterOf(ctx, b), jobs, from))
			}
			if err == nil {
				ended, err = missing.note(jobs, to)
			}
			if err == nil {
				err = to.recordFailed(origin, ended)
			}
			for _, job := range ended {
				if HasOutput(job) {
					handed[job.Name] = usable.Of(job)
				}
			}
			if !yield(ended, err) || err != nil {
				return
			}
		}
		doubted, err := c.doubtedSince(ctx, batch, handed)
		if err == nil {
			for _, job := range doubted { // it is counted anew
				missing.add(handed[job.Name], -1)
			}
			_, err = missing.note(doubted, to)
		}
		missing.Stale, missing.StaleDir = to.Stale, to.StaleDir
		if err = cmp.Or(err, missing.orNil()); err != nil {
			yield(nil, err)
		}
	})
}

// MoveAlarmedAside moves aside those outputs of a batch that have an alarm, and returns an [*IncompleteError] if there is any.
// It leaves all else, even under their names, since that may be the last copy of a retry's output.
func (c *Client) MoveAlarmedAside(ctx context.Context, b *pb.Batch, in *Folder) error {
	record, err := saved.Read(in.Path)
	if err != nil {
		return err
	}
	missing := new(IncompleteError)
	var wrong []*pb.JobResult
	for job, err := range c.allJobs(ctx, b.Name) {
		if err != nil {
			return err
		} else if missing.Jobs++; usable.Of(job) == usable.Alarmed {
			wrong = append(wrong, job)
		}
	}
	if err := cmp.Or(checkNames(wrong), c.maySave(ctx)); err != nil {
		return err
	}
	for _, job := range wrong {
		path, last := filepath.Join(in.Path, job.Name), record[job.Name]
		isWrong := last.Batch == b.Name && last.Cluster == c.originIn(b).Cluster
		if !last.Files.RemainIn(path) { // the record does not say what this is
			isWrong = job.Result != nil && holds(path, job.Result)
		}
		if isWrong {
			err = cmp.Or(err, in.MoveAside(job.Name))
		}
	}
	missing.Alarmed, missing.Stale, missing.StaleDir = len(wrong), in.Stale, in.StaleDir
	return cmp.Or(err, missing.orNil())
}

func (c *Client) originIn(b *pb.Batch) saved.Output {
	return saved.Output{Cluster: hex.EncodeToString(c.token.Pin[:]), Batch: b.Name}
}

// daterOf returns what dates the files of a batch's outputs after its submission, and so after its inputs.
func (c *Client) daterOf(ctx context.Context, b *pb.Batch) func(dir string) {
	return func(dir string) {
		submitted := time.UnixMilli(b.SubmittedMs)
		if names := spool.DateAllAfter(dir, submitted); !c.MayShareSeconds {
			spool.AwaitSeconds(ctx, dir, names, submitted)
		}
	}
}

type outputError struct {
	job string
	error
}

func (e *outputError) Error() string { return fmt.Sprintf("the output of %s: %v", e.job, e.error) }
func (e *outputError) Unwrap() error { return e.error }

// auditMisfit has a job replayed if its output has failed as only that of two colluders can. The replay raises the alarm.
func (c *Client) auditMisfit(ctx context.Context, batch string, err error) error {
	failed, ok := errors.AsType[*outputError](err)
	if !ok || !errors.Is(err, errMisfit) {
		return err
	}
	if _, refusal := write(ctx, c, (*node).Audit, &pb.AuditRequest{Batch: batch, Job: failed.job}); refusal != nil {
		return fmt.Errorf("%w, so its workers may have colluded: have somebody audit that job, since %v", err, refusal)
	}
	return fmt.Errorf("%w, so its workers may have colluded, and it is now being audited: wait for the batch", err)
}

func (c *Client) maySave(ctx context.Context) error {
	if c.BeforeSaving == nil {
		return nil
	}
	return c.BeforeSaving(ctx)
}

// The coordinators check names too, but this disk is not theirs.
func checkNames(jobs []*pb.JobResult) error {
	for _, job := range jobs {
		if err := batchfile.CheckJobName(job.Name); err != nil {
			return err
		}
	}
	return nil
}

// note counts the jobs that have no output, and clears their names in the folder. It
// returns the jobs that have ended.
func (e *IncompleteError) note(jobs []*pb.JobResult, in *Folder) (ended []*pb.JobResult, err error) {
	for _, job := range jobs {
		if e.count(job, usable.Of(job)); job.Result != nil {
			ended = append(ended, job)
		}
		// The lab's copy of a lost output may be the last, and one that was not repeated may be right.
		if answer := usable.Of(job); HasOutput(job) || in.skips(job) || (answer == usable.Lost || answer == usable.Unrepeated) && holds(filepath.Join(in.Path, job.Name), job.Result) {
			continue
		}
		if err := in.MoveAside(job.Name); err != nil {
			return nil, err
		}
	}
	return ended, nil
}

// recordFailed comes after their names have been cleared.
func (f *Folder) recordFailed(origin saved.Output, ended []*pb.JobResult) error {
	var record []saved.Output
	for _, r := range ended {
		if usable.Of(r) == usable.NotAccepted && r.Result.Files != nil && !f.skips(r) {
			origin.Name, origin.Failed = r.Name, true
			record = append(record, origin)
		}
	}
	return saved.Add(f.Path, record...)
}

// save puts the outputs of some jobs on the disk. The cluster's copies may be dropped as soon as it has returned.
func (f *Folder) save(ctx context.Context, origin saved.Output, date func(dir string), jobs []*pb.JobResult, from *hoard) error {
	defer from.meter.pause()
	var mu sync.Mutex
	var names []string
	var lacking []*pb.JobResult
	var record []saved.Output
	// The first look records a folder before it appears, so that no crash leaves one without its origin.
	look := func(r *pb.JobResult) bool {
		path := filepath.Join(f.Path, r.Name)
		stamp := digests.StampOf(path)
		files, isThere := filesAt(path, r.Result)
		mu.Lock()
		defer mu.Unlock()
		if origin.Name, origin.Files = r.Name, nil; isThere {
			f.stamps.Store(path, stamp)
			origin.Files, names = files, append(names, r.Name) // also if it was there, since whoever wrote it may have been killed
		}
		if r.Result.Files != nil {
			record = append(record, origin)
		}
		return isThere
	}
	wanted, err := f.wanted(origin.Batch, jobs)
	if err != nil {
		return err
	}
	err = saveAll(ctx, wanted, f.Path, func(_ context.Context, r *pb.JobResult) error {
		if f.skips(r) {
			return nil
		} else if from.meter.add(0, blobBytes(r.Result)); look(r) {
			from.meter.add(blobBytes(r.Result), 0)
			return nil
		}
		mu.Lock()
		defer mu.Unlock()
		lacking = append(lacking, r)
		return nil
	})
	if err = cmp.Or(err, saved.Add(f.Path, record...)); err != nil {
		return err
	}
	record = nil
	err = saveAll(ctx, lacking, f.Path, func(ctx context.Context, r *pb.JobResult) error {
		err := from.deliver(ctx, r.Result, filepath.Join(f.Path, r.Name), func() error { return f.makeRoomFor(r) })
		if err == nil && r.Result.Files != nil {
			date(filepath.Join(f.Path, r.Name))
		}
		if look(r) { // another download into this folder may have got there first
			return nil
		}
		return cmp.Or(err, errors.New("something has changed it while it was being saved"))
	})
	if err = cmp.Or(err, saved.Add(f.Path, record...)); err != nil {
		return err
	}
	return durable.SyncTrees(f.Path, names...)
}

// wanted returns the jobs whose outputs belong in the folder. One whose replay has differed is withheld, but may be right.
// So what may be a copy of it, perhaps with the lab's notes in it, is never moved aside without a fresh one in its place.
func (f *Folder) wanted(batch string, jobs []*pb.JobResult) (wanted []*pb.JobResult, err error) {
	var record map[string]saved.Output
	for _, r := range jobs {
		if HasOutput(r) {
			wanted = append(wanted, r)
		} else if _, absent := os.Lstat(filepath.Join(f.Path, r.Name)); absent == nil && usable.Of(r) == usable.Unrepeated {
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

func saveAll(ctx context.Context, results []*pb.JobResult, dir string, save func(context.Context, *pb.JobResult) error) error {
	if err := os.MkdirAll(dir, 0o777); err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	var taken atomic.Int64
	for range parallelSaves {
		group.Go(func() error {
			for i := taken.Add(1) - 1; i < int64(len(results)) && ctx.Err() == nil; i = taken.Add(1) - 1 {
				r := results[i]
				if err := save(ctx, r); errors.Is(err, ErrLost) {
					r.Lost = true // this download is the first to find that out
				} else if err != nil {
					return &outputError{r.Name, err}
				}
			}
			return ctx.Err()
		})
	}
	return group.Wait()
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
