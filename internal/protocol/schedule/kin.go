package schedule

import (
	"math/bits"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
)

// A ranking costs a visit to the fleet, and a timing costs the referee a part of three runs. A small batch is not worth
// either. So while the batches are many, those that are alike share them.

// A kin is the runs that one ranking serves.
type kin struct {
	ranking *ranking      // the latest
	drawAt  time.Duration // no draw is asked for before this
	queues  []*queue      // within one plan: those that have jobs to draw
}

// A likeness is all that a ranking depends on, but for the job's size.
type likeness struct {
	program                  string
	priority                 int32
	drawShare                float64
	urgent, bothAtOnce, legs bool
	length                   int    // to within a factor of four
	staged                   uint32 // the batch, if workers stage it
}

// A pastime names the runs whose pace is a guess at each other's.
type pastime struct {
	lab      labs.Lab
	program  string
	declared bool
}

func (t *timing) pastime() pastime {
	return pastime{labs.Of(t.q.batch.Name), string(t.job.Spec.Program), t.job.RunMs > 0}
}

// findKin sorts the timings anew, since their estimates change.
func (s *Scheduler) findKin() {
	if !s.line.many && len(s.kin) == 0 {
		return
	}
	before := s.kin
	s.kin = map[likeness]*kin{}
	for _, q := range s.line.live {
		for _, t := range q.timings {
			s.join(t, before)
		}
	}
	if !s.line.many {
		clear(s.guesses)
	}
}

// join gives a timing its kin, which may be one of some earlier ones, and a guess at its pace.
func (s *Scheduler) join(t *timing, earlier map[likeness]*kin) {
	if !s.line.many {
		t.kin = &kin{}
		s.needTiming(t)
		return
	}
	b := t.q.batch
	if t.guess == 0 && b.Jobs <= youngJobs {
		t.guess = s.guesses[t.pastime()]
	}
	like := likeness{
		program: string(t.job.Spec.Program), priority: t.q.priority(), drawShare: ledger.DrawShare(b),
		urgent: s.isUrgent(t.q), bothAtOnce: b.Options.GetBothAtOnce(), legs: ledger.HasLegs(b.Options), length: bits.Len64(uint64(t.run(t.job))) / 2,
	}
	if s.ledger.Batch(b.Id).NeedsStaging() {
		like.staged = b.Id
	}
	if s.kin[like] == nil {
		if s.kin[like] = earlier[like]; s.kin[like] == nil {
			s.kin[like] = &kin{}
		}
	}
	t.kin = s.kin[like]
}

// needTiming has the referee time a batch for which a guess will no longer do.
func (s *Scheduler) needTiming(t *timing) {
	if t.needed = true; t.live() {
		s.askForTiming(t)
	}
}

func (s *Scheduler) askForTiming(t *timing) {
	if !t.asked {
		t.asked, s.untimed = true, append(s.untimed, t)
	}
}

// guessed reports whether the only estimate is from another batch. It may be far too short, so no worker queues two such runs for a slot.
func (t *timing) guessed() bool { return t.guess > 0 && t.typical == 0 && t.referee == 0 }

func (w *worker) hasEnoughOf(t *timing) bool {
	return t.guessed() && w.queued >= w.slots && (w.lastGranted == t || slices.ContainsFunc(w.queue, func(a *attempt) bool { return a.timing == t }))
}
