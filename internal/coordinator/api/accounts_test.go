package api

import (
	"math"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAWrongClockMovesNoRunIntoAPeriodThatWasReadAndLosesNone(t *testing.T) {
	table := NewTable(func(err error) { t.Fatal(err) })
	pair := []uint32{table.Seat("north", "n", Player{}), table.Seat("south", "s", Player{})}
	night := func(name string, submittedMs, acceptedMs int64) {
		table.NowMs = submittedMs
		table.Do(Command(Stage(name, nil, Spec(Lasting, 1, 10))))
		table.NowMs = acceptedMs
		for _, id := range pair {
			table.Do(table.Grant(ledger.JobID{Batch: ledger.ReadBatch(table.Store, name).Id}, id))
			table.Do(table.Run(table.Worker(id).Held[0]))
		}
		table.Do(table.Answer(table.Worker(pair[1]).Held[0]))
	}
	want := func(jobs uint64, sinceMs, untilMs int64) {
		t.Helper()
		resp, err := Lab{Ledger: tableLedger{table}}.ListAccounts(ofNoLab{t.Context()}, &pb.ListAccountsRequest{SinceMs: sinceMs, UntilMs: untilMs})
		if err != nil || len(resp.Accounts) == 0 || uint64(resp.Accounts[0].Confirmed.Jobs) != jobs {
			t.Errorf("from %d to %d: got {%v} and %v, want %d jobs", sinceMs, untilMs, resp, err, jobs)
		}
	}
	night("mon", 1000, 1000)
	table.NowMs = 2001
	want(1, 0, math.MaxInt64) // a period that has not ended closes nothing
	want(1, 0, 2000)
	night("behind", 1500, 1500)
	want(1, 0, 2000)
	night("ahead", 9000, 2500)
	table.NowMs = 3001
	want(2, 2000, 3000)
}

func (l tableLedger) ViewInParts(f func(*ledger.Ledger, ledger.Reader, func())) {
	l.View(func(state *ledger.Ledger, r ledger.Reader) { f(state, r, func() {}) })
}
