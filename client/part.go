package client

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"os"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
)

// A part reads a large blob, and keeps what it has read for the next download, should this one break. Each byte is
// written once: the contents of the blob's files go to PATH.0, PATH.1 and so on, which later become those files, and
// all other bytes go to PATH. The next download reads them back in the same order, and fetches from where one is short.
type part struct {
	ctx   context.Context
	fetch transfer.Fetch
	path  string

	frame, current *os.File
	files          int // that it has opened, beside the frame

	// Until the disk has no more, the part hashes what it reads. The fetch then goes on with that.
	hash    hash.Hash
	rest    io.ReadCloser
	offset  int64
	resumed bool // some bytes have come from the disk
	ended   bool // the fetch has had its last byte, right or wrong
}

// throughPart lets use read a blob from a [part].
func throughPart(ctx context.Context, f transfer.Fetch, path string, use func(io.Reader) error) error {
	for {
		frame, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o666)
		if err != nil {
			return err
		}
		p := &part{ctx: ctx, fetch: f, path: path, frame: frame, current: frame, hash: sha256.New()}
		if err = use(p); p.rest != nil {
			p.rest.Close()
		}
		if frame.Close(); !p.ended {
			return err
		}
		for i := range p.files {
			os.Remove(p.pathOf(i))
		}
		// If a crash has torn what was on the disk, that says nothing of the source.
		if os.Remove(path) != nil || !p.resumed || !errors.Is(err, transfer.ErrSpoiled) {
			return err
		}
	}
}

func (p *part) pathOf(file int) string { return fmt.Sprint(p.path, ".", file) }

func (p *part) Read(data []byte) (n int, err error) {
	if p.rest == nil {
		n, _ = p.current.Read(data[:min(int64(len(data)), p.fetch.Size-p.offset)])
		if n > 0 || len(data) == 0 {
			p.hash.Write(data[:n])
			p.fetch.Progress(int64(n))
			p.offset, p.resumed = p.offset+int64(n), true
			return n, p.ctx.Err()
		}
		if err := cmp.Or(cutHere(p.current), cutHere(p.frame)); err != nil {
			return 0, err
		}
		p.rest = fetchFrom(p.ctx, p.fetch, p.offset, p.hash)
	}
	n, err = p.rest.Read(data)
	p.offset, p.ended = p.offset+int64(n), err == io.EOF || errors.Is(err, transfer.ErrSpoiled)
	if _, failure := p.current.Write(data[:n]); failure != nil {
		return 0, failure
	}
	return n, err
}

func cutHere(f *os.File) error {
	at, err := f.Seek(0, io.SeekCurrent)
	return cmp.Or(err, f.Truncate(at))
}

// keepFile reads a file's contents, which must be the part's next bytes, and returns where it has put them.
func (p *part) keepFile(mode fs.FileMode, contents io.Reader) (path string, err error) {
	if path = p.pathOf(p.files); p.rest != nil {
		os.Remove(path) // a crash may have left it, and lost the bytes before it
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, mode)
	if err != nil {
		return "", err
	}
	from := p.offset
	p.current, p.files = file, p.files+1
	size, err := transfer.Copy(io.Discard, contents)
	if p.current = p.frame; err == nil && size != p.offset-from { // a tar can have sparse files, and no output does
		err = pack.ErrOtherFiles
	}
	if err == nil {
		err = cutHere(file)
	}
	return path, cmp.Or(err, file.Close())
}

// keepWhole reads all of a blob that has no files, and gives it a name.
func (p *part) keepWhole(path string, makeRoom func() error) error {
	_, err := transfer.Copy(io.Discard, p)
	if err = cmp.Or(err, p.frame.Close()); err == nil {
		err = makeRoom()
	}
	if err != nil {
		return err
	}
	return os.Rename(p.path, path)
}
