package api

import (
	"context"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/labs"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type refereeOfOddSeeds struct{ idleReferee }

func (refereeOfOddSeeds) StepLengths(_ context.Context, _ labs.Lab, spec *pb.Spec) (sandbox.StepLengths, error) {
	return sandbox.StepLengths{Full: time.Duration(spec.Seed % 2)}, nil
}

func TestTheJobsThatAreTimedDoNotFallInStepWithASweep(t *testing.T) {
	var jobs []*ledgerpb.StagedJob
	for i := range uint64(32) {
		jobs = append(jobs, &ledgerpb.StagedJob{Spec: &pb.Spec{Seed: i}})
	}
	lab := Lab{Ledger: tableLedger{ledgertest.NewTable(nil)}, Referee: refereeOfOddSeeds{}}
	if timed, err := lab.timeSteps(t.Context(), "", nil, jobs, copies{}); timed.Full == 0 {
		t.Errorf("no job was timed: %v", err)
	}
}
