package nodeside_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/messaging/nodeside"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// One party comes first with many names, and all of them sit on their turns.
func TestNamesThatSitOnTheirTurnsKeepNobodyFromStaging(t *testing.T) {
	const hogs, others, jobs = 200, 10, 20
	table, waves, now := ledgertest.NewTable(func(err error) { t.Error(err) }), new(nodeside.Waves), time.Unix(1e9, 0)
	var specs []*pb.Spec
	for i := range jobs {
		specs = append(specs, ledgertest.Spec(ledgertest.Lasting, uint16(i), 10))
		specs[i].Files = ledgertest.Ballast("forcing", 1<<30)
	}
	table.Do(ledgertest.Command(ledgertest.Stage("night", nil, specs...)))
	var conversations []*nodeside.Conversation
	for i := range hogs + others {
		id := table.Seat(fmt.Sprint("owner", max(i-hogs+1, 0)), fmt.Sprint("w", i), ledgertest.Player{Kind: ledgertest.Honest})
		conversations = append(conversations, nodeside.New(id, nil))
		conversations[i].Waves = waves
	}
	turns := map[bool]int{} // by whether they are a hog's
	for seq := range uint64(30) {
		now = now.Add(time.Second)
		waves.Advance(table.Ledger, table.Store, now)
		clear(turns)
		for i, c := range conversations {
			c.Hear(table.Ledger, &pb.Report{Seq: seq + 1, Capacity: &pb.Capacity{Slots: 1}}, now)
			if orders, _ := c.Orders(table.Ledger, nil, now); !orders.Stagings[0].Wait {
				turns[i < hogs]++
			}
		}
		if seq == 0 && turns[true]+turns[false] != 16 || seq == 7 && turns[false] != others {
			t.Errorf("after %d s, the turns are %v", seq, turns)
		}
	}
	if turns[true] != jobs {
		t.Errorf("one party stages %d jobs on %d workers", jobs, turns[true])
	}
}
