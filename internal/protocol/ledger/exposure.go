package ledger

import (
	"iter"
	"math"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Colluders get a wrong result accepted only by a gamble. One of them commits a false root, and hopes that the
// party that is drawn to check it is an accomplice. That is nearly always a job's first root. The drawn party takes
// no risk by agreeing with a false root, but it cannot start a gamble itself.
//
// The draw bounds the chance that a gamble is won. This file bounds how many there are. A lost gamble is exposed,
// and puts its party in doubt. A result is recalled if it rests on a check of a party in doubt, so that party can
// win nothing more by one draw. An invited party is always in doubt, because its volunteers can take a fresh name
// for every gamble. Doubt is not blame, and it costs no runs while other parties start the jobs.
//
// journal/doubt.md has the figures behind the constants.

const (
	// A lost gamble puts a party in doubt for this many of its accepted results.
	resultsPerGamble = 2500

	// An exposure recalls this many of its worker's latest results.
	recalledOfWorker = 256
	// A suspension recalls this many of its party's latest results.
	recalledOfParty = 4096
	// Neither goes further back than this from when the wrong root was committed. It is not counted from when
	// that was found, because an honest check takes a whole run, which may be days.
	recallWithinMs = 24 * 60 * 60 * 1000
)

// expose is called when an attempt is found to be at fault, or wrong in steps that the checks before acceptance do
// not re-run. Similar wrong results of its worker may have been accepted, so its latest results are recalled.
func (t *tx) expose(h Held) {
	// A false root that comes after acceptance cannot be accepted, so it starts no recalls without a conviction.
	// Otherwise parties could take turns to lie in recalls or in late runs, and keep a batch from ending.
	if h.Exposed || h.Job.Recall != pb.Recall_RECALL_UNSPECIFIED || game.Agreed(h.Job) && h.CommittedAt.GetStatements() > h.Job.GetOutcomeStatement() {
		return
	}
	h.Exposed = true
	w := t.Worker(h.Worker)
	t.raise(w, &w.ConfirmsFrom, t.Horizon())
	t.recallOtherNames(w)
	rest := t.recallFrom(w.Latest, recalledOfWorker, fromADayBefore(h.Attempt), (*ledgerpb.Attempt).GetEarlierOfWorker, anyVoucher)
	if program.KindOf(h.Job.Spec) == program.Executable { // an executable cannot drift, so this needs no verdict
		t.recallOfFaulty(w)
	} else if rest != nil && h.Verdict == 0 {
		t.recallUnlessSpared(w, rest)
	}
	t.recallOfDrifter(h)
	if p := t.PartyOf(w.Owner); p != nil && !p.Invited && wasChecked(h) {
		t.doubt(p, after(h.Attempt))
		for _, former := range t.formerParties(t.Owner(w.Owner)) {
			t.recallFrom(former.Latest, math.MaxInt, after(h.Attempt), (*ledgerpb.Attempt).GetEarlierOfParty, wasChecked)
		}
	}
}

// recallOfConvict follows a fault verdict, even for a lie that came after acceptance and so exposed nobody. A party could
// spend one worker after another on such lies, to keep a batch from ending. So after the second it ranks last for recalls.
func (t *tx) recallOfConvict(h Held) {
	w := t.Worker(h.Worker)
	if h.Exposed {
		t.recallOfFaulty(w)
		return
	}
	t.recallOtherNames(w)
	t.recallLater(w)
	if p := t.PartyOf(w.Owner); p != nil {
		p.SpoiltRecalls = min(p.SpoiltRecalls, resultsPerGamble) + resultsPerGamble
		t.dirtyParties.add(p)
	}
}

// recallOfDrifter is for an attempt that is exposed and has a drift verdict, in either order. A liar can feign a drift
// byte for byte, so it has the same reach as a fault. Honest drift nearly always shows in the first stretch, and exposes
// nobody. A worker that is not marked has only run a program whose builds differ, which is the lab's doing.
func (t *tx) recallOfDrifter(h Held) {
	if w := t.Worker(h.Worker); h.Exposed && h.VerdictKind == pb.VerdictKind_VERDICT_KIND_DRIFT && trust.HasDrifted(w.Worker) {
		t.markDrifter(h, true)
		t.recallOfFaulty(w)
	}
}

func lastForRecalls(p *Party) bool { return p.SpoiltRecalls > resultsPerGamble }

// unjudged reports whether an attempt is exposed, and its trace can still show whether that was a drift.
// If a trusted replay could not finish the job either, it is the program that has kept it from a verdict.
func unjudged(h Held) bool {
	return h.Exposed && h.Verdict == 0 && !h.Released && (game.Agreed(h.Job) || game.Unfinishable(h.Job) == nil)
}

// awaitsVerdict reports whether a worker has such an attempt. It may still work, but its word alone settles nothing.
func (w *Worker) awaitsVerdict() bool { return slices.ContainsFunc(w.Held, unjudged) }

// recallOfUnjudged is for such attempts when their traces go. Silence must not earn a liar a shorter recall.
// Such a worker is not barred, so it must also be kept from ending recalls.
func (t *tx) recallOfUnjudged(attempts ...*ledgerpb.Attempt) {
	for _, a := range attempts {
		w := t.Worker(a.Worker)
		t.raise(w, &w.ConfirmsFrom, noAttempt)
		t.recallOfFaulty(w)
	}
}

// formerParties returns the registered parties that an owner has left. Its results stay in their lists.
func (l *Ledger) formerParties(owner *ledgerpb.Owner) (former []*Party) {
	for _, name := range owner.GetFormerParties() {
		if p := l.Party(name); p != nil && !p.Invited && name != owner.Party {
			former = append(former, p)
		}
	}
	return former
}

// wasChecked reports whether a party was drawn to check an attempt's root, so that a lie would have been a gamble.
// The order of the grants does not tell, because an accomplice can hold an earlier attempt and decide later what to
// make of it. In a job that had no draws, it is true of the earliest attempt that has committed.
func wasChecked(h Held) bool {
	if len(h.Job.Draws) == 0 {
		return h.Job.Attempts[slices.IndexFunc(h.Job.Attempts, game.Committed)] == h.Attempt
	}
	return slices.ContainsFunc(h.Job.Draws, func(d *ledgerpb.Draw) bool { return d.Checks == h.Id })
}

// doubt puts a party in doubt. The doubt is backdated to when the party committed the root with which it lost a
// gamble. So the party gains nothing by making many gambles at once, or by dragging out a dispute.
//
// The search for results to recall has no limit of depth, since the party could hide the gambles that it won behind
// many honest results. It goes on from where it last stopped, so one period of doubt reads each result once.
func (t *tx) doubt(p *Party, within reach) {
	if p.Doubt == 0 {
		p.Unsearched, t.recallsStale = p.Latest, true
	}
	p.Unsearched = t.recallFrom(p.Unsearched, math.MaxInt, within, (*ledgerpb.Attempt).GetEarlierOfParty, wasChecked)
	p.Doubt = resultsPerGamble
	t.dirtyParties.add(p)
}

func anyVoucher(Held) bool { return true }

// noteAccepted follows the acceptance of a job on the word of these attempts.
func (t *tx) noteAccepted(job *ledgerpb.Job, vouchers []*ledgerpb.Attempt) {
	for _, a := range vouchers {
		// A result is also recalled if its attempt was granted while the party was in doubt. Otherwise the party
		// could delay the acceptance until its doubt had ended.
		if p := t.Party(a.Party); p != nil && (p.InDoubt() || a.Id < p.DoubtHorizon) && (wasChecked(Held{a, job}) || t.Worker(a.Worker).Doubted()) {
			t.recall(job)
		}
		if t.Worker(a.Worker).awaitsVerdict() { // its exposure reached only the results that it had by then
			t.recall(job)
		}
		t.noteVoucher(job, a)
	}
}

// noteVoucher remembers that an accepted result rests on an attempt. The lists run
// through records that are written anyway, so a job that goes well costs few more writes.
func (t *tx) noteVoucher(job *ledgerpb.Job, a *ledgerpb.Attempt) {
	w := t.Worker(a.Worker)
	p := t.PartyOf(w.Owner)
	if a.Listed || p == nil {
		return
	}
	a.Listed, a.EarlierOfWorker, a.EarlierOfParty = true, w.Latest, p.Latest
	w.Latest = &ledgerpb.Voucher{Batch: job.Batch, Index: job.Index, Attempt: uint32(slices.Index(job.Attempts, a)), AtMs: t.nowMs, ListedAt: t.moment()}
	if newest := newestBatch(a.EarlierOfWorker); newest > job.Batch {
		w.Latest.NewerBatch = newest
	}
	w.Replayed = w.Replayed || game.Trusted(a)
	t.workOffMark(w, job)
	p.SpoiltRecalls -= min(p.SpoiltRecalls, 1)
	if p.Latest = w.Latest; p.Doubt > 0 {
		p.Doubt, p.DoubtHorizon = p.Doubt-1, t.Horizon()
	}
	t.dirtyWorkers.add(w)
	t.dirtyParties.add(p)
}

// recallFrom searches a list of vouchers, from the latest back, and recalls the results of
// those that it picks. It stops at a depth or at a time, whichever comes first, and returns
// the rest of the list.
func (t *tx) recallFrom(at *ledgerpb.Voucher, depth int, within reach, earlier func(*ledgerpb.Attempt) *ledgerpb.Voucher, pick func(Held) bool) *ledgerpb.Voucher {
	for ; depth > 0 && at != nil && within(at); depth-- {
		job := t.findJob(JobID{at.Batch, at.Index})
		if job == nil {
			return nil
		}
		h := Held{job.Attempts[at.Attempt], job}
		if at = earlier(h.Attempt); pick(h) {
			t.recall(job)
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

func (l *Ledger) moment() *ledgerpb.Moment {
	return &ledgerpb.Moment{Statements: l.counters.Statements, ClockMs: l.ClockMs()}
}

// A reach says whether a search goes back as far as a voucher. A wall clock may be wrong, so it never ends a search.
type reach func(*ledgerpb.Voucher) bool

// after reaches the results that were accepted after an attempt had committed.
func after(a *ledgerpb.Attempt) reach {
	return func(v *ledgerpb.Voucher) bool {
		return v.ListedAt.GetStatements() > a.CommittedAt.GetStatements() || v.AtMs >= a.EndedMs && fromADayBefore(a)(v)
	}
}

// fromADayBefore reaches those of the day before that too.
func fromADayBefore(a *ledgerpb.Attempt) reach {
	return func(v *ledgerpb.Voucher) bool {
		return v.ListedAt.GetClockMs() > a.CommittedAt.GetClockMs()-recallWithinMs
	}
}

func anyAge(*ledgerpb.Voucher) bool { return true }

func noneYet(*ledgerpb.Voucher) bool { return false }
