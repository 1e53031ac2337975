package throughput_test

import (
	"math"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/throughput"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const hourMs = 3_600_000

func near(got float32, want float64) bool { return math.Abs(float64(got)-want) < 0.001 }

// A night of six hours: one job a second, nothing in the third hour, and then two.
func night() (milestones []*ledgerpb.Milestone) {
	for _, m := range [][2]int64{{1, 3600}, {2, 7200}, {3, 7200}, {4, 14_400}, {6, 28_800}} {
		milestones = append(milestones, &ledgerpb.Milestone{AtMs: hourMs + m[0]*hourMs, Ended: uint32(m[1])})
	}
	return milestones
}

func TestTheMorningAfterShowsTheNightAsItWent(t *testing.T) {
	b := &ledgerpb.Batch{Jobs: 28_800, Accepted: 28_800, SubmittedMs: hourMs, EndedMs: 7 * hourMs}
	p := throughput.Of(b, night(), 100*hourMs)
	for i, rate := range p.Rates {
		if want := []float64{1, 1, 0, 2, 2, 2}[i*6/len(p.Rates)]; !near(rate, want) {
			t.Errorf("span %d has the rate %v, want %v", i, rate, want)
		}
	}
	if p.UntilMs != b.EndedMs || p.LeftMs != 0 || !near(p.Rate, 8.0/6) {
		t.Errorf("got %v", p)
	}
}

func TestTimeLeftFollowsTheRecentRateAndIsUnknownInAStall(t *testing.T) {
	b := &ledgerpb.Batch{Jobs: 36_000, Accepted: 28_800, SubmittedMs: hourMs}
	if p := throughput.Of(b, night(), 7*hourMs); p.LeftMs != hourMs {
		t.Errorf("%d ms are left, want an hour", p.LeftMs)
	}
	if p := throughput.Of(b, night(), 9*hourMs); p.LeftMs != 0 || p.Rate != 0 {
		t.Errorf("after two idle hours, %d ms are left at the rate %v", p.LeftMs, p.Rate)
	}
}

func TestStoppingABatchIsNoBurstOfWork(t *testing.T) {
	b := &ledgerpb.Batch{Jobs: 900_000, Accepted: 28_800, Unresolved: 871_200, Stopped: "cancelled", SubmittedMs: hourMs, EndedMs: 7 * hourMs}
	if p := throughput.Of(b, night(), 8*hourMs); !near(p.Rates[len(p.Rates)-1], 2) {
		t.Errorf("got %v", p.Rates)
	}
}

func TestAClockThatStepsBackLosesNoJob(t *testing.T) {
	b := &ledgerpb.Batch{Jobs: 9, Accepted: 3, SubmittedMs: 5000}
	for _, nowMs := range []int64{0, 5000, 8000} {
		p := throughput.Of(b, []*ledgerpb.Milestone{{AtMs: 4000, Ended: 1}, {AtMs: 7000, Ended: 2}, {AtMs: 6000, Ended: 3}}, nowMs)
		var jobs float32
		for _, rate := range p.Rates {
			jobs += rate * float32(p.UntilMs-b.SubmittedMs) / 1000 / float32(len(p.Rates))
		}
		if !near(jobs, 3) {
			t.Errorf("at %d the chart holds %v jobs, want 3", nowMs, jobs)
		}
	}
}
