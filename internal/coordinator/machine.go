package coordinator

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// machine is a node as its replica sees it. Everything else that the node does
// is set going from here, so nothing is shown to anyone before it is committed.
type machine node

func (m *machine) Load(r replica.Reader) error {
	m.record.ledger = ledger.Load(r)
	m.lead.Resign()
	for c := range ledger.ReadBlobs(r) {
		m.depot.Want(c)
	}
	m.fleet.WakeAll()
	m.bench.Restock()
	return nil
}

func (m *machine) Apply(w replica.Writer, e replica.Entry) []byte {
	var proposal ledgerpb.Proposal
	if err := proto.Unmarshal(e.Data, &proposal); err != nil {
		panic(fmt.Sprintf("entry %d of the log is damaged: %v", e.Index, err))
	}
	if proposal.Edition != ledger.Edition { // the replica keeps editions apart, so this is the last guard
		panic(fmt.Sprintf("entry %d of the log needs edition %d of the rules, and this twinstep has edition %d: run one version on every node",
			e.Index, proposal.Edition, ledger.Edition))
	}
	changes := m.record.ledger.Apply(w, ledger.Entry{Term: e.Term, NowMs: e.Time.UnixMilli(), Seed: e.Seed, Proposal: &proposal})
	for _, c := range changes.Blobs {
		if c.Named {
			m.depot.Want(c.Content)
		} else {
			m.depot.Forget(c.Content)
		}
	}
	m.fleet.Wake(changes.Workers)
	m.lead.Notice(changes)
	if len(proposal.Commands) > 0 && proposal.Commands[0].GetStage() != nil {
		m.bench.Restock()
	}
	return nil
}
