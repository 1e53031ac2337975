package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A timing says how long the runs of one program take in one batch. Its paces are in
// nanoseconds for each unit of work, and are zero until known.
type timing struct {
	job     *ledgerpb.Job // for the referee to time
	referee float64
	// The fleet's median, by the weights of the draw. An owner that has not run
	// the batch counts as agreeing with the referee, so no minority can move it.
	typical float64
	live    bool // its batch is

	votes []vote // within one sweep
}

type vote struct {
	worker       *worker
	pace, weight float64
}

// Work is a job's size, in units that only compare within one program.
func Work(spec *pb.Spec) float64 {
	return float64(max(spec.Steps, 1)) * float64(max(spec.StateBytes, 1))
}

// run returns a job's typical run time. With nothing known, it guesses just long
// enough that nothing is queued behind the job.
func (t *timing) run(spec *pb.Spec) time.Duration {
	if pace := cmp.Or(t.typical, t.referee); pace > 0 {
		return duration(pace * Work(spec))
	}
	return lead
}

// expected is run for the rules that workers could gain by bending. The fleet's
// claims can make it longer than the referee's own timing, and never shorter.
func (t *timing) expected(spec *pb.Spec) time.Duration {
	return max(t.run(spec), duration(t.referee*Work(spec)))
}

// load returns the share of a slot that an attempt takes up in a window. Short runs
// take less than a whole one, since each slot has several of them queued.
func (t *timing) load(spec *pb.Spec) float64 {
	// It is rounded so that sums are exact, and an account that holds nothing is at zero.
	return math.Round(min(1, float64(t.expected(spec))/float64(lead))*0x1p24) / 0x1p24
}

func (s *Scheduler) timing(job *ledgerpb.Job) *timing {
	b := s.ledger.Batch(job.Batch)
	if b == nil {
		return &timing{job: job}
	}
	q := s.queue(b.Batch)
	i := slices.IndexFunc(q.timings, func(t *timing) bool { return string(t.job.Spec.Program) == string(job.Spec.Program) })
	if i < 0 {
		i, q.timings = len(q.timings), append(q.timings, &timing{job: job, live: true})
	}
	t := q.timings[i]
	if float64(job.Spec.Steps) > maxQueued*float64(max(t.job.Spec.Steps, 1)) { // a short run is mostly overhead, and no guide to a long one
		t.job, t.referee = job, 0
	}
	return t
}

// Untimed returns a job for each batch and program that the referee has yet to time.
// No lease on such a job runs out until the caller has called [Scheduler.Timed].
func (s *Scheduler) Untimed() (jobs []*ledgerpb.Job) {
	for _, q := range s.queues {
		for _, t := range q.timings {
			if t.referee == 0 {
				jobs = append(jobs, t.job)
			}
		}
	}
	return jobs
}

// Timed takes in how long a whole run of a job would take the referee.
func (s *Scheduler) Timed(job *ledgerpb.Job, run time.Duration) {
	if t := s.timing(job); t.job == job {
		t.referee = float64(max(run, 1)) / Work(job.Spec)
	}
}

// A pace is one worker's recent time for each unit of work, by its own word. Keeping
// the two sums apart lets long runs outweigh short ones, which are mostly overhead.
type pace struct {
	timing   *timing
	ns, work float64
}

func (w *worker) pace(t *timing) *pace {
	i := slices.IndexFunc(w.paces, func(p *pace) bool { return p.timing == t })
	if i < 0 {
		i, w.paces = len(w.paces), append(w.paces, &pace{timing: t})
	}
	return w.paces[i]
}

func (p *pace) add(ran time.Duration, spec *pb.Spec) {
	p.ns, p.work = p.ns*3/4+float64(max(ran, 1)), p.work*3/4+Work(spec)
}

// share returns how much of its run an attempt says that it has made, from 0 to 1.
func (a *attempt) share() float64 { return float64(a.step) / float64(max(a.Job.Spec.Steps, 1)) }

// claimedRun returns how long a running attempt will take in all, going by its
// reports, or false if they say too little so far.
func (a *attempt) claimedRun() (time.Duration, bool) {
	return scale(a.ran, float64(a.Job.Spec.Steps)/float64(max(a.step, 1))), a.step > 0 && a.ran >= briefRun/2
}

// timeRuns works out each batch's typical pace, and how each worker compares with it.
func (s *Scheduler) timeRuns(queues []*queue) {
	var total time.Duration
	running := 0
	for _, w := range s.active {
		for _, a := range w.queue {
			w.pace(a.timing)
			total, running = min(total+a.timing.expected(a.Job.Spec), longest*1000), running+1
		}
		w.paces = slices.DeleteFunc(w.paces, func(p *pace) bool { return !p.timing.live })
		for _, p := range w.paces {
			if pace := s.currentPace(w, p); pace > 0 && !w.Trusted {
				p.timing.votes = append(p.timing.votes, vote{worker: w, pace: pace})
			}
		}
	}
	if running > 0 {
		s.meanRun = max(lead, total/time.Duration(running))
	}
	for _, q := range queues {
		for _, t := range q.timings {
			t.countVotes(s.lottery.total())
		}
	}
	for _, w := range s.active {
		var ran, typical float64
		for _, p := range w.paces {
			ran, typical = ran+p.ns, typical+p.work*cmp.Or(p.timing.typical, p.timing.referee)
		}
		if typical > float64(briefRun) {
			w.slowness, w.measured = ran/typical, true
		}
	}
}

// currentPace returns the slower of w's finished runs and its first running one.
func (s *Scheduler) currentPace(w *worker, p *pace) (pace float64) {
	if p.work > 0 {
		pace = p.ns / p.work
	}
	if i := slices.IndexFunc(w.queue, func(a *attempt) bool { return a.timing == p.timing }); i >= 0 {
		a := w.queue[i]
		if run, known := a.claimedRun(); known {
			pace = max(pace, float64(run)/Work(a.Job.Spec))
		} else if pace == 0 {
			pace = max(p.timing.referee, float64(lead)/Work(a.Job.Spec))
		}
	}
	return pace
}

// countVotes sets the typical pace. Each owner's weight is shared among those of its
// workers that have a pace, and the rest of the fleet's goes to the referee.
func (t *timing) countVotes(fleetWeight float64) {
	voters := map[*owner]float64{}
	for _, v := range t.votes {
		voters[v.worker.owner]++
	}
	abstaining := fleetWeight
	for i, v := range t.votes {
		t.votes[i].weight = v.worker.owner.weight / voters[v.worker.owner]
		abstaining -= t.votes[i].weight
	}
	votes := append(t.votes, vote{pace: t.referee, weight: abstaining})
	slices.SortStableFunc(votes, func(a, b vote) int { return cmp.Compare(a.pace, b.pace) })
	below := 0.0 // of two equal halves, the faster one counts
	for _, v := range votes {
		if below += v.weight; below >= 0.49*fleetWeight && fleetWeight > 0 {
			// Without the floor, cheats with half the weight could make every honest worker
			// look so slow that it lost its own weight, and with it its vote.
			t.typical = max(v.pace, t.referee/unknownSlowness)
			break
		}
	}
	t.votes = votes[:0]
}

// runOn returns how long a job should take on w. Claiming speed gains a worker little.
func (w *worker) runOn(t *timing, spec *pb.Spec) time.Duration {
	return scale(t.run(spec), max(w.slowness, 0.5))
}

// longestOn is runOn, for a worker that gets the benefit of the doubt.
func (w *worker) longestOn(t *timing, spec *pb.Spec) time.Duration {
	return scale(t.expected(spec), w.assumedSlowness())
}

func (w *worker) assumedSlowness() float64 {
	if !w.measured {
		return max(w.slowness, unknownSlowness)
	}
	return w.slowness
}

// timeLeft estimates the rest of an attempt's run. One that should have ended
// by now is expected to take as long again as it is overdue.
func (s *Scheduler) timeLeft(w *worker, a *attempt) time.Duration {
	run, claimed := a.claimedRun()
	if !claimed {
		run = w.runOn(a.timing, a.Job.Spec)
	}
	if !a.started {
		return run
	}
	return (scale(run, 1-a.share()) - (s.now - a.since)).Abs()
}

// learnLag moves the fleet's lag a little toward the time that an output took to come.
// Steps of one size track the median, which no few workers can move.
func (s *Scheduler) learnLag(a *attempt) {
	if a.serial == 0 && a.Serial > 0 {
		a.began = s.now // it was asked and answered between two sweeps
	}
	switch step := max(s.lag/4, briefRun); {
	case a.Serial == 0 || len(a.Job.Disputes) > 0: // in a dispute, a side may be stalling
	case s.now-a.began-timeToAnswer(a.Job.Spec, a.timing.run(a.Job.Spec)) > s.lag:
		s.lag += step
	default:
		s.lag = max(0, s.lag-step)
	}
}

// longest caps every estimate, so that sums of them cannot overflow.
const longest = 30 * 24 * time.Hour

func duration(ns float64) time.Duration { return time.Duration(min(ns, float64(longest))) }

func scale(d time.Duration, factor float64) time.Duration { return duration(float64(d) * factor) }

func timeToMove(bytes uint64, bytesPerSecond float64) time.Duration {
	return scale(time.Second, float64(bytes)/bytesPerSecond)
}
