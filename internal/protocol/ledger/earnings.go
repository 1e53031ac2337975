package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Accounts are summed from two dates in the jobs' records, so they cost no write of their
// own. Each date is set once, and never falls in a period that has been read, even if the leader's clock
// has gone back. That is why the sums for a past period never change.

// AccountsClosedMs returns the time before which nothing more is dated.
func (l *Ledger) AccountsClosedMs() int64 { return l.counters.AccountsClosedMs }

func (t *tx) closeAccounts(c *ledgerpb.CloseAccounts) {
	t.counters.AccountsClosedMs = max(t.counters.AccountsClosedMs, min(c.UntilMs, t.nowMs))
}

// account notes that a job of a batch has an item with today's date.
func (t *tx) account(b *Batch) {
	ms := t.now().AccountsMs
	if b.AccountedMs == 0 || ms < b.FirstAccountedMs {
		b.FirstAccountedMs = ms
	}
	b.AccountedMs = max(b.AccountedMs, ms)
	t.dirtyBatches.add(b)
}

// Earned returns when an attempt earned its owner pay, and when that was taken back.
// Zero is never.
func Earned(job *ledgerpb.Job, a *ledgerpb.Attempt) (confirmedMs, reversedMs int64) {
	if a.ConfirmedMs != 0 && job.OverturnedMs != 0 && game.HoldsAccepted(job, a) {
		return a.ConfirmedMs, max(job.OverturnedMs, a.ConfirmedMs)
	}
	return a.ConfirmedMs, 0
}
