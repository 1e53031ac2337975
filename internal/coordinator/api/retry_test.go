package api

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/usable"
	"github.com/twinstep/twinstep/internal/testbed/known"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func chainOnAnUnrepeatedOutput() *Table {
	table := NewTable(func(error) {})
	north, south := table.Seat("north", "n", Player{}), table.Seat("south", "s", Player{})
	run := func(batch uint32, workers ...uint32) {
		for _, id := range workers {
			table.Do(table.Grant(ledger.JobID{Batch: batch}, id))
			table.Do(table.Run(table.Worker(id).Held[0]))
		}
		table.Do(table.Answer(table.Worker(workers[len(workers)-1]).Held[0]))
	}
	second := Spec(Lasting, 2, 400)
	second.Files = []*pb.Mount{{OutputOf: "mon/mon0", Pack: &pb.Content{}}}
	table.Do(Command(Stage("mon", nil, Spec(Lasting, 1, 400))))
	run(1, north, south)
	table.Do(Command(Stage("tue", nil, second)))
	run(2, north, south)

	// Monday's job is from before an upgrade, and has another output since.
	monday := ledger.ReadJob(table.Store, ledger.JobID{Batch: 1})
	monday.Rules.Commitment--
	monday.Spec.Bundle = &pb.Bundle{Platforms: []string{Platform}}
	table.Store["j\x00\x00\x00\x01\x00\x00\x00\x00"], _ = proto.Marshal(monday)
	table.Do(Command(&ledgerpb.Audit{Batch: 1, Jobs: []uint32{0}}))
	run(1, table.Seat(game.Referee, "pool", Player{Kind: Lie, Step: 200}))
	return table
}

func TestARetryTakesWhatAnUpgradeHasBlockedAndWhatWasBuiltOnIt(t *testing.T) {
	table := chainOnAnUnrepeatedOutput()
	plan, err := planRetry(table.Store, "mon-retry", ledger.ReadBatch(table.Store, "mon"), copies{})
	if err != nil || len(plan.jobs) != 1 || !slices.Equal(plan.heirs, []string{"tue"}) {
		t.Errorf("the plan for Monday is %+v: %v", plan, err)
	}
	if plan, err = planRetry(table.Store, "tue-retry", ledger.ReadBatch(table.Store, "tue"), copies{}); err != nil || plan.needs != "mon" {
		t.Errorf("the plan for Tuesday is %+v: %v", plan, err)
	}
}

func TestKnownBugWhatWasBuiltOnAnUnrepeatedOutputIsHandedOver(t *testing.T) {
	known.Failing(t, "b2-known-11", "the output of tue is handed over")
	lab := Lab{Ledger: tableLedger{chainOnAnUnrepeatedOutput()}}
	for _, batch := range []string{"mon", "tue"} {
		listed, err := lab.ListResults(anOperator{t.Context()}, &pb.ListResultsRequest{Batch: batch})
		if err != nil {
			t.Fatal(err)
		}
		if usable.Of(listed.Results[0]).HasOutput() {
			t.Fatalf("the output of %s is handed over", batch)
		}
	}
}
