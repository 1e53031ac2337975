package schedule

import (
	"math"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Each run that a worker takes and never makes costs a trusted replay, and a night begins with its longest runs. Machines that
// are broken, or hostile in the simplest ways, would be given their whole budget of those. So an owner that has no result yet starts
// only a few long runs, and more as soon as those have signed a section. See journal/critical-jobs.md.

// failing is [party.failing] for one owner.
func (o *owner) failing() bool { return o.lost+o.late > failuresPerResult*o.confirmed }

// onProbation reports whether w's owner must show something before it starts a job.
func (s *Scheduler) onProbation(q *queue, w *worker, job *ledgerpb.Job) bool {
	o, run := w.owner, s.usualRun(job)
	switch {
	case run < costlyRun || s.standsStill(q, job):
		return false
	case o.failing() && o.signed == 0:
		return o.unconfirmed > 0 || s.now-o.triedAt < scale(run, math.Pow(restPerTry, float64(o.tries))-1)
	case o.known && !o.failing() || !signsSoon(job, run):
		return false
	}
	return o.unconfirmed >= o.slots/slotsPerFirstRun+(1+runsPerSigned)*o.signed
}

// signsSoon reports whether a run's first section is a small part of it.
func signsSoon(job *ledgerpb.Job, run time.Duration) bool {
	layout, _ := trace.LayoutOf(job.Spec)
	steps := layout.Stretch(0).Len()
	if program.KindOf(job.Spec) == program.Executable {
		return scale(milliseconds(job.Spec.Bundle.StepMs), float64(steps)) <= run/runsPerSigned
	}
	return steps <= job.Spec.Steps/gracesPerRun
}

// noteTry is called when an owner is granted a job's first attempt.
func (s *Scheduler) noteTry(o *owner) {
	if o.tries, o.triedAt = o.tries+1, s.now; !o.failing() || o.signed > 0 {
		o.tries = 0
	}
}

// showsNothing reports whether a party has runs, and neither a result nor a signed section.
func (p *party) showsNothing() bool {
	return !slices.ContainsFunc(p.owners, func(o *owner) bool { return o.known || o.signed > 0 || o.unconfirmed == 0 })
}
