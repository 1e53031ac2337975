package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"hash"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/piece"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// Fetch returns the bytes of an input, an output or a program's bundle, checked
// against their digest.
func (c *Client) Fetch(ctx context.Context, of *pb.Content) ([]byte, error) {
	if !content.IsBlob(of) {
		return inline(of)
	}
	return getBlob(ctx, c, of, func(ctx context.Context, f transfer.Fetch) ([]byte, error) {
		var data bytes.Buffer
		err := f.To(ctx, &data)
		return data.Bytes(), err
	})
}

// getBlob gives use a fetch of a blob, from one source after another until it succeeds.
func getBlob[T any](ctx context.Context, c *Client, of *pb.Content, use func(context.Context, transfer.Fetch) (T, error)) (none T, _ error) {
	if !content.Valid(of) {
		return none, ErrDamaged
	}
	bulky := of.Size > piece.WholeBytes
	var taken atomic.Bool // by the first node that answers, since a bulky blob is too dear to fetch twice at once
	return call(ctx, c, shape{bulky: bulky, endsBySilence: true, bytes: of.Size}, func(ctx context.Context, n *node) (got T, _ error) {
		f, err := n.remote(of).Fetch(ctx, int64(of.Size))
		if err == nil && bulky && taken.Swap(true) {
			return none, errOvertaken
		}
		if err == nil {
			for again := true; again; again = (errors.Is(err, transfer.ErrSpoiled) || errors.Is(err, ErrDamaged)) && f.Doubt() {
				got, err = use(ctx, f)
			}
			taken.Store(err == nil)
		}
		if errors.Is(err, transfer.ErrMissing) {
			return none, ErrLost
		}
		return got, ownFault(blobError(err))
	})
}

// A saver puts outputs on the disk.
type saver struct {
	*Client
	// drafts, if set, is a folder on the same disk that outlasts a kill. Otherwise each draft lies beside its path.
	drafts string
	meter  *meter
	parts  sync.Map // the paths of those that are being written
}

func (s *saver) draftFor(path string) string {
	return filepath.Join(cmp.Or(s.drafts, filepath.Dir(path)), ".partial-"+rand.Text())
}

// resumedBytes is the size from which a download that has broken, or was killed, goes on within an output. A smaller one is
// not worth the renaming of each of its files.
var resumedBytes uint64 = 256 << 20

// stream lets use read a blob. The last read fails unless the bytes were right, and use may then be called again.
func (s *saver) stream(ctx context.Context, of *pb.Content, use func(io.Reader) error) error {
	if !content.IsBlob(of) {
		data, err := inline(of)
		if err != nil {
			return err
		}
		return use(bytes.NewReader(data))
	}
	share := s.meter.share(of.Size)
	defer share.finish()
	fetch := func(ctx context.Context, f transfer.Fetch) error { return throughPipe(ctx, f, use) }
	if path := filepath.Join(s.drafts, "part-"+hex.EncodeToString(of.Sha256)); s.drafts != "" && of.Size >= resumedBytes {
		if _, busy := s.parts.LoadOrStore(path, true); !busy { // two jobs may have the same output
			defer s.parts.Delete(path)
			fetch = func(ctx context.Context, f transfer.Fetch) error { return throughPart(ctx, f, path, use) }
		}
	}
	_, err := getBlob(ctx, s.Client, of, func(ctx context.Context, f transfer.Fetch) (struct{}, error) {
		f.Progress = share.moved
		return struct{}{}, fetch(ctx, f)
	})
	return err
}

func throughPipe(ctx context.Context, f transfer.Fetch, use func(io.Reader) error) error {
	from := fetchFrom(ctx, f, 0, sha256.New())
	defer from.Close()
	return use(from)
}

// A fetching is the reading end of a fetch that runs in the background.
type fetching struct {
	*io.PipeReader
	cancel  context.CancelFunc
	running sync.WaitGroup
}

// fetchFrom is [transfer.Fetch.Finish] for a reader.
func fetchFrom(ctx context.Context, f transfer.Fetch, offset int64, hash hash.Hash) io.ReadCloser {
	ctx, cancel := context.WithCancel(ctx)
	from, to := io.Pipe()
	r := &fetching{PipeReader: from, cancel: cancel}
	r.running.Go(func() { to.CloseWithError(f.Finish(ctx, offset, hash, to)) })
	return r
}

func (r *fetching) Close() error {
	defer r.running.Wait()
	defer r.cancel()
	return r.PipeReader.Close()
}

// save is Fetch into a file, which gets its name only once it is whole and has been checked.
func (s *saver) save(ctx context.Context, of *pb.Content, path string, makeRoom func() error) error {
	return s.stream(ctx, of, func(data io.Reader) error {
		if p, ok := data.(*part); ok {
			return p.keepWhole(path, makeRoom)
		}
		return replaceFile(path, s.draftFor(path), makeRoom, data)
	})
}

// ownFault makes an error final if it is this disk's, and not the node's.
func ownFault(err error) error {
	_, onFile := errors.AsType[*fs.PathError](err)
	_, onRename := errors.AsType[*os.LinkError](err)
	if onFile || onRename {
		return &failure{err, err.Error()}
	}
	return err
}

func inline(c *pb.Content) ([]byte, error) {
	if !content.Valid(c) {
		return nil, ErrDamaged
	}
	return c.Inline, nil
}

// overwrite is the makeRoom of a caller that wants a file replaced.
func overwrite() error { return nil }

// replaceFile leaves the file at path as it is, unless all of data can be read.
func replaceFile(path, draft string, makeRoom func() error, data io.Reader) error {
	partial, err := os.Create(draft)
	if err != nil {
		return err
	}
	_, err = transfer.Copy(partial, data)
	if err = cmp.Or(err, partial.Close()); err == nil {
		err = makeRoom()
	}
	if err == nil {
		err = os.Rename(partial.Name(), path)
	}
	if err != nil { // only then, since the folder's entries are most of the time that small outputs take
		os.Remove(partial.Name())
	}
	return err
}

// piecesOf returns the list of a blob that is in memory.
func piecesOf(data []byte) piece.List {
	cutter := piece.ByContent()
	if len(data) > piece.WholeBytes {
		cutter.Write(data)
	}
	return cutter.List()
}

func (n *node) putBlob(ctx context.Context, c *pb.Content, list piece.List, data io.ReaderAt) error {
	return blobError(n.remote(c).Upload(ctx, int64(c.Size), list, data))
}

func (n *node) remote(c *pb.Content) transfer.Remote {
	return n.client.shortcuts.Remote(n.web, n.url, content.Digest(c))
}

func blobError(err error) error {
	switch {
	case errors.Is(err, transfer.ErrMismatch):
		return ErrDamaged
	case errors.Is(err, transfer.ErrRefused):
		return &failure{ErrDenied, err.Error()}
	}
	return err
}
