package dispatch_test

import (
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/ledger"
)

func TestAWorkerThatMayHaveLostTheQuestionIsGivenLongerThanOneThatHasIt(t *testing.T) {
	for _, hasIt := range []bool{true, false} {
		s := newShift(t, manyJobs("night", 500))
		awaited := s.answerSlowly([]*ledger.Worker{s.Worker(s.hire(1)), s.Worker(s.hire(1))}, beat)
		if hasIt {
			s.stalling[awaited.Worker] = stuck
		}
		if s.pass(7 * time.Second); awaited.Silent != hasIt {
			t.Errorf("after 7 s, with the question received %v, the job is %v", hasIt, awaited.Job)
		}
		if s.pass(8 * time.Second); !awaited.Silent {
			t.Errorf("after 15 s the job still waits: %v", awaited.Job)
		}
	}
}
