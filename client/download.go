package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/durable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const parallelSaves = 8

// An IncompleteError ends a download in which some jobs had no output to save, or
// one that may yet get an alarm. All the other outputs have been saved.
type IncompleteError struct {
	Jobs        int // in the batch
	Unended     int
	NotAccepted int
	// Failed counts those of them whose program failed, and would fail again. FirstFailed names one.
	Failed      int
	FirstFailed string
	// Alarmed outputs have been shown to be wrong. Recalled ones were saved, but they or
	// what they were built on are being checked again. Blocked ones were saved too, and wait
	// for a check that cannot be made at present.
	Alarmed, Recalled, Blocked int
	// Lost outputs are on no node. The cluster computes them again if it can.
	Lost int

	// Stale counts the files that had the name of a job, and were not its output.
	// They were moved into StaleDir.
	Stale    int
	StaleDir string
}

func (e *IncompleteError) Error() string {
	var parts []string
	if missing := e.Unended + e.NotAccepted; missing > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d outputs are missing: %d not ended, %d not accepted", missing, e.Jobs, e.Unended, e.NotAccepted))
	}
	if e.Alarmed > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d outputs have an alarm, and are wrong", e.Alarmed, e.Jobs))
	}
	if e.Recalled > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d outputs are recalled, and may yet prove wrong", e.Recalled, e.Jobs))
	}
	if e.Blocked > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d outputs wait for a recall that cannot be made at present, and may be wrong", e.Blocked, e.Jobs))
	}
	if e.Lost > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d outputs are lost from storage", e.Lost, e.Jobs))
	}
	return strings.Join(parts, "; ")
}

// Download is [Client.Results] that also saves each accepted output as dir/NAME,
// checked against its digest, before it yields the job. It creates dir if need be.
// An executable's output is a folder of the files that it wrote. By then the output is synced to the disk.
//
// An output that has an alarm counts as none. If a job has no output, the last thing that Download yields is an
// [*IncompleteError]. A file that has a job's name and is not its output, perhaps from last
// night, would pass for that, so it is moved into a hidden folder in dir. Nothing is deleted.
//
// If a download is killed, the next one into that folder goes on with what it had fetched.
func (c *Client) Download(ctx context.Context, batch, dir string) iter.Seq2[*pb.JobResult, error] {
	return c.DownloadAfter(ctx, batch, dir, func(context.Context) error { return nil })
}

// HasOutput reports whether a job has an output to save. That may still be recalled.
func HasOutput(r *pb.JobResult) bool { return accepted(r) && !r.Lost && !r.Alarm }

func (c *Client) download(ctx context.Context, batch string, to *Folder, from *hoard) iter.Seq2[*pb.JobResult, error] {
	return each(func(yield func([]*pb.JobResult, error) bool) {
		var missing IncompleteError
		saved := map[string]recall{}
		for jobs, err := range c.resultPages(ctx, &pb.ListResultsRequest{Batch: batch, Outputs: true, Unended: true}) {
			var ended []*pb.JobResult
			if err == nil {
				err = checkNames(jobs)
			}
			if err == nil {
				err = c.maySave(ctx)
			}
			if err == nil {
				err = c.auditMisfit(ctx, batch, to.save(ctx, jobs, from))
			}
			if err == nil {
				ended, err = missing.note(jobs, to)
			}
			for _, job := range ended {
				if HasOutput(job) {
					saved[job.Name] = recallOf(job)
				}
			}
			if !yield(ended, err) || err != nil {
				return
			}
		}
		doubted, err := c.doubtedSince(ctx, batch, saved)
		if err == nil {
			for _, job := range doubted { // it is counted anew
				missing.Jobs--
				switch saved[job.Name] {
				case openRecall:
					missing.Recalled--
				case blockedRecall:
					missing.Blocked--
				}
			}
			_, err = missing.note(doubted, to)
		}
		if err != nil {
			yield(nil, err)
		} else if !missing.isEmpty() {
			missing.Stale, missing.StaleDir = to.Stale, to.StaleDir
			yield(nil, &missing)
		}
	})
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

// A recall is what was known against an output when it was handed over.
type recall int

const (
	noRecall recall = iota + 1
	openRecall
	blockedRecall
)

func recallOf(job *pb.JobResult) recall {
	switch {
	case job.RecallBlocked:
		return blockedRecall
	case job.Recalled:
		return openRecall
	}
	return noRecall
}

// doubtedSince returns those of some jobs that now have an alarm, or a new recall. To fetch their outputs can have taken an hour.
func (c *Client) doubtedSince(ctx context.Context, batch string, handed map[string]recall) (doubted []*pb.JobResult, err error) {
	for job, err := range c.Results(ctx, batch) {
		if err != nil {
			return nil, err
		} else if before, ok := handed[job.Name]; ok && job.Alarm || before == noRecall && recallOf(job) != noRecall {
			doubted = append(doubted, job)
		}
	}
	return doubted, nil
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

func (e *IncompleteError) count(job *pb.JobResult) {
	e.Jobs++
	switch {
	case job.Result == nil:
		e.Unended++
	case !accepted(job):
		if e.NotAccepted++; content.Failed(job.Result) && !job.Alarm {
			e.Failed, e.FirstFailed = e.Failed+1, cmp.Or(e.FirstFailed, job.Name)
		}
	case job.Alarm:
		e.Alarmed++
	case job.Lost:
		e.Lost++
	case job.RecallBlocked:
		e.Blocked++
	case job.Recalled:
		e.Recalled++
	}
}

func (e *IncompleteError) isEmpty() bool {
	return e.Unended+e.NotAccepted+e.Alarmed+e.Recalled+e.Blocked+e.Lost == 0
}

// note counts the jobs that have no output, and clears their names in the folder. It
// returns the jobs that have ended.
func (e *IncompleteError) note(jobs []*pb.JobResult, in *Folder) (ended []*pb.JobResult, err error) {
	for _, job := range jobs {
		if e.count(job); job.Result != nil {
			ended = append(ended, job)
		}
		// The lab's copy of a lost output may be the last.
		if HasOutput(job) || in.skips(job) || accepted(job) && !job.Alarm && holds(filepath.Join(in.Path, job.Name), job.Result) {
			continue
		}
		if err := in.MoveAside(job.Name); err != nil {
			return nil, err
		}
	}
	return ended, nil
}

// save puts the outputs of some jobs on the disk. The cluster's copies may be dropped as soon as it has returned.
func (f *Folder) save(ctx context.Context, jobs []*pb.JobResult, from *hoard) error {
	defer from.meter.pause()
	for _, r := range jobs {
		if HasOutput(r) && !f.skips(r) {
			from.meter.add(0, blobBytes(r.Result))
		}
	}
	var mu sync.Mutex
	var saved []string
	err := saveAll(ctx, jobs, f.Path, func(ctx context.Context, r *pb.JobResult) error {
		if f.skips(r) {
			return nil
		}
		if path := filepath.Join(f.Path, r.Name); !holds(path, r.Result) {
			// Another download into this folder may get there first.
			if err := from.deliver(ctx, r.Result, path, func() error { return f.makeRoomFor(r) }); err != nil && !holds(path, r.Result) {
				return err
			}
		} else {
			from.meter.add(blobBytes(r.Result), 0)
		}
		mu.Lock()
		defer mu.Unlock()
		saved = append(saved, r.Name) // also if it was there, since whoever wrote it may have been killed
		return nil
	})
	if err != nil {
		return err
	}
	return durable.SyncTrees(f.Path, saved...)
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
				if !HasOutput(r) {
					continue
				}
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
