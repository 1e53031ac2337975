package client

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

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
	// Unrepeated outputs were saved only in place of an earlier copy: they are from before an upgrade, and a trusted replay has given another since.
	Unrepeated int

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
	if e.Unrepeated > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d outputs are withheld, or saved only in place of an earlier copy: they are from before an upgrade, and a replay has given another", e.Unrepeated, e.Jobs))
	}
	if e.Lost > 0 {
		parts = append(parts, fmt.Sprintf("%d of %d outputs are lost from storage", e.Lost, e.Jobs))
	}
	return strings.Join(parts, "; ")
}

func (e *IncompleteError) count(job *pb.JobResult, answer usable.Answer) {
	if e.add(answer, 1); answer == usable.NotAccepted && content.Failed(job.Result) {
		e.Failed, e.FirstFailed = e.Failed+1, cmp.Or(e.FirstFailed, job.Name)
	}
}

func (e *IncompleteError) add(answer usable.Answer, jobs int) {
	switch e.Jobs += jobs; answer {
	case usable.Unended:
		e.Unended += jobs
	case usable.NotAccepted:
		e.NotAccepted += jobs
	case usable.Alarmed:
		e.Alarmed += jobs
	case usable.Lost:
		e.Lost += jobs
	case usable.Unrepeated:
		e.Unrepeated += jobs
	case usable.Blocked:
		e.Blocked += jobs
	case usable.Recalled:
		e.Recalled += jobs
	}
}

// orNil returns nil if it has counted only outputs that can be used.
func (e *IncompleteError) orNil() error {
	if e.Error() == "" {
		return nil
	}
	return e
}

// allJobs is [Client.Results] with the jobs that have not ended.
func (c *Client) allJobs(ctx context.Context, batch string) iter.Seq2[*pb.JobResult, error] {
	return each(c.resultPages(ctx, &pb.ListResultsRequest{Batch: batch, Unended: true}))
}

// doubtedSince returns those of some jobs of which the lab's copy now gets a worse answer. To fetch it can have taken an hour.
// So this is the last act of every call that hands anything over.
func (c *Client) doubtedSince(ctx context.Context, batch string, handed map[string]usable.Answer) (doubted []*pb.JobResult, err error) {
	found := 0
	for job, err := range c.allJobs(ctx, batch) {
		if err != nil {
			return nil, err
		} else if before, ok := handed[job.Name]; !ok {
			continue
		} else if found++; usable.OfCopy(job) > before {
			doubted = append(doubted, job)
		}
	}
	if found < len(handed) {
		return nil, &failure{ErrNotFound, fmt.Sprintf("the batch %q lacks %d of the jobs that were asked for", batch, len(handed)-found)}
	}
	return doubted, nil
}

// doubtedSinceListed is doubtedSince for jobs that a list of this batch has named. While the batch is whole, that takes no second list.
func (c *Client) doubtedSinceListed(ctx context.Context, b *pb.Batch, handed map[string]usable.Answer) ([]*pb.JobResult, error) {
	now, err := c.Batch(ctx, b.Name)
	if err == nil {
		err = CheckSame(b, now)
	}
	if err != nil || Whole(now) {
		return nil, err
	}
	return c.doubtedSince(ctx, b.Name, handed)
}

// checkSince is doubtedSince for a caller that needs only the error.
func (c *Client) checkSince(ctx context.Context, batch string, handed map[string]usable.Answer) error {
	doubted, err := c.doubtedSince(ctx, batch, handed)
	missing := &IncompleteError{Jobs: len(handed) - len(doubted)}
	for _, job := range doubted {
		missing.add(usable.OfCopy(job), 1)
	}
	return cmp.Or(err, missing.orNil())
}

// CheckUsable returns an [*IncompleteError] if any of some jobs has an alarm or a recall: its own, that of a leg, or one that it has inherited.
func (c *Client) CheckUsable(ctx context.Context, batch string, jobs ...string) error {
	handed := map[string]usable.Answer{}
	for _, job := range jobs {
		handed[job] = usable.Yes
	}
	return c.checkSince(ctx, batch, handed)
}
