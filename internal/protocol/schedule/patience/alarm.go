package patience

import (
	"container/heap"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/view"
)

// Nearly every run is on time, and is only waited for. So a worker whose runs are all like that is calm: nothing visits them
// until it is heard from, its jobs change, or its alarm rings. That is set no later than the first moment at which one of
// the rules in this package could act. Any other worker is uneasy, and is checked in every sweep. See journal/alarms.md.
//
// A new rule that acts on a run must therefore also be known to [Supervisor.calmUntil].

// alarms is a heap, with the worker whose alarm rings first at the top.
type alarms []alarm

type alarm struct {
	at time.Duration
	w  *estimate.Worker
}

func (h alarms) Len() int { return len(h) }

func (h alarms) Less(i, j int) bool { return h[i].at < h[j].at }

func (h alarms) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].w.Alarm, h[j].w.Alarm = i, j
}

func (h *alarms) Push(a any) {
	a.(alarm).w.Alarm, *h = len(*h), append(*h, a.(alarm))
}

func (h *alarms) Pop() any {
	last := len(*h) - 1
	(*h)[last].w.Alarm, *h = -1, (*h)[:last]
	return nil
}

// SetAlarm follows a refresh. Progress only puts an alarm off, and the heap learns of that when the earlier time has come.
func (s *Supervisor) SetAlarm(w *estimate.Worker) {
	until := s.calmUntil(w)
	if !w.Uneasy {
		w.UneasySince = s.Now
	}
	if w.Uneasy, w.WakeAt = until <= s.Now, min(until, s.wantsMoreAt(w)); w.Uneasy || w.WakeAt == estimate.Never {
		w.WakeAt = estimate.Never
	} else if w.Alarm < 0 {
		heap.Push(&s.alarms, alarm{w.WakeAt, w})
	} else if w.WakeAt < s.alarms[w.Alarm].at {
		s.alarms[w.Alarm].at = w.WakeAt
		heap.Fix(&s.alarms, w.Alarm)
	}
}

// NextAlarm returns a worker whose alarm has rung, or nil.
func (s *Supervisor) NextAlarm() *estimate.Worker {
	for len(s.alarms) > 0 && s.alarms[0].at <= s.Now {
		w := s.alarms[0].w
		if w.WakeAt > s.Now && w.WakeAt != estimate.Never {
			s.alarms[0].at = w.WakeAt
			heap.Fix(&s.alarms, 0)
		} else if heap.Pop(&s.alarms); w.WakeAt != estimate.Never {
			return w
		}
	}
	return nil
}

// calmUntil returns a time before which [Supervisor.Check] would do nothing for a worker, unless there is news of it.
func (s *Supervisor) calmUntil(w *estimate.Worker) time.Duration {
	until, uneasy := estimate.Never, w.Evasive || !w.Present && len(w.Attempts) > 0
	for _, a := range w.Attempts {
		job := a.Job
		uneasy = uneasy || a.HeldUp || job.OwesChecks || s.Troubled.Has(job)
		if !a.Granted() {
			if uneasy = uneasy || a.Awaited() || a.Spent; job.Places[estimate.ForRun].Lane != nil && !s.Stranded(job) {
				until = min(until, s.Now+estimate.AbsentAfter-job.Waited(estimate.ForRun, s.Now)+1) // its charge changes then
			}
			continue
		}
		s.noteCongestion(a)
		s.noteQuestion(a)
		run := estimate.Scale(a.Timing.Expected(job), estimate.LeastOfEstimate)
		until = min(until, a.Began+earned(a)+max(estimate.Milliseconds(a.AllowedMs), estimate.Scale(run, estimate.DeadlineFactor+estimate.DeadlineMargin)))
		uneasy = uneasy || a.WasLate || a.Stopping || a.Finishes != 0 || a.Absent || isNeedless(a)
		if silence := s.Timeouts.Progress + run/progressPerRun; a.Started {
			until, uneasy = min(until, a.Since+silence), uneasy || s.isFarBehind(a, estimate.Scale(a.Ran, 1/estimate.LeastOfEstimate))
		} else {
			until = min(until, max(a.Since, w.AdvancedAt)+min(silence, longestStall))
			uneasy = uneasy || w.HasWide || a.IsStuck() || a.AwaitsOvertaker() || w.Urgent > 0 && (!a.Urgent || s.outranked(a)) || s.Receiving(w)
		}
	}
	if uneasy {
		return s.Now
	}
	return until
}

// wantsMoreAt returns when a worker's queue may have become short enough for another run.
func (s *Supervisor) wantsMoreAt(w *estimate.Worker) time.Duration {
	slots := time.Duration(w.Slots)
	spare := w.Cover - slots*s.Ahead
	if forYoung := w.Front - slots*estimate.Lead; forYoung >= 0 && s.Young {
		spare = min(spare, forYoung)
	}
	at := estimate.Never
	for _, a := range w.Queue {
		if spare >= 0 && a.Started && !a.Timing.EndsUnforeseen(a.Job) {
			at = min(at, s.Now+max(max(a.Left-estimate.Lead, 0)+spare/slots, estimate.BriefRun/2))
		}
	}
	return at
}

// Check applies every rule of waiting to an uneasy worker, once in a plan.
func (s *Supervisor) Check(w *estimate.Worker) {
	if w.CheckedIn == s.Plans {
		return
	}
	elapsed := s.Now - w.UneasySince
	w.CheckedIn, w.UneasySince = s.Plans, s.Now
	s.allowForDownloads(w)
	s.checkRuns(w, elapsed)
	s.hasten(w)
	s.unstick(w)
	s.makeRoom(w)
	s.checkAnswers(w)
}

// noteQuestion has the rules asked about what a run has signed, if that could matter. A drift nearly always shows in the
// first section, so the dispute of a critical job can be foreseen. A run that one plan has no time to compare is noted again later.
func (s *Supervisor) noteQuestion(a *estimate.Attempt) {
	if s.toWeigh(a) || len(s.questions) < maxComparisons && s.toCompare(a) {
		s.questions = append(s.questions, a)
	}
}

func (s *Supervisor) toWeigh(a *estimate.Attempt) bool {
	return a.Job.OwesChecks && a.Prefix != nil && a.WeighedTo <= a.SignedTo
}

func (s *Supervisor) toCompare(a *estimate.Attempt) bool {
	return a.SignedTo > a.ComparedTo && a.IsOnCourse() && a.Job.Attempts[0].Committed && s.Critical(a.Job, estimate.RunsAfterMishap+1)
}

// AskQuestions puts all of those at once.
func (s *Supervisor) AskQuestions() {
	if len(s.questions) == 0 {
		return
	}
	s.Ledger.Ask(func(rules *view.Rules) {
		for _, a := range s.questions {
			job := a.Job
			if a.Held && s.toWeigh(a) {
				a.WeighedTo, a.CheckedEnough = a.SignedTo+1, rules.CheckedEnough(&job.Job, a.Id, a.Prefix.Outline)
			}
			if a.Held && s.toCompare(a) {
				if a.ComparedTo, a.Contradicts = a.SignedTo, rules.Contradicts(&job.Job, job.Attempts[0].Id, a.Prefix.Outline); a.Contradicts {
					s.Refile(job)
				}
			}
		}
	})
	s.questions = nil
}
