package ledger

import (
	"cmp"
	"slices"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/platform"
	"github.com/twinstep/twinstep/internal/protocol/trust"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Some findings recall all of a worker's results, however old. Every node holds an open recall in memory, so they are
// not all opened at once. The rest is a backlog, which the leader takes up whenever few recalls are pending.
// No batch that may rest on a backlog is whole.

const (
	// One entry reads this many of a worker's results. The next part waits until fewer recalls than this are pending.
	recalledAtOnce = 4096
	// A recall that another recall has caused waits until no batch has other work, for at most this long.
	longestYieldMs = 60 * 60 * 1000
)

// recallOf is the one way in which a finding on an attempt recalls a worker's results.
func (t *tx) recallOf(w *Worker, reach trust.Reach, found Held) {
	nightMs := nightOf(found)
	if reach >= trust.All {
		t.doubtRuns(w)
	}
	if reach >= trust.Provisional {
		for _, m := range w.OtherNamesEver() { // a machine's default name changes with its host's
			other := t.Worker(m.Id)
			t.doubtRuns(other)
			t.putOff(other, nightMs)
		}
	}
	switch earlier := (*ledgerpb.Attempt).GetEarlierOfWorker; reach {
	case trust.Replays, trust.All:
		t.recallAll(&ledgerpb.Backlog{Worker: w.Id, Next: w.Latest, OnlyReplays: reach == trust.Replays, NightMs: nightMs})
	case trust.AllLater:
		t.putOff(w, nightMs)
	case trust.Alike:
		ago := -1
		t.recallFrom(w.Latest, trust.LookBack(w.Worker), trust.ADayBefore(found.Attempt), earlier, func(h Held) bool {
			if ago++; !trust.Marked(w.Worker, h.Job.Spec, ago) {
				return false
			}
			if !h.Marked && !w.SharesDrift { // this mark may end before the other worker is seen to drift
				game.Mark(h.Attempt, true)
				put(t.store, jobs.key().job(IDOf(h.Job)), h.Job)
			}
			return t.turn(h.Job).ReplayIfAlike()
		})
	case trust.Provisional, trust.Latest:
		rest := w.Latest
		if reach == trust.Latest {
			rest = t.recallFrom(rest, trust.RecalledOfWorker, trust.ADayBefore(found.Attempt), earlier, t.ofTonight(nightMs))
		}
		// The worker can put its verdict off by going away, so meanwhile the rest are a provisional backlog.
		if rest != nil && found.Verdict == 0 {
			b := cmp.Or(t.takeBacklog(w.Id), &ledgerpb.Backlog{Worker: w.Id, Provisional: true, NightMs: nightMs, YieldsUntilMs: t.ClockMs() + longestYieldMs})
			b.Next, b.OnlyReplays, b.NightMs = rest, false, min(b.NightMs, nightMs)
			t.counters.Backlogs = append(t.counters.Backlogs, b)
		}
	}
}

// putOff makes all of a worker's results a backlog that lets other work go first.
func (t *tx) putOff(w *Worker, nightMs int64) {
	b := &ledgerpb.Backlog{Worker: w.Id, Next: w.Latest, NightMs: nightMs, YieldsUntilMs: t.ClockMs() + longestYieldMs}
	if earlier := t.takeBacklog(w.Id); earlier != nil {
		b.YieldsUntilMs, b.NightMs = earlier.YieldsUntilMs, min(nightMs, earlier.NightMs)
	}
	if b.Next != nil {
		t.counters.Backlogs = append(t.counters.Backlogs, b)
	}
}

// reviewBacklogs takes up each provisional backlog whose worker can no longer be spared, and gives up those whose worker has been.
// One whose worker has had its verdict, or has let its trace go, has been replaced already.
func (t *tx) reviewBacklogs() {
	// Others have finished the job, and no verdict can say that this build only differs from the one that decides.
	unspared := func(h Held) bool {
		return game.Agreed(h.Job) && platform.Decides(h.Platform, h.Job.Spec)
	}
	for _, b := range slices.Clone(t.counters.Backlogs) {
		if !b.Provisional {
			continue
		}
		w := t.Worker(b.Worker)
		waiting := w.unjudged()
		if i := slices.IndexFunc(waiting, unspared); i >= 0 {
			t.recallOf(w, t.penaltyOf(trust.Unjudged, waiting[i]).Worker, waiting[i])
		} else if len(waiting) == 0 {
			t.takeBacklog(w.Id)
		}
	}
}

// recallAll recalls the next part of a backlog, which takes the place of any other of its worker.
func (t *tx) recallAll(b *ledgerpb.Backlog) {
	if earlier := t.takeBacklog(b.Worker); earlier != nil {
		b.OnlyReplays, b.NightMs = b.OnlyReplays && earlier.OnlyReplays, min(b.NightMs, earlier.NightMs)
	}
	anyAge := func(*ledgerpb.Voucher) bool { return true }
	b.Next = t.recallFrom(b.Next, recalledAtOnce, anyAge, (*ledgerpb.Attempt).GetEarlierOfWorker, func(h Held) bool {
		return trust.HasDrifted(t.Worker(h.Worker).Worker) && t.turn(h.Job).VoidReplay(h.Attempt) || !b.OnlyReplays && t.ofTonight(b.NightMs)(h)
	})
	if b.YieldsUntilMs, b.Provisional = 0, false; b.Next != nil {
		t.counters.Backlogs = append(t.counters.Backlogs, b)
	}
}

func (t *tx) takeBacklog(worker uint32) (b *ledgerpb.Backlog) {
	if i := slices.IndexFunc(t.counters.Backlogs, func(b *ledgerpb.Backlog) bool { return b.Worker == worker }); i >= 0 {
		b = t.counters.Backlogs[i]
		t.counters.Backlogs = slices.Delete(t.counters.Backlogs, i, i+1)
	}
	return b
}

func (t *tx) recallMore() {
	if b := t.dueBacklog(t.store); b != nil {
		t.recallAll(b)
	}
}

// MayRecallMore reports whether there is a backlog, and room for its next part.
func (l *Ledger) MayRecallMore(r Reader) bool { return l.dueBacklog(r) != nil }

func (l *Ledger) dueBacklog(r Reader) *ledgerpb.Backlog {
	hasWork := func(b *Batch) bool { return Starting(b.Batch) || b.OpenRecalls > 0 } // one that is paused has none
	anyWork := sync.OnceValue(func() bool { return slices.ContainsFunc(l.inOrder, hasWork) })
	full := sync.OnceValue(func() bool { return manyRecalls(r, func(*ledgerpb.PendingRecall) bool { return true }) })
	fullOfRuns := sync.OnceValue(func() bool {
		return manyRecalls(r, func(p *ledgerpb.PendingRecall) bool { return p.Obstacle != game.InputsGone })
	})
	fullOfTonight := sync.OnceValue(func() bool { return manyRecalls(r, func(p *ledgerpb.PendingRecall) bool { return !p.Yields }) })
	for _, b := range l.counters.Backlogs {
		due := l.ClockMs() >= b.YieldsUntilMs || !b.Provisional && !anyWork()
		// Recalls whose inputs are gone never end by themselves. So they hold up only the backlogs that could add very many more.
		w := l.Worker(b.Worker)
		mayAdd := l.Owner(w.Owner).GetSuspended() || w.Doubted() || l.Invited(w.Party()) || w.VouchedBefore == 0 && isBeyondChecks(r, b.Next)
		if due && (!full() || !mayAdd && !fullOfRuns() || !endedBefore(ReadBatchByID(r, newestBatch(b.Next)), b.NightMs) && !fullOfTonight()) {
			return b
		}
	}
	return nil
}

func isBeyondChecks(r Reader, v *ledgerpb.Voucher) bool {
	job := ReadJob(r, JobID{v.Batch, v.Index})
	return job != nil && !Checkable(r, job)
}

func manyRecalls(r Reader, counts func(*ledgerpb.PendingRecall) bool) bool {
	n := 0
	for _, recall := range ReadPendingRecalls(r, 0) {
		// Audits have their own limit, and can take days. What an upgrade has blocked stays so, and must not stop later recalls.
		if counts(recall) && !recall.OnlyAudited && recall.Obstacle != game.Unrepeated {
			if n++; n >= recalledAtOnce {
				return true
			}
		}
	}
	return false
}

// ReadBacklog reports whether a batch may have results that a backlog has yet to recall, or be built on some. If so,
// it also reports whether blocked recalls keep the backlog from moving.
func ReadBacklog(r Reader, batch *ledgerpb.Batch) (reaches, blocked bool) {
	reaches = batch.Accepted+batch.Failed+batch.Legs > 0 && slices.ContainsFunc(get[ledgerpb.Counters](r, counters.key()).GetBacklogs(), func(b *ledgerpb.Backlog) bool {
		return batch.BuiltOnOthers || batch.Id <= newestBatch(b.Next)
	})
	return reaches, reaches && manyRecalls(r, func(p *ledgerpb.PendingRecall) bool { return p.Blocked && !p.AwaitsStart })
}

// InBacklog returns a test for the jobs of a batch that [ReadBacklog] reaches. It holds of a result that
// a backlog's worker had a part in, and of one that was built on any other. An accepted leg is a result, though its job has not ended.
func InBacklog(r Reader) func(*ledgerpb.Job) bool {
	backlogs := get[ledgerpb.Counters](r, counters.key()).GetBacklogs()
	ofABacklog := func(a *ledgerpb.Attempt) bool {
		return slices.ContainsFunc(backlogs, func(b *ledgerpb.Backlog) bool { return b.Worker == a.Worker })
	}
	hadAPart := func(leg *ledgerpb.Job) bool { return game.Agreed(leg) && slices.ContainsFunc(leg.Attempts, ofABacklog) }
	isOutput := func(m *pb.Mount) bool { return m.OutputOf != "" }
	return func(job *ledgerpb.Job) bool {
		return game.Agreed(ReadFirstLeg(r, job)) && !job.Alarm &&
			(slices.ContainsFunc(ReadLegs(r, job), hadAPart) || slices.ContainsFunc(slices.Concat(job.Spec.GetFiles(), job.Copied), isOutput))
	}
}

// newestBatch returns the highest id among the batches of a voucher and of its worker's earlier ones.
func newestBatch(v *ledgerpb.Voucher) uint32 { return max(v.GetBatch(), v.GetNewerBatch()) }
