package patience

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// While no slot is idle, the recalls of earlier nights get one part in this many of the fleet's time, so that they end.
// See journal/idle-recalls.md.
const SlotsPerOldRecall = 50

// oldRecalls are those that yield. They wait before their draws, so no deadline runs for them. Idleness is
// only a claim, so it decides when a recall is drawn and never who runs it.
type oldRecalls struct {
	Gambles estimate.Lane // the wrong worker's root was the one checked, so these go first
	Others  estimate.Lane

	credit  time.Duration // of one slot
	awaited bool          // a batch has been built on others, and is not whole before these end
}

// LetOldRecalls lets as many go on to their draws as there is room or credit for.
func (s *Supervisor) LetOldRecalls(queues []*estimate.Queue, elapsed time.Duration) {
	o := &s.Old
	var recalls uint32
	for _, q := range queues {
		recalls += q.Batch.OpenRecalls
		o.awaited = o.awaited || q.Batch.Running && q.Batch.BuiltOnOthers
	}
	if o.awaited = o.awaited && recalls > 0; len(o.Gambles.Entries)+len(o.Others.Entries) == 0 {
		return
	}
	o.credit = min(o.credit, 0) + estimate.Scale(elapsed, float64(max(s.Slots, 1))/SlotsPerOldRecall)
	room := s.spareSlots(queues)
	for _, p := range []*estimate.Lane{&o.Gambles, &o.Others} {
		for ; len(p.Entries) > 0 && (room > 0 || o.credit > 0 || o.awaited); room-- {
			job := p.ShuffleTo(s.Rand, 0).Job
			if room <= 0 && !o.awaited {
				o.credit -= s.Timing(job).Run(job)
			}
			job.Let = true
			s.File(job)
		}
	}
}

// spareSlots counts the idle slots that no batch is about to need. A party has no more of them than its weight, whatever it claims.
func (s *Supervisor) spareSlots(queues []*estimate.Queue) (spare int) {
	idle := map[string]int{}
	for _, w := range s.Active {
		if !w.Trusted && s.Working(w) {
			idle[w.PartyName] += max(0, w.UsableSlots()-w.Queued)
		}
	}
	for _, p := range s.Roll {
		spare += min(idle[p.Name], int(p.Weight))
	}
	var unended int
	for _, q := range queues {
		switch b := q.Batch; {
		case !b.Running:
			spare -= q.Waiting()
		case s.Now-q.GrantedAt <= estimate.AbsentAfter+2*q.Run: // a batch that stands still keeps no slot
			unended += q.Unstarted() + int(b.Started) - int(b.Ended)
		}
	}
	if unended > 0 {
		return spare - unended
	}
	// Nothing else wants the fleet. A draw does not always fall where a slot is idle, and brief runs must be queued ahead.
	return spare + int(float64(s.Slots)*(0.25+2*float64(estimate.Lead)/float64(max(s.briefestRun(queues), estimate.BriefRun/10))))
}

func (s *Supervisor) briefestRun(queues []*estimate.Queue) time.Duration {
	run := s.MeanRun
	for _, q := range queues {
		if q.GrantedAt > q.OpenedAt && s.Now-q.GrantedAt < estimate.Lead {
			run = min(run, q.Run)
		}
	}
	return run
}
