package leader

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	"github.com/twinstep/twinstep/proto/twinstep/ledger/ledgerpbconnect"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A cutOffFollower is in touch with the log, but none of its calls reach the leader.
type cutOffFollower struct {
	Ledger
	Workers
	term atomic.Uint64
	shed atomic.Int64
}

func (f *cutOffFollower) Status() replica.Status {
	return replica.Status{State: replica.Follower, Leader: 2, Term: f.term.Load(), InTouch: true}
}

func (*cutOffFollower) WhileLeads(ctx context.Context, _ int) (context.Context, context.CancelFunc) {
	return context.WithCancel(ctx)
}

func (*cutOffFollower) RoundTrip(*http.Request) (*http.Response, error) {
	return nil, errors.New("cut")
}
func (*cutOffFollower) CommitGap() time.Duration                         { return 0 }
func (*cutOffFollower) Ready() bool                                      { return true }
func (*cutOffFollower) Slots() *pb.SlotCount                             { return nil }
func (*cutOffFollower) Size() int                                        { return 3 }
func (*cutOffFollower) TakeHeartbeats(int) ([]*ledgerpb.Heartbeat, bool) { return nil, false }
func (*cutOffFollower) PutBackHeartbeats([]*ledgerpb.Heartbeat)          {}
func (*cutOffFollower) RepeatHeartbeats()                                {}
func (*cutOffFollower) SetOffers([]*ledgerpb.Offer)                      {}
func (*cutOffFollower) SetOutOfTime([]uint32)                            {}
func (*cutOffFollower) Outage() (string, []uint32)                       { return "", nil }
func (f *cutOffFollower) Shed(count int)                                 { f.shed.Add(int64(count)) }

func TestAFollowerThatCannotTellTheLeaderOfItsWorkersSendsThemAway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := new(cutOffFollower)
		cfg := &config.Config{Node: 1, Nodes: []string{"a:1", "b:1", "c:1"}}
		go New(cfg, f, f, &http.Client{Transport: f}, slog.New(slog.DiscardHandler)).RelayHeartbeats(t.Context())
		for range 10 {
			f.term.Add(1)
			time.Sleep(5 * time.Second)
		}
		if f.shed.Load() > 0 {
			t.Error("elections have moved its workers")
		}
		if time.Sleep(time.Minute); f.shed.Load() < 3 {
			t.Error("its workers are stranded")
		}
	})
}

// A crowdedFollower has a fleet whose heartbeats take a [slowLeader] 20 s to read.
type crowdedFollower struct {
	cutOffFollower
	waiting []*ledgerpb.Heartbeat
}

const crowd, bytesPerSecond = 20_000, 1 << 20

var longOutline = make([]byte, 1<<10)

func (*crowdedFollower) SetCommitGap(time.Duration) {}

func (f *crowdedFollower) RepeatHeartbeats() {
	f.waiting = nil
	for worker := range uint32(crowd) {
		f.waiting = append(f.waiting, &ledgerpb.Heartbeat{Worker: worker, Progress: []*pb.Progress{{Prefix: &pb.Prefix{Outline: longOutline}}}})
	}
}

func (f *crowdedFollower) TakeHeartbeats(bytes int) (taken []*ledgerpb.Heartbeat, more bool) {
	n := min(len(f.waiting), bytes/len(longOutline))
	taken, f.waiting = f.waiting[:n], f.waiting[n:]
	return taken, len(f.waiting) > 0
}

func (f *crowdedFollower) PutBackHeartbeats(taken []*ledgerpb.Heartbeat) {
	f.waiting = slices.Concat(taken, f.waiting)
}

// A slowLeader also loses the third call.
type slowLeader struct {
	ledgerpbconnect.PeerServiceClient
	heard map[uint32]bool
	calls int
}

func (l *slowLeader) Relay(ctx context.Context, req *ledgerpb.RelayRequest) (*ledgerpb.RelayResponse, error) {
	if l.calls++; l.calls == 3 || !notify.Sleep(ctx, time.Duration(proto.Size(req))*time.Second/bytesPerSecond) {
		return nil, errors.New("lost")
	}
	for _, heartbeat := range req.Heartbeats {
		l.heard[heartbeat.Worker] = true
	}
	return new(ledgerpb.RelayResponse), nil
}

func TestALeaderHearsOfAFleetThatIsTooLargeForOneCall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f, leader := new(crowdedFollower), &slowLeader{heard: map[uint32]bool{}}
		f.term.Add(1)
		l := New(&config.Config{Node: 1, Nodes: []string{"a:1", "b:1", "c:1"}}, f, f, nil, slog.New(slog.DiscardHandler))
		l.peers[1] = leader
		ctx, cancel := context.WithTimeout(t.Context(), 22*time.Second)
		defer cancel()
		if l.RelayHeartbeats(ctx); len(leader.heard) != crowd || f.shed.Load() > 0 {
			t.Errorf("it heard of %d workers, and %d were sent away", len(leader.heard), f.shed.Load())
		}
	})
}
