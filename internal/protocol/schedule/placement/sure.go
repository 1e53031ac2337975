package placement

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A long run goes where it is likeliest to end in time. An heir makes up for a lost machine in minutes. Any other loss takes a check,
// an opening and a finish, one after the other. So in a fleet that mostly has heirs, the other parties leave the critical runs to it.
// They keep their weight in every draw's total, so the colluders' odds are bounded as ever.

func (s *Scheduler) mostHaveHeirs(q *estimate.Queue, r *ranking) bool {
	// A ranking lacks the workers that have yet to stage and to be admitted.
	staging := s.IsYoung(q) && (s.Now-q.OpenedAt < estimate.Lead || q.Batch.Shared != nil && len(s.Receivers) > 0)
	return float64(r.withHeirs) > estimate.SurerShare*float64(r.total) || staging && s.MostHaveHeirs()
}

// costlyToLose reports whether a job is critical, or larger than most of its batch. For each hour of work, the trusted
// hours that losses cost grow with the length of the runs.
func (s *Scheduler) costlyToLose(q *estimate.Queue, job *estimate.Job, runs float64) bool {
	return s.Critical(job, runs) || q.Outlook.Uneven && estimate.Cores(job)*float64(s.UsualRun(job)) > estimate.AboutAsFast*float64(q.Outlook.Work)/float64(2*q.Batch.Jobs)
}

// leavesToSurer reports whether a party should leave a job's first run to others, for as long as those are taking runs.
func (s *Scheduler) leavesToSurer(q *estimate.Queue, r *ranking, party string, job *estimate.Job) bool {
	p := s.Party(party)
	return (p.Doubtful && s.UsualRun(job) >= costlyRun || !p.HasHeirs && s.mostHaveHeirs(q, r)) && s.costlyToLose(q, job, estimate.RunsAfterMishap+0.5) && !s.standsStill(q, job)
}

// standsStill reports whether nobody has taken a run of a batch for a noticeable part of a job's time.
func (s *Scheduler) standsStill(q *estimate.Queue, job *estimate.Job) bool {
	return s.Now-q.GrantedAt > s.UsualRun(job)/patience.GracesPerRun
}

// sureDraws are the commands in which doubtful parties rank last. Each is begun when it is first needed.
type sureDraws struct {
	lists [4]draws // by whether they are only for parties with heirs, and only for those that may go first
	jobs  int
}

// requestSureDraw is [Scheduler.requestDraw] among the parties that are likeliest to make a long run.
func (s *Scheduler) requestSureDraw(sure *sureDraws, q *estimate.Queue, r *ranking, job *estimate.Job, checked *estimate.Attempt) bool {
	if q.Outlook.End == 0 || job.Ended || s.UsualRun(job) < costlyRun && !s.mostHaveHeirs(q, r) {
		return false
	}
	onlyHeirs, first, i := s.mostHaveHeirs(q, r) && s.costlyToLose(q, job, estimate.RunsAfterMishap-0.5), checked == nil, 0
	if onlyHeirs {
		i += 2
	}
	if first {
		i++
	}
	list := &sure.lists[i]
	if list.HoldDraws == nil {
		var names, doubtful []string
		for _, c := range r.parties {
			switch p := c.Party; {
			case c.busy || onlyHeirs && !p.HasHeirs || first && (p.Doubtful || !s.mayGoFirst(q, r, c.Party)):
			case p.Doubtful:
				doubtful = append(doubtful, c.Name)
			default:
				names, list.lastSure = append(names, c.Name), c
			}
		}
		list.HoldDraws = &ledgerpb.HoldDraws{Ranking: append(names, doubtful...)}
		list.ranks = &view.Ranking{Names: list.Ranking}
	}
	before := len(list.Jobs)
	held := s.requestDraw(*list, q, r, job, checked)
	sure.jobs += len(list.Jobs) - before
	return held
}

// poorPlace reports whether a long wide job had better wait for another of so many workers. On this one it would have too
// few slots, or would keep some idle until the others came free. The longer it has waited, the more of that it puts up with.
func (s *Scheduler) poorPlace(w *estimate.Worker, job *estimate.Job, waited time.Duration, workers int) bool {
	if job.Cores == 1 || workers < workersToChooseFrom || w.Trusted || s.UsualRun(job) < estimate.LongRun {
		return false
	}
	run := s.UsualRun(job)
	delay := max(estimate.Scale(s.Timing(job).Run(job), w.Turns(job))-run, 0)
	if w.Party.MostSlots > w.Slots { // most of its wait may have been in a queue, where no larger machine saw it
		delay *= delayPerWait
	}
	if lacking := w.Queued + w.Width(job) - w.Slots; lacking > 0 {
		var ends []time.Duration // of each slot that is taken
		for _, a := range w.Queue {
			ends = append(ends, slices.Repeat([]time.Duration{s.TimeLeft(w, a)}, w.Width(a.Job))...)
		}
		ends = append(ends, slices.Repeat([]time.Duration{run}, max(w.Queued-len(ends), 0))...) // by this plan
		slices.Sort(ends)
		delay += ends[lacking-1]
	}
	return delay > run/patience.GracesPerRun+delayPerWait*waited
}
