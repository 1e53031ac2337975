package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// excuse releases the debts of a worker that has just been convicted, and those of its party's draws if the party
// has no other machine. Such a draw still counts as missed, or it would be a second gamble for nothing.
func (t *tx) excuse(w *Worker) {
	p := t.PartyOf(w.Owner)
	alone := p != nil && !t.AnyMember(p, func(m *roster.Member) bool { return m.Hold != pb.Hold_HOLD_CONVICTED })
	concerned := slices.Clone(w.jobs)
	if alone {
		concerned = slices.AppendSeq(concerned, maps.Keys(t.drawn[p.Name]))
	}
	var changed []*ledgerpb.Job
	for _, job := range concerned {
		owed := false
		for _, a := range job.Attempts {
			if a.Worker == w.Id && a.KeyChanges == w.KeyChanges {
				a.Excused, owed = true, true
			}
		}
		for _, d := range job.Draws {
			if alone && d.Party == p.Name && d.Attempt == 0 {
				d.Excused, owed = true, true
			}
		}
		if owed {
			changed = append(changed, job)
		}
	}
	t.reconsiderInOrder(changed)
}

// reconsiderInOrder is for jobs that each node may have found in another order.
func (t *tx) reconsiderInOrder(changed []*ledgerpb.Job) {
	slices.SortFunc(changed, func(a, b *ledgerpb.Job) int {
		return cmp.Or(cmp.Compare(a.Batch, b.Batch), cmp.Compare(a.Index, b.Index))
	})
	for _, job := range slices.Compact(changed) {
		t.reconsider(job)
	}
}

// giveUp ends the wait for a root that is owed, when no trusted worker can run the job. A job with no result
// ends as unresolved, and a recall is blocked. It also puts off the search for a liar's opponent.
func (t *tx) giveUp(c *ledgerpb.GiveUp) {
	if c.TakeBack {
		t.takeUpAgain(JobID{c.Batch, c.Index})
		return
	}
	job := t.jobs[JobID{c.Batch, c.Index}]
	if job == nil || len(job.Attempts) != int(c.After) || job.Spec.Leg.GetNumber() != c.Leg {
		return
	}
	if SeeksOpponent(job) {
		t.putOffSearch(job)
		return
	}
	// A job that has been tried so often that it wants a replay anyway is held up by its debts all the same.
	if wants := t.Wants(job); wants.Has(game.Replay, game.MemberUnheard) || wants.Has(game.Replay, game.NoThirdParty) {
		job.GivenUp = true
		t.reconsider(job)
	}
}

// ReadGivenUp returns the recalls, and the searches for an opponent, whose wait for a trusted worker was given up.
func ReadGivenUp(r Reader) (ids []JobID) {
	for id, recall := range ReadPendingRecalls(r, 0) {
		if recall.GivenUp {
			ids = append(ids, id)
		}
	}
	return append(ids, readJobIDs(r, putOff.key())...)
}

// takeUpAgain has such a job wait for a replay once more. If none can be had, the leader gives it up again.
func (t *tx) takeUpAgain(id JobID) {
	t.resumeSearch(t.findJob(id))
	if job := t.findJob(id); job.GetGivenUp() && recallPending(job) {
		job.GivenUp = false
		t.openRecall(job)
	}
}
