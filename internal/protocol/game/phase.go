package game

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/trial"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Phase is where a job is in its life. docs/internals/protocol.md draws them.
type Phase uint8

const (
	Queued    Phase = iota + 1 // Its turn has not come.
	Deciding                   // It takes runs, until it has its outcome.
	Settling                   // It has its outcome. Disputes, a check that is owed, or the search for an opponent go on.
	Reviewing                  // Its result is recalled, and it takes runs for the reasons of its [Review].
	Blocked                    // It is recalled, and no run could help. Workers let their traces go, and its batch is not whole.
	Settled                    // Nothing is left to do, and no worker holds a trace of it.
)

var phases = [...]string{Queued: "Queued", Deciding: "Deciding", Settling: "Settling", Reviewing: "Reviewing", Blocked: "Blocked", Settled: "Settled"}

func (p Phase) String() string { return phases[p] }

// PhaseOf returns the phase that a job's record stands for.
func PhaseOf(job *Job) Phase {
	switch {
	case job.Result == nil && job.Rules == nil:
		return Queued
	case job.Result == nil:
		return Deciding
	case job.Recall == recallOpen:
		return Reviewing
	case job.Recall == recallBlocked:
		return Blocked
	case SeeksOpponent(job) || has(job, func(a *Attempt) bool { return !a.Released }):
		return Settling
	}
	return Settled
}

// Recalled reports whether a job is Reviewing.
func Recalled(job *Job) bool { return job.Recall == recallOpen }

// UnderReview reports whether it is Reviewing or Blocked.
func UnderReview(job *Job) bool { return Recalled(job) || job.Recall == recallBlocked }

// Undecided reports whether a job takes runs, because it has no outcome or is Reviewing.
func Undecided(job *Job) bool { return job.Result == nil || Recalled(job) }

// NewJob returns the record of a job that is Queued. Its clock starts no earlier than its batch's, since an earlier
// try of a submission may be completed by a later one.
func NewJob(b *ledgerpb.Batch, staged *ledgerpb.StagedJob, builtOnUnread string) *Job {
	job := &Job{Batch: b.Id, Index: b.Staged, Name: staged.Name, Spec: staged.Spec, RunMs: staged.RunMs, Cells: staged.Cells, Copied: staged.Copied, BuiltOnUnread: builtOnUnread}
	if job.Spec.GetSubmitted() != 0 && job.Spec.Submitted < b.ClockSecond {
		job.Spec = proto.CloneOf(job.Spec)
		job.Spec.Submitted = b.ClockSecond
	}
	if job.LegPlan = staged.LegPlan; job.LegPlan != nil {
		planLeg(job, trace.FirstLeg(job.Spec, legAfter(job.LegPlan, 0, 0)))
	}
	return job
}

// Start has a job begin Deciding, under the rules of a build of twinstep.
func Start(job *Job, build format.Numbers) {
	job.Rules = &ledgerpb.Rules{Commitment: uint32(build.Commitment), Jail: JailFor(job.Spec, build)}
}

// Cancel gives up a job that has no outcome. It ends when it is next settled.
func Cancel(job *Job) { job.Cancelled = true }

// AsRead returns a job as a reader is shown it. One that is still Queued when its batch stops is never written again, and
// has its outcome from the batch's record.
func AsRead(b *ledgerpb.Batch, job *Job) *Job {
	if job.Result == nil && b.Stopped != "" {
		job.Result = unresolved(b.Stopped)
		job.Result.EndedMs = b.EndedMs
	}
	return job
}

// Broken says in which way a job is in a state that no rule should reach, or returns "". An open job is in memory.
func (g Game) Broken(open bool) string {
	job := g.Job
	accepted := job.Result.GetOutcome() == pb.Outcome_OUTCOME_ACCEPTED || Agreed(job)
	switch {
	case accepted && g.voices(job.Attempts, (*Attempt).GetVouchedAs) < 2 && !trial.Relay:
		return "is accepted without the word of two independent parties"
	case accepted && !CommitmentOf(job.Result).in(job):
		return "is accepted with a root that nobody committed"
	case accepted && challenged(job) && !UnderReview(job) && !Overturned(job) && !job.Alarm:
		return "is accepted while another root stands"
	case !accepted && job.Recall != pb.Recall_RECALL_UNSPECIFIED:
		return "is recalled, and was never accepted"
	case !open && Undecided(job):
		return "has closed too early"
	}
	for _, a := range job.Attempts {
		switch {
		case a.Question != nil && !Questioned(a):
			return "puts a question to an attempt that cannot answer"
		case Granted(a) && !open:
			return "has closed with an attempt running"
		case (a.Purpose == Disputing || a.Purpose == Supplying || a.Signed != nil) && DisputeOf(job, a) == nil:
			return "has an attempt in a dispute that is over"
		}
	}
	if slices.ContainsFunc(job.Disputes, func(d *pb.Dispute) bool { return d.State == pb.DisputeState_DISPUTE_STATE_OPEN && !open }) {
		return "has closed with a dispute open"
	}
	return ""
}
