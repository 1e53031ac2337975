package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// SampleJobs is the size of the random sample that a large batch begins with.
	SampleJobs = 20
	// MinJobsToSample is the size of the smallest batch that has a sample.
	MinJobsToSample = 5 * SampleJobs
)

// Starting reports whether a batch may start more jobs. While it is paused, the
// jobs that have started go on to their end.
func Starting(b *ledgerpb.Batch) bool { return Running(b) && b.Paused == "" }

// sampleFailed begins the reason of a batch that has paused itself, in every release.
var sampleFailed = fmt.Sprint(SampleJobs, " jobs drawn at random have all failed")

// PausedByHand reports whether a batch is paused because somebody asked for that.
func PausedByHand(b *ledgerpb.Batch) bool {
	return b.Paused != "" && !strings.HasPrefix(b.Paused, sampleFailed)
}

// hasSample reports whether a batch is paused if its first jobs all fail.
//
// A retry is never paused. Its jobs have mostly failed before, so its sample would fail
// again, and hold up the few jobs that the lab hopes to get.
func hasSample(b *ledgerpb.Batch) bool { return b.Jobs >= MinJobsToSample && b.RetryOf == 0 }

// SampleFailures counts the jobs of a batch's sample that have failed, or that a worker
// says have failed. It returns zero if the sample is decided, or if any run of it has succeeded.
func (l *Ledger) SampleFailures(b *ledgerpb.Batch) int {
	if !hasSample(b) || b.FailedInSample == SampleJobs {
		return 0
	}
	var ended, reported uint32
	for index := range min(b.Started, SampleJobs) {
		job := l.Job(JobID{Batch: b.Id, Index: index})
		switch {
		case job == nil || job.Result != nil:
			ended++
		case slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return game.Committed(a) && a.Failure == "" }):
			return 0
		case slices.ContainsFunc(job.Attempts, func(a *ledgerpb.Attempt) bool { return a.Failure != "" }):
			reported++
		}
	}
	if ended > b.FailedInSample {
		return 0
	}
	return int(ended + reported)
}

// pause pauses a batch that has jobs left to start. With no reason, it resumes it.
func (t *tx) pause(b *Batch, reason string) {
	if b == nil || !Running(b.Batch) || (reason == "") == (b.Paused == "") {
		return
	}
	left := b.Started < b.Jobs
	for _, job := range b.OpenJobs() {
		if game.Untouched(job) {
			left = true
			t.reconsider(job)
		}
	}
	if left || reason == "" {
		b.Paused = reason
		t.dirtyBatches.add(b)
	}
}

// setPriority changes a batch's priority, if one is given. Only the scheduler reads it, so
// the draws that have been held stay as they are, with their deadlines.
func (t *tx) setPriority(b *Batch, priority *int32) {
	if b != nil && priority != nil {
		b.Options = proto.CloneOf(cmp.Or(b.Options, new(pb.BatchOptions)))
		b.Options.Priority = *priority
		t.dirtyBatches.add(b)
	}
}

// countFailure pauses a batch once every job of its sample has failed, so that the fleet
// does not spend a night on a program that cannot run. That happens at most once.
//
// It waits for the whole sample, because a job that fails ends long before one that
// succeeds. A batch in which half of the jobs fail is paused once in a million times.
// Hostile workers would have to get a false failure agreed for all of those very jobs.
func (t *tx) countFailure(b *Batch, job *ledgerpb.Job) {
	b.Failed++
	if !hasSample(b.Batch) || job.Index >= SampleJobs {
		return
	}
	if b.FailedInSample++; b.FailedInSample == SampleJobs {
		t.pause(b, fmt.Sprintf("%s, such as %s, where %s", sampleFailed, job.Name, job.Result.Reason))
	}
}
