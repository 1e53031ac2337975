package verifier

import (
	"context"
	"crypto/sha256"
	"io"
	"strings"
	"sync"

	"golang.org/x/sync/semaphore"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/sandbox"
	"github.com/twinstep/twinstep/internal/sandbox/bundle"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// To list the files of a receipt, a node reads them all, and any reader may ask for a receipt.
// So only a few blobs are read at a time, and the lists of those that many jobs share are kept.
const (
	maxListings      = 2
	maxListedBytes   = 32 << 20
	listedFileBytes  = 64 // besides its name
	copiesOfAProgram = 2  // ours, and the child's
)

type listings struct {
	turns *semaphore.Weighted

	mu    sync.Mutex
	kept  map[listingKey][]sandbox.File
	bytes int
}

// A listingKey is a blob's digest and, for a pack, its root.
type listingKey struct{ blob, root string }

func (l *listings) find(key listingKey) (files []sandbox.File, found bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	files, found = l.kept[key]
	return files, found
}

func (l *listings) keep(key listingKey, files []sandbox.File) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.kept == nil || l.bytes > maxListedBytes {
		l.kept, l.bytes = map[listingKey][]sandbox.File{}, 0
	}
	l.kept[key], l.bytes = files, l.bytes+listedFileBytes
	for _, f := range files {
		l.bytes += listedFileBytes + len(f.Name) + len(f.Other) + len(strings.Join(f.Command, " "))
	}
}

// List returns the files that a pack has under a root or, with no root, those of a program.
// shared says that other jobs are likely to have the same.
func (b *Verifier) List(ctx context.Context, c *pb.Content, root []byte, shared bool) (files []sandbox.File, err error) {
	key := listingKey{string(c.Sha256), string(root)}
	if files, found := b.listings.find(key); found {
		return files, nil
	}
	if err := b.listings.turns.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer b.listings.turns.Release(1)
	if root == nil {
		files, err = b.listProgram(ctx, c)
	} else {
		files, err = b.listPack(ctx, c, root)
	}
	if err == nil && shared {
		b.listings.keep(key, files)
	}
	return files, err
}

func (b *Verifier) listProgram(ctx context.Context, c *pb.Content) ([]sandbox.File, error) {
	leave, err := b.lines.toUse(copiesOfAProgram * int64(c.Size))(ctx)
	if err != nil {
		return nil, err
	}
	defer leave()
	file, err := b.blobs.Read(ctx, c)
	if err != nil {
		return nil, err
	}
	builds, err := bundle.Unpack(file)
	if err != nil {
		return nil, err
	}
	return b.sandbox.List(ctx, builds)
}

// listPack first leaves the pack in the bucket, since it may not fit this node's disk. Only a copy shows why that has failed.
func (b *Verifier) listPack(ctx context.Context, c *pb.Content, root []byte) (files []sandbox.File, err error) {
	for try, open := range []func(context.Context) *spool.Spool{b.blobs.Glance, b.blobs.Spool, b.blobs.Spool} {
		disk := open(ctx)
		files, err = listFiles(ctx, disk, c, root)
		if disk.Close(); err == nil || !disk.Report(err) && try > 0 {
			break
		}
	}
	return files, err
}

func listFiles(ctx context.Context, disk pack.Disk, c *pb.Content, root []byte) (files []sandbox.File, err error) {
	runnable, err := pack.Executables(disk, c, root)
	if err != nil {
		return nil, err
	}
	err = pack.EachFile(disk, c, root, func(name string, _ uint64, contents io.Reader) error {
		hash := sha256.New()
		if _, err := io.Copy(hash, contents); err != nil {
			return err
		}
		files = append(files, sandbox.File{Name: name, Runnable: runnable[name], SHA256: [sha256.Size]byte(hash.Sum(nil))})
		return ctx.Err()
	})
	return files, err
}
