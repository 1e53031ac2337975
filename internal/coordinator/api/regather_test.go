package api

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/blobsync"
	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/testbed/ledgertest"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestOnlyAWrongOutputWithAPlaceOfItsOwnCanBeCutOutOfAGatheredInput(t *testing.T) {
	for names, want := range map[string]bool{ // the first is the wrong one
		"in/1 in/2 in/10": true, "a b b/c b": true, ".": true,
		"in in": false, "in in/2": false, "in/1 in": false, "in/1 .": false, ". in/2": false,
	} {
		job := &ledgerpb.Job{Copied: []*pb.Mount{{OutputOf: "a/download"}}}
		for name := range strings.FieldsSeq(names) {
			job.Copied = append(job.Copied, &pb.Mount{Name: name, ChangedNs: 1})
		}
		if got := standApart(job, job.Copied[1:2]); got != want {
			t.Errorf("%s: %t", names, got)
		}
	}
}

// folderBlobs are files that are named by their digests.
type folderBlobs struct {
	*blobsync.Syncer
	dir string
}

func (b folderBlobs) path(c *pb.Content) string { return fmt.Sprintf("%s/%x", b.dir, c.Sha256) }

func (b folderBlobs) Glance(ctx context.Context) *spool.Spool { return b.Spool(ctx) }

func (b folderBlobs) Spool(context.Context) *spool.Spool {
	return spool.New(b.dir, func(c *pb.Content) (*os.File, error) { return os.Open(b.path(c)) })
}

func (b folderBlobs) Write(c *pb.Content, from io.Reader) error {
	data, err := io.ReadAll(from)
	if err != nil {
		return err
	}
	return os.WriteFile(b.path(c), data, 0o600)
}

func TestARetryGathersTheSameFilesWithoutTheSoundOutputs(t *testing.T) {
	check := func(err error) {
		if t.Helper(); err != nil {
			t.Fatal(err)
		}
	}
	blobs := folderBlobs{dir: t.TempDir()}
	lab := Lab{Ledger: tableLedger{ledgertest.NewTable(check)}, Blobs: blobs}
	output := func(of, name string, files ...string) *pb.Mount {
		dir := t.TempDir()
		for _, file := range files {
			check(os.WriteFile(filepath.Join(dir, file), bytes.Repeat([]byte(of), content.MaxInlineBytes), 0o700))
		}
		input, err := spool.InputOfPath(dir)
		check(err)
		check(blobs.Write(input.Content, io.NewSectionReader(input, 0, int64(input.Content.Size))))
		m := input.Mount(name)
		m.OutputOf, m.ChangedNs = of, 1
		return m
	}
	gather := func(run ...*pb.Mount) *pb.Mount {
		m, err := lab.gatherOnce(t.Context(), gatherings{}, "mean", run, nil)
		check(err)
		return m
	}
	filesOf := func(m *pb.Mount) map[string]string {
		disk, files := blobs.Spool(t.Context()), map[string]string{}
		defer disk.Close()
		r, err := pack.Open(disk, m.Pack)
		check(err)
		all := folder.Mount{Name: ".", From: ".", Root: [32]byte(m.Root), Time: m.ChangedNs}
		check(all.EachGiven(pack.NewStack(chunk.Map{}, r), m.Pack.Size, func(name string, _ uint64, changed time.Time, isExecutable bool, contents io.Reader) error {
			data, err := io.ReadAll(contents)
			files[name] = fmt.Sprintf("%.12s %d %v %t", data, len(data), changed, isExecutable)
			return err
		}))
		return files
	}

	one, wrong, ten := output("mon/1", "in/1", "sst"), output("mon/2", "in/2", "sst", "forged"), output("mon/20", "in/20", "sst", "ice")
	mended := output("again/2", "in/2", "sst")
	old, want := gather(one, wrong, ten), filesOf(gather(one, mended, ten))
	for _, dropped := range []*pb.Mount{one, wrong, ten} {
		check(os.Remove(blobs.path(dropped.Pack)))
	}
	job := &ledgerpb.StagedJob{Spec: &pb.Spec{Files: []*pb.Mount{old}}, Copied: []*pb.Mount{{Name: "in/1", OutputOf: "mon/1", ChangedNs: 1, Root: old.Root}}}
	check(lab.regather(t.Context(), gatherings{}, job, []swap{{old.Root, mended}}, nil))
	if got := filesOf(job.Spec.Files[0]); !maps.Equal(got, want) || len(got) != 4 || !bytes.Equal(job.Copied[0].Root, job.Spec.Files[0].Root) {
		t.Errorf("the retry has\n%q\nand not\n%q", got, want)
	}
}
