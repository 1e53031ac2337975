package pack

import (
	"bytes"
	"fmt"
	"io"

	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Disk is where one operation, such as a run or an examination, finds packs and
// writes new ones. Whoever provides it frees everything afterwards.
type Disk interface {
	// Open returns the bytes of a blob, which it need not have checked.
	Open(*pb.Content) (io.ReaderAt, error)
	// Draft returns an empty file.
	Draft() (Draft, error)
}

// A Draft is a file that is being written.
type Draft interface {
	io.Writer
	io.ReaderAt
	// Keep makes it a blob that its disk can open.
	Keep(*pb.Content) error
}

// A MemoryDisk is a [Disk] for small packs. It holds blobs by their digests.
type MemoryDisk map[string][]byte

// Open implements [Disk].
func (m MemoryDisk) Open(c *pb.Content) (io.ReaderAt, error) {
	data, ok := m[string(c.Sha256)]
	if !ok {
		return nil, fmt.Errorf("there is no blob %x", c.Sha256)
	}
	return bytes.NewReader(data), nil
}

// Draft implements [Disk].
func (m MemoryDisk) Draft() (Draft, error) { return &memoryDraft{disk: m}, nil }

type memoryDraft struct {
	bytes.Buffer
	disk MemoryDisk
}

func (d *memoryDraft) ReadAt(p []byte, offset int64) (int, error) {
	return bytes.NewReader(d.Bytes()).ReadAt(p, offset)
}

func (d *memoryDraft) Keep(c *pb.Content) error {
	d.disk[string(c.Sha256)] = d.Bytes()
	return nil
}

// Discard is the [Disk] for a [Writer] that is only to find out its pack's name. It has no blobs.
var Discard Disk = discardingDisk{}

type discardingDisk struct{ MemoryDisk }

func (discardingDisk) Draft() (Draft, error) { return new(discardingDraft), nil }

// A discardingDraft keeps only as much as a name can carry inline.
type discardingDraft struct{ memoryDraft }

func (d *discardingDraft) Write(p []byte) (int, error) {
	d.Buffer.Write(p[:min(len(p), content.MaxInlineBytes-d.Len())])
	return len(p), nil
}

func (*discardingDraft) Keep(*pb.Content) error { return nil }
