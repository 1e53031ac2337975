package ledger_test

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// afterFailedAudit returns a chain whose first job has had an audit that no replay could finish.
func afterFailedAudit(t *testing.T) (c chain, pool, east *ledger.Worker) {
	c = newChain(t)
	pool, east = c.join(game.Referee, "pool", truthful), c.join("east", "e", truthful)
	for c.audit(1); c.job(1).Recall == pb.Recall_RECALL_OPEN; {
		c.Do(c.Grant(monday, pool.Id))
		c.do(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_FAILED, Attempt: c.Horizon() - 1, Error: "a step took too long"})
	}
	return c, pool, east
}

func TestALostOutputIsComputedAgainAfterAFailedAudit(t *testing.T) {
	c, _, east := afterFailedAudit(t)
	c.do(&ledgerpb.Stop{Batch: 1, Recalls: true})
	if c.setLost("restart", true); c.Job(monday) == nil {
		t.Fatalf("it takes no run: %s", Describe(c.job(1)))
	}
	if c.deliver(east, "restart"); c.Lost(blobNamed("restart").Sha256) {
		t.Errorf("the output is still lost: %s", Describe(c.job(1)))
	}
}

func TestAThirdPartyEndsARecallAfterAFailedAudit(t *testing.T) {
	c, _, east := afterFailedAudit(t)
	c.do(&ledgerpb.Stop{Batch: 1, Recalls: true})
	c.jobs = 2
	c.Cast(c.Horizon(), Player{Kind: Flip, Step: 200})
	if c.play(Lasting, c.south, east); c.Job(monday) == nil {
		t.Fatalf("it takes no run: %s", Describe(c.job(1)))
	}
	if c.deliver(east, "restart"); c.job(1).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Errorf("it is not confirmed: %s", Describe(c.job(1)))
	}
}

func TestANewAuditOpensARecallThatFailedReplaysHaveBlocked(t *testing.T) {
	c, pool, _ := afterFailedAudit(t)
	if c.audit(1); c.Job(monday) == nil {
		t.Fatalf("it takes no run: %s", Describe(c.job(1)))
	}
	if c.deliver(pool, "restart"); c.job(1).Recall != pb.Recall_RECALL_CONFIRMED {
		t.Errorf("it is not confirmed: %s", Describe(c.job(1)))
	}
}

func TestTheLeadersOwnAuditEndsIfNoReplayCanBeFinished(t *testing.T) {
	for _, labAsks := range []bool{false, true} {
		c := newChain(t)
		pool := c.join(game.Referee, "pool", truthful)
		if c.do(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{0}, Unasked: true}); labAsks {
			c.audit(1)
		}
		for c.job(1).Recall == pb.Recall_RECALL_OPEN {
			c.Do(c.Grant(monday, pool.Id))
			c.do(&ledgerpb.Close{Reason: ledgerpb.Close_REASON_FAILED, Attempt: c.Horizon() - 1, Error: "a step took too long"})
		}
		if want := map[bool]pb.Recall{true: pb.Recall_RECALL_BLOCKED}[labAsks]; c.job(1).Recall != want || len(c.job(1).Attempts) != 5 {
			t.Errorf("want %v after three replays: %s", want, Describe(c.job(1)))
		}
	}
}
