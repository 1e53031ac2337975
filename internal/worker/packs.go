package worker

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// spool returns the disk for one run or one answer.
func (w *worker) spool(ctx context.Context) *spool.Spool {
	return spool.New(w.cfg.Dir, func(c *pb.Content) (*os.File, error) { return w.inputs.openPack(ctx, c) })
}

// openPack returns a pack of input files, downloading it if it must.
//
// Each of its chunks is checked when a run uses it, so a rotten pack can do no more
// than make a run fail. It is therefore read whole only once in the worker's life,
// and again after a failure (see suspectPacks).
func (in *inputs) openPack(ctx context.Context, c *pb.Content) (*os.File, error) {
	if !content.Valid(c) {
		return nil, errBadInput
	}
	path := in.path(c)
	release, err := in.claim(ctx, path)
	if err != nil {
		return nil, err
	}
	defer release()
	if f, err := os.Open(path); err == nil {
		if _, sound := in.sound.Load(path); sound || holds(f, c) {
			in.sound.Store(path, true)
			os.Chtimes(path, time.Time{}, time.Now())
			return f, nil
		}
		f.Close()
	}
	in.sound.Delete(path)
	in.trim(in.maxBytes)
	for failures := range downloading.Tries(ctx) {
		f, err := in.downloadPack(ctx, c, path)
		if err == nil {
			in.sound.Store(path, true)
			return f, nil
		}
		if _, ours := errors.AsType[*fs.PathError](err); ours {
			in.trim(0) // the disk may be full, and traces need it more
			return nil, err
		}
		if failures == 0 && ctx.Err() == nil {
			in.log.Warn("cannot download input files; will keep trying", "error", err)
		}
	}
	return nil, ctx.Err()
}

func (in *inputs) downloadPack(ctx context.Context, c *pb.Content, path string) (*os.File, error) {
	if err := os.MkdirAll(in.dir, 0o700); err != nil {
		return nil, err
	}
	os.Remove(path) // a run may still have the old copy open
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err = in.up.Download(ctx, c, f); err == nil && !holds(f, c) {
		err = errBadInput
	}
	if err != nil {
		f.Close()
		os.Remove(path)
		return nil, err
	}
	return f, nil
}

func holds(f *os.File, c *pb.Content) bool {
	digest := sha256.New()
	_, err := io.Copy(digest, io.NewSectionReader(f, 0, int64(c.Size)))
	return err == nil && bytes.Equal(digest.Sum(nil), c.Sha256)
}

// suspectPacks has a job's packs checked again before their next use.
func (in *inputs) suspectPacks(spec *pb.Spec) {
	for _, m := range spec.GetFiles() {
		in.sound.Delete(in.path(m.Pack))
	}
}
