// Package api answers people: the [Lab], the [Operator], and whoever watches the [Overview]. Each method implements
// the procedure of its name, which the schema in proto/ documents.
//
// By the time one runs, package auth has checked the caller and brought this node up to date, so a method can read
// the local ledger directly. A write checks what it can, proposes a command, and then reads what the ledger made of
// it, since another node's command may have come first. Clients repeat calls through a failover, so every one is
// safe to repeat. A write voids all other tries of its call, unless it is marked with [auth.Unfinished].
package api

import (
	"context"
	"iter"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Ledger is this node's copy, and the way into the log. View may hold the log
// up, so whatever takes long uses Browse.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	ViewInParts(func(_ *ledger.Ledger, _ ledger.Reader, pause func()))
	Browse(func(ledger.Reader) error) error
	ProposeNow(context.Context, ...*ledgerpb.Command) error
	// ProposeEach gives each command an entry of its own, in order. After an error, any of them may have been applied.
	ProposeEach(context.Context, ...*ledgerpb.Command) error
}

// A Leader answers what is in no ledger, from whichever node leads.
type Leader interface {
	Present(context.Context) (*ledgerpb.ListPresentResponse, error)
	GetFleet(context.Context, *pb.GetFleetRequest) (*pb.GetFleetResponse, error)
	ListWaits(context.Context, *pb.ListWaitsRequest) (*pb.ListWaitsResponse, error)
	Running(ctx context.Context, attempts []uint64) *ledgerpb.ListRunningResponse
	Peek(ctx context.Context, node, worker uint32, attempt uint64) *pb.Printed
}

// Bounds on a page of a list.
const pageRecords, pageBytes = 10_000, 2 << 20

// fillPage passes records to add, which returns the bytes that it took on, and
// returns where the next page starts.
func fillPage[R any](records iter.Seq2[[]byte, R], add func(R) int) (next []byte) {
	count, size := 0, 0
	for at, record := range records {
		if count == pageRecords || size >= pageBytes {
			return at
		}
		count++
		size += add(record)
	}
	return nil
}

func readBatch(l Ledger, name string) (b *ledgerpb.Batch) {
	l.View(func(_ *ledger.Ledger, r ledger.Reader) { b = ledger.ReadBatch(r, name) })
	return b
}
