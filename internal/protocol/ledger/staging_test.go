package ledger_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestAnInterruptedSubmissionLeavesItsOptionsToNoOther(t *testing.T) {
	part := func(options *pb.BatchOptions, first uint32) *ledgerpb.Stage {
		stage := Stage("mon", options, Spec(Lasting, 1, 20), Spec(Lasting, 2, 20))
		stage.First, stage.Jobs = first, stage.Jobs[first:][:1]
		return stage
	}
	hasty, careful := &pb.BatchOptions{BothAtOnce: true, DeadlineAfterMs: 3000}, &pb.BatchOptions{TrustedShare: 1}
	y := newYard(t)
	y.do(part(hasty, 0))
	y.do(part(careful, 0))
	if y.do(part(hasty, 1)); ledger.ReadBatch(y.Store, "mon") != nil {
		t.Fatal("the late half of one submission has completed another")
	}
	y.do(part(careful, 0)) // a repeat of the same call changes nothing
	y.do(part(careful, 1))
	if b := ledger.ReadBatch(y.Store, "mon"); b.GetId() != 2 || !proto.Equal(b.GetOptions(), careful) {
		t.Errorf("the batch is {%v}", b)
	}
}
