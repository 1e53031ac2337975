package coordinator

import (
	crand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestANodeStopsAtAnEntryFromOtherRules(t *testing.T) {
	for _, stateVersion := range []uint32{ledger.StateVersion - 1, ledger.StateVersion + 1} {
		t.Run(fmt.Sprint(stateVersion), func(t *testing.T) {
			data, err := proto.Marshal(&ledgerpb.Proposal{StateVersion: stateVersion})
			if err != nil {
				t.Fatal(err)
			}
			defer func() {
				if reason := fmt.Sprint(recover()); !strings.Contains(reason, "one version on every node") {
					t.Errorf("the node's reason to stop is %s", reason)
				}
			}()
			new(stateMachine).Apply(nil, replica.Entry{Data: data})
		})
	}
}

func TestTheListOfAllThatAJobCanGatherFitsInOneEntry(t *testing.T) {
	job, r := new(ledgerpb.StagedJob), rand.New(rand.NewPCG(1, 1))
	for member := range folder.MaxEntries {
		job.Copied = append(job.Copied, &pb.Mount{
			Name: fmt.Sprintf("members/%05d.nc", member), From: "sea_surface_temperature.nc", OutputOf: fmt.Sprintf("night-2027-01-09/%05d", member),
			ChangedNs: r.Int64(), Root: make([]byte, 32),
		})
	}
	proposal := &ledgerpb.Proposal{Commands: []*ledgerpb.Command{{Kind: &ledgerpb.Command_Stage{Stage: &ledgerpb.Stage{Jobs: []*ledgerpb.StagedJob{job}}}}}}
	data, err := encode(proposal)
	if err != nil || len(data) > replica.MaxProposalBytes {
		t.Fatalf("it takes %d bytes: %v", len(data), err)
	}
	if again, err := decode(data); err != nil || !proto.Equal(again, proposal) {
		t.Errorf("it does not come back: %v", err)
	}

	job.Copied[0].Root = make([]byte, replica.MaxProposalBytes)
	crand.Read(job.Copied[0].Root)
	if _, err := encode(proposal); connect.CodeOf(err) != connect.CodeInvalidArgument {
		t.Errorf("what can never fit gives %v", err)
	}
}
