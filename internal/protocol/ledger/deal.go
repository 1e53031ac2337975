package ledger

import (
	"github.com/twinstep/twinstep/internal/protocol/draw"
	"github.com/twinstep/twinstep/internal/protocol/game"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// Dealable reports whether a job's check may be dealt. Its only attempt must have committed, and have had no draw.
func (l *Ledger) Dealable(job *ledgerpb.Job) bool {
	if job == nil || len(job.Attempts) != 1 || len(job.Draws) > 0 || !game.Committed(job.Attempts[0]) {
		return false
	}
	first := l.Party(job.Attempts[0].Party)
	return first != nil && !first.Invited && len(l.Checkable(job)) == 1 && l.Wants(job).TakesDraw()
}

// DealOf returns the deal of some tickets over as many [Ledger.Dealable] jobs of one batch.
func (l *Ledger) DealOf(jobs []*ledgerpb.Job, tickets []string) draw.Deal {
	d := draw.Deal{Tickets: l.Ranks(tickets).places, Weights: l.Weights(jobs[0], &ledgerpb.Attempt{Party: game.Referee}), Share: DrawShare(l.batchOf(jobs[0]))}
	for _, job := range jobs {
		d.Firsts = append(d.Firsts, l.Party(job.Attempts[0].Party).Place())
	}
	return d
}

// deal gives each job a draw, or none of them. All their roots were logged before the entry's seed was made, and the
// rules treat each draw like any other. A deal that is refused or fails logs nothing, so it tells nobody anything.
func (t *tx) deal(c *ledgerpb.Deal) {
	var jobs orderedSet[*ledgerpb.Job]
	for _, want := range c.Jobs {
		if job := t.jobs[JobID{c.Jobs[0].Batch, want.Index}]; t.Dealable(job) && job.Attempts[0].Id == want.Checks {
			jobs.add(job)
		}
	}
	if len(jobs.items) == 0 || len(jobs.items) != len(c.Jobs) {
		return
	}
	deal := t.DealOf(jobs.items, c.Tickets)
	if !deal.Fair() {
		return
	}
	ranking := t.Ranks(c.Tickets)
	for i, party := range deal.Shuffle(t.rand) {
		job, first := jobs.items[i], jobs.items[i].Attempts[0]
		list, _ := t.Shortlist(job, first, ranking)
		t.countOdds(job, first, list)
		t.turn(job).Draw(t.Parties()[party].Name, first, &ledgerpb.DrawFor{AllowedMs: c.Jobs[i].AllowedMs})
	}
}
