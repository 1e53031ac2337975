package schedule

import (
	"fmt"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// While no slot is idle, the recalls of earlier nights get one part in this many of the fleet's time, so that they end.
// See journal/idle-recalls.md.
const slotsPerOldRecall = 50

// oldRecalls are those that [ledger.Ledger.Yields]. They wait before their draws, so no deadline runs for them. Idleness is
// only a claim, so it decides when a recall is drawn and never who runs it.
type oldRecalls struct {
	gambles pool // the wrong worker's root was the one checked, so these go first
	others  pool
	let     pool // they may have their draws

	credit  time.Duration // of one slot
	awaited bool          // a batch has been built on others, and is not whole before these end
}

// holdsBack files a job that lacks a draw or not, and reports whether that draw must wait.
func (s *Scheduler) holdsBack(job *ledgerpb.Job, undrawn bool) bool {
	o, yields := &s.old, undrawn && s.ledger.Yields(job)
	o.let.set(job, yields && o.let.has(job), s.now)
	held := yields && !o.let.has(job)
	gamble := held && s.ledger.MayBeWonGamble(job)
	o.gambles.set(job, gamble, s.now)
	o.others.set(job, held && !gamble, s.now)
	return held
}

// letOldRecalls lets as many go on to their draws as there is room or credit for.
func (s *Scheduler) letOldRecalls(queues []*queue, elapsed time.Duration) {
	o := &s.old
	var recalls uint32
	for _, q := range queues {
		recalls += q.batch.OpenRecalls
		o.awaited = o.awaited || ledger.Running(q.batch) && q.batch.BuiltOnOthers
	}
	if o.awaited = o.awaited && recalls > 0; len(o.gambles.entries)+len(o.others.entries) == 0 {
		return
	}
	o.credit = min(o.credit, 0) + scale(elapsed, float64(max(s.slots, 1))/slotsPerOldRecall)
	room := s.spareSlots(queues)
	for _, p := range []*pool{&o.gambles, &o.others} {
		for ; len(p.entries) > 0 && (room > 0 || o.credit > 0 || o.awaited); room-- {
			job := p.shuffleTo(s.rand, 0).job
			if room <= 0 && !o.awaited {
				o.credit -= s.timing(job).run(job)
			}
			o.let.set(job, true, s.now)
			s.file(job)
		}
	}
}

// spareSlots counts the idle slots that no batch is about to need. A party has no more of them than its weight, whatever it claims.
func (s *Scheduler) spareSlots(queues []*queue) (spare int) {
	idle := map[string]int{}
	for w := range each(s, s.active) {
		if !w.Trusted && s.working(w) {
			idle[w.Party()] += max(0, w.usableSlots()-w.queued)
		}
	}
	for _, p := range s.ledger.Parties() {
		spare += min(idle[p.Name], int(p.Weight()))
	}
	var unended int
	for _, q := range queues {
		switch b := q.batch; {
		case !ledger.Running(b):
			spare -= q.waiting()
		case s.now-q.grantedAt <= absentAfter+2*q.run: // a batch that stands still keeps no slot
			unended += q.unstarted() + int(b.Started) - int(b.Accepted+b.BothWrong+b.Unresolved)
		}
	}
	if unended > 0 {
		return spare - unended
	}
	// Nothing else wants the fleet. A draw does not always fall where a slot is idle, and brief runs must be queued ahead.
	return spare + int(float64(s.slots)*(0.25+2*float64(lead)/float64(max(s.briefestRun(queues), briefRun/10))))
}

func (s *Scheduler) briefestRun(queues []*queue) time.Duration {
	run := s.meanRun
	for _, q := range queues {
		if q.grantedAt > q.openedAt && s.now-q.grantedAt < lead {
			run = min(run, q.run)
		}
	}
	return run
}

// awaitedIdleSlots says how many of a batch's recalls are held back, or returns "".
func (s *Scheduler) awaitedIdleSlots(q *queue) string {
	held, since := 0, s.now
	for _, p := range []*pool{&s.old.gambles, &s.old.others} {
		for _, e := range p.entries {
			if e.job.Batch == q.batch.Id {
				held, since = held+1, min(since, e.since)
			}
		}
	}
	if held == 0 {
		return ""
	}
	return fmt.Sprintf("its recalls take only idle slots, and %d%% of the others. Those still to start, %d, have waited for up to %v",
		100/slotsPerOldRecall, held, (s.now - since).Round(time.Second))
}
