package api

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"testing"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type allBlobsLost struct{ pinless }

func (allBlobsLost) Names(blob.Digest) bool { return true }
func (allBlobsLost) OpenBlob(context.Context, *pb.Content) (*os.File, error) {
	return nil, transfer.ErrMissing
}

type imagedLedger struct {
	Ledger
	image ledger.Reader
}

func (l imagedLedger) Backup(_ context.Context, _ io.Writer, also func(ledger.Reader) error) error {
	return also(l.image)
}

func TestABackupIsCompleteWithoutAHintUnlessSomethingElseHasTheSameBytes(t *testing.T) {
	ca, err := identity.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
	operator := Operator{Config: &config.Config{CA: ca}, Log: slog.New(slog.DiscardHandler), Blobs: allBlobsLost{}, Ledger: imagedLedger{image: table.Store}}
	backUp := func() error {
		return operator.backUp(t.Context(), new(pb.BackupRequest), func(*pb.BackupResponse) error { return nil })
	}
	spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 400), trace.DefaultBound, 400)
	worker := table.Seat("ada", "a", ledgertest.Player{Kind: ledgertest.Honest})
	table.Do(ledgertest.Command(ledgertest.Stage("night", nil, spec)))
	grant := table.Grant(ledger.JobID{Batch: 1}, worker)
	grant.GetGrant().HintEvery = 32
	hint := &pb.Hint{Step: 31, State: make([]byte, spec.StateBytes), Chunks: content.Of(make([]byte, content.MaxInlineBytes+1))}
	table.Do(grant, ledgertest.Command(&ledgerpb.AddHint{Attempt: 1, Hint: hint}))
	if ledger.ReadBlob(table.Store, hint.Chunks.Sha256) == nil {
		t.Fatal("the hint was not taken")
	}
	if err := backUp(); err != nil {
		t.Errorf("without a hint: %v", err)
	}

	other := ledgertest.Spec(ledgertest.Lasting, 2, 4)
	other.Input = hint.Chunks
	table.Do(ledgertest.Command(ledgertest.Stage("other", nil, other)))
	if err := backUp(); connect.CodeOf(err) != connect.CodeDataLoss {
		t.Errorf("without an input: %v", err)
	}
}

// tooLarge has a blob in its bucket that does not fit its disk.
type tooLarge struct {
	pinless
	data []byte
}

func (tooLarge) OpenBlob(context.Context, *pb.Content) (*os.File, error) { return nil, blob.ErrFull }
func (b tooLarge) StreamBlob(context.Context, *pb.Content) (io.ReadCloser, error) {
	return io.NopCloser(bytes.NewReader(b.data)), nil
}

func TestABackupHasABlobThatFitsOnlyTheBucket(t *testing.T) {
	ca, err := identity.NewCA()
	if err != nil {
		t.Fatal(err)
	}
	table, input := ledgertest.NewTable(func(err error) { t.Fatal(err) }), bytes.Repeat([]byte("rain"), content.MaxInlineBytes)
	spec := ledgertest.Spec(ledgertest.Lasting, 2, 4)
	spec.Input = content.Of(input)
	table.Do(ledgertest.Command(ledgertest.Stage("night", nil, spec)))
	operator := Operator{Config: &config.Config{CA: ca}, Blobs: tooLarge{data: input}, Ledger: imagedLedger{image: table.Store}}
	var saved []byte
	err = operator.backUp(t.Context(), new(pb.BackupRequest), func(piece *pb.BackupResponse) error { saved = append(saved, piece.Data...); return nil })
	if err != nil || !bytes.Contains(saved, input) {
		t.Errorf("the backup of %d bytes lacks the input: %v", len(saved), err)
	}
}
