package fleet

import (
	"context"
	"crypto/ed25519"
	"testing"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// caughtUp is a ledger that lacks no entry.
type caughtUp struct {
	Ledger
	table *ledgertest.Table
}

func (caughtUp) CatchUp(context.Context) error                { return nil }
func (l caughtUp) View(f func(*ledger.Ledger, ledger.Reader)) { f(l.table.Ledger, l.table.Store) }

func TestAWorkerReadsAJobsInputsOnlyWhileItIsOfferedThatJob(t *testing.T) {
	table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
	offered, other := ledgertest.Spec(ledgertest.Lasting, 0, 10), ledgertest.Spec(ledgertest.Lasting, 1, 10)
	offered.Files, other.Files = ledgertest.Ballast("offered", 1<<20), ledgertest.Ballast("other", 1<<20)
	table.Do(ledgertest.Command(ledgertest.Stage("a", nil, offered, other)))
	for index := range uint32(2) {
		table.Do(ledgertest.Command(&ledgerpb.Grant{Batch: 1, Index: index}))
	}
	ada, bob := table.Seat("ada", "ada", ledgertest.Player{}), table.Seat("bob", "bob", ledgertest.Player{})
	f := &Fleet{ledger: caughtUp{table: table}}
	mayRead := func(worker uint32, digest []byte) bool {
		w := table.Worker(worker)
		_, err := f.AuthorizeBlob(t.Context(), identity.Peer{Owner: w.Owner, Name: w.Name, Key: ed25519.PublicKey(w.Key)}, blob.Digest(digest), false, 0)
		return err == nil
	}
	input := offered.Files[0].Pack.Sha256
	f.SetOffers([]*ledgerpb.Offer{{Worker: ada, Batch: 1}})
	if !mayRead(ada, input) || mayRead(ada, other.Files[0].Pack.Sha256) || mayRead(bob, input) {
		t.Error("want only ada to read, and only the offered job's input")
	}
	if f.SetOffers(nil); mayRead(ada, input) {
		t.Error("she may still read it")
	}
}
