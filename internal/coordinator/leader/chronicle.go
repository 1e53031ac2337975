package leader

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The chronicle is what the leader has seen of the fleet over time. It is never changed, only replaced. See journal/fleet-chronicle.md.

const (
	musterGap, copyGap = time.Second, 5 * time.Second
	// Counts thin out as they pile up, until this many cover a day.
	mostCounts, chronicleSpan = 288, 24 * time.Hour
)

// slotCounts is what each node last said of its workers' slots.
type slotCounts struct {
	mu     sync.Mutex
	byNode map[uint32]*pb.SlotCount
}

func (s *slotCounts) note(req *ledgerpb.RelayRequest, now time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byNode == nil {
		s.byNode = map[uint32]*pb.SlotCount{}
	}
	if req.Slots != nil {
		s.byNode[req.Node] = proto.CloneOf(req.Slots)
		s.byNode[req.Node].AtMs = now.UnixMilli()
	}
}

func (s *slotCounts) sum(now time.Time) *pb.SlotCount {
	s.mu.Lock()
	defer s.mu.Unlock()
	var all pb.SlotCount
	for _, c := range s.byNode {
		if now.Sub(time.UnixMilli(c.AtMs)) < relayTimeout {
			all.Running, all.Staging, all.Uploading, all.Idle = all.Running+c.Running, all.Staging+c.Staging, all.Uploading+c.Uploading, all.Idle+c.Idle
			all.TrustedBusy, all.TrustedIdle = all.TrustedBusy+c.TrustedBusy, all.TrustedIdle+c.TrustedIdle
		}
	}
	return &all
}

// KeepChronicle adds to it while this node leads, and otherwise copies the leader's.
func (l *Leadership) KeepChronicle(ctx context.Context) {
	for gap := musterGap; notify.Sleep(ctx, notify.UntilBeat(gap)); {
		began := time.Now()
		if l.muster() == nil {
			gap = min(max(musterGap, (surveyLifePerCost*time.Since(began)).Round(musterGap)), copyGap)
		} else if theirs, err := l.GetFleet(ctx, &pb.GetFleetRequest{}); err == nil {
			l.chronicle.Store(theirs)
			gap = copyGap
		}
	}
}

func (l *Leadership) muster() error {
	var count *pb.SlotCount
	var missing []*pb.MissingParty
	var crashLoops []string
	_, err := l.leading(func(d *schedule.Scheduler, _ ledger.Reader) {
		if d.KnowsWhoIsOnline(len(l.peers)) {
			count, missing, crashLoops = l.slots.sum(time.Now()), d.MissingParties(), d.CrashLoops()
		}
	})
	if count != nil {
		count.AtMs = time.Now().UnixMilli()
		next := extended(l.chronicle.Load(), count, missing)
		next.Clones = l.nameClones(l.clones.recent(time.Now()))
		for _, owner := range crashLoops {
			if _, known := slices.BinarySearch(l.chronicle.Load().GetCrashLoops(), owner); !known {
				l.log.Warn("an owner's new machines keep dying before they end a run, so its next ones get little work", "owner", owner)
			}
		}
		next.CrashLoops = crashLoops
		l.chronicle.Store(next)
	}
	return err
}

// extended returns a chronicle with one more count, and dates the parties that are missing.
func extended(old *pb.GetFleetResponse, count *pb.SlotCount, missing []*pb.MissingParty) *pb.GetFleetResponse {
	since := map[string]int64{}
	for _, m := range old.GetMissing() {
		since[m.Party] = m.SinceMs
	}
	for _, m := range missing {
		var wasMissing bool
		if m.SinceMs, wasMissing = since[m.Party]; !wasMissing && len(old.GetSlots()) > 0 {
			m.SinceMs = count.AtMs
		}
	}
	counts := slices.DeleteFunc(slices.Clone(old.GetSlots()), func(c *pb.SlotCount) bool {
		return c.AtMs >= count.AtMs || count.AtMs-c.AtMs > chronicleSpan.Milliseconds() // another node's clock may have been ahead
	})
	if counts = append(counts, count); len(counts) > mostCounts {
		crowded := 1
		for i := 2; i < len(counts)-1; i++ {
			if counts[i+1].AtMs-counts[i-1].AtMs < counts[crowded+1].AtMs-counts[crowded-1].AtMs {
				crowded = i
			}
		}
		counts = slices.Delete(counts, crowded, crowded+1)
	}
	return &pb.GetFleetResponse{Slots: counts, Missing: missing}
}

// GetFleet asks the leader for its chronicle, which nobody may change.
func (l *Leadership) GetFleet(ctx context.Context, req *pb.GetFleetRequest) (*pb.GetFleetResponse, error) {
	leader := l.ledger.Status().Leader
	ctx, cancel := l.callContext(ctx, leader, askTimeout)
	defer cancel()
	resp, err := l.peerAt(leader).GetFleet(ctx, req)
	if err != nil {
		return nil, apierror.Unavailable("cannot ask the leader about the fleet: %w", err)
	}
	return resp, nil
}

func (p peer) GetFleet(context.Context, *pb.GetFleetRequest) (*pb.GetFleetResponse, error) {
	return cmp.Or(p.chronicle.Load(), &pb.GetFleetResponse{}), nil
}
