// Package pack moves chunks in bulk. A pack is one file, or one blob, that holds many:
//
//	any bytes at all, with the chunks somewhere among them
//	an index, sorted by digest: each chunk's digest, offset (8 bytes) and size (4)
//	the number of chunks (8 bytes)
//
// Numbers are little-endian. A reader checks each chunk that it takes, so it never
// has to read the rest, or to trust whoever made the pack.
//
// A job's input files, its output files, and the chunks that go with an answer or
// with evidence are all packs. See files.go for those that hold files.
package pack

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"sort"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	entryBytes = len(chunk.Digest{}) + 8 + 4
	countBytes = 8

	// The index is read in pages of this many entries.
	pageEntries = 16
)

// A place is where a chunk lies in a file.
type place struct {
	offset int64
	size   uint32
}

// read returns the chunk that lies here, if it has this digest.
func (p place) read(from io.ReaderAt, d chunk.Digest) ([]byte, error) {
	data := make([]byte, min(p.size, chunk.MaxBytes))
	if n, _ := from.ReadAt(data, p.offset); n < len(data) || chunk.Sum(data) != d {
		return nil, fmt.Errorf("%w: the copy of %x is damaged", chunk.ErrMissing, d)
	}
	return data, nil
}

func missing(d chunk.Digest) error { return fmt.Errorf("%w: %x", chunk.ErrMissing, d) }

// A Reader is the [chunk.Source] of one pack. A malformed pack has no chunks.
type Reader struct {
	from    io.ReaderAt
	indexAt int64
	count   int
	pages   map[int][]byte
}

// Open returns the reader of a pack. It needs the disk only if the pack is a blob.
func Open(disk Disk, c *pb.Content) (*Reader, error) {
	from, err := Bytes(disk, c)
	if err != nil {
		return nil, err
	}
	r := &Reader{from: from, pages: map[int][]byte{}}
	var tail [countBytes]byte
	if n, _ := from.ReadAt(tail[:], from.Size()-countBytes); n == countBytes {
		if count := binary.LittleEndian.Uint64(tail[:]); count <= uint64(from.Size()-countBytes)/uint64(entryBytes) {
			r.count, r.indexAt = int(count), from.Size()-countBytes-int64(count)*int64(entryBytes)
		}
	}
	return r, nil
}

// Bytes returns the bytes that c names, unchecked.
func Bytes(disk Disk, c *pb.Content) (*io.SectionReader, error) {
	if !content.IsBlob(c) {
		return io.NewSectionReader(bytes.NewReader(c.GetInline()), 0, int64(len(c.GetInline()))), nil
	}
	from, err := disk.Open(c)
	return io.NewSectionReader(from, 0, int64(c.Size)), err
}

// ReadAll returns the bytes that c names, unchecked.
func ReadAll(disk Disk, c *pb.Content) ([]byte, error) {
	from, err := Bytes(disk, c)
	if err != nil {
		return nil, err
	}
	data := make([]byte, from.Size())
	_, err = io.ReadFull(from, data)
	return data, err
}

func (r *Reader) entry(i int) []byte {
	page := r.pages[i/pageEntries]
	if page == nil {
		// What cannot be read stays zero, and so names no chunk.
		page = make([]byte, pageEntries*entryBytes)
		r.from.ReadAt(page, r.indexAt+int64(i/pageEntries)*int64(len(page)))
		r.pages[i/pageEntries] = page
	}
	return page[i%pageEntries*entryBytes:][:entryBytes]
}

// Get implements [chunk.Source].
func (r *Reader) Get(d chunk.Digest) ([]byte, error) {
	i, found := sort.Find(r.count, func(i int) int { return bytes.Compare(d[:], r.entry(i)[:len(d)]) })
	if !found {
		return nil, missing(d)
	}
	where := r.entry(i)[len(d):]
	return place{int64(binary.LittleEndian.Uint64(where)), binary.LittleEndian.Uint32(where[8:])}.read(r.from, d)
}
