package blobsync

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type lockedLedger struct {
	emptyLedger
	sync.Mutex
}

func (l *lockedLedger) View(f func(*ledger.Ledger, ledger.Reader)) {
	l.Lock()
	defer l.Unlock()
	l.emptyLedger.View(f)
}

func TestABlobThatWasTakenForLostUnsettlesItsHolderAndThenThoseWhoLackIt(t *testing.T) {
	for name, holds := range map[string]bool{"the holder": true, "a new node": false} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				d := newSyncer(t, "a:1", "b:1", "c:1")
				l := &lockedLedger{emptyLedger: d.ledger.(emptyLedger)}
				d.ledger = l
				input, data := newBlob(1)
				spec := ledgertest.Spec(ledgertest.Lasting, 1, 400)
				spec.Files = []*pb.Mount{{Pack: input}}
				l.table.Do(ledgertest.Command(ledgertest.Stage("mon", nil, spec)))
				if holds {
					if err := d.Write(input, data); err != nil {
						t.Fatal(err)
					}
				}
				d.Want(input)
				go d.Run(ctx)
				go d.Settle(ctx)
				for _, lost := range []bool{false, true, false} {
					l.Lock()
					l.table.Do(setLost(content.Digest(input), lost))
					l.Unlock()
					if time.Sleep(time.Minute); (d.Unsettled() != "") != (lost == holds) {
						t.Errorf("with the blob lost (%v), it says %q", lost, d.Unsettled())
					}
				}
			})
		})
	}
}
