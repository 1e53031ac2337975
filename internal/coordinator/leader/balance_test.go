package leader

import (
	"testing"
	"time"
)

func TestANodeThatComesBackGetsItsShareOfWorkers(t *testing.T) {
	var leader shares
	counts, now := []int{15_000, 15_000, 0}, time.Now()
	for range 1000 {
		for i := range counts {
			fair := leader.note(uint32(i+1), new(uint32(counts[i])), now)
			leaving := Surplus(counts[i], int(fair))
			counts[i] -= leaving
			counts[(i+1)%len(counts)] += leaving
		}
	}
	if max(counts[0], counts[1], counts[2]) > 11_500 {
		t.Errorf("the nodes have %v workers", counts)
	}
}

func TestNoWorkerIsSentToANodeThatIsDownOrRecovering(t *testing.T) {
	var leader shares
	now := time.Now()
	leader.note(1, new(uint32(0)), now)
	now = now.Add(relayTimeout)
	leader.note(2, nil, now)
	if fair := leader.note(3, new(uint32(30_000)), now); Surplus(30_000, int(fair)) != 0 {
		t.Errorf("the only node that serves is told that its share is %d", fair)
	}
}

func TestNoWorkerIsSentOnDuringARush(t *testing.T) {
	var b balancer
	now := time.Now()
	for _, step := range []struct{ second, surplus, want int }{{0, 50, 0}, {50, 0, 0}, {100, 50, 0}, {111, 50, 50}, {112, 20, 20}} {
		if got := b.leaving(step.surplus, now.Add(time.Duration(step.second)*time.Second)); got != step.want {
			t.Errorf("%+v: %d leave", step, got)
		}
	}
}
