package ledger_test

import (
	"maps"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	. "github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// addEarlier gives a record the fields that an earlier release would have stored in it.
func addEarlier(record, earlier proto.Message) {
	data, _ := proto.Marshal(earlier)
	record.ProtoReflect().SetUnknown(data)
}

func TestEveryFlagOfAnEarlierReleaseHasItsPlace(t *testing.T) {
	type was = ledgerpb.EarlierJob
	type is = ledgerpb.Job
	search := &ledgerpb.Since{Reason: uint32(game.ForOpponent), Attempts: 3}
	unseen := map[string]bool{}
	for i, fields := 0, (&was{}).ProtoReflect().Descriptor().Fields(); i < fields.Len(); i++ {
		unseen[string(fields.Get(i).Name())] = true
	}
	for _, c := range []struct {
		was *was
		is  *is
	}{
		{&was{}, &is{}},
		{&was{Doubted: true, AttemptsBeforeRecall: 2, DrawsBeforeRecall: 1}, &is{Review: uint32(game.ForDoubt), Since: &ledgerpb.Since{Attempts: 2, Draws: 1}}},
		{&was{Doubted: true, Yields: true}, &is{Review: uint32(game.ForDoubt), Since: &ledgerpb.Since{Reason: 64}}},
		{&was{Audited: true, OutputWanted: true, OpponentFrom: 7}, &is{Review: uint32(game.ForAudit | game.ForNextLeg)}},
		{&was{Audited: true, AuditUnasked: true}, &is{Review: uint32(game.ForOwnAudit)}},
		{&was{AuditUnasked: true}, &is{}},
		{&was{Audited: true, AuditUnasked: true, OpponentFrom: 7, AttemptsBeforeRecall: 3}, &is{Review: uint32(game.ForOpponent), Since: search}},
		{&was{WantsOpponent: true, OpponentFrom: 7, AttemptsBeforeRecall: 3}, &is{Review: uint32(game.ForOpponent), Since: search}},
		{&was{AllMarked: true}, &is{Replay: ledgerpb.Replay_REPLAY_MARKED}},
		{&was{AllMarked: true, NeedsReplay: true}, &is{Replay: ledgerpb.Replay_REPLAY_UPGRADED}},
		{&was{NeedsReplay: true, StoodIn: true}, &is{Replay: ledgerpb.Replay_REPLAY_STOOD_IN}},
		{&was{GivenUp: true}, &is{Obstacle: game.GivenUp}},
		{&was{Unrepeated: true, Astray: true}, &is{Obstacle: game.Unrepeated, AstrayFrom: 1}},
		{&was{StartOlder: true}, &is{Obstacle: ledgerpb.Obstacle_OBSTACLE_OLDER_START}},
		{&was{Pruned: true, InputsGone: true, Unrepeated: true}, &is{Obstacle: game.InputsGone, Inputs: ledgerpb.Inputs_INPUTS_PRUNED}},
		{&was{Pruned: true, BorrowsInputs: true}, &is{Inputs: ledgerpb.Inputs_INPUTS_BORROWED}},
	} {
		job := &is{}
		addEarlier(job, c.was)
		for range 2 { // as after a crash
			if game.MergeFlags(job); !proto.Equal(job, c.is) {
				t.Errorf("{%v} has become {%v}", c.was, job)
			}
		}
		for field := range c.was.ProtoReflect().Range {
			delete(unseen, string(field.Name()))
		}
	}
	if len(unseen) > 0 {
		t.Error("no case has", unseen)
	}
	job := &is{Attempts: []*ledgerpb.Attempt{{}, {}, {}}}
	addEarlier(job.Attempts[1], &ledgerpb.EarlierAttempt{SameOutput: true})
	addEarlier(job.Attempts[2], &ledgerpb.EarlierAttempt{OtherOutput: true})
	game.MergeFlags(job)
	if !proto.Equal(job, &is{Attempts: []*ledgerpb.Attempt{{}, {Output: ledgerpb.Output_OUTPUT_SAME}, {Output: ledgerpb.Output_OUTPUT_OTHER}}}) {
		t.Error(job)
	}
}

// Those releases did not count such a job among the searches of its batch.
func TestAnUpgradeEndsASearchThatWasStoredAsAnAudit(t *testing.T) {
	s := newStandoff(t)
	if s.do(&ledgerpb.Tick{ClockMs: 1}); !game.SeeksOpponent(s.job(1)) || !game.Recalled(s.job(1)) {
		t.Fatal(Describe(s.job(1)))
	}
	amend(s.Store, 'j', func(job *ledgerpb.Job) {
		addEarlier(job, &ledgerpb.EarlierJob{Audited: true, AuditUnasked: true, OpponentFrom: s.Horizon(), AttemptsBeforeRecall: job.Since.Attempts})
		job.Review, job.Since, job.Rules.Commitment = 0, nil, job.Rules.Commitment-1
	})
	amend(s.Store, 'b', func(b *ledgerpb.Batch) { b.WantedOpponents = 0 })
	s.Upgrade(format.Releases[len(format.Releases)-1])
	if b := ledger.ReadBatchByID(s.Store, 1); ledger.Working(b) || s.job(1).Recall == pb.Recall_RECALL_OPEN || len(maps.Collect(ledger.ReadPendingRecalls(s.Store, 0))) > 0 {
		t.Error(b, Describe(s.job(1)))
	}
}
