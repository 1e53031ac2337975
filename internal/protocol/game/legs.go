package game

import (
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Each leg of a run is a job to every other rule, with its own pair, draw, disputes and recalls. The job's own index
// always holds its latest leg. So only that leg counts in the batch, can be cancelled, or gives an output to build on.
// When it is accepted and the run goes on, its record moves to a new index, and the next leg takes its place:
//
//	index    0        1      | 2        3        4
//	       a: leg 3  b: leg 2 | a: leg 1  b: leg 1  a: leg 2
//
// starts.go says which of the states between legs are kept. See journal/legs.md.

// MaxLegs bounds those of a run, since its receipt lists them all. The last takes all the steps that are left.
const MaxLegs = 1000

// IsEarlierLeg reports whether a record is that of an accepted leg, after which its job went on.
func IsEarlierLeg(job *Job) bool { return job.LegOf != nil }

func (t Turn) nextLeg() Turn   { return t.leg(t.Job.Spec.Leg.Number + 1) }
func (t Turn) legBefore() Turn { return t.leg(t.Job.Spec.Leg.Number - 1) }
func (t Turn) latestLeg() Turn { return t.leg(MaxLegs + 1) }

// legAfter returns how many steps the leg has that follows some legs and steps.
func legAfter(plan *ledgerpb.LegPlan, legs uint32, after uint64) (steps uint64) {
	if legs+1 >= MaxLegs {
		return trace.MaxSteps
	}
	full := max(plan.FullLength, 1)
	left := plan.Steps * full
	for length := plan.FirstLength + after; length < plan.FullLength && left > 0; length++ {
		steps, left = steps+1, left-min(left, length)
	}
	return max(steps+left/full, 1)
}

// planLeg gives a job the spec of a leg, and the time that it should take.
func planLeg(job *Job, spec *pb.Spec) {
	share := float64(spec.Steps) / float64(legAfter(job.LegPlan, 0, spec.Leg.After))
	job.Spec, job.RunMs = spec, max(int64(share*float64(job.LegPlan.RunMs)), min(job.LegPlan.RunMs, 1))
}

// goesOn reports whether a delivery is that of a leg which another must follow. All that it reads is under the root.
func goesOn(job *Job, f *pb.Finding) bool {
	return trace.MayGoOn(job.Spec) && f.FailedStep == nil && (len(f.PausedState) > 0 || program.KindOf(job.Spec) == program.StepFunction)
}

// beginNextLeg is for a leg that is about to be accepted. No list of vouchers names it yet, so it can still move.
func (t Turn) beginNextLeg(f *pb.Finding) {
	leg, next := t.Job, t
	next.Job = &Job{
		Batch: leg.Batch, Index: leg.Index, Name: leg.Name, Cells: leg.Cells, Rules: leg.Rules, LegPlan: leg.LegPlan, Copied: leg.Copied, BuiltOnUnread: leg.BuiltOnUnread,
	}
	steps := legAfter(leg.LegPlan, leg.Spec.Leg.Number, trace.InWholeRun(leg.Spec, leg.Spec.Steps))
	planLeg(next.Job, trace.NextLeg(leg.Spec, steps, f.Output, f.PausedState))
	b := t.Host.Batch(leg)
	leg.LegOf, leg.Index = new(leg.Index), b.Jobs+b.Legs
	t.do(OpenNextLeg{Next: next.Job})
	next.thinStarts()
}

// alarmLaterLegs passes on the alarm of an earlier leg, as far as the latest, which gets the job's one alarm. Their
// workers ran rightly from a wrong state, so nothing is overturned, and nothing is left to check.
func (t Turn) alarmLaterLegs() {
	for leg := t; IsEarlierLeg(leg.Job) && !leg.Job.Alarm; leg = leg.nextLeg() {
		leg.Job.Alarm = true
		leg.dropReasons(forCheck)
		leg.revisit()
	}
	if latest := t.latestLeg(); latest.Job.StartFreed && UnderReview(latest.Job) { // no right run will give its start
		latest.dropReasons(forCheck)
		latest.Reopen()
	}
}

// doubtStart is for a leg that no machine could finish. The pair before may have invented its start.
func (t Turn) doubtStart() {
	if job := t.Job; job.Spec.GetLeg().GetNumber() > 1 && (Unfinishable(job) != nil || Exhausted(job)) {
		t.legBefore().Doubt()
	}
}
