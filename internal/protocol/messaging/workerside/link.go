package workerside

import (
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// A report is repeated when its acknowledgement is overdue by the measured
	// round trips. Loss is more likely than congestion, so the wait grows slowly.
	firstTimeout = 200 * time.Millisecond
	minTimeout   = 100 * time.Millisecond
	maxTimeout   = 3 * time.Second

	// A node is given up on after this much silence.
	minSilence = 2 * time.Second
	maxSilence = 30 * time.Second
	// It gets at least this long if blobs are moving meanwhile, since reports may be queued behind them.
	crowdedSilence = 12 * time.Second
	// One that keeps saying that it is busy gets this long. The leader waits 10 s at least for a sign of progress.
	busySilence = 7 * time.Second
	// A node's pace counts for at most this much.
	maxPace = maxBeat

	// A stream that is still acknowledged at these ages ends an outage, and
	// shows that moving helped.
	workingAge = time.Second
	settledAge = 10 * time.Second

	minRedial = 20 * time.Millisecond
	maxRedial = 2 * time.Second
	// Workers that a node has turned away come back over at least and at most this long.
	minReturn, maxReturn = 2 * time.Second, 16 * time.Second

	// Being woken this late means that the worker was paused.
	overslept = 500 * time.Millisecond
)

// link is the worker's standing with the cluster.
type link struct {
	stream
	roundTrip, deviation time.Duration // smoothed as TCP does; zero until measured
	moves                int           // nodes given up on since a stream last settled
	downSince            time.Time     // zero outside an outage
	pace                 time.Duration // as a node last gave it
}

// stream is the part of that which starts afresh with each node.
type stream struct {
	up      bool
	since   time.Time
	heard   uint64 // the latest orders
	seq     uint64 // the latest report
	acked   uint64 // the latest report that the node has heard
	awaited uint64 // the latest report that it should acknowledge
	sent    []sent // reports that it should and has not, oldest first

	changed     bool      // the node should hear of something other than news
	full        bool      // the latest report left news behind
	silentSince time.Time // while waiting
	busyAt      time.Time // when the node last said that it was busy
	lastAt      time.Time // of report awaited
	repeatAt    time.Time
	beatSkew    time.Duration
	receiptAt   time.Time // zero unless one is owed
}

type sent struct {
	seq uint64
	at  time.Time
}

// maxTimed bounds the reports whose round trips are being timed.
const maxTimed = 64

// Connected begins a stream to a node.
func (a *Planner) Connected(now time.Time) {
	a.allowForPause(now)
	a.link.stream = stream{up: true, since: now, changed: true}
	for _, t := range a.wanted {
		t.news, t.prefixNews = news{}, news{}
	}
	for _, p := range a.probes {
		p.news = news{}
	}
	for _, q := range a.questions {
		a.stop(&q.upload)
		q.uploaded, q.retryAt, q.news = false, now, news{}
	}
}

// Disconnected says that a stream has ended or a dial has failed, and returns
// how long to wait before dialling the next node. The wait is a share of the
// outage so far: a short one costs little more, and a long one few dials.
func (a *Planner) Disconnected(now time.Time) (pause time.Duration) {
	l := &a.link
	if l.downSince.IsZero() || l.acked > 0 && now.Sub(l.since) >= workingAge {
		l.downSince, pause = now, a.placeWithin(l.pace) // the node's other workers may have lost it too
	}
	if l.heard > 0 {
		a.stopwatch.reset(now)
	}
	l.stream = stream{}
	return pause + a.perNode(a.jitter(min(minRedial+now.Sub(l.downSince)/5, maxRedial)))
}

// TurnedAway is [Planner.Disconnected] for a dial that a node had no time for.
func (a *Planner) TurnedAway(now time.Time) time.Duration {
	a.Disconnected(now)
	return minRedial + a.perNode(a.placeWithin(min(max(minReturn, now.Sub(a.link.downSince)), maxReturn)))
}

// perNode shortens the pause between two dials, so that a round of many nodes takes no longer than one of three. Only one of them may have room.
func (a *Planner) perNode(pause time.Duration) time.Duration {
	const usualNodes = 3
	return pause * usualNodes / time.Duration(max(a.cfg.Nodes, usualNodes))
}

// placeWithin draws the worker's moment in a span that a crowd shares. Those that hold work take the first half.
func (a *Planner) placeWithin(span time.Duration) time.Duration {
	if span == 0 {
		return 0
	}
	place := time.Duration(a.random.Uint64() % uint64(span/2))
	if !a.HoldsWork() {
		place += span / 2
	}
	return place
}

// HoldsWork reports whether some job may be waiting for this worker.
func (a *Planner) HoldsWork() bool { return len(a.attempts) > 0 }

// waiting reports whether the node owes an acknowledgement.
func (l *link) waiting() bool { return l.awaited > l.acked }

// allowForPause keeps the time that the worker itself slept through from
// counting against its node or its network.
func (a *Planner) allowForPause(now time.Time) {
	if late := now.Sub(a.wake); !a.wake.IsZero() && late >= overslept {
		a.link.silentSince, a.link.sent = a.link.silentSince.Add(late), nil
		a.wake = now
	}
}

// hear takes in what orders say about the stream itself.
func (a *Planner) hear(now time.Time, o *pb.Orders) {
	a.allowForPause(now)
	l := &a.link
	l.heard, l.pace = o.Seq, min(time.Duration(o.PaceMs)*time.Millisecond, maxPace)
	if o.WantsReceipt && l.receiptAt.IsZero() {
		l.receiptAt = now.Add(receiptDelay)
	}
	if o.Heard <= l.acked || o.Heard > l.seq {
		return
	}
	l.acked = o.Heard
	for len(l.sent) > 0 && l.sent[0].seq <= l.acked {
		if l.sent[0].seq == l.acked {
			l.measure(now.Sub(l.sent[0].at))
		}
		l.sent = l.sent[1:]
	}
	l.silentSince = now
	if now.Sub(l.since) >= settledAge {
		l.moves = 0
	}
	for n := range a.allNews {
		n.acknowledge(l.acked, now.Add(remindAfter+l.pace))
	}
}

func (l *link) measure(sample time.Duration) {
	if l.roundTrip == 0 {
		l.roundTrip, l.deviation = sample, sample/2
		return
	}
	l.deviation += ((sample - l.roundTrip).Abs() - l.deviation) / 4
	l.roundTrip += (sample - l.roundTrip) / 8
}

// await notes that the report just made needs an acknowledgement.
func (a *Planner) await(now time.Time) {
	l := &a.link
	if !l.waiting() {
		l.silentSince = now
	}
	// Counting time, not reports, keeps a busy worker from backing off sooner.
	wait := max(l.timeout(), l.pace/4) + now.Sub(l.silentSince)/8
	if len(a.questions) > 0 {
		wait = min(wait, minBeat) // the referee's timeout must hold many tries
	}
	l.awaited, l.lastAt, l.repeatAt = l.seq, now, now.Add(a.jitter(min(wait, maxTimeout)))
	l.beatSkew = a.jitter(minBeat) - minBeat
	if len(l.sent) < maxTimed {
		l.sent = append(l.sent, sent{l.seq, now})
	}
}

func (l *link) timeout() time.Duration {
	if l.roundTrip == 0 {
		return firstTimeout
	}
	return min(max(l.roundTrip+4*l.deviation, minTimeout), maxTimeout)
}

// silenceLimit grows when moving has not helped twice over: then the trouble is
// probably load, and handshakes would add to it.
func (l *link) silenceLimit() time.Duration {
	return min(max(minSilence, 6*l.timeout())<<min(l.moves/2, 4)+l.pace, maxSilence)
}

// planMove gives up on a silent node, and reports whether it did.
func (a *Planner) planMove(now time.Time) bool {
	l := &a.link
	limit := l.silenceLimit()
	if l.busyAt.After(l.silentSince) {
		limit = max(limit, min(l.busyAt.Sub(l.silentSince)+limit, busySilence))
	}
	if a.traffic.movedAt.After(l.silentSince.Add(minSilence / 2)) {
		limit = max(limit, crowdedSilence)
	}
	if !l.waiting() || !a.due(now, l.silentSince.Add(limit)) {
		return false
	}
	l.up = false
	l.moves++
	a.do(Move{})
	return true
}
