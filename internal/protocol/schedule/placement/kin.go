package placement

import (
	"cmp"
	"maps"
	"math/bits"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
)

// A ranking costs a visit to every party, which a small batch is not worth. So while the batches are many, those that are alike share one.

// A kin is the runs that one ranking serves.
type kin struct {
	ranking *ranking          // the latest
	drawAt  time.Duration     // no draw is asked for until the leader has lived so long. Its clock may be far slower.
	queues  []*estimate.Queue // within one plan: those that have jobs to draw
}

// A likeness is all that a ranking depends on, but for the job's size.
type likeness struct {
	program                  string
	rank                     int32
	drawShare                float64
	urgent, bothAtOnce, legs bool
	length                   int    // to within a factor of four
	staged                   uint32 // the batch, if workers stage it
}

// findKin sorts the timings anew, since their estimates change.
func (s *Scheduler) findKin() {
	if s.Line.Many || len(s.kin) > 0 {
		s.earlierKin, s.kin = s.kin, map[likeness]*kin{}
		clear(s.kinOfTiming)
	}
	maps.DeleteFunc(s.kinOfTiming, func(t *estimate.Timing, _ *kin) bool { return !t.Live() })
}

// kinOf returns that of a timing's runs.
func (s *Scheduler) kinOf(t *estimate.Timing) *kin {
	if k := s.kinOfTiming[t]; k != nil {
		return k
	}
	k, b := &kin{}, t.Queue.Batch
	if s.Line.Many {
		like := likeness{
			program: string(t.Job.Spec.Program), rank: b.Rank, drawShare: b.DrawShare,
			urgent: s.IsUrgent(t.Queue), bothAtOnce: b.BothAtOnce, legs: b.Legs, length: bits.Len64(uint64(t.Run(t.Job))) / 2,
		}
		if b.NeedsStaging {
			like.staged = b.Id
		}
		k = cmp.Or(s.kin[like], s.earlierKin[like], k)
		s.kin[like] = k
	}
	s.kinOfTiming[t] = k
	return k
}

func (s *Scheduler) kinCount() int {
	if s.Line.Many {
		return max(len(s.kin), len(s.earlierKin), 1)
	}
	return len(s.Queues)
}
