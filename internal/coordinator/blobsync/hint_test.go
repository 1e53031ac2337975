package blobsync

import (
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestANodeWithNoRoomDoesNotStopWhileHintsAreKept(t *testing.T) {
	for _, hinted := range []bool{false, true} {
		d := newSyncer(t, "only")
		table := d.ledger.(emptyLedger).table
		spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 400), trace.DefaultBound, 400)
		worker := table.Seat("ada", "a", ledgertest.Player{Kind: ledgertest.Honest})
		table.Do(ledgertest.Command(ledgertest.Stage("night", nil, spec)))
		grant := table.Grant(ledger.JobID{Batch: 1}, worker)
		grant.GetGrant().HintEvery = 32
		if table.Do(grant); hinted {
			chunks, _ := newBlob(1)
			table.Do(ledgertest.Command(&ledgerpb.AddHint{Attempt: 1, Hint: &pb.Hint{Step: 31, State: make([]byte, spec.StateBytes), Chunks: chunks}}))
		}
		if hope := d.tidy(t.Context()); hope != hinted {
			t.Errorf("with a hint: %v, it expects more room: %v", hinted, hope)
		}
	}
}
