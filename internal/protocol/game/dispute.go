package game

import (
	"fmt"
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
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
				return Available(b) && Differ(a, b) && !haveMet(job, a, b) && g.mayDispute(a, b) && (Stands(job, b) || !contested)
			})
			if b != nil && !yield(a, b) {
				return
			}
		}
	}
}

// obstructs reports whether a late side, whose root no longer stands, keeps the other side of its dispute from meeting
// a root that does. That dispute must give way. The late side can have another with whoever checks the winner.
//
// A late side may only have lost a message, so one more run is tried first. If that agrees with the other side, it meets the root instead.
func obstructs(job *Job, late *Attempt) bool {
	d := DisputeOf(job, late)
	if d == nil || job.Result != nil || !Is(late, Bypassed) || Stands(job, late) {
		return false
	}
	return has(job, func(a *Attempt) bool {
		waits := func(b *Attempt) bool { return Differ(a, b) && Stands(job, b) && !unresponsive(b) }
		return DisputeOf(job, a) == d && Stands(job, a) && !unresponsive(a) && has(job, func(b *Attempt) bool {
			return waits(b) && has(job, func(c *Attempt) bool { return c != b && waits(c) })
		})
	})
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
		return (a.Id < max(left.Id, right.Id) || left.Late || right.Late) && (Granted(a) || Stands(job, a) || prefixStands(a))
	})
	return AtFault(left) && AtFault(right) && !preceded
}

// tiedUp reports whether an attempt is in a dispute in which an answer is late. It can have no other dispute meanwhile.
func tiedUp(job *Job, a *Attempt) bool {
	d := DisputeOf(job, a)
	return d != nil && (Is(a, Bypassed) || Is(otherSide(job, d, a), Bypassed)) && !beingSupplied(job, a)
}

// CanDeliver reports whether a can be expected to hand over its output.
func CanDeliver(job *Job, a *Attempt) bool { return !unresponsive(a) && !tiedUp(job, a) }

// busy reports whether a root that stands owes an answer that is not yet late, or must wait for one before it can meet a root that differs.
func busy(job *Job) bool {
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

// How a dispute ends.
const (
	ruled     = pb.DisputeState_DISPUTE_STATE_RULED
	abandoned = pb.DisputeState_DISPUTE_STATE_ABANDONED
)

func (t Turn) openDisputes() {
	job := t.Job
	for _, a := range job.Attempts {
		if obstructs(job, a) {
			t.breakOff(a, abandoned)
		}
	}
	for a, b := range t.Pairs() {
		d := &pb.Dispute{Left: a.Id, Right: b.Id, State: pb.DisputeState_DISPUTE_STATE_OPEN}
		job.Disputes = append(job.Disputes, d)
		t.do(Tally{OpenDisputes: +1})
		t.do(ListDispute{})
		t.playRound(d, referee.Opening(job.Spec, t.outline(a), t.outline(b)))
	}
}

func sides(job *Job, d *pb.Dispute) [2]*Attempt {
	return [2]*Attempt{WithID(job.Attempts, d.Left), WithID(job.Attempts, d.Right)}
}

func (t Turn) playRound(d *pb.Dispute, q *pb.Question) {
	d.Rounds = append(d.Rounds, &pb.Round{FirstState: q.FirstState, LastState: q.LastState, AskedMs: t.Clerk.Now().WallMs})
	for _, side := range sides(t.Job, d) {
		t.ask(side, Disputing, q)
	}
}

// weigh keeps one side's finding and, once both are in, ends the round.
func (t Turn) weigh(a *Attempt, f *pb.Finding) {
	answer(a, f)
	t.do(Tell{Attempt: a})
	for _, state := range EvidenceContent(f.Ruling) {
		t.do(UseBlob{Content: state})
	}
	job, d := t.Job, DisputeOf(t.Job, a)
	left, right := WithID(job.Attempts, d.Left), WithID(job.Attempts, d.Right)
	if left.Finding == nil || right.Finding == nil {
		return
	}
	switch next, onLeft, onRight := referee.Compare(job.Spec, a.Question, left.Finding, right.Finding); {
	case next != nil:
		t.playRound(d, next)
	case left.Finding.Signed != nil && right.Finding.Signed != nil && referee.SameState(a.Question, left.Finding, right.Finding):
		t.beginSupply(d)
	default:
		t.conclude(d, onLeft, onRight)
	}
}

// conclude ends a dispute with the rulings on its step.
func (t Turn) conclude(d *pb.Dispute, onLeft, onRight *pb.Ruling) {
	job := t.Job
	left, right := WithID(job.Attempts, d.Left), WithID(job.Attempts, d.Right)
	if onLeft == nil && onRight == nil {
		// One side has evaded the question, and the answers do not show which. A witness decides, from their outlines.
		t.breakOff(left, abandoned)
		return
	}
	t.breakOff(left, ruled)
	t.rule(left, onLeft, len(d.Rounds))
	t.rule(right, onRight, len(d.Rounds))
	if BothWrong(job, left, right) {
		t.end(&pb.Result{
			Outcome: pb.Outcome_OUTCOME_BOTH_WRONG,
			Reason:  fmt.Sprintf("both workers were wrong at step %d", trace.InWholeRun(job.Spec, onLeft.Step)),
		})
	}
}

func (t Turn) badProof(a *Attempt, ruling *pb.Ruling) {
	rounds := 1
	if d := DisputeOf(t.Job, a); d != nil {
		rounds = len(d.Rounds)
	}
	if t.breakOff(a, ruled); a.Verdict != 0 {
		t.suspect(a, Garbage) // in the spot check that follows a verdict
	} else {
		t.rule(a, ruling, rounds)
	}
}

// breakOff withdraws an attempt's question, and ends its dispute if it has one.
func (t Turn) breakOff(a *Attempt, state pb.DisputeState) {
	d := DisputeOf(t.Job, a)
	if d == nil {
		t.withdraw(a)
		return
	}
	d.State = state
	t.do(Tally{OpenDisputes: -1})
	for _, side := range sides(t.Job, d) {
		if t.endSupply(side); side == a || side.Purpose == Disputing || side.Purpose == Supplying { // a witness goes on
			t.withdraw(side)
		}
	}
}

// rule issues the verdict on an attempt, if there is a ruling. It refutes that
// attempt alone: a cheat that holds the true root can lose on purpose.
func (t Turn) rule(a *Attempt, ruling *pb.Ruling, rounds int) {
	if ruling == nil || a.StopAfter != 0 && ruling.Step > a.StopAfter { // it may have failed there because it was told to
		return
	}
	if a.Verdict, a.VerdictKind = t.Clerk.Now().Verdict, ruling.Kind; !AtFault(a) && !a.Silent {
		if q := referee.SpotCheck(t.Job.Spec, ruling.Step, t.Clerk.Chance().Uint64()); q != nil {
			t.ask(a, SpotCheck, q)
		}
	}
	t.do(Verdict{Attempt: a, Ruling: ruling, Rounds: rounds})
}
