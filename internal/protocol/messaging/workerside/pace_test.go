package workerside_test

import (
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/workerside"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func paced(pace time.Duration, o *pb.Orders) *pb.Orders {
	o.PaceMs = uint32(pace.Milliseconds())
	return o
}

func TestABusyNodeIsWaitedForButNotForEver(t *testing.T) {
	for busyFor, want := range map[time.Duration]time.Duration{3 * time.Second: 5 * time.Second, 6500 * ms: 7 * time.Second} {
		s := connected(t, 1)
		s.settle(ms, run(9, 1))
		s.finish(1)
		for range busyFor / (500 * ms) {
			s.wait(500 * ms)
			s.Ordered(s.now, &pb.Orders{Busy: true})
		}
		s.expect("")
		within(t, "leaving", busyFor+s.untilMove(), want, want)
		if len(s.last().Commitments) != 1 {
			t.Error("a sign of life was taken for the acknowledgement of a root")
		}
	}
}

func TestANodesPaceSlowsAllButNews(t *testing.T) {
	const pace = 4 * time.Second
	for _, claimed := range []time.Duration{pace, time.Hour} {
		s := connected(t, 1)
		s.orders(paced(claimed, run(9, 1)))
		within(t, "a young run's heartbeat", s.untilReport(), pace-300*ms, pace+300*ms)
		s.orders(paced(claimed, run(9, 1)))
		if s.finish(1); len(s.last().Commitments) != 1 {
			t.Fatal("a root waited")
		}
		repeat := s.untilReport()
		within(t, "the repeat", repeat, 700*ms, 1300*ms)
		within(t, "leaving", repeat+s.untilMove(), 2*time.Second+pace, 2*time.Second+pace)
	}
}

func TestWorkersComeBackSpreadOutWithThoseThatHoldWorkFirst(t *testing.T) {
	const pace = 4 * time.Second
	for half, o := range []*pb.Orders{run(9, 1), run(9)} {
		s := offline(t, 1)
		var pauses []time.Duration
		for range 100 {
			s.connect()
			s.settle(ms, paced(pace, o))
			pauses = append(pauses, s.Disconnected(s.now))
		}
		from := time.Duration(half) * pace / 2
		within(t, "the shortest pause", slices.Min(pauses), from, from+200*ms)
		within(t, "the longest pause", slices.Max(pauses), from+pace/2-200*ms, from+pace/2+50*ms)

		dials := 0
		for end := s.now.Add(time.Minute); s.now.Before(end); dials++ {
			s.now = s.now.Add(s.TurnedAway(s.now))
		}
		if dials > 40 {
			t.Errorf("one that is turned away dials %d times in a minute", dials)
		}
	}
}

func TestARoundOfSevenNodesTakesNoLongerThanOneOfThree(t *testing.T) {
	rounds := func(nodes int) (count int) {
		now := time.Unix(0, 0)
		a := workerside.New(workerside.Config{Slots: 1, Nodes: nodes})
		for dials, end := 0, now.Add(time.Hour); now.Before(end); dials++ {
			now, count = now.Add(a.TurnedAway(now)), dials/nodes
		}
		return count
	}
	if three, seven := rounds(3), rounds(7); seven < three*9/10 || seven > three*11/10 {
		t.Errorf("in an hour of being turned away, it goes round three nodes %d times, and round seven %d times", three, seven)
	}
}
