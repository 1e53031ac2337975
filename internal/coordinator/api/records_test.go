package api

import (
	"fmt"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// directoryOf packs files, each written NAME=CONTENTS, and leaves out none, as earlier releases did.
func directoryOf(t *testing.T, files string) *pb.Mount {
	catalogue, data := pack.NewCatalogue(), ""
	for file := range strings.FieldsSeq(files) {
		name, contents, _ := strings.Cut(file, "=")
		if err := catalogue.AddFile(name, uint64(len(contents)), uint64(len(data)), strings.NewReader(contents)); err != nil {
			t.Fatal(err)
		}
		data += contents
	}
	tail, root, err := catalogue.Tail(uint64(len(data)))
	if err != nil {
		t.Fatal(err)
	}
	return &pb.Mount{Name: ".", From: ".", Root: root, Pack: content.Of(append([]byte(data), tail...))}
}

func TestASubmissionFindsABatchThatWasGivenTheRecordOfAnExec(t *testing.T) {
	const record = ".twinstep-exec.json={} "
	for _, c := range []struct {
		old, given, arg string // with a directory for each job
		isSame          bool
	}{
		{old: record + "1/a=1", given: "1/a=1", isSame: true},
		{old: "runs/" + record + "runs/a=1, b=2", given: "runs/a=1, b=2", isSame: true},
		{old: record + "a=1, .twinstep-exec.json=other a=1", given: "a=1, a=1", isSame: true},
		{old: record + "a=1", given: "a=1", arg: "other"},
		{old: record + "a=1", given: "a=2"},
		{old: record + "a=1 b=1", given: "a=1"},
		{old: record + "a=1," + record + "a=2", given: "a=1, a=1"},
		{old: record + "a=1," + record + "a=2", given: "a=2, a=1"},
		{old: record + "a=1," + record + "a=2", given: "a=1"},
		{old: record + "a=1", given: "a=1, a=1"},
		{old: ".stale-123456789/a=0 a=1", given: "a=1"},
		{old: ".twinstep-folder=0 a=1", given: "a=1"},
	} {
		lab := Lab{Ledger: tableLedger{ledgertest.NewTable(func(err error) { t.Fatal(err) })}}
		submit := func(directories, arg string) error {
			files := lab.newFileChecker(t.Context(), "mean")
			files.glance = func() *spool.Spool { return new(spool.Spool) }
			var jobs []*ledgerpb.StagedJob
			for i, d := range strings.Split(directories, ",") {
				spec := ledgertest.AsExecutable(ledgertest.Spec(ledgertest.Lasting, 1, 10), 100, 10)
				spec.Args, spec.Files = []string{arg}, []*pb.Mount{directoryOf(t, d)}
				jobs = append(jobs, &ledgerpb.StagedJob{Name: fmt.Sprint(i), Spec: spec})
			}
			header := describe(&pb.SubmitRequest{Batch: "mean"}, jobs)
			if err := lab.overlookTimes(header, jobs, files); err != nil {
				return err
			}
			_, err := lab.enter(anOperator{t.Context()}, header, jobs, files.copies)
			return err
		}
		if err := submit(c.old, ""); err != nil {
			t.Fatal(err)
		}
		if err := submit(c.given, c.arg); c.isSame && err != nil || !c.isSame && connect.CodeOf(err) != connect.CodeAlreadyExists {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
