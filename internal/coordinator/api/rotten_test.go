package api

import (
	"context"
	"io"
	"testing"

	"github.com/twinstep/twinstep/internal/coordinator/blobsync"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	"github.com/twinstep/twinstep/internal/testbed/rotten"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

type spoolsOnly struct {
	*blobsync.Syncer
	open func() *spool.Spool
}

func (s spoolsOnly) Spool(context.Context) *spool.Spool { return s.open() }
func (spoolsOnly) Write(*pb.Content, io.Reader) error   { return nil }

func TestASubmissionReportsADamagedCopyAndReadsTheNext(t *testing.T) {
	m, open := rotten.Pack(t)
	checker := fileChecker{glance: open, disk: open}
	if err := checker.read(func(disk *spool.Spool) error { return pack.CheckMount(disk, m) }); err != nil {
		t.Error(err)
	}
}

func TestAGatheringReportsADamagedCopyBeforeItsSecondTry(t *testing.T) {
	m, open := rotten.Pack(t)
	lab := Lab{Ledger: tableLedger{ledgertest.NewTable(func(err error) { t.Fatal(err) })}, Blobs: spoolsOnly{open: open}}
	for try, fails := range []bool{true, false} {
		if _, err := lab.gatherRun(t.Context(), []*pb.Mount{m}, nil, lab.Blobs.Spool); (err != nil) != fails {
			t.Errorf("try %d gave %v", try+1, err)
		}
	}
}
