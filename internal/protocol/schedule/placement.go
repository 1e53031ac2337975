package schedule

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A long run goes where it is likeliest to end in time. An heir makes up for a lost machine in minutes. Any other loss takes a check,
// an opening and a finish, one after the other. So in a fleet that mostly has heirs, the other parties leave the critical runs to it.
// They keep their weight in every draw's total, so the colluders' odds are bounded as ever.

func (s *Scheduler) mostHaveHeirs(q *queue, r *ranking) bool {
	// A ranking lacks the workers that have yet to stage and to be admitted.
	staging := s.isYoung(q) && (s.now-q.openedAt < lead || q.batch.Shared != nil && len(s.receivers) > 0)
	return float64(r.withHeirs) > surerShare*float64(r.total) || staging && float64(s.withHeirs) > surerShare*float64(s.weight)
}

// costlyToLose reports whether a job is critical, or larger than most of its batch. For each hour of work, the trusted
// hours that losses cost grow with the length of the runs.
func (s *Scheduler) costlyToLose(q *queue, job *ledgerpb.Job, runs float64) bool {
	return s.critical(job, runs) || q.outlook.uneven && cores(job)*float64(s.usualRun(job)) > aboutAsFast*float64(q.outlook.work)/float64(2*q.batch.Jobs)
}

// leavesToSurer reports whether a party should leave a job's first run to others, for as long as those are taking runs.
func (s *Scheduler) leavesToSurer(q *queue, r *ranking, party string, job *ledgerpb.Job) bool {
	p := s.party(party)
	return (p.doubtful && s.usualRun(job) >= costlyRun || !p.hasHeirs && s.mostHaveHeirs(q, r)) && s.costlyToLose(q, job, runsAfterMishap+0.5) && !s.standsStill(q, job)
}

// standsStill reports whether nobody has taken a run of a batch for a noticeable part of a job's time.
func (s *Scheduler) standsStill(q *queue, job *ledgerpb.Job) bool {
	return s.now-q.grantedAt > s.usualRun(job)/gracesPerRun
}

// sureDraws are the commands in which doubtful parties rank last. Each is begun when it is first needed.
type sureDraws struct {
	lists [4]draws // by whether they are only for parties with heirs, and only for those that may go first
	jobs  int
}

// requestSureDraw is [Scheduler.requestDraw] among the parties that are likeliest to make a long run.
func (s *Scheduler) requestSureDraw(sure *sureDraws, q *queue, r *ranking, job *ledgerpb.Job, checked *ledgerpb.Attempt) bool {
	if q.outlook.end == 0 || job.Result != nil || s.usualRun(job) < costlyRun && !s.mostHaveHeirs(q, r) {
		return false
	}
	onlyHeirs, first, i := s.mostHaveHeirs(q, r) && s.costlyToLose(q, job, runsAfterMishap-0.5), checked == nil, 0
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
			switch p := s.party(c.Name); {
			case c.busy || onlyHeirs && !p.hasHeirs || first && (p.doubtful || !s.mayGoFirst(q, r, c.Name)):
			case p.doubtful:
				doubtful = append(doubtful, c.Name)
			default:
				names, list.lastSure = append(names, c.Name), c
			}
		}
		list.HoldDraws = &ledgerpb.HoldDraws{Ranking: append(names, doubtful...)}
		list.ranks = s.ledger.Ranks(list.Ranking)
	}
	before := len(list.Jobs)
	held := s.requestDraw(*list, q, r, job, checked)
	sure.jobs += len(list.Jobs) - before
	return held
}

// poorPlace reports whether a long wide job had better wait for another of so many workers. On this one it would have too
// few slots, or would keep some idle until the others came free. The longer it has waited, the more of that it puts up with.
func (s *Scheduler) poorPlace(w *worker, job *ledgerpb.Job, waited time.Duration, workers int) bool {
	if resources.Cores(job.Spec) == 1 || workers < workersToChooseFrom || w.Trusted || s.usualRun(job) < longRun {
		return false
	}
	run := s.usualRun(job)
	delay := max(scale(s.timing(job).run(job), w.turns(job))-run, 0)
	if s.party(w.Party()).mostSlots > w.slots { // most of its wait may have been in a queue, where no larger machine saw it
		delay *= delayPerWait
	}
	if lacking := w.queued + w.width(job) - w.slots; lacking > 0 {
		var ends []time.Duration // of each slot that is taken
		for _, a := range w.queue {
			ends = append(ends, slices.Repeat([]time.Duration{s.timeLeft(w, a)}, w.width(a.Job))...)
		}
		ends = append(ends, slices.Repeat([]time.Duration{run}, max(w.queued-len(ends), 0))...) // by this plan
		slices.Sort(ends)
		delay += ends[lacking-1]
	}
	return delay > run/gracesPerRun+delayPerWait*waited
}
