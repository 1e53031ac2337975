package game

import (
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file has what a job makes of blobs that are lost, found or dropped.

// OutputChanged is for an accepted job whose output has just been lost or found.
func (t Turn) OutputChanged(lost bool) {
	if lost && (UnderReview(t.Job) || t.recallable()) {
		t.raise(ForOutput)
	} else if UnderReview(t.Job) {
		t.Reopen()
	}
}

// InputsChanged is for each open job, once some blobs have been lost or found. It says whether the job's spec names one of them.
// A job that lacks an input has no running attempts, which would hold their slots while they waited for the download.
func (t Turn) InputsChanged(its bool) {
	if job := t.Job; job.Restarted != nil && !job.StartFreed && t.Host.Lost(StartOf(job).Sha256) {
		t.awaitNewStart()
	} else if its {
		if t.do(Reconsider{}); t.Host.Parked(job.Spec) {
			t.callOff()
		}
	}
}

// Needs returns the blobs that it takes to run a job from its first step.
func Needs(job *Job) []*pb.Content { return content.Blobs(trace.WholeRun(job.Spec)) }

const (
	pruned   = ledgerpb.Inputs_INPUTS_PRUNED
	borrowed = ledgerpb.Inputs_INPUTS_BORROWED
)

// Pruned reports whether a drop has released a job's inputs. It may have borrowed them since.
func Pruned(job *Job) bool { return job.Inputs >= pruned }

// NamesInputs reports whether its record keeps them from being deleted.
func NamesInputs(job *Job) bool { return job.Inputs != pruned }

// Prune notes that a drop has released a job's inputs, and its start if it is a leg.
func Prune(job *Job) {
	job.Inputs, job.StartFreed = max(job.Inputs, pruned), job.StartFreed || content.IsBlob(StartOf(job))
}

// PruneOutlines notes that a drop has deleted its outlines too.
func PruneOutlines(job *Job) { job.OutlinesGone = true }

// borrowInputs is for a pruned job that takes runs again. The batch that keeps its inputs may be dropped before they end.
func (t Turn) borrowInputs() {
	if job := t.Job; job.Inputs == pruned && t.Clerk.Checkable(job) {
		job.Inputs = borrowed
		obstruct(job, InputsGone, false)
		for _, c := range Needs(job) {
			t.do(UseBlob{Content: c})
		}
	}
}

// returnInputs is for a job that has been archived.
func (t Turn) returnInputs() {
	if job := t.Job; job.Inputs == borrowed && !UnderReview(job) {
		job.Inputs = pruned
		for _, c := range Needs(job) {
			t.do(ReleaseBlob{Content: c})
		}
	}
}
