// Package throughput turns a batch's milestones into its rate over time, and what workers
// say of their runs into its progress and the time that it has left (outlook.go).
//
// The ledger notes the time whenever another 512th of a batch has ended. Between
// two milestones jobs are taken to end evenly, so the count at any moment is off
// by less than that share, whether the batch took a second or a month.
package throughput

import (
	"sort"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	spans = 60

	// "Of late" is the last tenth of a batch's life, and at least this long.
	minRecentMs = 10_000
)

func curveOf(b *ledgerpb.Batch, milestones []*ledgerpb.Milestone, nowMs int64) curve {
	c := curve{{AtMs: b.SubmittedMs}}
	for _, m := range milestones {
		c = c.extend(m.AtMs, m.Ended)
	}
	ended := b.Accepted + b.BothWrong + b.Unresolved
	if b.Stopped != "" {
		ended = c[len(c)-1].Ended
	}
	if b.EndedMs != 0 {
		nowMs = b.EndedMs
	}
	return c.extend(max(nowMs, b.SubmittedMs+1), ended)
}

// Of returns the throughput of b at the time nowMs.
func Of(b *ledgerpb.Batch, milestones []*ledgerpb.Milestone, nowMs int64) *pb.Throughput {
	c := curveOf(b, milestones, nowMs)
	p := &pb.Throughput{UntilMs: c[len(c)-1].AtMs}
	from, until := float64(b.SubmittedMs), float64(p.UntilMs)
	for i, width := 0.0, (until-from)/spans; i < spans; i++ {
		p.Rates = append(p.Rates, c.rate(from+i*width, until-(spans-1-i)*width)) // the last ends at until exactly
	}
	if b.EndedMs != 0 {
		p.Rate = c.rate(from, until)
		return p
	}
	if p.Rate = c.rate(max(from, until-max(minRecentMs, (until-from)/10)), until); p.Rate > 0 {
		p.LeftMs = int64(float64(b.Jobs-c[len(c)-1].Ended) / float64(p.Rate) * 1000)
	}
	return p
}

// A curve is the number of jobs that have ended, over time.
type curve []*ledgerpb.Milestone

// extend adds a point. A new leader's clock may be behind the last one's.
func (c curve) extend(atMs int64, ended uint32) curve {
	return append(c, &ledgerpb.Milestone{AtMs: max(atMs, c[len(c)-1].AtMs, c[0].AtMs+1), Ended: ended})
}

func (c curve) at(ms float64) float64 {
	i := sort.Search(len(c), func(i int) bool { return float64(c[i].AtMs) > ms })
	if i == len(c) {
		return float64(c[i-1].Ended)
	}
	a, b := c[i-1], c[i]
	return float64(a.Ended) + float64(b.Ended-a.Ended)*(ms-float64(a.AtMs))/float64(b.AtMs-a.AtMs)
}

func (c curve) rate(fromMs, untilMs float64) float32 {
	return float32((c.at(untilMs) - c.at(fromMs)) / (untilMs - fromMs) * 1000)
}
