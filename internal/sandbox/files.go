package sandbox

import (
	"bytes"
	"fmt"
	"io"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/trace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A child has no file of its own. It names each of its parent's by a handle, which is 0 for
// the trace file and counts up for those of the job's disk. Only a read needs an answer. So a
// run, which only writes, never waits for its parent unless the parent falls behind.

const (
	traceHandle = 0
	// An answer opens each of a job's 64 inputs a few times, and makes a few drafts.
	maxHandles = 1024
)

// files are the parent's end. The trace file and the disk may each be nil.
type files struct {
	trace  trace.File
	disk   pack.Disk
	opened []io.ReaderAt // from the disk, by handle less one
}

// forRootOnly takes the place of the size of a trace file that keeps nothing.
const forRootOnly = math.MaxUint64

// describeTrace returns what [wire.farTrace] needs.
func (f *files) describeTrace() []byte {
	switch {
	case f.trace == nil:
		return nil
	case trace.IsForRootOnly(f.trace):
		return number(forRootOnly)
	}
	return number(uint64(f.trace.Size()))
}

// byHandle returns nil if there is no such file.
func (f *files) byHandle(handle uint64) io.ReaderAt {
	switch {
	case handle == traceHandle:
		return f.trace
	case handle <= uint64(len(f.opened)):
		return f.opened[handle-1]
	}
	return nil
}

// read returns as many of the requested bytes as it can. Nothing that is read from a
// trace file or a pack is trusted, so an error needs no more than that.
func (f *files) read(request, buffer []byte) []byte {
	file, offset, size := f.byHandle(numberIn(request)), numberIn(afterNumber(request)), numberIn(afterNumber(afterNumber(request)))
	if file == nil || offset > math.MaxInt64 {
		return nil
	}
	n, _ := file.ReadAt(buffer[:min(size, bufferBytes)], int64(offset))
	return buffer[:n]
}

// change grants any other request about files.
func (f *files) change(k kind, request []byte) error {
	file := f.byHandle(numberIn(request))
	draft, isDraft := file.(pack.Draft)
	mayOpen := f.disk != nil && len(f.opened) < maxHandles
	switch {
	case k == openBlob && mayOpen:
		name, err := contentIn(request)
		if err != nil {
			return err
		}
		return f.add(f.disk.Open(name))
	case k == newDraft && mayOpen:
		return f.add(f.disk.Draft())
	case k == writeFile && isDraft:
		_, err := draft.Write(afterNumber(request))
		return err
	case k == keepDraft && isDraft:
		name, err := contentIn(afterNumber(request))
		if err != nil {
			return err
		}
		return draft.Keep(name)
	case k == writeFile && numberIn(request) == traceHandle && f.trace != nil:
		if _, err := f.trace.Write(afterNumber(request)); err != nil {
			return fmt.Errorf("writing the trace file: %w", err)
		}
		return nil
	case k == truncateTraceFile && f.trace != nil:
		return f.trace.Truncate(int64(min(numberIn(request), math.MaxInt64)))
	case k == rewriteTraceFile && f.trace != nil:
		_, err := f.trace.WriteAt(afterNumber(request), int64(min(numberIn(request), math.MaxInt64)))
		return err
	}
	return errGarbled
}

func (f *files) add(file io.ReaderAt, err error) error {
	f.opened = append(f.opened, file)
	return err
}

func contentIn(request []byte) (*pb.Content, error) {
	name := new(pb.Content)
	if proto.Unmarshal(request, name) != nil || len(name.Sha256) != len(trace.Hash{}) {
		return nil, errGarbled
	}
	return name, nil
}

// A farDisk is the child's end of the job's disk. Its methods return no error, and nor do
// a farFile's writes: if one fails, the parent ends the operation itself.
type farDisk struct {
	wire       *wire
	lastHandle uint64
}

func (d *farDisk) Open(c *pb.Content) (io.ReaderAt, error) { return d.open(openBlob, encode(c)), nil }
func (d *farDisk) Draft() (pack.Draft, error)              { return d.open(newDraft, nil), nil }

func (d *farDisk) open(k kind, request []byte) *farFile {
	d.wire.queue(k, request)
	d.lastHandle++
	return &farFile{wire: d.wire, handle: number(d.lastHandle)}
}

// A farFile is the child's end of a trace file, a blob or a draft.
type farFile struct {
	*wire
	handle []byte
	size   int64

	lastEnd int64  // of the last read
	ahead   []byte // what the last read from the parent gave
	aheadAt int64
}

// farTrace returns the trace file that the parent has described, or nil if there is none.
func (w *wire) farTrace(description []byte) trace.File {
	switch {
	case len(description) == 0:
		return nil
	case numberIn(description) == forRootOnly:
		return trace.ForRootOnly()
	}
	return &farFile{wire: w, handle: number(traceHandle), size: int64(numberIn(description))}
}

func (f *farFile) Size() int64 { return f.size }

func (f *farFile) Write(p []byte) (int, error) {
	for piece := range slices.Chunk(p, bufferBytes) {
		f.queue(writeFile, f.handle, piece)
	}
	f.size += int64(len(p))
	return len(p), nil
}

// WriteAt is only for the trace file, and for no more than a chunk.
func (f *farFile) WriteAt(p []byte, offset int64) (int, error) {
	f.ahead = f.ahead[:0]
	f.queue(rewriteTraceFile, number(uint64(offset)), p)
	return len(p), nil
}

func (f *farFile) Keep(c *pb.Content) error { return f.send(keepDraft, f.handle, encode(c)) }

func (f *farFile) Truncate(size int64) error {
	f.size, f.ahead = min(f.size, size), nil
	return f.send(truncateTraceFile, number(uint64(size)))
}

// ReadAt asks for more than it needs when a file is being read in order, as a pack usually is.
func (f *farFile) ReadAt(p []byte, offset int64) (n int, err error) {
	inOrder := offset == f.lastEnd && offset > 0
	f.lastEnd = offset + int64(len(p))
	for n < len(p) {
		at := offset + int64(n)
		if at < f.aheadAt || at-f.aheadAt >= int64(len(f.ahead)) {
			wanted := len(p) - n
			if inOrder {
				wanted = bufferBytes
			}
			if err := f.fetch(at, wanted); err != nil {
				return n, err
			}
		}
		n += copy(p[n:], f.ahead[at-f.aheadAt:])
	}
	return n, nil
}

func (f *farFile) fetch(offset int64, wanted int) error {
	f.send(readFile, f.handle, number(uint64(offset)), number(uint64(wanted)))
	_, size, err := f.next()
	var from io.Reader = f.in
	if err == nil && f.window != nil {
		var count []byte
		count, err = f.read(size)
		from, size = bytes.NewReader(f.window), numberIn(count)
	}
	if err != nil || size == 0 {
		return io.EOF
	}
	f.ahead, f.aheadAt = slices.Grow(f.ahead[:0], int(size))[:size], offset
	_, err = io.ReadFull(from, f.ahead)
	return err
}
