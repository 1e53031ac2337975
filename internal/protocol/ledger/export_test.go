package ledger

import (
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// CheckShortcuts searches the whole ledger for what its indexes, and the reviews that it has left out, might have missed.
func (l *Ledger) CheckShortcuts(store Writer) error {
	for _, p := range l.Parties() {
		works := func(m *roster.Member) bool { return !m.Trusted && l.MayWork(l.Worker(m.Id)) }
		if l.census.able[p] != (p.Weight() > 0 && l.AnyMember(p, works)) {
			return fmt.Errorf("the census is wrong about party %s", p.Name)
		}
		for job := range l.drawn[p.Name] {
			if l.jobs[IDOf(job)] != job {
				return fmt.Errorf("closed job %v is listed under party %s", IDOf(job), p.Name)
			}
		}
	}
	for _, w := range l.workers {
		if l.census.trusted[w] != (w.Trusted && l.MayWork(w)) {
			return fmt.Errorf("the census is wrong about worker %d", w.Id)
		}
	}
	for id, job := range l.jobs {
		if l.batches[id.Batch].open[id.Index] != job || slices.ContainsFunc(job.Draws, func(d *ledgerpb.Draw) bool { return !l.drawn[d.Party][job] }) {
			return fmt.Errorf("open job %v is missing from an index", id)
		}
		if phase := game.PhaseOf(job); phase == game.Queued || phase == game.Settled {
			return fmt.Errorf("open job %v is %v", id, phase)
		}
		if game.Stalled(job, l.Wants(job)) {
			return fmt.Errorf("open job %v has no want, nothing under way and no block: %v", id, job)
		}
	}
	for _, b := range l.inOrder {
		searches := slices.DeleteFunc(b.OpenJobs(), func(job *ledgerpb.Job) bool { return !game.SeeksOpponent(job) })
		if len(searches) != int(b.WantedOpponents) {
			return fmt.Errorf("batch %d counts %d searches, and has %d", b.Id, b.WantedOpponents, len(searches))
		}
	}
	t := &tx{Ledger: l, store: store}
	for id, was := range ReadPendingRecalls(store, 0) {
		// One with a run or a question is settled again when that ends.
		if job := t.findJob(id); t.turn(job).Stale(was) && (was.Blocked || game.Idle(job)) {
			return fmt.Errorf("the recall of job %v is noted as %v, and now lacks %+v", id, was, t.GameOf(job).Remedy())
		}
	}
	return nil
}
