package report

import (
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/usable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file words one job, for both `job` and the dashboard.

// Use says whether a job's output may be used, given the facts that came with the job.
func Use(job *pb.Job, facts *pb.JobResult) usable.Answer {
	whole := &pb.JobResult{Result: job.GetResult(), Alarm: job.GetAlarm()}
	proto.Merge(whole, facts)
	return usable.Of(whole)
}

var useWords = map[usable.Answer]struct{ state, why string }{
	usable.Alarmed:    {"alarm", ""},
	usable.Recalled:   {"recalled", "it, or an output that it was built on, is being checked again"},
	usable.Blocked:    {"blocked", "it, or an output that it was built on, must be checked again, and that cannot be done at present"},
	usable.Lost:       {"lost", "no node has its output, so it is computed again if that is possible"},
	usable.Unrepeated: {"blocked", "a trusted replay has given another output since an upgrade"},
}

// NotYetUsable says why an accepted output that has no alarm may not be used yet, or is empty.
func NotYetUsable(use usable.Answer) string { return useWords[use].why }

// JobState is one word for how a job stands.
func JobState(job *pb.Job, use usable.Answer) string {
	has := func(is func(*pb.Attempt) bool) bool { return slices.ContainsFunc(job.Attempts, is) }
	switch {
	case useWords[use].state != "":
		return useWords[use].state
	case job.Recall == pb.Recall_RECALL_OPEN: // of a failure
		return "recalled"
	case job.Result != nil:
		return strings.ReplaceAll(strings.ToLower(strings.TrimPrefix(job.Result.Outcome.String(), "OUTCOME_")), "_", "-")
	case slices.ContainsFunc(job.Disputes, func(d *pb.Dispute) bool { return d.State == pb.DisputeState_DISPUTE_STATE_OPEN }):
		return "disputed"
	case job.Cancelled:
		return "cancelled"
	case has(func(a *pb.Attempt) bool { return a.Running != nil }):
		return "running"
	case has(func(a *pb.Attempt) bool { return a.Offline != nil }):
		return "offline"
	case has(func(a *pb.Attempt) bool { return a.Root != nil }):
		return "awaiting-check"
	}
	return "queued"
}

// WhyOpen says why a job has no outcome yet. It may be empty.
func WhyOpen(story *pb.GetJobResponse) string {
	switch job := story.Job; {
	case job.GetResult() != nil:
		return ""
	case job.GetCancelled():
		return "it is cancelled, and ends as unresolved when its turn comes"
	case len(job.GetAttempts()) == 0 && len(story.EarlierLegs) == 0:
		return "it is waiting for its first worker"
	case JobState(job, usable.Unended) == "offline":
		return "its worker is offline. The run goes on if that returns in time, and is otherwise given to another"
	case slices.ContainsFunc(job.Attempts, func(a *pb.Attempt) bool { return a.Running.GetSetAside() }):
		return "its run is set aside, for a small or urgent batch or for lack of memory. It will go on where it was"
	case len(job.AwaitedParties) > 0:
		return "it is waiting for a worker of " + strings.Join(job.AwaitedParties, " and of ") + ", which was drawn to run it"
	}
	return story.WaitsFor
}

var recallMeanings = map[pb.Recall]string{
	pb.Recall_RECALL_OPEN:      "it is run again: one that vouched for it was wrong elsewhere, it is audited, or its output is lost",
	pb.Recall_RECALL_BLOCKED:   "it waits for a third party to enrol, or for a lost input, or it gives another output since an upgrade",
	pb.Recall_RECALL_CONFIRMED: "a third party or a trusted replay came to the same result",
	pb.Recall_RECALL_REFUTED:   "the referee has shown that the accepted run went wrong",
}

// RecallMeaning explains the state of a job's own recall. It is empty if there has been none.
func RecallMeaning(job *pb.Job) string { return recallMeanings[job.GetRecall()] }
