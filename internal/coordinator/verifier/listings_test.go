package verifier

import (
	"context"
	"os"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/testbed/rotten"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type spoolsOnly struct {
	Blobs
	open func() *spool.Spool
}

func (s spoolsOnly) Spool(context.Context) *spool.Spool { return s.open() }

func TestAListingForAReceiptReportsADamagedCopyAndReadsTheNext(t *testing.T) {
	m, open := rotten.Pack(t)
	files, err := New(nil, spoolsOnly{open: open}, nil, nil, nil).List(t.Context(), m.Pack, m.Root, false)
	if err != nil || len(files) != 1 || files[0].Name != rotten.File {
		t.Errorf("it gave %v, %v", files, err)
	}
}

func (s spoolsOnly) Glance(context.Context) *spool.Spool { return s.open() }

// fullDisk has packs only in its bucket.
type fullDisk struct{ spoolsOnly }

func (fullDisk) Spool(context.Context) *spool.Spool {
	return spool.New("", func(*pb.Content) (*os.File, error) { return nil, blob.ErrFull })
}

func TestAListingForAReceiptNeedsNoRoomForAPackInTheBucket(t *testing.T) {
	m, open := rotten.Pack(t)
	damaged := open()
	_, err := listFiles(t.Context(), damaged, m.Pack, m.Root)
	damaged.Report(err)
	damaged.Close()
	files, err := New(nil, fullDisk{spoolsOnly{open: open}}, nil, nil, nil).List(t.Context(), m.Pack, m.Root, false)
	if err != nil || len(files) != 1 {
		t.Errorf("it gave %v, %v", files, err)
	}
}
