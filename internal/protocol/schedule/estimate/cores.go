package estimate

import (
	"time"

	"github.com/twinstep/twinstep/internal/protocol/resources"
)

// A wide job is one that asks for several cores. It takes as many slots, or all that its worker has, and then takes
// longer. So every party can run it, and no weight is missing from its draw. Unless it waits for a better place (placement/sure.go), it is granted as soon as one slot is
// free, and its worker keeps each further slot for it as that comes free. See journal/cores.md.

// Width returns how many of w's slots a job takes.
func (w *Worker) Width(job *Job) int {
	if job.Cores == 1 {
		return 1
	}
	return resources.Slots(job.Spec, w.Slots)
}

// Turns returns how many times as long a job takes on w as with all its cores.
func (w *Worker) Turns(job *Job) float64 { return turnsOn(job, w.Slots) }

func turnsOn(job *Job, slots int) float64 {
	if job.Cores == 1 {
		return 1
	}
	return float64(resources.Turns(job.Spec, slots))
}

func (a *Attempt) Turns() float64 {
	if a.narrow {
		return 1
	}
	return a.Worker.Turns(a.Job)
}

func Cores(job *Job) float64 { return float64(job.Cores) }

// Load is what an attempt takes up in a budget while w holds it. If it is lost, all its cores are charged.
func (w *Worker) Load(t *Timing, job *Job) float64 {
	return t.Load(job) / Cores(job) * float64(w.Width(job))
}

// UsualRun returns a job's typical time on a worker of the usual size.
func (s *State) UsualRun(job *Job) time.Duration {
	return Scale(s.Timing(job).Likely(job), turnsOn(job, s.UsualSlots))
}

// noteUsualSlots finds the median of the workers' slots, by weight, so that no minority can move it.
func (s *State) noteUsualSlots(weightBySlots []float64, online float64) {
	for slots, weight := range weightBySlots {
		if online -= 2 * weight; online < 0 {
			s.UsualSlots = slots
			return
		}
	}
}

// Places returns how many of a batch's runs the fleet can make at once.
func (s *State) Places(q *Queue) int { return q.RunsIn(s.Slots) }

// RunsIn returns how many of a batch's runs fit in so many slots, going by those that were granted.
func (q *Queue) RunsIn(slots int) int {
	if q == nil || q.Grants == 0 {
		return slots
	}
	return (slots*q.Grants + q.GrantedSlots - 1) / q.GrantedSlots
}
