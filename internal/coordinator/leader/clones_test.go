package leader

import (
	"testing"
	"time"

	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestACloneIsReportedOnceAndARestartNever(t *testing.T) {
	for lives, want := range map[string]int{"aabbccddee": 0, "ababbbcbcc": 0, "abababababab": 1} {
		var c clones
		warnings := 0
		for _, life := range lives {
			warnings += len(c.hear([]*ledgerpb.Heartbeat{{Worker: 1, Capacity: &pb.Capacity{Life: uint64(life)}}, {Worker: 1, Gone: true}}, time.Now()))
		}
		if warnings != want || len(c.recent(time.Now())) != want || len(c.recent(time.Now().Add(time.Hour))) != 0 {
			t.Errorf("the lives %s brought %d warnings", lives, warnings)
		}
	}
}
