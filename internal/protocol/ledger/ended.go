package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Two things keep a job open after it has its outcome, besides its disputes and recalls: a check that is still owed,
// and the search for a liar's opponent (opponent.go).

// stillChecked returns the debts of a job if it has ended with no root, and they can be paid.
func (l *Ledger) stillChecked(job *ledgerpb.Job) []game.Debt {
	if job.Result == nil || game.Agreed(job) || l.Parked(job.Spec) {
		return nil
	}
	return game.Debts(job)
}

// settleUnended is settle for a job that has ended with no root.
func (t *tx) settleUnended(job *ledgerpb.Job) {
	t.stopNeedlessRuns(job)
	if !slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return d.Checks != 0 }) && !job.StoodIn && job.OpponentFrom == 0 {
		return // no root was a gamble
	}
	t.openDisputes(job)
	t.judgeInAbsence(job)
	if !game.Idle(job) {
		return
	}
	for _, a := range job.Attempts {
		switch {
		case !game.Stands(job, a) || game.Opposed(job, a):
		case sought(job, a): // it may have flipped a bit, and the traces that could show that may be gone, so it is only a witness
			if t.judgeOverruled(job, []*ledgerpb.Attempt{a}) {
				return
			}
		default:
			t.refuteOverruled(job, a)
			t.exposeFalseDrift(Held{a, job})
		}
	}
}
