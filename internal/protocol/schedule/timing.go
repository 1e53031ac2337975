package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A timing says how long the runs of one program take in one batch. Its paces are in
// nanoseconds for each unit of work, and are zero until known.
type timing struct {
	q       *queue        // nil if its batch has ended
	job     *ledgerpb.Job // the first that was seen
	samples []*sample
	// The median and the slowest of the samples that ran without failing.
	referee, slowest float64
	// The slowest sample's time for a step, if the jobs are an executable's and declare their lengths.
	step time.Duration
	// The fleet's median, by weight. A party that has not run the batch counts as
	// agreeing with the referee, so no minority can move it.
	typical float64
	shown   bool          // over half of the weight has finished runs that bear typical out
	least   time.Duration // what the lab says that a run takes
	// See kin.go.
	kin           *kin
	guess         float64
	needed, asked bool
	// The slowest pace that any worker has had in its finished runs.
	slowestFinished float64

	// Whether time limits keep too many workers from its runs, as of a sweep, and what each party has tried since.
	tooLong   bool
	roomy     bool // enough of them have all the time that the lab has said
	tooLongAt time.Duration
	otherPace float64 // the quickest that those with enough time have shown, or zero if they are not waited for
	trials    map[string]*trial

	votes []vote // within one sweep
}

// A sample is a job that the referee is to time.
type sample struct {
	job   *ledgerpb.Job
	timed bool
	pace  float64 // zero if it failed
}

type vote struct {
	pace, weight float64
	finished     bool // its worker has finished a run
}

// workOf is a job's size, in units that only compare within one program of one batch.
func workOf(job *ledgerpb.Job) float64 {
	if job.RunMs > 0 {
		return float64(milliseconds(job.RunMs))
	}
	return guessedWork(job.Spec)
}

// guessedWork is the size of a job with no declared length. That of an executable is the same for
// all its jobs, and the paces make up for how far it is from the usual length.
func guessedWork(spec *pb.Spec) float64 {
	return float64(max(trace.ExpectedSteps(spec), 1)) * float64(max(spec.StateBytes, 1))
}

func (t *timing) live() bool { return t.q != nil && !t.q.closed }

// pace returns the best estimate, or zero.
func (t *timing) pace() float64 { return cmp.Or(t.typical, t.referee, t.guess) }

// run returns a job's typical run time. With nothing known, it guesses just long
// enough that nothing is queued behind the job.
func (t *timing) run(job *ledgerpb.Job) time.Duration {
	if pace := t.pace(); pace > 0 {
		return duration(pace * workOf(job))
	}
	return max(lead, t.least, milliseconds(job.RunMs))
}

// expected is the run time that deadlines are based on. It is like run, but never less than the lab has said, or
// than any of the referee's samples suggests.
func (t *timing) expected(job *ledgerpb.Job) time.Duration {
	return max(t.run(job), duration(t.slowest*workOf(job)), t.least, milliseconds(job.RunMs))
}

// known reports whether the referee has timed a run, or has found that all of its samples fail.
func (t *timing) known() bool {
	return t.referee > 0 || !slices.ContainsFunc(t.samples, func(s *sample) bool { return !s.timed })
}

// knowsLength reports whether the estimates rest on more than a guess at the number of steps.
func (t *timing) knowsLength() bool {
	return t.shown || program.KindOf(t.job.Spec) == program.StepFunction
}

// load returns the share of a slot that an attempt takes up in a budget. Short runs
// take less than a whole one, since each slot has several of them queued. A wide one takes that for each core.
func (t *timing) load(job *ledgerpb.Job) float64 {
	// It is rounded so that sums are exact, and a budget that holds nothing is at zero.
	const partsOfASlot = 1 << 24
	return cores(job) * math.Round(min(max(float64(t.run(job))/float64(lead), leastLoad), 1)*partsOfASlot) / partsOfASlot
}

func (s *Scheduler) timing(job *ledgerpb.Job) *timing {
	b := s.ledger.Batch(job.Batch)
	if b == nil {
		return &timing{job: job, kin: &kin{}}
	}
	q := s.queue(b.Batch)
	i := slices.IndexFunc(q.timings, func(t *timing) bool { return string(t.job.Spec.Program) == string(job.Spec.Program) })
	if i < 0 {
		i, q.timings = len(q.timings), append(q.timings, &timing{q: q, job: job, least: milliseconds(ledger.LeastRunMs(b.Options))})
		s.join(q.timings[i], nil)
	}
	if !s.ledger.Parked(job.Spec) && q.timings[i].consider(job) {
		s.askForTiming(q.timings[i])
	}
	return q.timings[i]
}

// consider makes a job one of the samples, if more are needed. A batch starts with jobs
// that were chosen at random, so the first that come are as good as any.
func (t *timing) consider(job *ledgerpb.Job) (added bool) {
	steps, sampled := max(trace.ExpectedSteps(job.Spec), 1), max(trace.ExpectedSteps(t.job.Spec), 1)
	if steps/comparableSteps > sampled {
		t.job, t.samples, t.referee, t.slowest = job, nil, 0, 0
	}
	useful := 0
	for _, s := range t.samples {
		if s.job.Index == job.Index {
			return false
		}
		if !s.timed || s.pace > 0 {
			useful++
		}
	}
	if added = useful < samplesWanted && len(t.samples) < maxSamples && sampled/comparableSteps <= steps; added {
		t.samples = append(t.samples, &sample{job: job})
	}
	return added
}

// Untimed returns the jobs that the referee has yet to time. A run that is granted before
// any of its batch's is timed has no deadline until the caller has called [Scheduler.Timed].
func (s *Scheduler) Untimed() (jobs []*ledgerpb.Job) {
	s.untimed = slices.DeleteFunc(s.untimed, func(t *timing) bool {
		before := len(jobs)
		if before >= samplesWanted*maxSearch {
			return false
		}
		for _, sample := range t.samples {
			if !sample.timed && t.live() && (t.needed || t.guess == 0) {
				jobs = append(jobs, sample.job)
			}
		}
		t.asked = len(jobs) > before
		return !t.asked
	})
	return jobs
}

// Timed takes in how long a whole run of a job would take the referee. That is zero if
// the run failed, which says nothing about the others.
func (s *Scheduler) Timed(job *ledgerpb.Job, run time.Duration) {
	t := s.timing(job)
	if run > 0 && job.RunMs > 0 && program.KindOf(job.Spec) == program.Executable {
		t.step = max(t.step, scale(run, 1/cores(job)/float64(trace.ExpectedSteps(job.Spec))))
		run = scale(milliseconds(job.RunMs), cores(job)) // the referee can only tell how long the program's trial would take
	}
	var paces []float64
	for _, sample := range t.samples {
		if sample.job == job {
			sample.timed, sample.pace = true, float64(run)/cores(job)/workOf(job) // the referee has the ranks take turns
		}
		if sample.pace > 0 {
			paces = append(paces, sample.pace)
		}
	}
	if slices.Sort(paces); len(paces) > 0 {
		t.referee, t.slowest = paces[len(paces)/2], paces[len(paces)-1]
		if s.line.many && t.live() {
			s.guesses[t.pastime()] = t.referee
		}
	}
}

// A pace is one worker's recent time for each unit of work, by its own word. Keeping
// the two sums apart lets long runs outweigh short ones, which are mostly overhead.
type pace struct {
	timing   *timing
	ns, work float64
	// The life of the worker in which only a wait for slots left it too little time for a run, if there was one.
	tooBusyIn *uint64
}

func (w *worker) pace(t *timing) *pace {
	i := slices.IndexFunc(w.paces, func(p *pace) bool { return p.timing == t })
	if i < 0 {
		i, w.paces = len(w.paces), append(w.paces, &pace{timing: t})
	}
	return w.paces[i]
}

func (p *pace) add(ran time.Duration, job *ledgerpb.Job) {
	p.ns, p.work = p.ns*paceMemory+float64(max(ran, 1)), p.work*paceMemory+workOf(job)
}

func (p *pace) finished() float64 { return p.ns / max(p.work, 1) }

// share returns how much of its run an attempt says that it has made, from 0 to 1.
func (a *attempt) share() float64 { return float64(a.step) / float64(max(a.Job.Spec.Steps, 1)) }

// seenRunning returns the least time that an attempt can have run for, by the leader's own
// clock. It limits a claim of speed, with which a worker would win draws that it cannot serve.
func (s *Scheduler) seenRunning(a *attempt) time.Duration {
	return s.now - a.began - a.queuedFor - s.timeouts.delay() - 2*s.lag
}

// claimedRun returns how long a running attempt will take in all, going by its
// reports, or false if they say too little so far.
//
// The steps of an executable do not say how many are to come. Once it has run for longer than
// the referee or its worker's own finished runs would suggest, it is expected to need as long again as it is overdue.
func (w *worker) claimedRun(a *attempt) (time.Duration, bool) {
	if a.executable {
		overdue := a.ran - duration(max(a.timing.referee, w.pace(a.timing).finished())*a.work*a.turns())
		return a.ran + overdue, overdue > 0 && a.timing.referee > 0
	}
	return scale(a.ran, float64(a.Job.Spec.Steps)/float64(max(a.step, 1))), a.step > 0 && a.ran >= briefRun/2
}

// timeRuns works out each batch's typical pace, and how each worker compares with it.
func (s *Scheduler) timeRuns(queues []*queue) {
	var total, running, voters float64
	for w := range each(s, s.active) {
		for i, a := range w.queue {
			// Those that wait for a slot do not count, or many short ones would hide the long runs that they wait for.
			if w.pace(a.timing); i < w.slots {
				total, running = total+float64(a.timing.expected(a.Job)), running+1
			}
		}
		w.paces = slices.DeleteFunc(w.paces, func(p *pace) bool { return !p.timing.live() })
	}
	if running > 0 {
		s.typicalRun = duration(total / running)
		s.meanRun = max(lead, s.typicalRun)
	}
	for _, record := range slices.Clone(s.ledger.Parties()) {
		if record.Invited {
			continue // a few volunteers could cast the whole party's vote
		}
		voters += float64(record.Weight())
		for w := range each(s, s.party(record.Name).workers) {
			for _, p := range w.paces {
				// A worker can lie about its progress, so progress alone can raise its vote only so far.
				if pace := min(w.currentPace(p), max(p.finished(), unknownSlowness*p.timing.slowest)); pace > 0 {
					p.timing.votes = append(p.timing.votes, vote{pace, w.weight, p.finished() > 0})
				}
			}
		}
	}
	for _, q := range queues {
		for _, t := range q.timings {
			t.countVotes(voters)
		}
	}
	for w := range each(s, s.active) {
		var ran, typical float64
		for _, p := range w.paces {
			work := max(p.work, workOf(p.timing.job))
			if pace := w.currentPace(p); pace > 0 {
				ran, typical = ran+work*pace, typical+work*p.timing.pace()
			}
		}
		if typical > float64(briefRun) {
			w.slowness, w.measured = max(ran/typical, 1.0/maxSpeed), true
		}
	}
}

// currentPace returns the slower of w's finished runs and its first running one, or zero.
func (w *worker) currentPace(p *pace) (pace float64) {
	pace = p.finished()
	if i := slices.IndexFunc(w.queue, func(a *attempt) bool { return a.timing == p.timing }); i >= 0 {
		if run, known := w.claimedRun(w.queue[i]); known {
			pace = max(pace, float64(run)/w.queue[i].work/w.queue[i].turns())
		}
	}
	return pace
}

// countVotes sets the typical pace. The weight that cast no vote goes to the referee.
func (t *timing) countVotes(voters float64) {
	abstaining := voters
	for _, v := range t.votes {
		abstaining -= v.weight
	}
	votes := append(t.votes, vote{pace: t.referee, weight: abstaining})
	slices.SortStableFunc(votes, func(a, b vote) int { return cmp.Compare(a.pace, b.pace) })
	below := 0.0
	for _, v := range votes {
		// Of two equal halves the faster one counts, whatever the rounding.
		const rounding = 1e-6
		if below += v.weight; below >= voters/2-rounding && voters > 0 {
			t.typical = v.pace
			break
		}
	}
	agreeing := 0.0
	for _, v := range votes {
		if v.finished && v.pace <= unknownSlowness*t.typical {
			agreeing += v.weight
		}
	}
	t.shown = agreeing > voters/2
	// Cheats may hold half of the weight when no sizes are declared. They must not be able
	// to make every honest worker look too slow to be given work.
	t.votes, t.typical = votes[:0], max(t.typical, t.referee/unknownSlowness)
}

// runOn returns how long a job should take on w. Its own finished runs count at once, since
// the typical pace may be far too short until most of the fleet has finished one.
func (w *worker) runOn(t *timing, job *ledgerpb.Job) time.Duration {
	run := scale(t.run(job), w.slowness)
	for i := 0; !w.measured && i < len(w.paces); i++ {
		if p := w.paces[i]; p.timing == t {
			run = max(run, duration(p.finished()*workOf(job)))
		}
	}
	return scale(run, w.turns(job))
}

// assumedSlowness gives a worker that has yet to show its pace the benefit of the doubt.
func (w *worker) assumedSlowness() float64 {
	if !w.measured {
		return unknownSlowness
	}
	return w.slowness
}

// timeLeft estimates the rest of an attempt's run. One that should have ended
// by now is expected to take as long again as it is overdue.
func (s *Scheduler) timeLeft(w *worker, a *attempt) time.Duration {
	run, claimed := w.claimedRun(a)
	if !claimed {
		run = w.runOn(a.timing, a.Job)
	}
	if !a.started || !claimed && !a.timing.known() {
		return run
	}
	if a.executable {
		return (run - a.ran - (s.now - a.since)).Abs()
	}
	return (scale(run, 1-a.share()) - (s.now - a.since)).Abs()
}

// longest caps every estimate, so that sums of them cannot overflow.
const longest = 30 * 24 * time.Hour

func duration(ns float64) time.Duration { return time.Duration(min(ns, float64(longest))) }

func milliseconds(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

func scale(d time.Duration, factor float64) time.Duration { return duration(float64(d) * factor) }

func timeToMove(bytes uint64, bytesPerSecond float64) time.Duration {
	return scale(time.Second, float64(bytes)/bytesPerSecond)
}
