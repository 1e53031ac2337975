package verifier

import (
	"context"
	"testing"

	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/testbed/rotten"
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
