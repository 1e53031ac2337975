package api

import (
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestResultsAreListedByTheirIndexes(t *testing.T) {
	table := NewTable(func(err error) { t.Fatal(err) })
	pair := []uint32{table.Seat("north", "n", Player{}), table.Seat("south", "s", Player{})}
	table.Do(Command(Stage("mon", nil, Spec(Lasting, 0, 10), Spec(Lasting, 1, 10), Spec(Lasting, 2, 10), Spec(Lasting, 3, 10), Spec(Lasting, 4, 10))))
	for index := range uint32(3) {
		for _, id := range pair {
			table.Do(table.Grant(ledger.JobID{Batch: 1, Index: index}, id))
			table.Do(table.Run(table.Worker(id).Held[0]))
		}
		table.Do(table.Answer(table.Worker(pair[1]).Held[0]))
	}
	table.Do(table.Grant(ledger.JobID{Batch: 1, Index: 3}, pair[0])) // it runs, and the last has not started

	lab := Lab{Ledger: tableLedger{table}}
	for _, test := range []struct {
		request *pb.ListResultsRequest
		want    []uint32
	}{
		{&pb.ListResultsRequest{}, []uint32{0, 1, 2}},
		{&pb.ListResultsRequest{Indexes: []uint32{0, 2, 2, 3, 4, 5}}, []uint32{0, 2}},
		{&pb.ListResultsRequest{Indexes: []uint32{3}}, nil},
		{&pb.ListResultsRequest{Indexes: []uint32{1, 3, 4, 5}, Unended: true}, []uint32{1, 3, 4}},
		{&pb.ListResultsRequest{Indexes: []uint32{0, 1, 2}, Page: []byte{0, 0, 0, 1}}, []uint32{1, 2}},
	} {
		test.request.Batch, test.request.Outputs = "mon", true
		asked := test.request.String()
		listed, err := lab.ListResults(anOperator{t.Context()}, test.request)
		var got []uint32
		for _, r := range listed.GetResults() {
			if got = append(got, r.Index); r.Result != nil && len(r.Result.Output.Inline) == 0 {
				t.Errorf("%s: %s lacks its output", asked, r.Name)
			}
		}
		if err != nil || !slices.Equal(got, test.want) {
			t.Errorf("%s: got %v: %v", asked, got, err)
		}
	}
	for _, indexes := range [][]uint32{{2, 1}, make([]uint32, pageRecords+1)} {
		if _, err := lab.ListResults(anOperator{t.Context()}, &pb.ListResultsRequest{Batch: "mon", Indexes: indexes}); connect.CodeOf(err) != connect.CodeInvalidArgument {
			t.Errorf("%d indexes: %v", len(indexes), err)
		}
	}
}
