package worker

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/network/retry"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// The inputs used longest ago make way beyond these bounds.
	maxCachedBytes  = 4 << 30
	maxCachedInputs = 1024
)

var downloading = retry.Backoff{First: 50 * time.Millisecond, Max: 5 * time.Second}

var errBadInput = errors.New("the input does not match its digest")

// inputs is a cache of the inputs that are blobs. A file is checked each time it
// is read, since a run on a rotten input would be blamed on the worker. So a file
// needs no syncing, and can be written in place.
type inputs struct {
	dir      string
	maxBytes int64                  // of the files that are not needed
	needed   func() map[string]bool // by name
	up       Uplink
	log      *slog.Logger

	mu   sync.Mutex
	busy map[string]chan struct{} // by path; closed when its holder is done

	sound sync.Map // the paths of the packs that have been checked (packs.go)
}

func newInputs(dir string, maxBytes int64, needed func() map[string]bool, up Uplink, log *slog.Logger) *inputs {
	return &inputs{dir: dir, maxBytes: maxBytes, needed: needed, up: up, log: log, busy: make(map[string]chan struct{})}
}

// prefetch gets an input into the cache, if it is a blob. It fails only if ctx ends or the disk does.
func (in *inputs) prefetch(ctx context.Context, c *pb.Content) error {
	if !content.Valid(c) {
		return errBadInput
	}
	if info, err := os.Stat(in.path(c)); !content.IsBlob(c) || err == nil && uint64(info.Size()) == c.Size {
		return nil
	}
	_, err := in.blob(ctx, c)
	return err
}

// load returns an input, downloading it if it must.
func (in *inputs) load(ctx context.Context, c *pb.Content) ([]byte, error) {
	if !content.Valid(c) {
		return nil, errBadInput
	}
	if !content.IsBlob(c) {
		return c.Inline, nil
	}
	data, err := in.blob(ctx, c)
	if data == nil {
		return nil, err
	}
	return data, nil
}

// blob returns the bytes of a blob. It returns an error beside them if they
// could not be cached.
func (in *inputs) blob(ctx context.Context, c *pb.Content) ([]byte, error) {
	path := in.path(c)
	if data := cached(path, c); data != nil {
		return data, nil
	}
	release, err := in.claim(ctx, path)
	if err != nil {
		return nil, err
	}
	defer release()
	if data := cached(path, c); data != nil {
		return data, nil
	}
	for failures := range downloading.Tries(ctx) {
		data := bytes.NewBuffer(make([]byte, 0, c.Size))
		err := in.up.Download(ctx, c, data)
		if err == nil && content.Names(c, data.Bytes()) {
			return data.Bytes(), in.store(path, data.Bytes())
		}
		if failures == 0 && ctx.Err() == nil {
			in.log.Warn("cannot download an input; will keep trying", "error", cmp.Or(err, errBadInput))
		}
	}
	return nil, ctx.Err()
}

func (in *inputs) path(c *pb.Content) string {
	return filepath.Join(in.dir, hex.EncodeToString(c.Sha256))
}

func cached(path string, c *pb.Content) []byte {
	data, err := os.ReadFile(path)
	if err != nil || !content.Names(c, data) {
		return nil
	}
	os.Chtimes(path, time.Time{}, time.Now())
	return data
}

// claim waits until nobody else is downloading to path.
func (in *inputs) claim(ctx context.Context, path string) (release func(), err error) {
	for {
		in.mu.Lock()
		done, taken := in.busy[path]
		if !taken {
			done = make(chan struct{})
			in.busy[path] = done
		}
		in.mu.Unlock()
		if !taken {
			return func() {
				in.mu.Lock()
				defer in.mu.Unlock()
				delete(in.busy, path)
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

func (in *inputs) store(path string, data []byte) error {
	in.trim(in.maxBytes)
	err := os.MkdirAll(in.dir, 0o700)
	if err == nil {
		err = os.WriteFile(path, data, 0o600)
	}
	if err != nil {
		in.trim(0) // the disk may be full, and traces need it more
	}
	return err
}

// trim keeps the inputs used last that fit in roomBytes, with room for one more.
// It spares those of open attempts, whose answers could not wait for a download.
func (in *inputs) trim(roomBytes int64) {
	entries, _ := os.ReadDir(in.dir)
	needed := in.needed()
	var files []fs.FileInfo
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && !needed[entry.Name()] {
			files = append(files, info)
		}
	}
	slices.SortFunc(files, func(a, b fs.FileInfo) int { return b.ModTime().Compare(a.ModTime()) })
	for i, file := range files {
		if roomBytes -= file.Size(); roomBytes < 0 || i+1 >= maxCachedInputs {
			os.Remove(filepath.Join(in.dir, file.Name()))
			in.sound.Delete(filepath.Join(in.dir, file.Name()))
		}
	}
}
