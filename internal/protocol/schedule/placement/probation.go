package placement

import (
	"math"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/schedule/estimate"
	"github.com/twinstep/twinstep/internal/protocol/schedule/patience"
	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// Each run that a worker takes and never makes costs a trusted replay, and a night begins with its longest runs. Machines that
// are broken, or hostile in the simplest ways, would be given their whole budget of those. So an owner that has no result yet starts
// only a few long runs, and more as soon as those have signed a section. See journal/critical-jobs.md.

// onProbation reports whether w's owner must show something before it starts a job.
func (s *Scheduler) onProbation(q *estimate.Queue, w *estimate.Worker, job *estimate.Job) bool {
	o, run := w.Owner, s.UsualRun(job)
	switch {
	case run < costlyRun || s.standsStill(q, job):
		return false
	case o.Failing() && o.Signed == 0:
		return o.Unconfirmed > 0 || s.Now-o.TriedAt < estimate.Scale(run, math.Pow(restPerTry, float64(o.Tries))-1)
	case o.Known && !o.Failing() || !signsSoon(job, run):
		return false
	}
	return o.Unconfirmed >= o.Slots/slotsPerFirstRun+(1+runsPerSigned)*o.Signed
}

// signsSoon reports whether a run's first section is a small part of it.
func signsSoon(job *estimate.Job, run time.Duration) bool {
	layout, _ := trace.LayoutOf(job.Spec)
	steps := layout.Stretch(0).Len()
	if job.Executable {
		return estimate.Scale(estimate.Milliseconds(job.Spec.Bundle.StepMs), float64(steps)) <= run/runsPerSigned
	}
	return steps <= job.Spec.Steps/patience.GracesPerRun
}

// noteTry is called when an owner is granted a job's first attempt.
func (s *Scheduler) noteTry(o *estimate.Owner) {
	if o.Tries, o.TriedAt = o.Tries+1, s.Now; !o.Failing() || o.Signed > 0 {
		o.Tries = 0
	}
}
