package client

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"
	"path/filepath"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/usable"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/saved"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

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
		// Small outputs come with the list, unless most are here already. A node refuses to list those that have been dropped.
		request := &pb.ListResultsRequest{Batch: batch, Outputs: !from.hasFetched || b.DroppedMs != 0, Unended: true}
		for jobs, err := range c.resultPagesOf(ctx, b.Jobs, request) {
			var ended []*pb.JobResult
			if err == nil {
				err = checkNames(jobs)
			}
			if err == nil {
				err = c.maySave(ctx)
			}
			if err == nil {
				err = c.auditMisfit(ctx, batch, to.save(ctx, b, jobs, from))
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
		doubted, err := c.doubtedSinceListed(ctx, b, handed)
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

// date puts the files of an executable's output after the submission of its batch, and so after its inputs.
func (c *Client) date(ctx context.Context, b *pb.Batch, r *pb.Result, dir string) {
	if r.Files == nil {
		return
	}
	submitted := time.UnixMilli(b.SubmittedMs)
	if names := spool.DateAllAfter(dir, submitted); !c.MayShareSeconds {
		spool.AwaitSeconds(ctx, dir, names, submitted)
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
		if HasOutput(job) || in.skips(job) || (usable.Of(job) == usable.Lost || in.keepsUnrepeated(job)) && holds(filepath.Join(in.Path, job.Name), job.Result) {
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
