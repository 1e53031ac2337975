package ledger_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const dayMs = 24 * 60 * 60 * 1000

func TestALargeDropTakesManyShortEntriesAndSurvivesARestart(t *testing.T) {
	const jobs = 1000
	input := func(i int) *pb.Spec {
		return &pb.Spec{Steps: 1, Input: &pb.Content{Sha256: fmt.Appendf(nil, "%032d", i), Size: content.MaxInlineBytes + 1}}
	}
	var specs []*pb.Spec
	for i := range jobs {
		specs = append(specs, input(i/2))
	}
	store := Store{}
	nowMs := int64(1)
	// Each entry is applied by a node that has just started.
	do := func(command *ledgerpb.Command) ledger.Changes {
		return ledger.Load(store).Apply(store, ledger.Entry{NowMs: nowMs, Proposal: &ledgerpb.Proposal{Commands: []*ledgerpb.Command{command}}})
	}
	blobs := func() int { return len(slices.Collect(ledger.ReadBlobs(store))) }
	drop := Command(&ledgerpb.Drop{Batch: 1})
	do(Command(Stage("old", nil, specs...)))
	do(Command(Stage("new", nil, input(7))))
	if do(drop); ledger.ReadBatch(store, "old").DroppedMs != 0 || blobs() != jobs/2 {
		t.Fatal("a running batch was dropped")
	}

	do(Command(&ledgerpb.Stop{Batch: 1}))
	for do(drop); ledger.NextDrop(store, nowMs) != 0; {
		do(drop)
	}
	if blobs() != jobs/2 {
		t.Fatal("inputs have gone while a recall could need them")
	}
	for nowMs += dayMs; ledger.NextDrop(store, nowMs) != 0; {
		if freed := len(do(drop).Blobs); freed == 0 || freed > jobs/4 {
			t.Fatalf("one entry freed %d blobs", freed)
		}
	}
	if do(drop); blobs() != 1 || ledger.ReadBlob(store, input(7).Input.Sha256) == nil {
		t.Errorf("%d blobs are left; want only the one that another batch shares", blobs())
	}
}

func TestATemporaryProgramGoesWithTheLastBatchThatRunsIt(t *testing.T) {
	store, nowMs := Store{}, int64(1)
	do := func(commands ...*ledgerpb.Command) {
		ledger.Load(store).Apply(store, ledger.Entry{NowMs: nowMs, Proposal: &ledgerpb.Proposal{Commands: commands}})
	}
	program := &pb.Program{Name: "exec", Digest: fmt.Appendf(nil, "%032d", 1), Bundle: &pb.Bundle{Size: content.MaxInlineBytes + 1}, Temporary: true}
	do(Command(program))
	for _, name := range []string{"first", "second"} {
		stage := Stage(name, nil, &pb.Spec{Steps: 1, Program: program.Digest, Input: content.Of(nil)})
		stage.Batch.Temporary = []*pb.Program{program}
		do(Command(stage))
	}
	for _, id := range []uint32{1, 2} {
		drop := Command(&ledgerpb.Drop{Batch: id})
		if do(Command(&ledgerpb.Stop{Batch: id})); id == 1 && len(ledger.ReadVersions(store, "exec")) != 1 {
			t.Fatal("it has gone before any drop")
		}
		if do(drop, drop, drop); ledger.ReadBlob(store, program.Digest) == nil {
			t.Fatalf("it has gone while a recall in batch %d could need it", id)
		}
		nowMs += dayMs
		do(drop, drop)
		if b := ledger.ReadBatchByID(store, id); ledger.InputsKept(b, ledger.ReadJob(store, ledger.JobID{Batch: id})) {
			t.Errorf("an audit would try to run batch %d", id)
		}
	}
	if ledger.ReadBlob(store, program.Digest) != nil || ledger.ReadVersions(store, "exec") != nil {
		t.Error("it is still kept")
	}
}

func TestADroppedResultIsStillRecalledAndItsAlarmReachesWhatWasBuiltOnIt(t *testing.T) {
	p := newPlot(t, Lasting)
	p.jobs++
	p.do(Stage("tue", nil, builtOn("batch1/batch10")))
	p.do(&ledgerpb.Drop{Batch: 1})
	p.catchBonnie()
	// The day ends while the recall is open, and then while it is blocked.
	p.NowMs += dayMs
	for _, action := range []pb.Action{pb.Action_ACTION_DRAIN, pb.Action_ACTION_REINSTATE} {
		if p.do(&ledgerpb.Drop{Batch: 1}); ledger.NextDrop(p.Store, p.NowMs) != 0 || ledger.ReadBatchByID(p.Store, 1).PrunedInputs > 0 {
			t.Fatal("the inputs go while a recall needs them:", Describe(p.job(1)))
		}
		p.measure(p.north, action)
	}
	if !p.replayForAlarm(p.again(1, p.north), p.pool).Alarm || !p.job(3).Alarm || ledger.NextDrop(p.Store, p.NowMs) != 1 {
		t.Error(Describe(p.job(1)), Describe(p.job(3)))
	}
}
