package placement

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/reputation"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Plan returns the commands that are due.
func (s *Scheduler) Plan(elapsed time.Duration, wallMs int64) []*ledgerpb.Command {
	s.step = min(elapsed, MaxTick)
	s.Now, s.lived, s.Plans, s.Commands = s.Now+s.step, s.lived+elapsed, s.Plans+1, nil
	s.overdue += estimate.Scale(min(elapsed-s.step, estimate.Lead)-s.overdue, overdueStep)
	s.lineUp(wallMs)
	front := s.Line.Front
	s.AskQuestions()
	for _, job := range s.StaleJobs {
		s.File(job)
	}
	s.Looks, s.StaleJobs = s.Looks+len(s.StaleJobs)+len(front), nil
	s.Young = slices.ContainsFunc(front, func(q *estimate.Queue) bool { return s.IsYoung(q) && q.HasWork() })
	s.Ahead = min(s.WorkAhead(front)+s.slack(), estimate.Lead)

	s.unhurried = s.longestDelay() * time.Duration(min(len(front), 1))
	for _, q := range front {
		s.LookOut(q)
		q.MayOvertake = s.CouldOvertake(q)
		s.unhurried = min(s.unhurried, min(q.Run, s.Now-q.OpenedAt)/estimate.NegligibleDelaysPerRun)
	}
	if s.Line.Many {
		s.unhurried = 0
	}
	s.reviewStale()
	if s.Now-s.SweptAt >= s.sweepInterval() {
		s.sweep(s.Line.Live)
	}
	for w := s.NextAlarm(); w != nil; w = s.NextAlarm() {
		s.CheckPresence(w)
		if s.review(w); w.Uneasy {
			s.Check(w)
		}
	}
	for _, w := range s.reviewed {
		s.list(w)
	}
	s.reviewed = s.reviewed[:0]
	s.checkRecalls()

	s.noteRush(front)
	queues := s.inOrder()
	s.reserveRoom(queues)
	s.wake(queues)
	s.visits = 0
	s.feed(queues)
	s.visits = 0 // or draws could wait for ever behind grants
	s.requestAllDraws()
	s.Tick()
	return s.Commands
}

// slack returns the further work that a slot needs in hand, because this leader's plans come late. See journal/slow-leader.md.
func (s *Scheduler) slack() time.Duration { return min(plansPerCheck*s.overdue, estimate.Lead) }

// Hear takes in what a node has heard from its workers.
func (s *Scheduler) Hear(node uint32, heartbeats []*ledgerpb.Heartbeat) {
	s.NodeHeard[node] = s.Now
	heard, beats := make([]*estimate.Worker, 0, len(heartbeats)), make([]*ledgerpb.Heartbeat, 0, len(heartbeats))
	for _, beat := range heartbeats {
		if beat.Worker > 0 && int(beat.Worker) <= len(s.Workers) {
			heard, beats = append(heard, s.Workers[beat.Worker-1]), append(beats, beat)
		}
	}
	isDue := func(w *estimate.Worker) bool { return !w.Stale && s.Now >= w.RefreshAt }
	for i, w := range s.warmed(heard, isDue) {
		if s.HearWorker(w, node, beats[i]) {
			w.RefreshAt = 0
		}
		if isDue(w) { // while it is still in the processor's cache
			s.review(w)
		}
	}
}

// review is for a worker of which there is news.
func (s *Scheduler) review(w *estimate.Worker) {
	s.Refresh(w)
	s.SetAlarm(w)
	if !w.Listed && (s.Wants(w, true) || !w.WithinBudget()) {
		s.reviewed = append(s.reviewed, w)
	}
}

func (s *Scheduler) reviewStale() {
	for _, w := range s.warmed(s.StaleWorkers, always) {
		if w.Stale {
			s.review(w)
		}
	}
	s.StaleWorkers = s.StaleWorkers[:0]
}

// checkRecalls goes on with a backlog of recalls, and takes up the jobs that were given up.
func (s *Scheduler) checkRecalls() {
	if s.Now-s.recalledAt >= backlogInterval {
		s.recalledAt = s.Now
		s.Ledger.Ask(func(rules *view.Rules) {
			if rules.MayRecallMore() {
				s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_RecallMore{RecallMore: &ledgerpb.RecallMore{}}})
			}
		})
	}
	if s.Now-s.reviewedAt >= givenUpInterval && len(s.Trusted) > 0 {
		s.reviewedAt = s.Now
		s.Ledger.Ask(s.ReviewGivenUp)
	}
}

// sweepInterval is longer for a large fleet, and while all runs are so long that nothing turns on a few seconds.
func (s *Scheduler) sweepInterval() time.Duration {
	least := time.Duration(len(s.Active)+s.held+len(s.Line.Behind)) * sweepTimePerItem
	// A new leader has yet to hear from the fleet, and no owner has a budget until a sweep has followed that.
	settled := min(settledSweeps*least, s.Now/settledSweeps, longestSweepInterval)
	return max(estimate.BriefRun/2, min(least, max(s.SweptAt, patience.RollCall)), settled, estimate.Negligible(s.MeanRun), s.unhurried)
}

// longestDelay bounds the time between sweeps. A node that is down must be noticed well before its workers count as absent.
func (s *Scheduler) longestDelay() time.Duration {
	for _, heardAt := range s.NodeHeard {
		if downAt := heardAt + estimate.NodeDownAfter; s.SweptAt <= downAt && downAt < s.Now {
			return 0
		}
	}
	return longestCalmSweepInterval
}

// sweep sums the workers, for all that depends on the whole fleet, and checks the uneasy ones. It visits no other's runs.
func (s *Scheduler) sweep(queues []*estimate.Queue) {
	elapsed := min(s.Now-s.SweptAt, s.Now)
	s.SweptAt, s.held, s.Active, s.Looks = s.Now, 0, s.Active[:0], s.Looks+len(s.Workers)+len(queues)
	suspicion := false
	for _, w := range s.Workers {
		suspicion = suspicion || w.SuspicionMilli > 0
		wasPresent := w.Present
		if s.CheckPresence(w); !w.Present && len(w.Attempts) == 0 {
			continue
		}
		if w.Uneasy && w.SummedAt < s.Now || w.Present != wasPresent {
			s.review(w)
		}
		s.list(w)
		s.Active, s.held = append(s.Active, w), s.held+len(w.Attempts)
	}
	s.SetBudgets(elapsed)
	s.TimeRuns(queues)
	s.reviewStale()
	s.checkStaging(queues, elapsed)
	s.NoteCrowding(elapsed)
	s.NotePeakCongestion()
	s.CheckDebts()
	s.CheckTroubled()
	for _, w := range s.Active {
		if w.Uneasy {
			s.Check(w)
		}
	}
	for _, q := range queues {
		if s.CheckDraws(q); !q.InFront && q.Outlook.End > 0 { // a night's last runs go on after it has left the front
			s.LookOut(q)
		}
	}
	s.LetOldRecalls(queues, elapsed)
	if !suspicion {
		s.fadedAt = s.Now
	} else if s.Now-s.fadedAt >= reputation.FadeEvery {
		s.fadedAt = s.Now
		s.Ledger.Ask(func(rules *view.Rules) {
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_Fade{Fade: &ledgerpb.Fade{After: rules.Fades()}}})
		})
	}
}

// CommitInterval returns how long the log may wait between commits. A commit costs the
// coordinators about as much for one command as for fifty, so they are as far apart as the
// batches can afford. In the middle of a large batch every worker has seconds of work
// queued, and nobody waits for any one entry.
func (s *Scheduler) CommitInterval() time.Duration {
	if s.Now-s.rushedAt < estimate.Lead/2 {
		return s.rushInterval
	}
	return MaxTick
}

// rush says that someone is waiting for the log, on behalf of runs of this length. The
// shortest interval that is asked for holds until nobody has asked for it for a while.
func (s *Scheduler) rush(run time.Duration) {
	interval := min(max(run/commitsPerRun, estimate.ShortCommitInterval), estimate.LongestRushInterval)
	if interval <= s.CommitInterval() {
		s.rushedAt, s.rushInterval = s.Now, interval
	}
}

// noteRush keeps commits frequent at a batch's start and end, while its runs are
// brief, and while it has a backlog of disputes.
func (s *Scheduler) noteRush(queues []*estimate.Queue) {
	if len(queues) == 0 || s.Line.Many {
		s.rush(estimate.Lead)
	}
	for _, q := range queues {
		if q.Run < estimate.BriefRun || q.Batch.OpenDisputes >= backlogOfDisputes {
			s.rush(0)
		} else if s.IsYoung(q) || q.AllStarted() {
			s.rush(q.Run)
		}
	}
}
