package schedule_test

import (
	"slices"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/game"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// answerSlowly has every answer take usual for a while, and returns an attempt
// that has just been asked. From then on the workers do nothing.
func (s *shift) answerSlowly(workers []*ledger.Worker, usual time.Duration) ledger.Held {
	for _, w := range workers {
		s.stalling[w.Id] = func(*ledgerpb.Heartbeat, []ledger.Held) {}
	}
	// Each question is answered at the turn after the one that brought it.
	var awaited []ledger.Held
	for turn := time.Duration(0); turn < 30*time.Second || len(awaited) == 0; turn += usual {
		s.pass(usual)
		for _, h := range awaited {
			s.Do(s.Answer(h))
		}
		for _, w := range workers {
			if queue := w.Queue(); len(queue) > 0 {
				s.Do(s.Run(queue[0]))
			}
		}
		awaited = slices.DeleteFunc(slices.Concat(workers[0].Held, workers[1].Held), func(h ledger.Held) bool { return !game.Awaited(h.Attempt) })
	}
	return awaited[0]
}

func TestAWorkerIsGivenLongerToAnswerOnlyWhenTheWholeFleetIsSlow(t *testing.T) {
	const pause = 15 * time.Second
	for usual, wantPatient := range map[time.Duration]bool{beat: false, 2 * time.Second: true} {
		s := newShift(t, manyJobs("night", 500))
		workers := []*ledger.Worker{s.Worker(s.hire(1)), s.Worker(s.hire(1))}
		awaited := s.answerSlowly(workers, usual)
		if s.pass(pause); awaited.Silent == wantPatient {
			t.Errorf("when answers usually take %v, after %v the job is %v", usual, pause, awaited.Job)
		}
	}
}

func TestNoAllowanceForASlowFleetGoesToAWorkerThatHasLeft(t *testing.T) {
	s := newShift(t, manyJobs("night", 500))
	workers := []*ledger.Worker{s.Worker(s.hire(1)), s.Worker(s.hire(1))}
	awaited := s.answerSlowly(workers, 2*time.Second)
	s.stalling[awaited.Worker] = func(p *ledgerpb.Heartbeat, _ []ledger.Held) { p.Gone = true }
	if s.pass(16 * time.Second); !awaited.Silent {
		t.Errorf("the job still waits for it: %v", awaited.Job)
	}
}
