package ledger

import (
	"fmt"
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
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

// HasLegs reports whether a batch's jobs run in legs.
func HasLegs(o *pb.BatchOptions) bool { return o.GetLegMs() != 0 || o.GetLegSteps() != 0 }

// LeastRunMs returns how long the lab has said that each of a batch's attempts takes. With legs, it has spoken of whole runs.
func LeastRunMs(o *pb.BatchOptions) int64 {
	if HasLegs(o) {
		return 0
	}
	return o.GetRunMs()
}

// IsEarlierLeg reports whether a record is that of an accepted leg, after which its job went on.
func IsEarlierLeg(job *ledgerpb.Job) bool { return job.LegOf != nil }

// RunOf returns the job that the lab knows a record by.
func RunOf(job *ledgerpb.Job) JobID { return IDOf(job).Or(job.LegOf) }

// Or returns the job of the same batch that has an index, or this one if that is nil.
func (id JobID) Or(index *uint32) JobID {
	if index != nil {
		id.Index = *index
	}
	return id
}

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
func planLeg(job *ledgerpb.Job, spec *pb.Spec) {
	share := float64(spec.Steps) / float64(legAfter(job.LegPlan, 0, spec.Leg.After))
	job.Spec, job.RunMs = spec, max(int64(share*float64(job.LegPlan.RunMs)), min(job.LegPlan.RunMs, 1))
}

// cutIntoLegs makes a new job its own first leg, if it has a plan.
func cutIntoLegs(job *ledgerpb.Job, plan *ledgerpb.LegPlan) {
	if job.LegPlan = plan; plan != nil {
		planLeg(job, trace.FirstLeg(job.Spec, legAfter(plan, 0, 0)))
	}
}

// goesOn reports whether a delivery is that of a leg which another must follow. All that it reads is under the root.
func goesOn(job *ledgerpb.Job, f *pb.Finding) bool {
	return trace.MayGoOn(job.Spec) && f.FailedStep == nil && (len(f.PausedState) > 0 || program.KindOf(job.Spec) == program.StepFunction)
}

// beginNextLeg is for a leg that is about to be accepted. No list of vouchers names it yet, so it can still move.
func (t *tx) beginNextLeg(leg *ledgerpb.Job, f *pb.Finding) {
	next := &ledgerpb.Job{
		Batch: leg.Batch, Index: leg.Index, Name: leg.Name, Rules: leg.Rules, LegPlan: leg.LegPlan, Copied: leg.Copied, BuiltOnUnread: leg.BuiltOnUnread,
	}
	steps := legAfter(leg.LegPlan, leg.Spec.Leg.Number, trace.InWholeRun(leg.Spec, leg.Spec.Steps))
	planLeg(next, trace.NextLeg(leg.Spec, steps, f.Output, f.PausedState))

	b := t.batches[leg.Batch]
	leg.LegOf, leg.Index = new(leg.Index), b.Jobs+b.Legs
	b.Legs++
	t.place(leg)
	t.store.Set(openJobs.key().job(IDOf(leg)), nil)
	t.store.Set(legs.key().job(IDOf(next)).u32(leg.Spec.Leg.Number), encodeID(leg.Index))
	for _, a := range leg.Attempts {
		for _, keyOf := range []func(*ledgerpb.Job, game.Commitment) key{outlineKey, claimsKey} {
			if stored, ok := t.store.Get(keyOf(next, game.CommitmentOf(a))); ok {
				t.store.Set(keyOf(leg, game.CommitmentOf(a)), slices.Clone(stored))
				t.store.Delete(keyOf(next, game.CommitmentOf(a)))
			}
		}
	}
	t.open(next)
	t.reconsider(next)
	t.thinStarts(next)
}

// findLeg returns another leg of a record's run, as it stands in the middle of an entry. A number past the earlier legs gives the latest.
func (t *tx) findLeg(of *ledgerpb.Job, number uint32) *ledgerpb.Job {
	return t.findJob(legID(t.store, RunOf(of), number))
}

func legID(r Reader, run JobID, number uint32) JobID {
	if index, ok := r.Get(legs.key().job(run).u32(number)); ok {
		run.Index = decodeID(index)
	}
	return run
}

// legsUpTo returns the legs before a record, in order, and then the record itself. A job with no legs comes alone.
func legsUpTo(r Reader, job *ledgerpb.Job, find func(JobID) *ledgerpb.Job) (all []*ledgerpb.Job) {
	for number := uint32(1); number < job.Spec.GetLeg().GetNumber(); number++ {
		all = append(all, find(legID(r, RunOf(job), number)))
	}
	return append(all, job)
}

func (t *tx) legsUpTo(job *ledgerpb.Job) []*ledgerpb.Job { return legsUpTo(t.store, job, t.findJob) }

// ReadLegs returns all the records of a job: those of its earlier legs, if it has any, and then its own.
func ReadLegs(r Reader, job *ledgerpb.Job) []*ledgerpb.Job {
	return legsUpTo(r, job, func(id JobID) *ledgerpb.Job { return ReadJob(r, id) })
}

// ReadFirstLeg returns the first of those alone.
func ReadFirstLeg(r Reader, job *ledgerpb.Job) *ledgerpb.Job {
	if job.GetSpec().GetLeg().GetNumber() <= 1 {
		return job
	}
	return ReadJob(r, legID(r, RunOf(job), 1))
}

// ReadRecords lists the jobs of b, and then their earlier legs.
func ReadRecords(r Reader, b *ledgerpb.Batch, page []byte) iter.Seq2[[]byte, *ledgerpb.Job] {
	return func(yield func([]byte, *ledgerpb.Job) bool) {
		for at, job := range scan[ledgerpb.Job](r, jobs.key().u32(b.Id), page) {
			if !yield(at, withResult(b, job)) {
				return
			}
		}
	}
}

// alarmLaterLegs passes on the alarm of an earlier leg, as far as the latest, which gets the job's one alarm. Their
// workers ran rightly from a wrong state, so nothing is overturned, and nothing is left to check.
func (t *tx) alarmLaterLegs(wrong *ledgerpb.Job, alarm *pb.Alarm) {
	if IsEarlierLeg(wrong) {
		alarm.Reason = fmt.Sprintf("leg %d, of steps %d to %d, is wrong: %s",
			wrong.Spec.Leg.Number, trace.InWholeRun(wrong.Spec, 1), trace.InWholeRun(wrong.Spec, wrong.Spec.Steps), alarm.Reason)
	}
	for leg := wrong; IsEarlierLeg(leg) && !leg.Alarm; leg = t.findLeg(leg, leg.Spec.Leg.Number+1) {
		leg.Alarm, leg.Doubted, leg.Audited = true, false, false
		if t.reopen(leg); recallPending(leg) {
			t.openRecall(leg) // which ends it
		}
	}
	if latest := t.findJob(RunOf(wrong)); latest.StartFreed && recallPending(latest) { // no right run will give its start
		latest.Doubted, latest.Audited = false, false
		t.openRecall(latest)
	}
}

// legDeadEnd is deadEnd for the reasons that only legs have.
func legDeadEnd(job *ledgerpb.Job) string {
	switch {
	case job.Alarm && job.Spec.Leg != nil:
		return "it was given up, because it went on from a result that is wrong"
	case job.StartOlder:
		return "its earlier legs ran before an upgrade, so it must start again"
	}
	return ""
}

// doubtStart is for a leg that no machine could finish. The pair before may have invented its start.
func (t *tx) doubtStart(job *ledgerpb.Job) {
	if number := job.Spec.GetLeg().GetNumber(); number > 1 && (game.Unfinishable(job) != nil || game.Exhausted(job)) {
		t.recall(t.findLeg(job, number-1))
	}
}
