package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/reputation"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func (t *tx) judgeInAbsence(job *ledgerpb.Job) { t.callWitness(t.gameOf(job).Witness()) }

func (t *tx) callWitness(witness *ledgerpb.Attempt, q *pb.Question) {
	if witness != nil {
		t.interrupt(witness, game.Witnessing, q)
	}
}

// interrupt puts a question to a witness, which sets aside any that it has in a dispute.
func (t *tx) interrupt(witness *ledgerpb.Attempt, purpose ledgerpb.Purpose, q *pb.Question) {
	putAside := witness.Question
	t.ask(witness, purpose, q)
	witness.PutAside = putAside
}

// dismiss sends a witness back to its dispute, since the other side may yet answer.
func (t *tx) dismiss(witness Held) {
	if game.DisputeOf(witness.Job, witness.Attempt) != nil {
		t.ask(witness.Attempt, game.Disputing, witness.PutAside)
	} else {
		t.withdraw(witness.Attempt)
	}
}

// judgeOverruled reports whether a job on which these vouchers agree must wait for a witness, and calls one if it can.
func (t *tx) judgeOverruled(job *ledgerpb.Job, vouchers []*ledgerpb.Attempt) bool {
	witness, q := t.gameOf(job).WitnessOfOverruled(vouchers)
	t.callWitness(witness, q)
	return q != nil
}

// witnessed takes the true hash of the section that a witness was asked about.
func (t *tx) witnessed(h Held, hash []byte) {
	for _, late := range t.gameOf(h.Job).DismissObjections(h.Attempt, hash) {
		if !trust.Unsure(h.Job) {
			t.suspect(late.Worker, reputation.ForLostRoot)
		}
	}
	for a, steps := range t.gameOf(h.Job).RefutedBy(h.Attempt, hash) {
		// A dispute with the replay will say whether an overruled root was a drift.
		spared := trust.Unsure(h.Job) || h.Job.Result == nil && game.Overruled(h.Job, a) && !game.Unresponsive(a)
		if t.refute(Held{a, h.Job}, steps); !spared {
			t.suspectOfLostRoot(Held{a, h.Job})
		}
	}
	t.dismiss(h)
}

// refute records that the referee has computed some steps differently from an attempt.
func (t *tx) refute(h Held, steps *pb.Steps) {
	h.Refuted = steps
	t.findRefuted(h)
	t.doubtProgram(h)
}

// refuteOverruled refutes the roots that differ from a trusted replay's, or from one
// that is accepted because of such a replay. Their outlines say where they went wrong.
// Nobody has checked that those steps of an executable have one right result, so that is not held against anybody.
func (t *tx) refuteOverruled(job *ledgerpb.Job, winner *ledgerpb.Attempt) {
	for _, a := range job.Attempts {
		if h := (Held{a, job}); (game.Committed(a) || game.Replayed(job)) && game.Refutable(job, a) && game.Differ(a, winner) && !game.Stands(job, a) {
			a.OnlyOverruled = true
			t.refute(h, t.gameOf(job).WhereWrong(a, winner))
			if game.Unresponsive(a) && program.KindOf(job.Spec) == program.StepFunction { // if it answers, a dispute will say whether it was drift
				t.suspectOfLostRoot(h)
			}
		}
	}
}

// exposeFalseDrift exposes each attempt that was ruled to have drifted, if it first parts from the
// accepted trace where a delivery need not look. The step of its verdict does not show that. A
// liar and an accomplice can hold a dispute at any step, on a state that they have made up, and
// nobody is judged twice. That would let the liar out of a gamble which it has seen to be lost.
func (t *tx) exposeFalseDrift(accepted Held) {
	for _, a := range accepted.Job.Attempts {
		h := Held{a, accepted.Job}
		if a.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT && game.Differ(a, accepted.Attempt) && referee.MayMiss(h.Job.Spec, t.gameOf(h.Job).WhereWrong(h.Attempt, accepted.Attempt)) {
			t.expose(h)
		}
	}
}
