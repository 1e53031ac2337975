package placement

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/view"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// requestAllDraws goes through the batches that have jobs to draw, those of one kin together.
func (s *Scheduler) requestAllDraws() {
	var due []*kin
	s.Line.Undrawn = slices.DeleteFunc(s.Line.Undrawn, func(q *estimate.Queue) bool {
		if q.InUndrawn = len(q.Undrawn.Entries) > 0 && !q.Closed; !q.InUndrawn {
			return true
		}
		if len(q.Timings) == 0 {
			s.Timing(q.Undrawn.Entries[0].Job)
		}
		if len(q.Timings) > 0 && s.lived >= s.kinOf(q.Timings[0]).drawAt {
			k := s.kinOf(q.Timings[0])
			if k.queues = append(k.queues, q); len(k.queues) == 1 {
				due = append(due, k)
			}
		}
		return false
	})
	slices.SortStableFunc(due, func(a, b *kin) int { return s.compare(a.queues[0], b.queues[0]) })
	for i, k := range due {
		if i == 0 || !s.Full() && s.visits < maxVisits { // a plan that is full of grants must leave some for the next
			s.requestDraws(k)
		}
		k.queues = nil
	}
}

// requestDraws asks the ledger to draw parties for the jobs of one kin that wait for one. Each
// draw makes the ranking a little less true, and the scheduler learns who won only from the
// next entry. So a wave of jobs is drawn a part at a time.
func (s *Scheduler) requestDraws(k *kin) {
	if len(k.queues) > 1 {
		s.Rand.Shuffle(len(k.queues), func(i, j int) { k.queues[i], k.queues[j] = k.queues[j], k.queues[i] })
	}
	q := k.queues[0]
	q.Urgent, k.drawAt = s.IsUrgent(q), s.lived+max(s.rankInterval(), estimate.Negligible(q.Run)/2, s.unhurried/2)
	r := s.rank(q, q.Undrawn.Pick(s.Rand, func(estimate.Waiting) bool { return true }))
	c := &drawing{r: r}
	// The ledger ranks a party last once it has failed this job, even a large party that has lost only one machine.
	// Parties that fail every job are worse than that, so a second draw leaves them out if it can.
	c.again = s.newDraws(r, func(c *contender) bool { return !c.busy && !c.Party.Failing() })
	// A draw that fell on a busy party would only lapse. To put a draw off does not change its odds.
	c.checks = s.newDraws(r, func(c *contender) bool { return !c.busy })
	c.starts = s.newDraws(r, func(c *contender) bool { return !c.busy && s.mayGoFirst(q, r, c.Party) })
	c.short = s.newShortfall(r, c.checks)
	workPerSlot := max(drawsPerSlot*float64(max(q.Run, estimate.Lead)), float64(s.slack()))
	most := int(max(1, float64(s.Slots)*workPerSlot/float64(max(q.Run, 1))))
	if s.spreads(q) { // each check then takes several slots
		most = max(1, most/piecesPerRun)
	}
	if estimate.X("one") > 0 && q.Outlook.End > 0 { most = 1 }
	dealt := s.deal(q, r)
	tries := most + estimate.MaxSearch + len(dealt)
	s.Ledger.Ask(func(rules *view.Rules) {
		s.rules = rules
		for _, q := range k.queues {
			c.short.counted = false
			if estimate.X("one") > 0 && q.Outlook.End > 0 && q == r.job.Queue {
				s.requestDrawFor(c, q, q.Undrawn.Entries[r.job.Places[estimate.ForRun].At]); continue
			}
			for i := 0; i < len(q.Undrawn.Entries) && tries > 0 && c.jobs() < min(most, patience.MaxCommands); i, tries = i+1, tries-1 {
				s.Looks++
				if e := q.Undrawn.ShuffleTo(s.Rand, i); r.holdsFor(e.Job) && !slices.Contains(dealt, e.Job) {
					s.requestDrawFor(c, q, e)
				}
			}
		}
		s.rules = nil
	})
	for _, d := range append(c.sure.lists[:], c.quick, c.again, c.checks, c.starts, c.short.standIns, c.short.replays, c.short.online) {
		for jobs := range slices.Chunk(d.GetJobs(), view.JobsPerEntry) {
			s.Propose(&ledgerpb.Command{Kind: &ledgerpb.Command_HoldDraws{HoldDraws: &ledgerpb.HoldDraws{Ranking: d.Ranking, StandIn: d.StandIn, Jobs: jobs}}})
		}
	}
	if c.jobs() == 0 {
		k.drawAt = s.lived + s.sweepInterval()
	}
}

// A drawing is the commands that are being put together from one ranking.
type drawing struct {
	r                            *ranking
	again, checks, starts, quick draws
	sure                         sureDraws
	short                        *shortfall
}

func (c *drawing) jobs() int {
	return len(c.quick.GetJobs()) + c.sure.jobs + len(c.again.Jobs) + len(c.checks.Jobs) + len(c.starts.Jobs) + c.short.jobsForReferee() + len(c.short.online.Jobs)
}

// requestDrawFor adds a job to the command that suits it, if any does.
func (s *Scheduler) requestDrawFor(c *drawing, q *estimate.Queue, e estimate.Waiting) {
	r, job := c.r, e.Job
	// A party that was wrong about this job goes last, but a new leader has yet to hear from the others.
	if s.Now < patience.RollCall && slices.ContainsFunc(job.Attempts, func(a *estimate.Attempt) bool { return a.Judged }) {
		return
	}
	var candidates []*estimate.Attempt
	for _, id := range job.Checkable {
		candidates = append(candidates, job.Attempt(id))
	}
	if job.Recalled {
		candidates = []*estimate.Attempt{nil}
	}
	switch {
	case len(candidates) > 0 && s.replacesFailing(c.short, q, job, candidates[0]):
	case (len(candidates) == 0 || job.Replayed) && s.requestQuickDraw(c, q, job):
	case slices.ContainsFunc(candidates, func(a *estimate.Attempt) bool {
		// With a trusted replay, any ranking is enough for a draw. One that left out the only
		// honest parties would let the others use up the job's attempts.
		if job.RecentAttempts >= view.MaxAttempts/4 && s.requestDraw(c.short.online, q, r, job, a) {
			return true
		}
		return s.requestSureDraw(&c.sure, q, r, job, a) || len(job.Draws) > 0 && s.requestDraw(c.again, q, r, job, a) || s.requestDraw(c.checks, q, r, job, a)
	}):
	case q.Batch.BothAtOnce && !job.Ended:
		s.requestDraw(c.checks, q, r, job, nil)
	case len(candidates) == 0 && s.requestSureDraw(&c.sure, q, r, job, nil):
	case len(candidates) == 0:
		s.requestDraw(c.starts, q, r, job, nil)
	default:
		s.makeUpFor(c.short, c.starts, q, e, candidates)
	}
}

// draws is a command that is being put together, and its ranking as the ledger will read it.
type draws struct {
	*ledgerpb.HoldDraws
	ranks *view.Ranking
	// If doubtful parties were moved to the end, the party before them. It may be slower than they seem.
	lastSure *contender
}

// newDraws begins a command whose ranking has only the parties that pass a test.
func (s *Scheduler) newDraws(r *ranking, listed func(*contender) bool) draws {
	command := &ledgerpb.HoldDraws{}
	for _, c := range r.parties {
		if listed(c) {
			command.Ranking = append(command.Ranking, c.Name)
		}
	}
	return draws{HoldDraws: command, ranks: &view.Ranking{Names: command.Ranking}}
}

// requestDraw adds a job to a command, and reports false if the ledger would hold no draw
// for it. The deadline allows for the worst-ranked party that can be drawn. If that one owes
// too much already, the job is left for later, since a deadline cannot allow for any wait.
func (s *Scheduler) requestDraw(c draws, q *estimate.Queue, r *ranking, job *estimate.Job, checked *estimate.Attempt) bool {
	name, ok := s.rules.Shortlist(&job.Job, checked.IdOrZero(), c.ranks)
	if !ok && !c.StandIn {
		return false
	}
	last := &contender{}
	if name != "" {
		last = r.byParty[name]
	}
	if c.lastSure != nil && name != "" && last.Doubtful && c.lastSure.finish > last.finish {
		last = c.lastSure
	}
	if last.owing > patience.MaxAllowedWaitRuns*s.MeanRun/2 {
		return true
	}
	if k := estimate.X("defer"); k > 0 && checked != nil && name != "" && q.Outlook.End > 0 && q.MayStart() && s.Now+estimate.Scale(last.endOf(r.relative(job)), k) > q.Outlook.End {
		return true
	}
	c.Jobs = append(c.Jobs, s.drawFor(q, r, job, checked, last))
	return true
}

// drawFor returns the request for a job's next draw, with a deadline that the last party to be drawn could meet.
func (s *Scheduler) drawFor(q *estimate.Queue, r *ranking, job *estimate.Job, checked *estimate.Attempt, last *contender) *ledgerpb.DrawFor {
	t, wait := s.Timing(job), min(last.wait, patience.MaxAllowedWaitRuns*s.MeanRun)
	if q.Outlook.Uneven && last.wait > 0 { // the ranking takes the runs ahead of this one to be no longer
		wait = max(wait, min(wait+s.MeanRun, patience.MaxAllowedWaitRuns*s.MeanRun))
	}
	if s.startsFirst(q) {
		wait += estimate.Scale(q.Run, float64(q.Unstarted())/float64(max(s.Places(q), 1)))
	}
	finish := wait + patience.AllowedRun(t, job, float64(last.run)/float64(max(r.timing.Run(r.job), 1)))
	return &ledgerpb.DrawFor{
		Batch: job.Batch, Index: job.Index, After: uint32(len(job.Draws)), Checks: checked.IdOrZero(), AllowedMs: s.Allowed(q, job, finish).Milliseconds(),
	}
}

// requestQuickDraw is for a run whose draw bounds no odds, because it checks nothing or its job has a trusted replay. If the job is
// short of time, only the first few parties are listed. Those may be stallers that claim to be idle, so they get few such tries.
func (s *Scheduler) requestQuickDraw(c *drawing, q *estimate.Queue, job *estimate.Job) bool {
	if job.Ended || q.Batch.BothAtOnce || len(job.Draws) >= quickDrawsPerJob || !s.Critical(job, estimate.RunsAfterMishap) || s.mostHaveHeirs(q, c.r) {
		return false
	}
	if c.quick.HoldDraws == nil {
		places := max(2, len(c.r.parties)/partiesPerQuickOne)
		c.quick = s.newDraws(c.r, func(p *contender) bool {
			listed := places > 0 && !p.busy && !p.Doubtful && s.mayGoFirst(q, c.r, p.Party)
			if listed {
				places--
			}
			return listed
		})
	}
	return s.requestDraw(c.quick, q, c.r, job, nil)
}
