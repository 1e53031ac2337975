package cache

import (
	"context"
	"io"
	"os"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A blob's maker is a file from which [Config.Make] can write it. It is a spare file like any other, until the blob is needed.
const makerSuffix = ".maker"

// KeepMaker gives a blob's maker a second name in the cache, if the file system allows that.
func (ca *Cache) KeepMaker(c *pb.Content, path string) {
	if ca.cfg.InPlace == nil && os.MkdirAll(ca.cfg.Dir, 0o700) == nil && os.Link(path, ca.path(c.Sha256)+makerSuffix) == nil {
		ca.slight.Store(false)
	}
}

// OpenUnchecked returns a blob if it is here, for a caller who checks the parts that it reads.
func (ca *Cache) OpenUnchecked(c *pb.Content) (*os.File, error) { return os.Open(ca.path(c.Sha256)) }

// fromMaker begins a part with what the blob's maker gives, if it has one. The download then checks that, and gets whatever is missing.
func (ca *Cache) fromMaker(ctx context.Context, c *pb.Content, part *os.File) {
	maker := ca.path(c.Sha256) + makerSuffix
	if _, err := os.Stat(maker); err != nil {
		return
	}
	err := ca.cfg.Make(&making{ctx, ca, io.NewOffsetWriter(part, 0), int64(c.Size)}, maker)
	if ctx.Err() != nil {
		return
	} else if err != nil {
		ca.cfg.Log.Info("cannot copy an input from this worker's own run, so it is downloaded", "error", err)
	}
	os.Remove(maker)
}

// A making is a blob that is being written. Its bytes count as progress, and it stops with its context.
type making struct {
	ctx  context.Context
	ca   *Cache
	to   io.Writer
	left int64
}

func (w *making) Write(p []byte) (int, error) {
	if w.left -= int64(len(p)); w.left < 0 { // after a restart, the maker may have become another run's trace
		return 0, errBadInput
	} else if err := w.ctx.Err(); err != nil {
		return 0, err
	}
	w.ca.count(int64(len(p)))
	return w.to.Write(p)
}
