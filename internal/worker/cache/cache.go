// Package cache keeps a worker's programs and inputs on its disk.
//
// A blob is one file, named by its digest. It arrives as pieces, each from the nearest place that has it: another
// file here, the site's cache, the bucket or a node. What has arrived stays in a ".part" file through
// timeouts and restarts. Nothing is synced, since nothing is believed before it has been checked.
package cache

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/network/retry"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/piece"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const partSuffix, listsDir = ".part", "lists"

var downloading = retry.Backoff{First: 50 * time.Millisecond, Max: 5 * time.Second}

var errBadInput = errors.New("the input does not match its digest")

// Config describes a cache.
type Config struct {
	Dir string
	// Find says where a blob's pieces are.
	Find  func(context.Context, *pb.Content) (transfer.Fetch, error)
	Needs func() Needs
	// InPlace, if set, checks and opens a blob on this machine's own disk. The cache then makes no copies.
	InPlace func(context.Context, *pb.Content) (*os.File, error)
	// Make writes a blob from the file that [Cache.KeepMaker] was given.
	Make func(to io.Writer, maker string) error
	// SpareBytes is set aside for the files that are not needed.
	SpareBytes int64
	Log        *slog.Logger
}

// A Cache is safe for concurrent use.
type Cache struct {
	cfg   Config
	lists *piece.Shelf

	mu   sync.Mutex
	busy map[string]chan struct{} // by path; closed when its holder is done

	sound    sync.Map // the files that have been checked in this life: where each lies, by its path in the cache
	received atomic.Uint64

	trimming sync.Mutex
	slight   atomic.Bool // all its files together are known to fit in SpareBytes
}

// New returns the cache in a directory, which is made when it is first needed.
func New(cfg Config) *Cache {
	return &Cache{cfg: cfg, lists: piece.OpenShelf(filepath.Join(cfg.Dir, listsDir)), busy: map[string]chan struct{}{}}
}

// ReceivedBytes counts those that have arrived, or have been found on the disk and checked.
func (ca *Cache) ReceivedBytes() uint64 { return ca.received.Load() }

func (ca *Cache) count(bytes int64) { ca.received.Add(uint64(bytes)) }

// Path returns where the cache in a directory keeps a blob.
func Path(dir string, digest []byte) string { return filepath.Join(dir, hex.EncodeToString(digest)) }

func (ca *Cache) path(digest []byte) string { return Path(ca.cfg.Dir, digest) }

// Fetch gets c into the cache, if it is a blob. It fails only if ctx ends or the disk does.
func (ca *Cache) Fetch(ctx context.Context, c *pb.Content) error {
	if !content.IsBlob(c) {
		return nil
	}
	f, err := ca.Open(ctx, c)
	if err != nil {
		return err
	}
	return f.Close()
}

// Has reports whether a blob is here and sound.
func (ca *Cache) Has(ctx context.Context, c *pb.Content) bool {
	release, err := ca.claim(ctx, c)
	if err != nil {
		return false
	}
	defer release()
	f := ca.openSound(ctx, c)
	return f != nil && f.Close() == nil
}

// Open returns a blob, and downloads it if it must.
//
// It is for packs. Each of their chunks is checked when a run uses it, so a rotten one can do no more than make
// a run fail. A file is therefore read whole only once in the worker's life, and again after [Cache.Suspect].
func (ca *Cache) Open(ctx context.Context, c *pb.Content) (*os.File, error) {
	release, err := ca.claim(ctx, c)
	if err != nil {
		return nil, err
	}
	defer release()
	if f := ca.openSound(ctx, c); f != nil {
		return f, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if ca.cfg.InPlace != nil {
		return ca.openInPlace(ctx, c)
	}
	if err := ca.download(ctx, c); err != nil {
		return nil, err
	}
	return os.Open(ca.path(c.Sha256))
}

func (ca *Cache) openInPlace(ctx context.Context, c *pb.Content) (*os.File, error) {
	for failures := range downloading.Tries(ctx) {
		f, err := ca.cfg.InPlace(ctx, c)
		if err == nil {
			ca.sound.Store(ca.path(c.Sha256), f.Name())
			ca.count(int64(c.Size))
			return f, nil
		}
		if failures == 0 && ctx.Err() == nil {
			ca.cfg.Log.Warn("cannot open an input; will keep trying", "error", err)
		}
	}
	return nil, ctx.Err()
}

// place returns where a blob's file should be, and whether that has been checked.
func (ca *Cache) place(c *pb.Content) (path string, sound bool) {
	if checked, sound := ca.sound.Load(ca.path(c.Sha256)); sound {
		return checked.(string), true
	}
	return ca.path(c.Sha256), false
}

// Suspect has a blob checked again before its next use.
func (ca *Cache) Suspect(c *pb.Content) { ca.sound.Delete(ca.path(c.Sha256)) }

// Load returns the bytes that c names, and downloads them if it must. They are checked each time,
// since a run on a rotten input would be blamed on the worker.
func (ca *Cache) Load(ctx context.Context, c *pb.Content) ([]byte, error) {
	if !content.Valid(c) {
		return nil, errBadInput
	}
	if !content.IsBlob(c) {
		return c.Inline, nil
	}
	if data := ca.read(c); data != nil {
		return data, nil
	}
	if ca.Fetch(ctx, c) == nil {
		if data := ca.read(c); data != nil {
			return data, nil
		}
	}
	// A full disk must not keep the worker from answering.
	data := bytes.NewBuffer(make([]byte, 0, c.Size))
	err := ca.persist(ctx, c, func(f transfer.Fetch) error {
		data.Reset()
		return f.To(ctx, data)
	})
	return data.Bytes(), err
}

func (ca *Cache) read(c *pb.Content) []byte {
	path, _ := ca.place(c)
	data, err := os.ReadFile(path)
	if err != nil {
		return nil
	}
	if !content.Names(c, data) {
		ca.Suspect(c)
		return nil
	}
	touch(ca.path(c.Sha256))
	return data
}

func touch(path string) { os.Chtimes(path, time.Time{}, time.Now()) }

// openSound returns nil unless the blob's file is there, and right.
func (ca *Cache) openSound(ctx context.Context, c *pb.Content) *os.File {
	path, sound := ca.place(c)
	f, err := os.Open(path)
	if err != nil {
		return nil
	}
	if !sound && !ca.holds(ctx, f, c) {
		f.Close()
		return nil
	}
	ca.sound.Store(ca.path(c.Sha256), path)
	touch(ca.path(c.Sha256))
	return f
}

// holds may take minutes, so what it reads counts as progress.
func (ca *Cache) holds(ctx context.Context, f *os.File, c *pb.Content) bool {
	digest := sha256.New()
	for at, n := int64(0), int64(1); n > 0 && ctx.Err() == nil; at += n {
		n, _ = transfer.Copy(digest, io.NewSectionReader(f, at, piece.MaxBytes))
		ca.count(n)
	}
	return bytes.Equal(digest.Sum(nil), c.Sha256)
}

func (ca *Cache) download(ctx context.Context, c *pb.Content) error {
	path := ca.path(c.Sha256)
	ca.Suspect(c)
	os.Remove(path) // a run may still have the old copy open
	ca.trim(true)
	defer ca.slight.Store(false)
	err := ca.fill(ctx, c, path+partSuffix)
	if err == nil {
		err = os.Rename(path+partSuffix, path)
	}
	if err == nil {
		ca.sound.Store(path, path)
	} else if ctx.Err() == nil {
		os.Remove(path + partSuffix)
		ca.DropSpare() // the disk may be full, and traces need it more
	}
	return err
}

func (ca *Cache) fill(ctx context.Context, c *pb.Content, path string) error {
	if err := os.MkdirAll(ca.cfg.Dir, 0o700); err != nil {
		return err
	}
	part, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	ca.fromMaker(ctx, c, part)
	err = ca.persist(ctx, c, func(f transfer.Fetch) error {
		f.Reuse = ca.lists.Reuse(f.List, func(d piece.Digest) (piece.Blob, error) { return os.Open(ca.path(d[:])) })
		if err := f.ToFile(ctx, part); err != nil {
			return err
		}
		ca.lists.Put(f.Digest, f.List)
		return nil
	})
	return errors.Join(err, part.Close())
}

// persist repeats a download until it succeeds, ctx ends or the disk fails.
func (ca *Cache) persist(ctx context.Context, c *pb.Content, download func(transfer.Fetch) error) error {
	for failures := range downloading.Tries(ctx) {
		f, err := ca.cfg.Find(ctx, c)
		if f.Progress = ca.count; err == nil {
			err = download(f)
			if _, ours := errors.AsType[*fs.PathError](err); ours || err == nil {
				return err
			}
		}
		if failures == 0 && ctx.Err() == nil {
			ca.cfg.Log.Warn("cannot download an input; will keep trying", "error", err)
		}
	}
	return ctx.Err()
}

// claim waits until nobody else is checking or downloading a blob.
func (ca *Cache) claim(ctx context.Context, c *pb.Content) (release func(), err error) {
	if !content.Valid(c) {
		return nil, errBadInput
	}
	for path := ca.path(c.Sha256); ; {
		ca.mu.Lock()
		done, taken := ca.busy[path]
		if !taken {
			done = make(chan struct{})
			ca.busy[path] = done
		}
		ca.mu.Unlock()
		if !taken {
			return func() {
				ca.mu.Lock()
				defer ca.mu.Unlock()
				delete(ca.busy, path)
				close(done)
			}, nil
		}
		select {
		case <-done:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}
