package placement

import (
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/resources"
	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/trial"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// wantsCuts reports whether a job's first run should hand over states, since its check may end late.
func (s *Scheduler) wantsCuts(q *estimate.Queue, job *estimate.Job, w *estimate.Worker) bool {
	// The outlook of the first wave is far off, and that wave has the longest jobs.
	late := s.Critical(job, trial.CutIf) || !s.Timing(job).KnowsLength() && int(q.Batch.Jobs) <= 3*s.Weight
	return trial.On && job.Executable && late && estimate.TimeToMove(resources.UsualStateBytes(job.Spec), usualUplinkBytesPerSecond) <= estimate.Scale(s.UsualRun(job), trial.Sending)
}

// requestRanges adds the draw for a job whose first run goes on. It reports whether the job is such a one.
func (s *Scheduler) requestRanges(c *drawing, q *estimate.Queue, job *estimate.Job) bool {
	switch {
	case job.Wants.Runs() > 0:
		return false
	case !s.DrawsEarly(job):
	case trial.Free && len(job.Draws) == 0:
		first := job.Attempts[0]
		idle := s.newDraws(c.r, func(p *contender) bool { return p.wait == 0 && !p.Doubtful && p.Name != first.Party })
		if idle.Ranking = idle.Ranking[:min(2, len(idle.Ranking))]; len(idle.Ranking) > 0 && len(c.twins) == 0 {
			idle.Jobs = append(idle.Jobs, s.drawFor(q, c.r, job, nil, c.r.byParty[idle.Ranking[0]]))
			idle.Jobs[0].Twin, c.twins = true, append(c.twins, idle)
		}
	default:
		s.requestDraw(c.checks, q, c.r, job, job.Attempts[0])
	}
	return true
}

// inRanges divides the draw for a job's first attempt at its cuts.
func (s *Scheduler) inRanges(job *estimate.Job, whole *ledgerpb.DrawFor) (all []*ledgerpb.DrawFor) {
	if len(job.Cuts) == 0 || whole.Checks != job.Attempts[0].Id {
		return []*ledgerpb.DrawFor{whole}
	}
	add := func(toSection uint32) {
		d := proto.CloneOf(whole)
		d.After, d.ToSection, d.Twin = whole.After+uint32(len(all)), toSection, toSection > 0 && !trial.Relay && !job.HasTwin
		all = append(all, d)
	}
	if job.Attempts[0].Granted() {
		add(job.Cuts[len(job.Cuts)-1].Sections)
		return all
	}
	// The rest can be taken side by side, unless one party has to make a whole run anyway.
	q, from := job.Queue, job.DrawnTo
	sideBySide := trial.Abreast && (job.HasTwin || trial.Relay) && s.Critical(job, trial.Critical+trial.Slack) && s.Backlog(q) <= estimate.Scale(q.Run, trial.Backlog)
	for _, cut := range job.Cuts {
		if sideBySide && estimate.SpanShare(job, from, cut.State) > leastSpan && estimate.SpanShare(job, cut.State, 0) > leastSpan {
			add(cut.Sections)
			from = cut.State
		}
	}
	add(0)
	return all
}

const (
leastSpan = 0.12
usualUplinkBytesPerSecond = 2_500_000
)

// weightOf says which of a party's debts goes first.
func (s *Scheduler) weightOf(d estimate.Debt) time.Duration {
	return estimate.Scale(s.UsualRun(d.Job), d.Share())
}
