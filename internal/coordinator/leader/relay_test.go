package leader

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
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
func (*cutOffFollower) CommitGap() time.Duration              { return 0 }
func (*cutOffFollower) Ready() bool                           { return true }
func (*cutOffFollower) Slots() *pb.SlotCount                  { return nil }
func (*cutOffFollower) Size() int                             { return 3 }
func (*cutOffFollower) TakeHeartbeats() []*ledgerpb.Heartbeat { return nil }
func (*cutOffFollower) RepeatHeartbeats()                     {}
func (*cutOffFollower) SetOffers([]*ledgerpb.Offer)           {}
func (*cutOffFollower) SetOutOfTime([]uint32)                 {}
func (*cutOffFollower) Outage() (string, []uint32)            { return "", nil }
func (f *cutOffFollower) Shed(count int)                      { f.shed.Add(int64(count)) }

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
