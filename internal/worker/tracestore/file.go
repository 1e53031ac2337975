package tracestore

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"sync"

	"github.com/twinstep/twinstep/internal/storage/quota"
)

// Writes are whole, aligned buffers, so that the kernel never has to read an
// old page in order to change part of it.
const bufferBytes = 64 << 10

var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

var errSealed = errors.New("the trace file is sealed")

// A File is the storage of one trace, for one goroutine at a time.
type File struct {
	traceStore *Store
	file
	f         *os.File
	flushed   int64  // bytes in the file, counting its head
	buffer    []byte // the bytes after those; nil if sealed
	writeFail error
	// justResumed lasts until the first append.
	justResumed bool
}

// Blank returns an empty trace file. The caller must Seal or Discard it, or Save
// and Close it.
func (s *Store) Blank() (*File, error) {
	t := &File{traceStore: s, file: s.take()}
	var err error
	if t.listed {
		t.f, err = os.OpenFile(s.path(t.name), os.O_RDWR, 0)
		t.listed = err == nil // somebody may have deleted it
	}
	if !t.listed {
		if t.f, err = s.create(s.path(t.name)); err != nil {
			return nil, err
		}
	}
	// The first write blanks the head, and with it the trace that was here.
	t.buffer = buffers.Get().(*[bufferBytes]byte)[:headBytes]
	clear(t.buffer)
	return t, nil
}

func (s *Store) create(path string) (*os.File, error) {
	const flags = os.O_RDWR | os.O_CREATE
	f, err := os.OpenFile(path, flags, 0o600)
	if errors.Is(err, fs.ErrNotExist) {
		if err = os.MkdirAll(s.dir, 0o700); err == nil {
			f, err = os.OpenFile(path, flags, 0o600)
		}
	}
	return f, err
}

// Read returns a trace's trace file. The caller must Close it before freeing the trace.
func (s *Store) Read(trace *Trace) (*File, error) { return open(s.path(trace.name), trace) }

// Lend returns the path of a sealed trace's file, for the caller to link. It must be called before anything else has the trace.
func (s *Store) Lend(trace *Trace) string {
	trace.lent = true
	return s.path(trace.name)
}

// ReadLent is [Store.Read] for such a link. After a restart the file may have become that of another run.
func ReadLent(path string) (*Trace, *File, error) {
	trace, err := read(path)
	if err != nil {
		return nil, nil, err
	}
	f, err := open(path, trace)
	return trace, f, err
}

func open(path string, trace *Trace) (*File, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	return &File{file: trace.file, f: f, flushed: headBytes + trace.traceFileBytes, writeFail: errSealed}, nil
}

// Size returns how many bytes have been written.
func (t *File) Size() int64 { return t.flushed + int64(len(t.buffer)) - headBytes }

// Write appends p.
func (t *File) Write(p []byte) (n int, err error) {
	// By now a resumed run has cut the file back to a checkpoint, and noted that there. If a crash undid either, and
	// kept a later checkpoint, the run would be repeated with another history, and its worker could convict itself.
	if t.justResumed {
		t.justResumed = false
		t.sync()
	}
	for n < len(p) && t.writeFail == nil {
		end := len(t.buffer)
		copied := copy(t.buffer[end:bufferBytes], p[n:])
		t.buffer = t.buffer[:end+copied]
		n += copied
		if len(t.buffer) == bufferBytes {
			t.flush()
		}
	}
	return n, t.writeFail
}

// WriteAt replaces bytes that have been written.
func (t *File) WriteAt(p []byte, offset int64) (int, error) {
	if offset < 0 || offset > t.Size()-int64(len(p)) {
		return 0, io.ErrShortWrite
	}
	at := headBytes + offset
	onDisk := min(max(t.flushed-at, 0), int64(len(p)))
	if onDisk > 0 && t.writeFail == nil {
		_, t.writeFail = t.f.WriteAt(p[:onDisk], at)
	}
	if t.writeFail != nil {
		return 0, t.writeFail
	}
	copy(t.buffer[max(at-t.flushed, 0):], p[onDisk:])
	return len(p), nil
}

func (t *File) flush() {
	if t.writeFail == nil {
		_, t.writeFail = quota.File{File: t.f, Budget: t.traceStore.Room}.WriteAt(t.buffer, t.flushed)
		t.flushed += int64(len(t.buffer))
		t.sizeBytes = max(t.sizeBytes, t.flushed)
		t.buffer = t.buffer[:0]
	}
}

// Truncate drops all but the first size bytes.
func (t *File) Truncate(size int64) error {
	if t.writeFail != nil {
		return t.writeFail
	}
	end := headBytes + min(size, t.Size())
	if end < t.flushed {
		// Take the last buffer back, so that writes stay aligned.
		t.flushed = end - end%bufferBytes
		_, t.writeFail = t.f.ReadAt(t.buffer[:end-t.flushed], t.flushed)
	}
	t.buffer = t.buffer[:end-t.flushed]
	return t.writeFail
}

// ReadAt reads what has been written, and nothing of the file's earlier life.
func (t *File) ReadAt(p []byte, offset int64) (n int, err error) {
	if offset < 0 || offset > t.Size() {
		return 0, io.EOF
	}
	at := headBytes + offset
	if at < t.flushed {
		if n, err = t.f.ReadAt(p[:min(int64(len(p)), t.flushed-at)], at); err != nil {
			return n, err
		}
	}
	if n < len(p) {
		n += copy(p[n:], t.buffer[at+int64(n)-t.flushed:])
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// Discard gives up a blank trace file that will not be sealed.
func (t *File) Discard() {
	t.Close()
	t.traceStore.release(t.file)
	if t.writeFail != nil {
		t.traceStore.sweep(0) // the disk may be full
	}
}

// Close ends a [Store.Read], or leaves a saved trace file for the next [Open].
func (t *File) Close() error {
	if t.buffer != nil {
		buffers.Put((*[bufferBytes]byte)(t.buffer[:bufferBytes]))
		t.buffer = nil
	}
	return t.f.Close()
}
