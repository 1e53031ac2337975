package timeline

import (
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/roster"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// One worker counts for at most so many slots, and so many times those that were declared for its owner. Owners often have more.
	maxSlots, maxPerDeclared = 1024, 4
	// A worker's standing is looked up again after this long. With short runs, doing so for each report would cost more than all the rest.
	standingLife = 2 * time.Second
)

// A Claim is a report's stopwatch, with what the ledger says of its worker.
type Claim struct {
	seq       uint64
	stopwatch *pb.Stopwatch
	slots     uint64
	standing
	// The one batch that there is or else, by busy use, the batch of each attempt that it may be for.
	only    uint32
	batches [answering + 1][]uint32
}

type standing struct {
	readAt    time.Time
	warned    bool
	party     string
	mostSlots uint64
	trusted   bool
	pool      bool // a node's own, which counts only while it is busy
	idle      Use
}

func readStanding(l *ledger.Ledger, w *ledger.Worker, warned bool, now time.Time) standing {
	s := standing{readAt: now, warned: warned, party: w.Party(), mostSlots: maxSlots, trusted: w.Trusted, pool: w.Owner == game.Referee}
	if declared := l.Owner(w.Owner).GetSlots(); declared > 1 && !s.trusted {
		s.mostSlots = min(maxSlots, maxPerDeclared*uint64(declared))
	}
	switch standing := w.Standing(); {
	case standing.State != roster.Active && (standing.Reason == "timeouts" || !l.MayWork(w)):
		s.idle = forStanding
	case warned && standing.Reason != "doubted":
		s.idle = unfit
	}
	return s
}

// ReadClaim looks up what a report is about. The worker is not told of batches, since that would show it which jobs
// are audits. warned says that its latest orders had a notice.
func (s *Stream) ReadClaim(l *ledger.Ledger, r *pb.Report, warned bool, now time.Time) Claim {
	c, w := Claim{seq: r.Seq, stopwatch: r.Stopwatch, standing: s.last.standing}, l.Worker(s.Worker)
	if warned != c.warned || now.Sub(c.readAt) > standingLife {
		c.standing = readStanding(l, w, warned, now)
	}
	c.slots = min(uint64(r.Capacity.GetSlots()), c.mostSlots)
	several := false
	for b := range l.LiveBatches() {
		if several = c.only != 0; several {
			break
		}
		c.only = b.Id
	}
	if !several {
		return c
	}

	c.only = 0
	for _, p := range r.Held[:min(len(r.Held), len(w.Held))] {
		if h, ok := l.Attempt(p.Attempt); p.Started && ok && h.Worker == w.Id {
			c.batches[computing] = append(c.batches[computing], h.Job.Batch)
		}
	}
	for _, h := range w.Held {
		if game.Awaited(h.Attempt) {
			c.batches[uploading] = append(c.batches[uploading], h.Job.Batch)
		} else if game.Granted(h.Attempt) && !slices.Contains(c.batches[fetching], h.Job.Batch) {
			c.batches[fetching] = append(c.batches[fetching], h.Job.Batch)
		}
	}
	const mostStagings = 8
	if staging := r.Capacity.GetStaging(); len(staging) > 0 {
		c.batches[fetching] = slices.DeleteFunc(slices.Clone(staging[:min(len(staging), mostStagings)]), func(id uint32) bool { return l.Batch(id) == nil })
	}
	c.batches[answering] = c.batches[uploading]
	return c
}

func (c *Claim) batchesOf(use Use) []uint32 {
	switch {
	case c == nil:
		return nil
	case c.only != 0:
		return []uint32{c.only}
	}
	return c.batches[use]
}

// divide gives an amount of a claimed use to items. Work is shared among the attempts of this claim and of the next, if there is one.
func (c *Claim) divide(use Use, amount float64, next *Claim, add func(item, float64)) {
	switch {
	case amount == 0:
	case c.trusted && busy(use):
		add(item{use: trustedBusy}, amount)
	case c.pool:
	case c.trusted:
		add(item{use: trustedIdle}, amount)
	case use == unexplained:
		add(item{use: c.idle}, amount)
	case !busy(use):
		add(item{use: use}, amount)
	case c.only != 0 && (next == nil || next.only == c.only):
		add(item{use, c.only}, amount)
	default:
		batches := next.batchesOf(use)
		if int(use) < len(c.stopwatch.SlotsNow) && c.stopwatch.SlotsNow[use] > 0 || len(batches) == 0 {
			batches = slices.Concat(batches, c.batchesOf(use))
		}
		if batches = slices.Sorted(slices.Values(batches)); len(batches) == 0 {
			batches = []uint32{0}
		}
		for from, each := 0, amount/float64(len(batches)); from < len(batches); {
			n, _ := slices.BinarySearch(batches[from:], batches[from]+1)
			add(item{use, batches[from]}, each*float64(n))
			from += n
		}
	}
}
