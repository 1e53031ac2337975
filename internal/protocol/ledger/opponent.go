package ledger

import (
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// A verdict takes a dispute, and a dispute takes two traces. If every holder of the accepted root has lost its own, a
// faulty machine that still answers would never be named, and would go on working. So the job is audited, and that replay is the
// other side. This happens once for a job, and nothing rests on it: the leader gives it up if no trusted worker takes it soon.

// seekOpponent begins that audit of a job that is about to close, if it needs one, and reports whether it did.
func (t *tx) seekOpponent(job *ledgerpb.Job) bool {
	accused := func(a *ledgerpb.Attempt) bool { return a.Refuted != nil && game.Available(a) }
	opponent := func(a *ledgerpb.Attempt) bool { return game.Stands(job, a) && game.Available(a) }
	if !slices.ContainsFunc(job.Attempts, accused) || slices.ContainsFunc(job.Attempts, opponent) ||
		job.OpponentFrom != 0 || recallPending(job) || game.Overturned(job) || !t.recallable(job) || !t.anyTrusted(job) {
		return false
	}
	job.Audited, job.AuditUnasked, job.OpponentFrom = true, true, t.Horizon()
	countAfresh(job)
	t.openRecall(job)
	return true
}

// SeeksOpponent reports whether a job is open for that audit alone.
func SeeksOpponent(job *ledgerpb.Job) bool {
	return Recalled(job) && job.OpponentFrom != 0 && job.Audited && job.AuditUnasked && !job.Doubted
}
