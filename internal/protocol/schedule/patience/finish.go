package patience

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A trusted worker can finish a lost run or replay it. Either is safe, so this file only chooses the cheaper.

// turnToTrusted reports whether a job that is owed a root should now wait for a trusted slot. Before a finish, it first
// has the run closed and its state opened. So no slot is taken until the state has arrived. A late run whose worker is
// there is not closed: it goes on beside the replay.
func (s *Supervisor) turnToTrusted(job *estimate.Job) bool {
	if !s.outOfPatience(job) {
		return false
	}
	lost := job.Attempt(job.Finishable)
	if lost == nil {
		return true
	} else if s.endsWithin(lost, s.Timeouts.Delay()+s.UsualRun(job)/GracesPerRun) {
		return false
	}
	if w := lost.Worker; lost.Granted() && !w.Present && s.worthFinishing(job, lost.SignedTo) {
		// One that has only given way to a replay is not closed any sooner for that.
		if !s.mayBeRestarting(w, lost) && (!lost.Absent || s.Now-w.HeardAt > s.graceForAbsence(job.Queue)) {
			s.close(lost, ledgerpb.Close_REASON_LATE)
		}
		return false
	}
	if job.CanOpen && s.worthFinishing(job, lost.PrefixTo) {
		s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Open{Open: &ledgerpb.Open{Batch: job.Batch, Index: job.Index}}})
		return false
	}
	return true
}

// ToFinish returns the closed attempt that a trusted worker should finish, or nil if it should replay the job.
func (s *Supervisor) ToFinish(job *estimate.Job) *estimate.Attempt {
	if closed := job.Attempt(job.Finishable); closed != nil && closed.Opened && job.Wants.Replay().Class == view.Patient {
		return closed
	}
	return nil
}

// worthFinishing reports whether a prefix that ends at some state spares the trusted workers more than it costs to move a state.
func (s *Supervisor) worthFinishing(job *estimate.Job, signedTo uint64) bool {
	q, share, run := job.LiveQueue(), estimate.SignedShare(job, signedTo), s.LongestRun(job)
	if q == nil || share < leastSignedShare || estimate.Scale(run, share) < estimate.Lead/2+estimate.Scale(job.Handling, leastShareOfHandling) || !s.CanReplay(job) {
		return false
	}
	// A replay can start at once. So the state has to come within the time that it spares, or while the job would wait anyway.
	queued := run * time.Duration(max(s.OwedReplays-1, 0)/max(s.TrustedSlots, 1))
	if opening := s.timeToOpen(job, signedTo); opening > estimate.Scale(run, share)+max(queued, s.Backlog(q), q.Outlook.End-s.Now-run, s.Timeouts.Delay()) {
		return false
	}
	// A run that was only started beside a late one does not check it. After a replay that is no matter, but a finish would be followed by a third run.
	checks := len(job.Draws) == 0 || slices.ContainsFunc(job.Draws, func(d *estimate.Drawn) bool { return d.Checks })
	return checks || q.Batch.BothAtOnce || s.Backlog(q) > run
}

// timeToOpen returns how long the state at the end of a prefix takes to rebuild and to send. A link that has not been measured adds nothing.
func (s *Supervisor) timeToOpen(job *estimate.Job, signedTo uint64) (opening time.Duration) {
	bytes := resources.UsualStateBytes(job.Spec)
	if job.Executable { // the last checkpoint is half of a gap back, and an answer gets half of a core
		opening = min(estimate.Scale(s.UsualRun(job), estimate.SignedShare(job, signedTo)), trace.CheckpointGap(bytes))
	}
	if i := slices.IndexFunc(job.Attempts, func(a *estimate.Attempt) bool { return a.Held && a.Stands }); i >= 0 {
		opener := job.Attempts[i].Worker
		sending, _ := timeToSend(opener, int(opener.Uplink.GetUploads())+1, bytes)
		opening += sending
	}
	return opening
}

// abandoned reports whether to close a run whose worker has gone, without waiting for its timeout. An heir loses
// little by that. Otherwise it is done only at the end of a batch, and only if the run can be finished.
func (s *Supervisor) abandoned(w *estimate.Worker, a *estimate.Attempt) bool {
	if w.Present || w.Trusted {
		return false
	}
	// One that has only lost its connection dials again at once.
	hungUp := w.LeftAt >= w.HeardAt && w.LeftAt > 0 && s.Now-w.LeftAt > max(estimate.Lead+s.Timeouts.Delay(), s.UsualRun(a.Job)/GracesPerRun)+s.Crowding(w)
	if a.Interchangeable && (hungUp || s.Now-w.HeardAt > 2*estimate.AbsentAfter) && s.Now >= w.ExcusedUntil {
		return true
	}
	return s.deserted(w, a) && (a.Interchangeable || s.worthFinishing(a.Job, a.SignedTo))
}

// overrun reports whether a finish has gone on for too long to bear a root out. A state that is made up may never end.
func (s *Supervisor) overrun(a *estimate.Attempt) bool {
	return a.Finishes != 0 && a.Started && (a.Step > estimate.LikelySteps(a.Job) || a.Ran > estimate.AbsentAfter+a.Job.Handling+estimate.Scale(s.LongestRun(a.Job), longestFinishRuns*a.Turns()))
}

// makeRoom frees the traces of w's refuted roots if they keep it from work. Otherwise one job that needs many
// runs could fill every disk, and leave no room for its own next run. A root that has no verdict yet may
// still be named at its step, so its trace goes only once the job is at a stand.
func (s *Supervisor) makeRoom(w *estimate.Worker) {
	if w.Capacity.GetDiskBytes() == 0 {
		return
	}
	for _, a := range w.Attempts {
		if a.Spent && (a.Judged || s.Stranded(a.Job)) && !s.Full() &&
			w.Used.Plus(resources.ToStart(a.Job.Spec, a.Job.Queue.Batch.Shared, w.Capacity)).DiskBytes > w.Capacity.DiskBytes {
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_FreeTrace{FreeTrace: &ledgerpb.FreeTrace{Attempt: a.Id}}})
		}
	}
}
