package game

import (
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// This file says which attempts are shown to be wrong, and in which way. Package trust says what that costs their workers.

func (t Turn) accuse(a *Attempt, of Charge) { t.do(Accuse{Attempt: a, Of: of}) }

func (t Turn) suspect(a *Attempt, of Lapse) { t.do(Suspect{Attempt: a, Of: of}) }

// suspectOfLostRoot is for a refuted attempt, unless another has taken those steps.
func (t Turn) suspectOfLostRoot(a *Attempt) {
	if Culprit(t.Job, a) == a {
		t.suspect(a, LostRoot)
	}
}

// refute records that the referee has computed some steps differently from an attempt.
func (t Turn) refute(a *Attempt, steps *pb.Steps) {
	job := t.Job
	a.Refuted = steps
	if t.accuse(a, WrongSteps); HoldsAccepted(job, a) {
		t.overturn()
		t.Doubt() // until it is known whether the output is wrong too
		t.accuse(Culprit(job, a), WrongResult)
	}
	if has(job, func(b *Attempt) bool { return drifted(b) && !Differ(b, a) }) {
		t.accuse(a, DriftedRoot)
	}
	t.doubtProgram(a)
}

func drifted(a *Attempt) bool { return a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT }

// refuteOverruled refutes the roots that differ from a trusted replay's, or from one
// that is accepted because of such a replay. Their outlines say where they went wrong.
// Nobody has checked that those steps of an executable have one right result, so that is not held against anybody.
func (t Turn) refuteOverruled(winner *Attempt) {
	job := t.Job
	for _, a := range job.Attempts {
		if (Committed(a) || Replayed(job)) && refutable(job, a) && Differ(a, winner) && !Stands(job, a) {
			a.OnlyOverruled = true
			t.refute(a, t.whereWrong(a, winner))
			if unresponsive(a) && program.KindOf(job.Spec) == program.StepFunction { // if it answers, a dispute will say whether it was drift
				t.suspectOfLostRoot(a)
			}
		}
	}
}

// exposeFalseDrift is for each attempt that was ruled to have drifted, if it first parts from the
// accepted trace where a delivery need not look. The step of its verdict does not show that. A
// liar and an accomplice can hold a dispute at any step, on a state that they have made up, and
// nobody is judged twice. That would let the liar out of a gamble which it has seen to be lost.
func (t Turn) exposeFalseDrift(accepted *Attempt) {
	for _, a := range t.Job.Attempts {
		if drifted(a) && Differ(a, accepted) && referee.MayMiss(t.Job.Spec, t.whereWrong(a, accepted)) {
			t.accuse(a, FalseDrift)
		}
	}
}

// Expose counts a wrong root as a reason to recall its worker's results, and reports whether that is news. A holder of the
// accepted root that is recalled, or came late, is not exposed: it has a wrong result, or has lost on purpose.
func Expose(job *Job, a *Attempt) bool {
	news := !a.Exposed && !(HoldsAccepted(job, a) && (job.Recall != pb.Recall_RECALL_UNSPECIFIED || CameLate(job, a)))
	a.Exposed = a.Exposed || news
	return news
}

// CameLate reports whether an attempt's root or prefix came after its job was accepted.
func CameLate(job *Job, a *Attempt) bool {
	return Agreed(job) && a.CommittedAt.GetStatements() > job.GetOutcomeStatement()
}

// Unsure reports whether the referee has found that a job may have more than one right result. A root that it refutes may then be an honest one.
func Unsure(job *Job) bool { return job.Unsure != "" }

// AwaitsVerdict reports whether an attempt is exposed, and its trace can still show whether that was a drift.
// If a trusted replay could not finish the job either, it is the program that has kept it from a verdict.
func AwaitsVerdict(job *Job, a *Attempt) bool {
	return a.Exposed && a.Verdict == 0 && !a.Released && (Agreed(job) || Unfinishable(job) == nil)
}

// SharersOfWrongRoots returns the attempts of a closing job that committed the same wrong root as another owner.
// Two faulty machines do not get the same wrong root by chance. Two drifting machines can, so drift is left out.
// So is a root that only a replay speaks against: that may have flipped a bit, or the program may have drawn a hidden one.
func SharersOfWrongRoots(job *Job) (sharers []*Attempt) {
	if replay := Unfinishable(job); replay != nil && replay.Refuted != nil { // the program is to blame
		return nil
	}
	for _, a := range job.Attempts {
		if !Committed(a) || a.Released || HoldsAccepted(job, a) || WronglyFinished(job, a) {
			continue
		}
		var shared, wrong, drift bool
		for _, b := range job.Attempts {
			if Committed(b) && !Differ(a, b) {
				shared = shared || b.Owner != a.Owner
				wrong = wrong || b.Refuted != nil && !b.OnlyOverruled || b.VerdictKind == pb.VerdictKind_VERDICT_KIND_WRONG_STEP
				drift = drift || b.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT
			}
		}
		if shared && wrong && !drift {
			sharers = append(sharers, a)
		}
	}
	return sharers
}
