package game

import (
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// In a dispute, both sides are asked the same question, round after round, until the referee has the first step in which
// they differ (package referee). Its verdict refutes one attempt, and not that attempt's root: a cheat that holds the
// true root can lose on purpose. Nor does a verdict bear the other side out, since both may be wrong.

// Pairs yields the attempts that are to have a dispute now: one whose root stands, and one with a different root.
// The caller opens each dispute before it takes the next. The same two attempts never have a second one.
func (g Game) Pairs() iter.Seq2[*Attempt, *Attempt] {
	job := g.Job
	return func(yield func(a, b *Attempt) bool) {
		for _, a := range job.Attempts {
			if !Available(a) || !Stands(job, a) {
				continue
			}
			// While two roots stand, disputes with refuted attempts wait. Such disputes do not decide the job, and a
			// cheat with many refuted attempts could otherwise keep the two standing roots from ever meeting.
			contested := job.Result == nil && Opposed(job, a)
			b := find(job.Attempts, func(b *Attempt) bool {
				return Available(b) && Differ(a, b) && !haveMet(job, a, b) && g.MayDispute(a, b) && (Stands(job, b) || !contested)
			})
			if b != nil && !yield(a, b) {
				return
			}
		}
	}
}

// Obstructs reports whether a late side, whose root no longer stands, keeps the other side of its dispute from meeting
// a root that does. That dispute must give way. The late side can have another with whoever checks the winner.
//
// A late side may only have lost a message, so one more run is tried first. If that agrees with the other side, it meets the root instead.
func Obstructs(job *Job, late *Attempt) bool {
	d := DisputeOf(job, late)
	if d == nil || job.Result != nil || !Is(late, Bypassed) || Stands(job, late) {
		return false
	}
	return has(job, func(a *Attempt) bool {
		waits := func(b *Attempt) bool { return Differ(a, b) && Stands(job, b) && !Unresponsive(b) }
		return DisputeOf(job, a) == d && Stands(job, a) && !Unresponsive(a) && has(job, func(b *Attempt) bool {
			return waits(b) && has(job, func(c *Attempt) bool { return c != b && waits(c) })
		})
	})
}

// Opening returns the first question of a dispute.
func (g Game) Opening(a, b *Attempt) *pb.Question {
	return referee.Opening(g.Job.Spec, g.outline(a), g.outline(b))
}

// DisputeOf returns the open dispute that an attempt is in, or nil. It may have put that aside to be a witness.
func DisputeOf(job *Job, a *Attempt) *pb.Dispute {
	for _, d := range job.Disputes {
		if d.State == pb.DisputeState_DISPUTE_STATE_OPEN && (d.Left == a.Id || d.Right == a.Id) {
			return d
		}
	}
	return nil
}

// haveMet reports whether two attempts have had a dispute that is over. If both still
// stand and answer, one of them has evaded the last question, and would do so again.
func haveMet(job *Job, a, b *Attempt) bool {
	return slices.ContainsFunc(job.Disputes, func(d *pb.Dispute) bool {
		return d.State != pb.DisputeState_DISPUTE_STATE_OPEN && (d.Left == a.Id && d.Right == b.Id || d.Left == b.Id && d.Right == a.Id)
	})
}

// BothWrong reports whether the verdicts of a dispute end its job. They do not while an earlier attempt is still
// running or stands. Otherwise two cheats who came later could throw away an honest worker's job. A run that missed
// its deadline has lost its place to others, so it counts as the last to come.
func BothWrong(job *Job, left, right *Attempt) bool {
	preceded := has(job, func(a *Attempt) bool {
		return (a.Id < max(left.Id, right.Id) || left.Late || right.Late) && (Granted(a) || Stands(job, a) || PrefixStands(a))
	})
	return AtFault(left) && AtFault(right) && !preceded
}

// tiedUp reports whether an attempt is in a dispute in which an answer is late. It can have no other dispute meanwhile.
func tiedUp(job *Job, a *Attempt) bool {
	d := DisputeOf(job, a)
	return d != nil && (Is(WithID(job.Attempts, d.Left), Bypassed) || Is(WithID(job.Attempts, d.Right), Bypassed))
}

// CanDeliver reports whether a can be expected to hand over its output.
func CanDeliver(job *Job, a *Attempt) bool { return !Unresponsive(a) && !tiedUp(job, a) }

// Busy reports whether a root that stands owes an answer that is not yet late, or must wait for one before it can meet a root that differs.
func Busy(job *Job) bool {
	return has(job, func(a *Attempt) bool {
		return (Is(a, Asked) || Is(a, Answered) && !tiedUp(job, a) && Opposed(job, a)) && Stands(job, a)
	})
}

// Idle reports whether nobody has a run to make for a job, or an answer to give.
func Idle(job *Job) bool { return Quiet(job) && !has(job, Questioned) }

// Quiet is the same but for answers that are late, and may never come.
func Quiet(job *Job) bool {
	return !has(job, func(a *Attempt) bool { return Is(a, Running|Late|Asked) }) && !slices.ContainsFunc(job.Draws, Owed)
}
