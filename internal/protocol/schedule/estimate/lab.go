package estimate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
)

// Labs share the fleet by fair queueing: the one that has been served least for its weight starts the next job. Within a lab, its
// batches do the same, after their priorities. Only a job's first run is charged or waits for a turn, and all else follows from that.
// See journal/lab-shares.md.

// A Lab is what the leader has seen of one's batches. Those that belong to none count as one more.
type Lab struct {
	Name   labs.Lab
	Weight float64
	// Service is the slot time of its first runs over its weight, on a clock that all labs share. Runs under way count by their estimates.
	// Those rest on the lab's own word, so the others are put level only with what it has used: the same, without the time that is yet to pass.
	Service, used float64
	ended         float64 // the part of both that is for runs that are over
	underWay      advance
	virtual       time.Duration // the clock by which its batches share that

	// From the last line-up: the priorities of its running batches, and whether they had jobs to start.
	TopPriority, LowPriority   int32
	isListed, hasJobs, hadJobs bool
}

// An advance is the sum of some first runs that are under way.
type advance struct {
	slots           int
	expected, began float64 // each times its slots
}

func (sum *advance) add(a advance, sign int) {
	sum.slots, sum.expected, sum.began = sum.slots+sign*a.slots, sum.expected+float64(sign)*a.expected, sum.began+float64(sign)*a.began
	if sum.slots == 0 { // or rounding errors would pile up
		*sum = advance{}
	}
}

func (a advance) elapsed(now time.Duration) float64 { return float64(a.slots)*float64(now) - a.began }

// shares are what the labs have in common.
type shares struct {
	byName map[labs.Lab]*Lab
	Live   []*Lab // that have running batches
	// virtual is where a lab starts when it comes with jobs. One that has jobs, and cannot use its turns, falls behind only as far as floor.
	virtual, floor   float64
	Weight           float64 // of the live ones
	TopRank, LowRank int32
}

func (s *State) labOf(batch string) *Lab {
	name := labs.Of(batch)
	if s.Labs.byName[name] == nil {
		s.Labs.byName[name] = &Lab{Name: name, Weight: 1, Service: s.Labs.virtual, used: s.Labs.virtual, ended: s.Labs.virtual}
	}
	return s.Labs.byName[name]
}

// LineUpLabs takes stock of the live batches.
func (s *State) LineUpLabs(queues []*Queue) {
	all := &s.Labs
	for _, lab := range all.Live {
		lab.isListed, lab.hadJobs, lab.hasJobs = false, lab.hasJobs, false
	}
	all.Live, all.Weight, all.TopRank, all.LowRank = all.Live[:0], 0, math.MinInt32, math.MaxInt32
	for _, q := range queues {
		b, lab := q.Batch, q.Lab
		if !b.Running {
			continue
		}
		if !lab.isListed {
			lab.isListed, lab.Weight, lab.TopPriority, lab.LowPriority = true, float64(max(b.LabWeight, 1)), b.Priority, b.Priority
			all.Live, all.Weight = append(all.Live, lab), all.Weight+lab.Weight
		}
		lab.TopPriority, lab.LowPriority = max(lab.TopPriority, b.Priority), min(lab.LowPriority, b.Priority)
		all.TopRank, all.LowRank = max(all.TopRank, b.Rank), min(all.LowRank, b.Rank)
		lab.hasJobs = lab.hasJobs || q.Unstarted()+len(q.Untried.Entries) > 0
	}
	least, most := math.Inf(1), all.virtual
	for _, lab := range all.Live {
		elapsed := min(lab.underWay.expected, lab.underWay.elapsed(s.Now)) / lab.Weight
		if lab.ended = max(lab.ended, all.floor-elapsed); !lab.hadJobs { // it saves up no credit while it has nothing to start
			lab.ended = max(lab.ended, all.virtual-elapsed)
		}
		lab.Service, lab.used = lab.ended+lab.underWay.expected/lab.Weight, lab.ended+elapsed
		if lab.hadJobs, most = false, max(most, lab.used); lab.hasJobs {
			least = min(least, lab.used)
		}
	}
	all.virtual = max(all.virtual, min(least, most))
}

// IsAhead reports whether another lab with jobs to start has had less. New batches then get no places that the other's could not have.
func (s *State) IsAhead(lab *Lab) bool { return s.isAheadBy(lab, Lead/2) }

// MayBorrow reports whether a lab may start jobs by overtaking. That takes no turn, so it is paid for with later ones.
func (s *State) MayBorrow(lab *Lab) bool { return !s.isAheadBy(lab, (wavesOfCredit+1)*s.MeanRun) }

// isAheadBy reports whether a lab leads another by its share of so much time on every slot.
func (s *State) isAheadBy(lab *Lab, d time.Duration) bool {
	behind := lab.Service - s.wave(d)
	return s.SeveralLabs() && slices.ContainsFunc(s.Labs.Live, func(other *Lab) bool { return other.hasJobs && other.Service < behind })
}

func (s *State) wave(d time.Duration) float64 {
	return float64(s.Slots) * float64(d) / max(s.Labs.Weight, 1)
}

// SeveralLabs reports whether any have to share.
func (s *State) SeveralLabs() bool { return len(s.Labs.Live) > 1 }

// Charge counts a run that has been granted to an untrusted worker. A batch saves up no credit while it is idle.
func (s *State) Charge(q *Queue, job *Job, overtakes bool) {
	lab, cost := q.Lab, Scale(s.Timing(job).Run(job), Cores(job))
	lab.virtual = max(lab.virtual, q.Service)
	if q.Service = lab.virtual + cost; len(job.Attempts) > 0 {
		return
	}
	if !overtakes { // so the labs that are behind it have passed this place over
		s.Labs.floor = max(s.Labs.floor, lab.used-s.wave(wavesOfCredit*s.MeanRun))
	}
	lab.Service += float64(cost) * q.charges.scale() / lab.Weight // until the next line-up, which has the run itself
}

// charges compares what a batch's first runs have taken with their estimates, which stay high if the lab's lengths are.
type charges struct{ taken, estimated float64 }

func (c charges) scale() float64 {
	if c.estimated == 0 {
		return 1
	}
	return c.taken / c.estimated
}

// chargeInAdvance is for an attempt that has just been seen.
func (s *State) chargeInAdvance(a *Attempt) {
	if q, slots := a.Job.Queue, a.Worker.Width(a.Job); a == a.Job.Attempts[0] && !a.Trusted && a.Id >= s.firstGrant {
		a.estimatedCost = float64(a.Timing.Run(a.Job)) * Cores(a.Job)
		a.advance = advance{slots, a.estimatedCost * q.charges.scale(), float64(slots) * float64(s.Now)}
		q.Lab.underWay.add(a.advance, 1)
	}
}

// chargeInFull puts the true cost in the place of that, once the run is over. A lost one costs what it had used.
func (s *State) chargeInFull(a *Attempt) {
	if a.advance.slots == 0 || a.Held && a.Granted() {
		return
	}
	q, cost := a.Job.Queue, min(a.advance.expected, a.advance.elapsed(s.Now))
	if a.Committed {
		cost = min(float64(a.Run)*float64(a.advance.slots), a.advance.elapsed(s.Now))
		q.charges = charges{q.charges.taken*paceMemory + cost, q.charges.estimated*paceMemory + a.estimatedCost}
	}
	q.Lab.ended += cost / q.Lab.Weight
	q.Lab.underWay.add(a.advance, -1)
	a.advance = advance{}
}

// CompareLabs orders two batches as far as their labs decide it.
func CompareLabs(a, b *Queue) int {
	if byRank := cmp.Compare(b.Batch.Rank, a.Batch.Rank); byRank != 0 || a.Lab == b.Lab {
		return byRank
	}
	return cmp.Or(cmp.Compare(a.Lab.Service, b.Lab.Service), cmp.Compare(a.Lab.Name, b.Lab.Name))
}

// Outranks reports whether a batch goes first by its priority.
func (q *Queue) Outranks(other *Queue) bool {
	return q.Batch.Rank > other.Batch.Rank || q.Lab == other.Lab && q.Batch.Priority > other.Batch.Priority
}

// OutranksSome reports whether it does so over any batch that is running.
func (s *State) OutranksSome(q *Queue) bool {
	return q.Batch.Rank > s.Labs.LowRank || q.Lab.isListed && q.Batch.Priority > q.Lab.LowPriority
}

// IsOutranked reports whether any of those does so over it.
func (s *State) IsOutranked(q *Queue) bool {
	return q.Batch.Rank < s.Labs.TopRank || q.Lab.isListed && q.Batch.Priority < q.Lab.TopPriority
}

// passesQueues reports whether a batch's priority puts it at the front of workers' queues, where it would pass other labs' runs too.
func (s *State) passesQueues(q *Queue) bool {
	return q.Batch.Rank > s.Labs.LowRank || !s.SeveralLabs() && s.OutranksSome(q)
}
