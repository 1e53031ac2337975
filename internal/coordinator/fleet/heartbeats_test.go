package fleet

import (
	"math"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAPrefixReachesTheLeaderThoughLaterHeartbeatsOvertakeIt(t *testing.T) {
	p := newHeartbeats()
	p.add(&ledgerpb.Heartbeat{Worker: 1, Progress: []*pb.Progress{{Attempt: 7, Step: 10, Prefix: &pb.Prefix{Outline: []byte("one")}}}})
	p.add(&ledgerpb.Heartbeat{Worker: 1, Progress: []*pb.Progress{{Attempt: 7, Step: 11}}})
	p.add(&ledgerpb.Heartbeat{Worker: 1, Gone: true})
	taken, _ := p.take(1)
	if len(taken) != 2 || !taken[1].Gone || taken[0].Progress[0].Step != 11 || string(taken[0].Progress[0].Prefix.GetOutline()) != "one" {
		t.Errorf("the leader gets %v", taken)
	}
	if again, _ := p.take(1); len(again) > 0 {
		t.Errorf("and then %v", again)
	}
}

func running(worker uint32, attempt, step uint64, outline string) *ledgerpb.Heartbeat {
	p := &pb.Progress{Attempt: attempt, Step: step}
	if outline != "" {
		p.Prefix = &pb.Prefix{Outline: []byte(outline)}
	}
	return &ledgerpb.Heartbeat{Worker: worker, Progress: []*pb.Progress{p}}
}

func TestAWorkerThatReportsOftenKeepsNoOtherWaiting(t *testing.T) {
	p := newHeartbeats()
	for worker := range uint32(10) {
		p.add(running(worker, 0, 0, ""))
	}
	for worker := range uint32(10) {
		p.add(running(0, 0, 1, ""))
		if taken, _ := p.take(1); len(taken) != 1 || taken[0].Worker != worker {
			t.Fatalf("it is the turn of %d, and the leader gets %v", worker, taken)
		}
	}
}

func TestHeartbeatsThatArePutBackLoseNoPrefixAndUndoNoLaterNews(t *testing.T) {
	p := newHeartbeats()
	p.add(running(1, 7, 10, "one"))
	p.add(running(2, 8, 10, "two"))
	lost, _ := p.take(math.MaxInt)
	p.add(&ledgerpb.Heartbeat{Worker: 2, Gone: true})
	p.add(running(1, 7, 11, ""))
	p.putBack(lost)
	taken, more := p.take(math.MaxInt)
	want := []*ledgerpb.Heartbeat{running(1, 7, 11, "one"), running(2, 8, 10, "two"), {Worker: 2, Gone: true}}
	if more || !slices.EqualFunc(taken, want, func(a, b *ledgerpb.Heartbeat) bool { return proto.Equal(a, b) }) {
		t.Errorf("the leader gets %v", taken)
	}
}

func TestANewLeaderGetsTheLatestPrefixOfEachRunThatGoesOn(t *testing.T) {
	var b lastBeat
	for _, heartbeat := range []*ledgerpb.Heartbeat{running(1, 6, 5, "old"), running(1, 7, 5, "one"), running(1, 7, 10, "two"), running(1, 7, 11, "")} {
		b.set(heartbeat)
	}
	p := newHeartbeats()
	b.repeatIn(p)
	if taken, _ := p.take(1); !proto.Equal(taken[0], running(1, 7, 11, "two")) || len(b.signed) != 1 {
		t.Errorf("it gets %v, and the node keeps %v", taken, b.signed)
	}
}
