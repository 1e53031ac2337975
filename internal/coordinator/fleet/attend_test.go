package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/protocol/program"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// failing is a referee that judges nothing.
type failing struct {
	Referee
	err error
}

func (f failing) Judge(context.Context, nodeside.Answer, identity.Peer, string) (*pb.Finding, error) {
	return nil, f.err
}

func TestTheLeaderHearsOfAnAnswerThatTheRefereeWasUnfitToJudge(t *testing.T) {
	killed := fmt.Errorf("%w: its process ended (signal: killed)", program.ErrUnfit)
	for err, want := range map[error]int{killed: 1, errors.New("the answer is too large"): 0} {
		f := &Fleet{referee: failing{err: err}, log: slog.New(slog.DiscardHandler)}
		a := &attendee{fleet: f, account: f.account(1), conversation: nodeside.New(1, nil), dropped: make(chan nodeside.Answer, 1)}
		a.conversation.Hear(nil, &pb.Report{Seq: 1}, time.Now())
		a.examine(t.Context(), nodeside.Answer{Answer: &pb.Answer{Attempt: 7, Serial: 1}})
		a.conversation.Dropped(<-a.dropped)
		if beat := a.conversation.Heartbeat(false); len(beat.Unjudged) != want {
			t.Errorf("after %q the heartbeat is {%v}", err, beat)
		}
	}
}

func TestAFewIdleWorkersGetANewMilestoneAtOnceAndTheOthersWithTheirNextOrders(t *testing.T) {
	f := &Fleet{cores: 1, Milestone: func() string { return "new" }}
	for id := range uint32(3 * witnesses) {
		f.attendees.join(&attendee{fleet: f, worker: id + 1, notifier: notify.New(), milestone: "old"}, math.MaxInt)
	}
	f.CallWitnesses()
	atOnce, withOrders := 0, 0
	f.attendees.each(func(a *attendee) {
		if a.withMilestone(nil).GetMark() == "new" {
			atOnce++
		}
		if a.withMilestone(new(pb.Orders)).Mark == "new" {
			withOrders++
		}
	})
	if atOnce != witnesses || withOrders != 2*witnesses {
		t.Errorf("%d get it at once, and %d later", atOnce, withOrders)
	}
}
