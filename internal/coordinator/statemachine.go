package coordinator

import (
	"fmt"
	"slices"

	"github.com/twinstep/twinstep/internal/coordinator/rollback"
	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// stateMachine is the node in its role as the replica's state machine. Everything else that the node does is
// triggered from here, so nothing is shown to anyone before it is committed.
type stateMachine node

// disowned is the result of a proposal whose token has been revoked. Others have none.
const disowned = "disowned"

func (m *stateMachine) Load(r replica.Reader) error {
	m.record.ledger = ledger.Load(r)
	m.leader.Resign()
	m.revoked.Changed()
	m.blobSync.WantOnly(r)
	m.fleet.WakeAll()
	m.verifier.Restock()
	return nil
}

func (m *stateMachine) Apply(w replica.Writer, e replica.Entry) []byte {
	proposal, err := decode(e.Data)
	if err != nil {
		panic(fmt.Sprintf("entry %d of the log is damaged: %v", e.Index, err))
	}
	if proposal.StateVersion != ledger.StateVersion { // the replica keeps state versions apart, so this is the last guard
		panic(fmt.Sprintf("entry %d of the log needs state version %d of the rules, and this twinstep has state version %d: run one version on every node",
			e.Index, proposal.StateVersion, ledger.StateVersion))
	}
	if m.record.ledger.Disowns(proposal) {
		return []byte(disowned)
	}
	changes := m.record.ledger.Apply(w, ledger.Entry{Term: e.Term, NowMs: e.Time.UnixMilli(), Seed: e.Seed, Proposal: proposal})
	for _, c := range changes.Blobs {
		if c.Evidence {
			m.blobSync.WantEvidence(c.Content)
		} else if c.Named {
			m.blobSync.Want(c.Content)
		} else {
			m.blobSync.Forget(c.Content)
		}
	}
	if slices.ContainsFunc(proposal.Commands, rollback.ChangesTokens) {
		m.revoked.Changed()
	}
	m.fleet.Wake(changes.Workers)
	if slices.ContainsFunc(proposal.Commands, func(c *ledgerpb.Command) bool { return c.Asked != nil }) {
		m.fleet.CallWitnesses()
	}
	m.leader.Notice(changes)
	m.timekeeper.Notice(m.record.ledger, proposal, changes)
	if len(proposal.Commands) > 0 && proposal.Commands[0].GetStage() != nil {
		m.fleet.NoticeBatch()
		m.verifier.Restock()
	}
	return nil
}

// convertLedger is the [replica.Conversion] of a ledger.
func convertLedger(from format.Numbers, update func(func(replica.Writer)) error) error {
	return ledger.Upgrade(from, func(change func(ledger.Writer)) error {
		return update(func(w replica.Writer) { change(w) })
	})
}
