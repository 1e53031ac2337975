package schedule_test

import (
	"crypto/sha256"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// The trial has ten steps. A busy node has taken two seconds for those, nearly all of it to start the program.
func TestASlowStartOfTheRefereeDoesNotPutOffTheDeadlineOfAnEndlessRun(t *testing.T) {
	for stepsPerSecond, wantLate := range map[uint64]bool{1000: true, 5: false} {
		spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 0, 10), 1e12, 10)
		s := newShift(t, ledgertest.Stage("night", nil, spec))
		s.refereeRun = 2 * time.Second
		w, began := s.hire(1), s.beats
		var outline []byte
		s.stalling[w] = func(p *ledgerpb.Heartbeat, held []ledger.Held) {
			p.Capacity.Platforms = spec.Bundle.Platforms
			ran := time.Duration(s.beats-began) * beat
			step := uint64(ran.Seconds() * float64(stepsPerSecond))
			for trace.Prefix(make([]byte, len(outline)+sha256.Size)).LastState(spec) <= step {
				outline = make([]byte, len(outline)+sha256.Size)
			}
			for _, h := range held {
				p.Progress = append(p.Progress, &pb.Progress{Attempt: h.Id, Started: true, Step: step, RunUs: uint64(ran.Microseconds()), Prefix: &pb.Prefix{Outline: outline}})
			}
		}
		s.pass(2 * time.Minute)
		if job := s.Job(ledger.JobID{Batch: 1}); len(job.GetAttempts()) == 0 || job.Attempts[0].Late != wantLate {
			t.Errorf("at %d steps a second: %s", stepsPerSecond, ledgertest.Describe(job))
		}
	}
}
