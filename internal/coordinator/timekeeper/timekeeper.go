// Package timekeeper connects package timeline to a node's clock, workers and log.
//
// It counts the time of this node's workers (this file), and logs a sheet for each running batch (log.go). It also answers those who
// ask for a batch's timeline, from the sheets of all nodes (read.go). Nothing else in the node depends on what it counts.
package timekeeper

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/report"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/timeline"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// The meter is read this often: quickly while a batch is young, and its columns are narrow.
	quickGap, slowGap, youngFor = 250 * time.Millisecond, time.Second, time.Minute
	// It is also read when a batch begins or ends, but never sooner than this.
	leastGap = 10 * time.Millisecond
	// Each loop rests for this many times as long as it worked, so it takes at most 0.1% of one core.
	restPerWork = 1000
)

// A Ledger is this node's copy, and the way into the log.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	Browse(func(ledger.Reader) error) error
	Propose(context.Context, ...*ledgerpb.Command) error
	Status() replica.Status
	Ready() bool
}

// A Keeper is one node's.
type Keeper struct {
	node, nodes int
	ledger      Ledger
	changed     notify.Notifier // a batch may have begun or ended
	closed      notify.Notifier // one has ended

	meterMu sync.Mutex // every report takes it, within a view
	meter   *timeline.Meter

	mu      sync.Mutex // taken before a view
	readAt  time.Time
	batches map[uint32]*batch
	totals  timeline.Amounts
	owed    timeline.Amounts // what was guessed too high. It comes off later counts, since totals may only rise.
	recent  timeline.Amounts // the mean slots of late

	inTouch atomic.Bool                  // it was ready, and in touch with the log, at the last reading
	count   atomic.Pointer[pb.SlotCount] // of those; no heartbeat may wait for mu
	staged  atomic.Pointer[span]         // when this node has applied submissions, since the last reading
	offer   atomic.Pointer[offer]
	readers readers
}

type span struct{ first, last time.Time }

// A batch is one that runs, or whose last sheet has yet to be logged.
type batch struct {
	name      string
	submitted time.Time // by this node's clock
	endS      float64   // infinite while it runs
	awaited   timeline.Amounts
	sheet     timeline.Sheet
	loggedAt  time.Time
}

func (b *batch) ended() bool                  { return !math.IsInf(b.endS, 1) }
func (b *batch) secondAt(t time.Time) float64 { return t.Sub(b.submitted).Seconds() }

// New returns the keeper of one of so many nodes.
func New(node, nodes int, l Ledger) *Keeper {
	now := time.Now()
	return &Keeper{node: node, nodes: nodes, ledger: l, changed: notify.New(), closed: notify.New(), meter: timeline.NewMeter(now), readAt: now, batches: map[uint32]*batch{}}
}

// Hear counts a worker's report. The caller has a view of the ledger. warned says that the worker's orders have a notice.
func (k *Keeper) Hear(l *ledger.Ledger, s *timeline.Stream, r *pb.Report, warned bool) {
	now := time.Now()
	claim := s.ReadClaim(l, r, warned, now)
	k.meterMu.Lock()
	defer k.meterMu.Unlock()
	k.meter.Hear(s, claim, now)
}

// Leave ends a worker's stream.
func (k *Keeper) Leave(s *timeline.Stream) {
	k.meterMu.Lock()
	defer k.meterMu.Unlock()
	k.meter.Leave(s, time.Now())
}

// Notice is told of each entry that has been applied, so that a batch's sheet begins and ends with it.
func (k *Keeper) Notice(l *ledger.Ledger, p *ledgerpb.Proposal, changes ledger.Changes) {
	hasEnded := func(job *ledgerpb.Job) bool {
		b := l.Batch(job.Batch)
		return job.Result != nil && (b == nil || b.EndedMs != 0)
	}
	stages := slices.ContainsFunc(p.Commands, func(c *ledgerpb.Command) bool { return c.GetStage() != nil })
	if stages {
		now := time.Now()
		k.staged.Store(&span{cmp.Or(k.staged.Load(), &span{first: now}).first, now})
	}
	if stages || !k.inTouch.Load() || slices.ContainsFunc(changes.Jobs, hasEnded) || slices.ContainsFunc(p.Commands, func(c *ledgerpb.Command) bool { return c.GetStop() != nil }) {
		k.changed.Notify()
	}
}

// Count reads the meter into the sheets, until ctx ends.
func (k *Keeper) Count(ctx context.Context) {
	for gap := slowGap; k.changed.Wait(ctx, notify.UntilBeat(gap)); {
		young, cost := k.read(time.Now())
		if gap = slowGap; young {
			gap = quickGap
		}
		notify.Sleep(ctx, min(max(restPerWork*cost, leastGap), slowGap))
	}
}

// read reports whether any batch is young, and the time that it took, without its waits for locks.
func (k *Keeper) read(now time.Time) (young bool, cost time.Duration) {
	k.mu.Lock()
	defer k.mu.Unlock()
	k.meterMu.Lock()
	reading := k.meter.Take(now)
	k.meterMu.Unlock()
	var counted []uint32
	ready := k.ledger.Ready()
	if ready {
		k.ledger.View(func(l *ledger.Ledger, r ledger.Reader) {
			began := time.Now()
			counted = k.follow(l, r, now, reading.HasUnexplained())
			cost = time.Since(began)
		})
	}
	began, awaited := time.Now(), timeline.AwaitingBatch
	for _, id := range slices.Backward(counted) {
		b := k.batches[id]
		b.sheet.Add(reading.Of(id, b.awaited), b.secondAt(k.readAt), b.secondAt(now), b.endS)
		b.sheet.Add(reading.Arrears.Of(id, b.awaited), b.secondAt(now)-reading.ArrearsSeconds, b.secondAt(now), b.endS)
		if awaited, young = b.awaited, young || now.Sub(b.submitted) < youngFor; b.ended() {
			k.closed.Notify()
		}
	}
	fleet, arrears, spanS := reading.Explained(awaited), reading.Arrears.Explained(awaited), now.Sub(k.readAt).Seconds()
	for use := range fleet {
		amount := fleet[use] + arrears[use] - k.owed[use]
		k.totals[use], k.owed[use] = k.totals[use]+max(amount, 0), max(-amount, 0)
	}
	k.recent = k.meanOfLate(fleet, spanS)
	k.count.Store(k.recent.Count())
	k.readAt = now
	k.inTouch.Store(ready && k.ledger.Status().InTouch)
	return young, cost + time.Since(began)
}

// meanOfLate lets the latest second count in full.
func (k *Keeper) meanOfLate(fleet timeline.Amounts, spanS float64) (slots timeline.Amounts) {
	for use := range slots {
		slots[use] = (k.recent[use]*max(1-spanS, 0) + fleet[use]) / max(spanS, 1)
	}
	return slots
}

// follow brings the batches up to date, and returns those that have run since the last reading, oldest first.
func (k *Keeper) follow(l *ledger.Ledger, r ledger.Reader, now time.Time, anyIdle bool) []uint32 {
	staged := k.staged.Swap(nil)
	for _, live := range l.Batches() {
		if k.batches[live.Id] != nil || !ledger.Running(live.Batch) {
			continue
		}
		b := &batch{name: live.Name, submitted: time.UnixMilli(live.SubmittedMs), endS: math.Inf(1), awaited: timeline.AwaitingStart, loggedAt: now}
		if staged != nil && k.inTouch.Load() { // it has come then, whatever the leader's clock says
			b.submitted = now.Add(-min(max(now.Sub(b.submitted), now.Sub(staged.last), 0), now.Sub(staged.first)))
		}
		for _, sheet := range ledger.ReadSheets(r, live.Id) {
			if int(sheet.Node) == k.node {
				b.sheet.Merge(sheet)
			}
		}
		k.batches[live.Id] = b
	}
	var counted []uint32
	for _, id := range slices.Sorted(maps.Keys(k.batches)) {
		b, live := k.batches[id], l.Batch(id)
		if b.ended() {
			continue
		}
		if counted = append(counted, id); live == nil || live.EndedMs != 0 {
			record := ledger.ReadBatchByID(r, id)
			b.endS = float64(record.GetEndedMs()-record.GetSubmittedMs()) / 1000
		} else if anyIdle {
			k.meterMu.Lock()
			b.awaited = k.meter.Awaited(l, live, len(k.batches), now)
			k.meterMu.Unlock()
		}
	}
	return counted
}

// Totals returns the slot-seconds of this node's workers since it started. What idle ones wait for is what the oldest batch does.
func (k *Keeper) Totals() timeline.Amounts {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.totals
}

// Slots returns how many of this node's slots have had each use in about the last second.
func (k *Keeper) Slots() *pb.SlotCount { return k.count.Load() }

// NoteHoldups keeps the reasons that the leader gives for waits, whenever this node leads.
func (k *Keeper) NoteHoldups(ctx context.Context, ask func(context.Context) (_ *pb.ListWaitsResponse, cost time.Duration, _ error)) {
	const longestGap = 10 * time.Second
	var lastCost time.Duration // one high cost may only be that of a busy machine
	for gap := slowGap; notify.Sleep(ctx, notify.UntilBeat(gap)); {
		k.mu.Lock()
		running := len(k.batches) > 0
		k.mu.Unlock()
		if !running || k.ledger.Status().State != replica.Leader {
			continue
		}
		heard, cost, err := ask(ctx)
		if err != nil {
			continue
		}
		now := time.Now()
		k.mu.Lock()
		for _, b := range k.batches {
			if reason := report.Waiting(b.name, heard); reason != "" && !b.ended() {
				b.sheet.Hold(reason, b.secondAt(now.Add(-gap)), b.secondAt(now))
			}
		}
		k.mu.Unlock()
		gap, lastCost = min(max(slowGap, (restPerWork*min(cost, lastCost)).Round(slowGap)), longestGap), cost
	}
}
