package verifier

import (
	"context"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/referee"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// slow is a program whose examinations take this long.
type slow struct {
	sandbox.Runner
	takes time.Duration
}

func (s slow) Examine(ctx context.Context, _ referee.Case) (*pb.Finding, []byte, error) {
	if !notify.Sleep(ctx, s.takes) {
		return nil, nil, ctx.Err()
	}
	return new(pb.Finding), nil, nil
}

func TestAnExaminationIsGivenUpIfItTakesFarLongerThanTheRunDid(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for held, givenUp := range map[time.Duration]bool{time.Second: true, 2 * time.Minute: true, 3 * time.Minute: false} {
			f, _, err := examine(t.Context(), slow{takes: 10 * time.Minute}.Examine, referee.Case{}, held)
			if err != nil || f.Unavailable != givenUp || strings.Contains(f.Failure, "took over") != givenUp {
				t.Errorf("after a run of %v, the finding is %v and the error %v", held, f, err)
			}
		}
	})
}

func TestAnExaminationThatItsCallerEndsFindsNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if f, _, err := examine(ctx, slow{takes: time.Hour}.Examine, referee.Case{}, 0); err == nil {
			t.Errorf("the finding is %v", f)
		}
	})
}

// In a run of a few steps, a section is all of it.
func TestAnExecutablesSectionHasTimeToBeRunTwiceAndChecked(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const run = 15 * time.Minute
		spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 7), 7, 7)
		c := referee.Case{Job: trace.Job{Task: &pb.Task{Spec: spec}}}
		for takes, givenUp := range map[time.Duration]bool{(1 + 8 + 1) * run: false, 17 * run: true} {
			if f, _, err := examine(t.Context(), slow{takes: takes}.Examine, c, run); err != nil || f.Unavailable != givenUp {
				t.Errorf("if it takes %v, the finding is %v and the error %v", takes, f, err)
			}
		}
	})
}
