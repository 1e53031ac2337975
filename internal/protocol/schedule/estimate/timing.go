package estimate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/protocol/view"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Timing says how long the runs of one program take in one batch. Its paces are in
// nanoseconds for each unit of work, and are zero until known.
type Timing struct {
	Queue      *Queue
	Job        *Job // the first that was seen
	samples    []*sample
	hasSamples bool // as many as it wants
	// What its workers were last refreshed for, and whether the last sweep changed that.
	told  estimates
	moved bool
	// The median and the slowest of the samples that ran without failing.
	referee, Slowest float64
	// The slowest sample's time for a step, if the jobs are an executable's and declare their lengths.
	Step time.Duration
	// The fleet's median, by weight. A party that has not run the batch counts as
	// agreeing with the referee, so no minority can move it.
	typical float64
	Shown   bool          // over half of the weight has finished runs that bear typical out
	Least   time.Duration // what the lab says that a run takes
	// See guess.go.
	guess         float64
	needed, asked bool
	// The slowest pace that any worker has had in its finished runs.
	slowestFinished float64

	// Whether time limits keep too many workers from its runs, as of a sweep, and what each party has tried since.
	TooLong   bool
	roomy     bool // enough of them have all the time that the lab has said
	tooLongAt time.Duration
	OtherPace float64 // the quickest that those with enough time have shown, or zero if they are not waited for
	Trials    map[string]*Trial

	// For executables: see pace.go and lessons.go.
	usualStep          float64
	stepMiss, workMiss float64
	miss               [2]float64 // of first runs, and of later ones

	votes, stepVotes []vote // within one sweep
}

// A sample is a job that the referee is to time.
type sample struct {
	job   *Job
	view  *view.Job // as it was then
	sound bool      // it is known not to be parked
	timed bool
	pace  float64 // zero if it failed
}

type vote struct {
	pace, weight float64
	finished     bool // its worker has finished a run
}

// GuessedWork is the size of a job with no declared length. That of an executable is the same for
// all its jobs, and the paces make up for how far it is from the usual length.
func GuessedWork(spec *pb.Spec) float64 {
	return float64(max(trace.ExpectedSteps(spec), 1)) * float64(max(spec.StateBytes, 1))
}

func (t *Timing) Live() bool { return !t.Queue.Closed }

// pace returns the best estimate, or zero.
func (t *Timing) pace() float64 { return cmp.Or(t.typical, t.referee, t.guess) }

// Run returns a job's typical run time. With nothing known, it guesses just long
// enough that nothing is queued behind the job.
func (t *Timing) Run(job *Job) time.Duration {
	if pace := t.pace(); pace > 0 {
		return Duration(pace * job.Work)
	}
	return max(Lead, t.Least, Milliseconds(job.RunMs))
}

// Expected is the run time that deadlines are based on. It is like run, but never less than the lab has said, or
// than any of the referee's samples suggests.
func (t *Timing) Expected(job *Job) time.Duration {
	return max(t.Run(job), Duration(t.Slowest*job.Work), t.Least, Milliseconds(job.RunMs))
}

// Known reports whether the referee has timed a run, or has found that all of its samples fail.
func (t *Timing) Known() bool {
	return t.referee > 0 || !slices.ContainsFunc(t.samples, func(s *sample) bool { return !s.timed })
}

// KnowsLength reports whether the estimates rest on more than a guess at the number of steps.
func (t *Timing) KnowsLength() bool {
	return t.Shown || !t.Job.Executable
}

// Load returns the share of a slot that an attempt takes up in a budget. Short runs
// take less than a whole one, since each slot has several of them queued. A wide one takes that for each core.
func (t *Timing) Load(job *Job) float64 {
	// It is rounded so that sums are exact, and a budget that holds nothing is at zero.
	const partsOfASlot = 1 << 24
	return Cores(job) * math.Round(min(max(float64(t.Run(job))/float64(Lead), LeastLoad), 1)*partsOfASlot) / partsOfASlot
}

// Timing returns that of a job's runs, and makes the job a sample if more are needed.
func (s *State) Timing(job *Job) *Timing {
	if t := job.timing; t != nil && t.hasSamples {
		return t
	}
	if q := job.Queue; job.timing == nil {
		i := slices.IndexFunc(q.Timings, func(t *Timing) bool { return string(t.Job.Spec.Program) == string(job.Spec.Program) })
		if i < 0 {
			i, q.Timings = len(q.Timings), append(q.Timings, &Timing{Queue: q, Job: job, Least: q.Batch.LeastRun})
			s.guess(q.Timings[i])
		}
		job.timing = q.Timings[i]
	}
	if t := job.timing; !job.Parked && t.Live() && t.consider(job) {
		s.askForTiming(t)
	}
	return job.timing
}

// consider makes a job one of the samples, if more are needed. A batch starts with jobs
// that were chosen at random, so the first that come are as good as any.
func (t *Timing) consider(job *Job) (added bool) {
	steps, sampled := max(trace.ExpectedSteps(job.Spec), 1), max(trace.ExpectedSteps(t.Job.Spec), 1)
	if steps/comparableSteps > sampled {
		t.Job, t.samples, t.referee, t.Slowest = job, nil, 0, 0
	}
	useful, isOne := 0, false
	for _, s := range t.samples {
		if isOne = isOne || s.job.Index == job.Index; !s.timed || s.pace > 0 {
			useful++
		}
	}
	t.hasSamples = useful >= samplesWanted || len(t.samples) >= maxSamples
	if added = !t.hasSamples && !isOne && sampled/comparableSteps <= steps; added {
		t.samples = append(t.samples, &sample{job: job, view: new(job.Job), sound: job.Open})
	}
	return added
}

// Untimed returns the jobs that the referee has yet to time.
func (s *State) Untimed() (jobs []*view.Job) {
	s.untimed = slices.DeleteFunc(s.untimed, func(t *Timing) bool {
		before := len(jobs)
		if before >= samplesWanted*MaxSearch {
			return false
		}
		if t.Live() && (t.needed || t.guess == 0) {
			s.dropParked(t)
			for _, sample := range t.samples {
				if !sample.timed {
					jobs = append(jobs, sample.view)
				}
			}
		}
		t.asked = len(jobs) > before
		return !t.asked
	})
	return jobs
}

// dropParked takes out the samples that cannot run. The view of a job that has not started does not say.
func (s *State) dropParked(t *Timing) {
	if !slices.ContainsFunc(t.samples, func(s *sample) bool { return !s.sound }) {
		return
	}
	s.Ledger.Ask(func(rules *view.Rules) {
		t.samples = slices.DeleteFunc(t.samples, func(s *sample) bool {
			if s.sound = s.sound || !rules.Parked(s.view); !s.sound {
				s.job.Parked, t.hasSamples = true, false
			}
			return !s.sound
		})
	})
}

// Timed takes in how long a whole run of a job would take the referee. That is zero if
// the run failed, which says nothing about the others.
func (s *State) Timed(v *view.Job, run time.Duration) {
	if q := s.Queues[v.Batch]; q != nil {
		for _, t := range q.Timings {
			if i := slices.IndexFunc(t.samples, func(s *sample) bool { return s.view.Key == v.Key || s.view.Index == v.Index }); i >= 0 {
				s.takeTiming(t, t.samples[i].job, run)
			}
		}
	}
}

func (s *State) takeTiming(t *Timing, job *Job, run time.Duration) {
	t.hasSamples = t.hasSamples && run > 0
	if run > 0 && job.RunMs > 0 && job.Executable {
		t.Step = max(t.Step, Scale(run, 1/Cores(job)/float64(trace.ExpectedSteps(job.Spec))))
		run = Scale(Milliseconds(job.RunMs), Cores(job)) // the referee can only tell how long the program's trial would take
	}
	var paces []float64
	for _, sample := range t.samples {
		if sample.job == job {
			sample.timed, sample.pace = true, float64(run)/Cores(job)/job.Work // the referee has the ranks take turns
		}
		if sample.pace > 0 {
			paces = append(paces, sample.pace)
		}
	}
	if slices.Sort(paces); len(paces) > 0 {
		t.referee, t.Slowest = paces[len(paces)/2], paces[len(paces)-1]
		if s.Line.Many && t.Live() {
			s.guesses[t.pastime()] = t.referee
		}
	}
}
