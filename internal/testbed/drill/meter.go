package drill

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The steady state lies between these shares of a batch's jobs having ended.
// Before it the fleet is being admitted, and after it the queues run dry.
const steadyFrom, steadyTo = 0.2, 0.8

// A meter follows a batch, and the coordinators that serve it.
type meter struct {
	jobs             int
	began, submitted time.Time

	// The last reading before the steady state, the first after it, and the latest.
	from, to, last reading
	peakBytes      []uint64 // by node
}

type reading struct {
	at    time.Time
	ended int
	nodes []client.Node
}

// read takes a reading, and returns how many jobs are left.
func (m *meter) read(ctx context.Context, c *client.Client, batch string) (left int, err error) {
	nodes := c.Nodes(ctx)
	b, err := c.Batch(ctx, batch)
	if err != nil {
		return 0, err
	}
	now := reading{time.Now(), int(client.Ended(b)), nodes}
	if m.peakBytes == nil {
		m.peakBytes = make([]uint64, len(nodes))
		m.from = reading{m.submitted, 0, nodes}
	}
	for i, n := range nodes {
		m.peakBytes[i] = max(m.peakBytes[i], n.Status.GetMemoryBytes())
	}
	switch share := float64(now.ended) / float64(m.jobs); {
	case share <= steadyFrom:
		m.from = now
	case share >= steadyTo && m.to.nodes == nil:
		m.to = now
	}
	m.last = now
	return m.jobs - now.ended, nil
}

func (m *meter) steady() time.Duration { return m.to.at.Sub(m.from.at) }

func (m *meter) jobsPerSecond() float64 {
	return float64(m.to.ended-m.from.ended) / m.steady().Seconds()
}

func (m *meter) report(say func(string, ...any), results []promise.Result) {
	say("Batch: %d jobs were submitted in %.1f s, and had ended %.1f s later.",
		m.jobs, m.submitted.Sub(m.began).Seconds(), m.last.at.Sub(m.submitted).Seconds())
	say("Rate: %.0f jobs/s, over a steady state of %.1f s.", m.jobsPerSecond(), m.steady().Seconds())

	if len(results) == m.jobs {
		results = slices.SortedFunc(slices.Values(results), func(a, b promise.Result) int { return cmp.Compare(a.EndedMs, b.EndedMs) })
		var took []int64
		for _, r := range results[m.from.ended:m.to.ended] {
			took = append(took, r.EndedMs-r.StartedMs)
		}
		slices.Sort(took)
		at := func(share float64) int64 { return took[int(share*float64(len(took)-1))] }
		say("Latency from first grant to acceptance: p50 %d ms, p90 %d ms, p99 %d ms, max %d ms.", at(0.5), at(0.9), at(0.99), at(1))
	}

	for i, n := range m.to.nodes {
		before, after := m.from.nodes[i].Status, n.Status
		if before == nil || after == nil || after.CpuMs < before.CpuMs {
			say("Node %d: did not answer, or restarted; peak memory %d MB.", n.Number, m.peakBytes[i]/1e6)
			continue
		}
		part := "follower"
		if after.State == pb.NodeState_NODE_STATE_LEADER {
			part = "leader"
		}
		cpu := time.Duration(after.CpuMs-before.CpuMs) * time.Millisecond
		say("Node %d: %.2f cores, %d µs a job, peak memory %d MB (%s).", n.Number, cpu.Seconds()/m.steady().Seconds(),
			cpu.Microseconds()/int64(m.to.ended-m.from.ended), m.peakBytes[i]/1e6, part)
	}
}

// A cpuMeter adds up the coordinators' time over all their lives.
type cpuMeter struct {
	used, up    time.Duration // up leaves out the time when no node answered
	busiest     float64       // cores, over one reading
	memoryBytes uint64
}

const cpuReadingGap = 5 * time.Second

func (m *cpuMeter) follow(ctx context.Context, c *client.Client) error {
	before := map[int]time.Duration{}
	for last := time.Now(); ; {
		var used time.Duration
		first, answered := len(before) == 0, false
		for _, n := range c.Nodes(ctx) {
			if n.Status == nil {
				continue
			}
			total := time.Duration(n.Status.CpuMs) * time.Millisecond
			if total < before[n.Number] {
				before[n.Number] = 0 // it has restarted
			}
			used, before[n.Number], answered = used+total-before[n.Number], total, true
			m.memoryBytes = max(m.memoryBytes, n.Status.MemoryBytes)
		}
		if elapsed := time.Since(last); answered && !first {
			m.used, m.up, m.busiest = m.used+used, m.up+elapsed, max(m.busiest, used.Seconds()/elapsed.Seconds())
		}
		if last = time.Now(); sleep(ctx, cpuReadingGap) != nil {
			return nil
		}
	}
}

func (m *cpuMeter) report(say func(string, ...any)) error {
	cores := m.used.Seconds() / m.up.Seconds()
	say("Coordinators: %.2f cores in all while they were up, %.2f in their busiest %v, and at most %d MB each.",
		cores, m.busiest, cpuReadingGap, m.memoryBytes/1e6)
	if cores >= 1 {
		return errors.New("the coordinators needed a core or more")
	}
	return nil
}
