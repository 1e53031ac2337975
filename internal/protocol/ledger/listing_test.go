package ledger_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestABriefHasWhatAListOfResultsShows(t *testing.T) {
	table := NewTable(func(err error) { t.Fatal(err) })
	pair := []uint32{table.Seat("north", "n", Player{}), table.Seat("south", "s", Player{})}
	table.Do(Command(Stage("mon", &pb.BatchOptions{BothAtOnce: true, LegSteps: 10}, Spec(Lasting, 0, 20), Spec(Lasting, 1, 20), Spec(Lasting, 2, 20))))
	for _, index := range []uint32{0, 0, 1} { // the first job ends, and the second has had one leg
		for _, id := range pair {
			table.Do(table.Grant(ledger.JobID{Batch: 1, Index: index}, id))
			table.Do(table.Run(table.Worker(id).Held[0]))
		}
		table.Do(table.Answer(table.Worker(pair[1]).Held[0]))
	}
	b := ledger.ReadBatch(table.Store, "mon")
	var want, got []*ledgerpb.Job
	for _, job := range ledger.ReadJobs(table.Store, b, nil) {
		brief := &ledgerpb.Job{Batch: job.Batch, Index: job.Index, Name: job.Name, Result: job.Result, Spec: &pb.Spec{Leg: job.Spec.Leg}}
		if len(job.Attempts) > 0 {
			brief.Attempts = []*ledgerpb.Attempt{{GrantedMs: job.Attempts[0].GrantedMs}}
		}
		want = append(want, brief)
	}
	for _, brief := range ledger.ReadBriefs(table.Store, b, nil) {
		got = append(got, brief)
	}
	if b.Accepted != 1 || b.Legs != 2 || !slices.EqualFunc(got, want, func(a, b *ledgerpb.Job) bool { return proto.Equal(a, b) }) {
		t.Errorf("of %v, the briefs are %v, and not %v", b, got, want)
	}
}
