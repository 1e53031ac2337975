package ledger

import (
	"math"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Upgrade converts the ledger that an earlier release has left. Each call of update must be atomic.
//
// Every node does this by itself, so nothing here may read a clock or depend on a map's order. It may be cut short
// after any update and run again. It changes no result, no statement and no entry of the history.
func Upgrade(from format.Numbers, update func(func(Writer)) error) error {
	u := &upgrade{from: from, update: update}
	u.do(func(w Writer) { u.counters = get[ledgerpb.Counters](w, counters.key()) })
	if u.counters == nil || u.counters.UpgradedTo == format.Data.Version {
		return u.err
	}
	for _, c := range conversions {
		if c.isFor(from) {
			c.convert(u)
		}
	}
	u.do(func(w Writer) { finishUpgrade(w, from) })
	return u.err
}

// finishUpgrade is the one update that must not be repeated, so it is the last.
func finishUpgrade(w Writer, from format.Numbers) {
	l := Load(w)
	var open []*ledgerpb.Job
	var lastMs int64 // stands in for the time
	for _, id := range l.OpenJobs() {
		if job := l.jobs[id]; game.Older(job) {
			open = append(open, job)
			for _, a := range job.Attempts {
				lastMs = max(lastMs, a.GrantedMs, a.EndedMs)
			}
		}
	}
	t := l.begin(w, Entry{NowMs: lastMs})
	t.counters.UpgradedTo = format.Data.Version
	if version := format.Receipt.In(from); version != format.Receipt.Version {
		t.counters.EarlierStatements = append(t.counters.EarlierStatements, &ledgerpb.Statements{Before: t.counters.Statements, Format: version})
	}
	if from.Data < 6 {
		t.followUpFindings()
	}
	for _, job := range open {
		t.followUpUndecided(job)
	}
	for _, job := range open {
		t.turn(job).Upgrade()
	}
	for _, id := range readJobIDs(w, pendingRecalls.key()) {
		if job := t.findJob(id); game.Older(job) {
			t.turn(job).UpgradeReview()
		}
	}
	t.finish()
}

// followUpFindings is for releases that let some results of a worker pass after it was found wrong, and left it its trust.
// A backlog skips those that have been checked since.
func (t *tx) followUpFindings() {
	for _, w := range t.Workers() {
		if w.SoundFrom == 0 {
			continue
		}
		if w.Trusted && w.ReplaysFrom < w.SoundFrom {
			t.edit.TakeAction(&ledgerpb.TakeAction{Worker: w.Id, Action: pb.Action_ACTION_UNTRUST})
		}
		if next := t.latestUnsound(w); next != nil {
			b := &ledgerpb.Backlog{Worker: w.Id, Next: next, NightMs: t.ClockMs()}
			if earlier := t.takeBacklog(w.Id); earlier != nil {
				b.Next, b.NightMs = w.Latest, earlier.NightMs
			}
			t.counters.Backlogs = append(t.counters.Backlogs, b)
		}
	}
}

// latestUnsound returns a worker's list of results, from the latest run that it was given before it was found wrong.
func (t *tx) latestUnsound(w *Worker) *ledgerpb.Voucher {
	for at := w.Latest; at != nil; {
		job := t.findJob(JobID{at.Batch, at.Index})
		if job == nil {
			break
		}
		a := job.Attempts[at.Attempt]
		if a.Id < w.SoundFrom {
			return at
		}
		at = a.EarlierOfWorker
	}
	return nil
}

// followUpUndecided keeps an upgrade from being an amnesty. No verdict can come for a job's earlier roots, so
// the results that a verdict would have put in question are recalled without one. Nobody is blamed.
func (t *tx) followUpUndecided(job *ledgerpb.Job) {
	for _, a := range game.SharersOfWrongRoots(job) {
		t.warnOf(Held{a, job})
	}
	for _, a := range job.Attempts {
		switch h := (Held{a, job}); {
		case unjudged(h):
			t.find(trust.Unjudged, h)
		case !a.Released && !game.Trusted(a) && game.Stands(job, a) && game.Opposed(job, a) && wasChecked(h): // it may have lost a gamble
			w := t.Worker(a.Worker)
			t.recallFrom(w.Latest, trust.RecalledOfWorker, trust.ADayBefore(a), (*ledgerpb.Attempt).GetEarlierOfWorker, anyVoucher)
			// It may as well be honest, so it is not put in doubt for its results to come.
			if p := t.PartyOf(w.Owner); p != nil {
				t.recallFrom(p.Latest, math.MaxInt, trust.After(a), (*ledgerpb.Attempt).GetEarlierOfParty, wasChecked)
			}
		}
	}
	if game.Agreed(job) && game.Gainsaid(job) {
		t.turn(job).Doubt()
	}
}

// statementFormat returns the version of [format.Receipt] that the statement at a place in the log was written in.
func statementFormat(r Reader, index int64) string {
	for _, earlier := range get[ledgerpb.Counters](r, counters.key()).GetEarlierStatements() {
		if index < earlier.Before {
			return earlier.Format
		}
	}
	return format.Receipt.Version
}
