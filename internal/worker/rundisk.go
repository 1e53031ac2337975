package worker

import (
	"crypto/sha256"
	"io"
	"math"
	"os"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/quota"
	"github.com/twinstep/twinstep/internal/storage/spool"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A runDisk is the [pack.Disk] of a run. Unlike a spool, it frees each snapshot when the next has been made, and its
// files have names, so that one can outlive the process.
type runDisk struct {
	inputs *spool.Spool
	store  *tracestore.Store
	drafts []*draft // oldest first
	closed atomic.Bool
	// borrowed has the blob of the piece that was joined last, by its digest.
	borrowed map[string]io.ReaderAt
}

type draft struct {
	quota.File
	began time.Time
	name  *pb.Content
}

func (d *runDisk) Open(c *pb.Content) (io.ReaderAt, error) {
	for _, draft := range d.drafts {
		if string(draft.name.GetSha256()) == string(c.Sha256) {
			return draft, nil
		}
	}
	if blob := d.borrowed[string(c.Sha256)]; blob != nil {
		return blob, nil
	}
	return d.inputs.Open(c)
}

func (d *runDisk) Draft() (pack.Draft, error) {
	f, err := d.store.Temporary()
	if err != nil {
		return nil, err
	}
	return d.add(f), nil
}

func (d *runDisk) add(f *os.File) *draft {
	added := &draft{File: quota.File{File: f, Budget: d.store.Room}, began: time.Now()}
	d.drafts = append(d.drafts, added)
	return added
}

// adopt makes a file one of the disk's blobs. It returns nil if that cannot be read.
func (d *runDisk) adopt(f *os.File) *pb.Content {
	added, digest := d.add(f), sha256.New()
	size, err := io.Copy(digest, io.NewSectionReader(f, 0, math.MaxInt64))
	name := &pb.Content{Sha256: digest.Sum(nil), Size: uint64(size)}
	if err == nil && !content.IsBlob(name) {
		name.Inline, err = io.ReadAll(io.NewSectionReader(f, 0, size))
	}
	if err == nil {
		added.name = name
	}
	return added.name
}

// keepOnlyLatest returns the draft that was begun last, or nil, and frees the others.
func (d *runDisk) keepOnlyLatest() *draft {
	if len(d.drafts) == 0 {
		return nil
	}
	d.free(len(d.drafts) - 1)
	return d.drafts[0]
}

func (d *runDisk) free(oldest int) {
	for _, draft := range d.drafts[:oldest] {
		d.store.CloseTemporary(draft.File.File)
	}
	d.drafts = d.drafts[oldest:]
}

func (d *runDisk) Close() {
	d.closed.Store(true)
	d.free(len(d.drafts))
	d.inputs.Close()
}

func (d *draft) Keep(c *pb.Content) error {
	d.name = c
	return nil
}
