package api

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestABatchWithNoTimelessDigestIsFoundByTheFilesOfItsDirectories(t *testing.T) {
	submission := func(text string, second int64) (*ledgerpb.Batch, []*ledgerpb.StagedJob) {
		path := filepath.Join(t.TempDir(), "grid")
		err := errors.Join(os.WriteFile(path, []byte(text), 0o600), os.Chtimes(path, time.Time{}, time.Unix(second, 0)))
		input, packErr := spool.InputOfPath(filepath.Dir(path))
		if err := errors.Join(err, packErr); err != nil || content.IsBlob(input.Content) {
			t.Fatal("no small pack", err)
		}
		spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 10), 100, 10)
		spec.Files = []*pb.Mount{input.Mount("common")}
		jobs := []*ledgerpb.StagedJob{{Name: "1", Spec: spec}}
		return describe(&pb.SubmitRequest{Batch: "mon"}, jobs), jobs
	}
	table := ledgertest.NewTable(func(err error) { t.Fatal(err) })
	old, jobs := submission("wind", 1e9)
	table.Do(ledgertest.Command(&ledgerpb.Stage{Batch: old, Jobs: jobs}))
	open := func() *spool.Spool { return spool.New(t.TempDir(), nil) }
	files := &fileChecker{ledger: tableLedger{table}, glance: open, disk: open, checkUpload: func(*pb.Content) error { return nil }}
	for _, text := range []string{"wind", "calm"} {
		header, jobs := submission(text, 2e9)
		err := Lab{Ledger: tableLedger{table}}.overlookTimes(header, jobs, files)
		if found := bytes.Equal(header.Digest, ledger.ReadBatch(table.Store, "mon").Digest); err != nil || found != (text == "wind") {
			t.Errorf("a directory with %q finds the batch: %v, %v", text, found, err)
		}
	}
}
