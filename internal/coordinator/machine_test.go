package coordinator

import (
	"fmt"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/ledger"
	"github.com/twinstep/twinstep/internal/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

func TestANodeStopsAtAnEntryFromNewerRules(t *testing.T) {
	data, err := proto.Marshal(&ledgerpb.Proposal{Edition: ledger.Edition + 1})
	if err != nil {
		t.Fatal(err)
	}
	defer func() {
		if reason := fmt.Sprint(recover()); !strings.Contains(reason, "upgrade it") {
			t.Errorf("the node's reason to stop is %s", reason)
		}
	}()
	new(machine).Apply(nil, replica.Entry{Data: data})
}
