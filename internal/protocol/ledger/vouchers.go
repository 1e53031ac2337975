package ledger

import (
	"iter"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// This file keeps the lists of the results that rest on each worker and each party.

func anyVoucher(Held) bool { return true }

// noteAccepted follows the acceptance of a job on the word of an attempt.
func (t *tx) noteAccepted(job *ledgerpb.Job, a *ledgerpb.Attempt) {
	// A result is also recalled if its attempt was granted while the party was in doubt. Otherwise the party
	// could delay the acceptance until its doubt had ended.
	if p := t.Party(a.Party); p != nil && (p.InDoubt() || a.Id < p.DoubtHorizon) && (wasChecked(Held{a, job}) || t.Worker(a.Worker).Doubted()) {
		t.turn(job).Doubt()
	}
	// A finding reaches only the results that its worker has by then.
	if t.fleet().FoundWrongSince(job, a) || game.AnyTaker(job, a, func(b *ledgerpb.Attempt) bool { return t.Worker(b.Worker).awaitsVerdict() }) {
		t.turn(job).Doubt()
	}
	t.noteVoucher(job, a)
}

// noteVoucher remembers that an accepted result rests on an attempt, and on every other machine that took steps for it.
func (t *tx) noteVoucher(job *ledgerpb.Job, a *ledgerpb.Attempt) {
	for taker := range game.Takers(job, a) {
		t.list(job, taker)
	}
}

// list adds an attempt to the lists of its worker and its party. They run
// through records that are written anyway, so a job that goes well costs few more writes.
func (t *tx) list(job *ledgerpb.Job, a *ledgerpb.Attempt) {
	if a.Listed {
		return
	}
	w := t.Worker(a.Worker)
	p := t.PartyOf(w.Owner)
	var ofParty *ledgerpb.Voucher
	if p != nil {
		ofParty = p.Latest
	}
	listForWorker(w.Worker, Held{a, job}, ofParty, t.nowMs, t.now().Moment())
	t.workOffMark(w, Held{a, job})
	t.dirtyWorkers.add(w)
	if p == nil { // the referee is no party
		return
	}
	if p.Latest = w.Latest; !game.IsEarlierLeg(job) { // with 80 legs, a doubt would otherwise end 80 times as soon
		p.SpoiltRecalls -= min(p.SpoiltRecalls, 1)
		if p.Doubt > 0 {
			p.Doubt, p.DoubtHorizon = p.Doubt-1, t.Horizon()
			t.news.standIns = t.news.standIns || p.Doubt == 0
		}
	}
	t.dirtyParties.add(p)
}

func listForWorker(w *ledgerpb.Worker, h Held, earlierOfParty *ledgerpb.Voucher, atMs int64, at *ledgerpb.Moment) {
	game.List(h.Attempt, w.Latest, earlierOfParty)
	w.Latest = &ledgerpb.Voucher{Batch: h.Job.Batch, Index: h.Job.Index, Attempt: uint32(slices.Index(h.Job.Attempts, h.Attempt)), AtMs: atMs, ListedAt: at}
	if newest := newestBatch(h.EarlierOfWorker); newest > h.Job.Batch {
		w.Latest.NewerBatch = newest
	}
	w.Replayed = w.Replayed || game.Trusted(h.Attempt)
}

// recallFrom searches a list of vouchers, from the latest back, and recalls the results of
// those that it picks. It stops at a depth or at a time, whichever comes first, and returns
// the rest of the list.
func (t *tx) recallFrom(at *ledgerpb.Voucher, depth int, within trust.Since, earlier func(*ledgerpb.Attempt) *ledgerpb.Voucher, pick func(Held) bool) *ledgerpb.Voucher {
	for ; depth > 0 && at != nil && within(at); depth-- {
		job := t.findJob(JobID{at.Batch, at.Index})
		if job == nil {
			return nil
		}
		h := Held{job.Attempts[at.Attempt], job}
		if at = earlier(h.Attempt); pick(h) {
			t.turn(job).Doubt()
		}
	}
	return at
}

// ReadVouched yields the jobs whose results rest on a worker, from the latest back.
func ReadVouched(r Reader, w *ledgerpb.Worker) iter.Seq[*ledgerpb.Job] {
	return func(yield func(*ledgerpb.Job) bool) {
		for at := w.Latest; at != nil; {
			job := ReadJob(r, JobID{at.Batch, at.Index})
			if job == nil || !yield(job) {
				return
			}
			at = job.Attempts[at.Attempt].EarlierOfWorker
		}
	}
}

// workOffMark counts an accepted result toward the end of its worker's mark, for which other jobs may be waiting.
func (t *tx) workOffMark(w *Worker, result Held) {
	if len(w.Watches) == 0 {
		return
	}
	game.Mark(result.Attempt, trust.Marked(w.Worker, result.Job.Spec, 0))
	trust.Agreed(w.Worker, result.Job.Spec)
	for _, h := range w.Held {
		if game.AwaitsUnmarked(h.Job) && !trust.Marked(w.Worker, h.Job.Spec, 0) {
			t.reconsider(h.Job)
		}
	}
}
