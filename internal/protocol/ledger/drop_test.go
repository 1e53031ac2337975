package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestALargeDropTakesManyShortEntriesAndSurvivesARestart(t *testing.T) {
	const jobs = 1000
	input := func(i int) *pb.Spec {
		return &pb.Spec{Steps: 1, Input: &pb.Content{Sha256: fmt.Appendf(nil, "%032d", i), Size: content.MaxInlineBytes + 1}}
	}
	var specs []*pb.Spec
	for i := range jobs {
		specs = append(specs, input(i/2))
	}
	store := ledgertest.Store{}
	// Each entry is applied by a node that has just started.
	do := func(command *ledgerpb.Command) ledger.Changes {
		return ledger.Load(store).Apply(store, ledger.Entry{NowMs: 1, Proposal: &ledgerpb.Proposal{Commands: []*ledgerpb.Command{command}}})
	}
	blobs := func() int { return len(slices.Collect(ledger.ReadBlobs(store))) }
	drop := ledgertest.Command(&ledgerpb.Drop{Batch: 1})
	do(ledgertest.Command(ledgertest.Stage("old", nil, specs...)))
	do(ledgertest.Command(ledgertest.Stage("new", nil, input(7))))
	if do(drop); ledger.ReadBatch(store, "old").DroppedMs != 0 || blobs() != jobs/2 {
		t.Fatal("a running batch was dropped")
	}

	do(ledgertest.Command(&ledgerpb.Stop{Batch: 1}))
	for do(drop); ledger.Load(store).Batch(1) != nil; {
		if freed := len(do(drop).Blobs); freed == 0 || freed > jobs/4 {
			t.Fatalf("one entry freed %d blobs", freed)
		}
	}
	if do(drop); blobs() != 1 || ledger.ReadBlob(store, input(7).Input.Sha256) == nil {
		t.Errorf("%d blobs are left; want only the one that another batch shares", blobs())
	}
}
