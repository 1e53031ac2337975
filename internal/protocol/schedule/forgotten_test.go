package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/schedule"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
)

func TestAJobThatIsInNoLineIsReportedOnce(t *testing.T) {
	for told, want := range map[bool]int{true: 0, false: 1} {
		table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
		s := schedule.New(table.Ledger, timeouts, [32]byte{})
		if told {
			table.Applied = func(_ ledger.Entry, changes ledger.Changes) { s.Notice(changes) }
		}
		table.Do(ledgertest.Command(ledgertest.Stage("night", nil, ledgertest.Spec(ledgertest.Lasting, 1, 10))))
		table.Do(table.Grant(ledger.JobID{Batch: 1}, 0))
		reports := 0
		for range 5 * time.Minute / schedule.MaxTick {
			table.Do(s.Plan(table.Store, schedule.MaxTick, table.NowMs)...)
			reports += len(s.Forgotten())
		}
		if reports != want {
			t.Errorf("it was reported %d times, want %d", reports, want)
		}
	}
}
