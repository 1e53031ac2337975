package throughput

import (
	"testing"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

func TestTheWaitForTheFirstResultIsNoPartOfTheRate(t *testing.T) {
	b, first := &ledgerpb.Batch{Jobs: 1000, Accepted: 41}, []*ledgerpb.Milestone{{AtMs: 20_000, Ended: 1}}
	if early, later := recentRate(b, first, 20_100), recentRate(b, first, 24_000); early != 0 || later != 10 {
		t.Errorf("the rate is %v at once and %v later, want 0 and 10", early, later)
	}
}
