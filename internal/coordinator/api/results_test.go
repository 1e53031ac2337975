package api

import (
	"math"
	"slices"
	"testing"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/mask"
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
		{&pb.ListResultsRequest{Mask: []byte{0b111101}}, []uint32{0, 2}},
		{&pb.ListResultsRequest{MaskFrom: 3, Mask: []byte{1}}, nil},
		{&pb.ListResultsRequest{MaskFrom: math.MaxUint32, Mask: []byte{0xff}}, nil},
		{&pb.ListResultsRequest{MaskFrom: 1, Mask: []byte{0b11101}, Unended: true}, []uint32{1, 3, 4}},
		{&pb.ListResultsRequest{Mask: []byte{0b111}, Page: []byte{0, 0, 0, 1}}, []uint32{1, 2}},
		{&pb.ListResultsRequest{MaskFrom: 1, Mask: []byte{0b11}, Unended: true}, []uint32{1, 2}},
		{&pb.ListResultsRequest{MaskFrom: 3, Mask: []byte{0xff}, Unended: true}, []uint32{3, 4}},
		{&pb.ListResultsRequest{MaskFrom: 1, Mask: []byte{0b11}, Page: []byte{0, 0, 0, 4}, Unended: true}, nil},
		{&pb.ListResultsRequest{MaskFrom: math.MaxUint32 - 1, Mask: []byte{0xff}, Unended: true}, nil},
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
	if _, err := lab.ListResults(anOperator{t.Context()}, &pb.ListResultsRequest{Batch: "mon", Mask: make([]byte, mask.MaxBytes+1)}); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Error("a mask that is too long gave", err)
	}
}
