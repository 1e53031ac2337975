package schedule_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The model reads its input in many short steps, and then takes a few long ones, so its mean step says nothing of the hearing.
func TestOneNodeHearsALargeStateThoughMostStepsAreShort(t *testing.T) {
	spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 0, 2000), 10_000, 2000)
	spec.Bundle.MemoryBytes = 6 << 30
	s := newShift(t, ledgertest.Stage("night", nil, spec))
	s.StateBytes = 4 << 30
	workers := []uint32{s.hire(1), s.Seat("eve", "w", ledgertest.Player{Kind: ledgertest.Lie, Step: 1999})}
	s.commitOn(time.Hour)
	for _, id := range workers {
		s.stalling[id] = stuck
		s.runForAnHour(s.Worker(id))
	}
	ada, eve := s.Worker(workers[0]).Held[0], s.Worker(workers[1]).Held[0]
	for ada.Question.Kind != pb.QuestionKind_QUESTION_KIND_PART {
		s.Do(s.Answer(ada), s.Answer(eve))
	}
	for ada.Question.Part != nil {
		s.Do(s.Answer(ada))
	}
	s.stalling[ada.Worker] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Answering = []uint64{ada.Id} }
	if s.pass(5 * time.Minute); !game.Is(ada.Attempt, game.Asked) || game.Awaited(eve.Attempt) {
		t.Error("a second node is asked to hear it:", ledgertest.Describe(eve.Job))
	}
	delete(s.stalling, eve.Worker)
	if s.pass(10 * time.Minute); eve.Verdict == 0 {
		t.Error("one side can keep the hearing going for ever:", ledgertest.Describe(eve.Job))
	}
}
