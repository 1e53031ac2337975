package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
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
