package workerside

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// A receipt waits this long for news to ride with. News waits this long
	// after a report that is still unacknowledged, so short runs share reports.
	receiptDelay = 20 * time.Millisecond
	newsGap      = 10 * time.Millisecond

	// The node answers for news that it has acknowledged, but a leader can die
	// with it.
	remindAfter = 2 * time.Second

	minBeat = time.Second
	maxBeat = 4 * time.Second

	maxHeld      = 4096
	maxNews      = 512
	maxNewsBytes = 1 << 20
)

// news is how far one commitment, answer, failure or probe result has got.
//
// Orders acknowledge only the latest report that arrived, so news rides in
// every report until one of them is acknowledged.
type news struct {
	riding   bool
	since    uint64    // while riding: it is in every report from this one on
	remindAt time.Time // when to send it, if not riding
}

func (n *news) acknowledge(acked uint64, remindAt time.Time) {
	if n.riding && n.since <= acked {
		*n = news{remindAt: remindAt}
	}
}

// allNews yields what the orders still call for, most pressing first: a slow
// answer earns suspicion.
func (a *Planner) allNews(yield func(*news, proto.Message) bool) {
	for _, q := range a.questions {
		if q.sendable() && !yield(&q.news, q.answer) {
			return
		}
	}
	for _, p := range a.probes {
		if p.result != nil && !yield(&p.news, p.result) {
			return
		}
	}
	for _, t := range a.wanted {
		if t.commitment != nil && !yield(&t.news, t.commitment) || t.failure != nil && !yield(&t.news, t.failure) {
			return
		}
		if unheard := t.hint != nil && t.hintNews.remindAt.IsZero(); unheard && !yield(&t.hintNews, t.hint) {
			return
		}
	}
}

func (a *Planner) planReport(now time.Time) {
	l := &a.link
	if !l.up || a.planMove(now) {
		return
	}
	switch {
	case a.reportDue(now):
	case !l.receiptAt.IsZero() && a.due(now, l.receiptAt):
	default:
		return
	}
	a.report(now)
	a.planReport(now) // nothing is due now, but this sets the next wake-up
}

// reportDue reports whether it is time for more than a receipt.
func (a *Planner) reportDue(now time.Time) bool {
	l := &a.link
	if l.changed {
		return true
	}
	earliest, latest := now, l.lastAt.Add(a.beat()+l.beatSkew)
	if l.waiting() {
		earliest, latest = l.lastAt.Add(newsGap), l.repeatAt
	}
	if a.due(now, latest) {
		return true
	}
	if l.waiting() && l.full {
		return false
	}
	for n := range a.allNews {
		if !n.riding && a.due(now, n.remindAt) && a.due(now, earliest) {
			return true
		}
	}
	return false
}

// beat is the longest that the node goes without a report. The younger a run,
// the sooner the leader needs a sign of progress, and an open question has less
// time still. The node sizes its waves by how fast staging goes.
func (a *Planner) beat() time.Duration {
	if a.count(fetching)+a.count(staging) > 0 {
		return minBeat
	}
	beat := maxBeat
	if len(a.questions) > 0 {
		beat = minBeat
	}
	for _, t := range a.wanted {
		if t.run != None {
			beat = min(beat, max(minBeat, a.link.lastAt.Sub(t.startedAt)/8))
		}
	}
	return max(beat, a.link.pace)
}

func (a *Planner) report(now time.Time) {
	l := &a.link
	receipt := !a.reportDue(now)
	l.seq++
	r := &pb.Report{Seq: l.seq, Heard: l.heard, Capacity: a.capacity(now), Held: a.held(now), Stopwatch: a.stopwatch.read()}
	carried := a.addNews(now, r)
	r.Receipt = receipt && carried == 0
	l.changed, l.receiptAt = false, time.Time{}
	if !r.Receipt {
		a.await(now)
	}
	a.do(Send{r})
}

func (a *Planner) held(now time.Time) []*pb.Progress {
	var held []*pb.Progress
	for _, t := range a.wanted[:min(len(a.wanted), maxHeld)] {
		if !t.held {
			continue
		}
		p := &pb.Progress{Attempt: t.id}
		if t.commitment != nil {
			p.Started, p.Step, p.RunUs = true, t.task.GetSpec().GetSteps(), t.commitment.RunUs
		} else if t.run != None {
			p.Started, p.Step, p.RunUs = true, t.step, t.runUs(now)
		} else if t.lost > 0 && t.queued() {
			p.Started, p.Step, p.RunUs = true, t.step, t.before.GetRunUs()
		}
		if p.Started && t.commitment == nil {
			p.Step, p.MemoryBytes, p.AsideUs = max(p.Step, t.furthestStep), t.memoryBytes, uint64(t.lost.Microseconds())
			p.Prefix, p.SetAside = t.prefixFor(now, a.link.seq, a.link.acked), a.waitsAside(t)
		}
		held = append(held, p)
	}
	return held
}

// addNews puts in r as much of the news as fits, and returns how much that is.
func (a *Planner) addNews(now time.Time, r *pb.Report) (carried int) {
	a.link.full = false
	sizeBytes := 0
	for n, item := range a.allNews {
		if !n.riding && now.Before(n.remindAt) {
			continue
		}
		sizeBytes += proto.Size(item)
		if carried >= maxNews || carried > 0 && sizeBytes > maxNewsBytes {
			*n, a.link.full = news{}, true
			continue
		}
		carried++
		if !n.riding {
			*n = news{riding: true, since: r.Seq}
		}
		switch item := item.(type) {
		case *pb.Answer:
			r.Answers = append(r.Answers, item)
		case *pb.ProbeResult:
			r.ProbeResults = append(r.ProbeResults, item)
		case *pb.Commitment:
			r.Commitments = append(r.Commitments, item)
		case *pb.Hints:
			r.Hints = append(r.Hints, item)
		case *pb.Failure:
			r.Failures = append(r.Failures, item)
		}
	}
	return carried
}
