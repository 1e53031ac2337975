package schedule_test

import (
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestStatusSaysThatItIsTheStepsOfAJobThatNeedTheDisk(t *testing.T) {
	for disk, want := range map[uint64]string{1e9: "no worker has room", 9e9: "only one party has a worker that may run it"} {
		table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
		s := schedule.New(table.Ledger, timeouts, [32]byte{})
		table.Applied = func(_ ledger.Entry, changes ledger.Changes) { s.Notice(changes) }
		spec := ledgertest.Spec(ledgertest.Lasting, 1, 40e6)
		table.Do(ledgertest.Command(ledgertest.Stage("night", nil, spec, spec, spec)))
		heartbeats := []*ledgerpb.Heartbeat{
			{Worker: table.Seat("ada", "a", ledgertest.Player{Kind: ledgertest.Honest}), Capacity: &pb.Capacity{DiskBytes: disk}},
			{Worker: table.Seat("bob", "b", ledgertest.Player{Kind: ledgertest.Honest}), Capacity: &pb.Capacity{DiskBytes: 1e9}},
		}
		for range 2 * time.Second / schedule.MaxTick {
			s.Hear(1, heartbeats)
			table.Do(s.Plan(table.Store, schedule.MaxTick, table.NowMs)...)
		}
		if got := s.Waits(table.Store)["night"]; !strings.HasPrefix(got, want) || !strings.Contains(got, "GB of disk, mostly for its 40,000,000 steps") {
			t.Errorf("with a disk of %d bytes: %q", disk, got)
		}
	}
}
