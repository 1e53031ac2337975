package tracestore

import (
	"encoding/binary"
	"errors"
	"os"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/storage/durable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A bookmark is a small file beside an unfinished trace file, which says whose it is:
//
//	steps taken  microseconds run  CRC-32 of the task  the task
//	8            8                 4
//
// Only the first two are ever rewritten, and they only inform scheduling. Nothing
// says how much of the trace file is good, because the prover checks that for itself.
const (
	bookmarkSuffix    = ".run"
	bookmarkHeadBytes = 20
)

// Save makes what has been written so far outlive a power loss, as an unfinished
// trace that [Open] will find. A saved trace file's [File.Seal] is as durable.
func (t *File) Save(task *pb.Task, p *pb.Progress) error {
	// The bookmark goes last: until the sync, the file might be an earlier trace.
	if t.sync(); t.writeFail == nil {
		t.writeFail = t.writeBookmark(task, p)
	}
	return t.writeFail
}

// sync makes the disk hold what has been written, and nothing after it. The buffer stays as it is, so that writes stay aligned.
func (t *File) sync() {
	if t.writeFail == nil {
		_, t.writeFail = t.f.WriteAt(t.buffer, t.flushed)
	}
	if t.writeFail == nil {
		t.sizeBytes = t.flushed + int64(len(t.buffer))
		t.writeFail = errors.Join(t.f.Truncate(t.sizeBytes), t.f.Sync())
	}
}

func (t *File) writeBookmark(task *pb.Task, p *pb.Progress) error {
	f, err := os.OpenFile(t.traceStore.path(t.name)+bookmarkSuffix, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	data := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, p.Step), p.RunUs)
	if t.saved {
		_, err = f.Write(data)
		return errors.Join(err, f.Close())
	}
	t.saved = true
	label, err := proto.Marshal(task)
	if err == nil {
		_, err = f.Write(append(binary.LittleEndian.AppendUint32(data, checksum(label)), label...))
	}
	return errors.Join(err, f.Sync(), f.Close(), durable.SyncDirIfAble(t.traceStore.dir))
}

// readUnfinished returns the trace that a bookmark marks.
func (s *Store) readUnfinished(name uint64) (*Trace, error) {
	data, err := os.ReadFile(s.path(name) + bookmarkSuffix)
	if err != nil {
		return nil, err
	}
	info, err := os.Stat(s.path(name))
	if err != nil {
		return nil, err
	}
	if len(data) <= bookmarkHeadBytes || info.Size() < headBytes ||
		binary.LittleEndian.Uint32(data[16:]) != checksum(data[bookmarkHeadBytes:]) {
		return nil, errTorn
	}
	t := &Trace{
		Task: new(pb.Task), Progress: &pb.Progress{Step: binary.LittleEndian.Uint64(data), RunUs: binary.LittleEndian.Uint64(data[8:])},
		file: file{name: name, sizeBytes: info.Size(), saved: true}, traceFileBytes: info.Size() - headBytes,
	}
	return t, readTask(data[bookmarkHeadBytes:], t.Task)
}

// Leave closes a trace file that has just been saved, and returns it as [Open] would.
func (t *File) Leave(task *pb.Task, p *pb.Progress) *Trace {
	left := &Trace{Task: task, Progress: p, file: t.file, traceFileBytes: t.Size()}
	t.Close()
	return left
}

// Resume turns an unfinished trace back into the trace file that was being written.
// If it fails, the trace has been freed.
func (s *Store) Resume(trace *Trace) (*File, error) {
	f, err := os.OpenFile(s.path(trace.name), os.O_RDWR, 0)
	if err != nil {
		s.Free(trace)
		return nil, err
	}
	end := headBytes + trace.traceFileBytes
	t := &File{traceStore: s, file: trace.file, f: f, flushed: end - end%bufferBytes, justResumed: true}
	t.buffer = buffers.Get().(*[bufferBytes]byte)[:end-t.flushed]
	if _, err := f.ReadAt(t.buffer, t.flushed); err != nil {
		t.Discard()
		return nil, err
	}
	return t, nil
}
