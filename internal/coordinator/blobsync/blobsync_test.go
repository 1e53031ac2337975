package blobsync

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"net/http"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An emptyLedger has caught up, and names nothing.
type emptyLedger struct {
	Ledger
	table *ledgertest.Table
}

func (l emptyLedger) View(f func(*ledger.Ledger, ledger.Reader)) { f(l.table.Ledger, l.table.Store) }
func (l emptyLedger) Browse(f func(ledger.Reader) error) error   { return f(l.table.Store) }
func (emptyLedger) Status() replica.Status                       { return replica.Status{State: replica.Follower} }

type silence struct{}

func (silence) RoundTrip(*http.Request) (*http.Response, error) { return nil, errors.New("no answer") }

// newSyncer returns the first of some nodes, whose peers do not answer.
func newSyncer(t *testing.T, nodes ...string) *Syncer {
	l := emptyLedger{table: ledgertest.NewTable(func(err error) { t.Error(err) })}
	d, err := Open(t.TempDir(), &config.Config{Node: 1, Nodes: nodes}, l, &http.Client{Transport: silence{}}, new(outage.Tracker), slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return d
}

func newBlob(fill byte) (*pb.Content, *bytes.Reader) {
	data := bytes.Repeat([]byte{fill}, content.MaxInlineBytes+1)
	return content.Of(data), bytes.NewReader(data)
}

func TestANodeIsUnsettledForAsLongAsItLacksABlobThatAnotherMayHave(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		d := newSyncer(t, "a:1", "b:1", "c:1")
		old, data := newBlob(1)
		d.Want(old)
		go d.Run(ctx)
		go d.Settle(ctx)
		if time.Sleep(10 * time.Minute); d.Unsettled() == "" {
			t.Fatal("it has settled without the blob")
		}

		later, _ := newBlob(2)
		d.Want(later) // a busy cluster always has some of these
		if err := d.Write(old, data); err != nil {
			t.Fatal(err)
		}
		if time.Sleep(2 * time.Minute); d.Unsettled() != "" {
			t.Errorf("with the blob, it is still %s", d.Unsettled())
		}
	})
}

func (l emptyLedger) ProposeNow(_ context.Context, commands ...*ledgerpb.Command) error {
	l.table.Do(commands...)
	return nil
}

func (emptyLedger) Sync(context.Context) error { return nil }

func TestANodeThatLacksRoomSweepsBeforeItIsReady(t *testing.T) {
	d := newSyncer(t, "a:1") // whose ledger has no CatchUp
	dropped, data := newBlob(1)
	if err := d.Write(dropped, data); err != nil {
		t.Fatal(err)
	}
	tidy := func() bool { d.tidying.until = time.Time{}; return d.cluster.Tidy(t.Context()) }
	if !tidy() || !d.store.Has(content.Digest(dropped)) {
		t.Error("a young blob that is not named must stay, and be room to come")
	}
	f, err := d.store.Open(content.Digest(dropped))
	if err != nil || errors.Join(f.Close(), os.Chtimes(f.Name(), time.Time{}, time.Now().Add(-2*OrphanAge))) != nil {
		t.Fatal("cannot age the blob", err)
	}
	if !tidy() || d.store.Has(content.Digest(dropped)) {
		t.Error("an old one must go")
	}
	if tidy() {
		t.Error("with nothing left to sweep, it still hopes for room")
	}
}

func TestANodeWantsOnlyWhatItsSnapshotNames(t *testing.T) {
	d, snapshot := newSyncer(t, "a:1", "b:1", "c:1"), ledgertest.NewTable(func(err error) { t.Error(err) })
	dropped, _ := newBlob(1)
	d.Want(dropped)
	spec := ledgertest.Spec(ledgertest.Lasting, 1, 4)
	spec.Input, _ = newBlob(2)
	snapshot.Do(ledgertest.Command(ledgertest.Stage("night", nil, spec)))
	if d.WantOnly(snapshot.Store); d.Missing() != 1 || !d.cluster.Wants(content.Digest(spec.Input)) {
		t.Errorf("it wants %x", d.cluster.Wanted())
	}
}
