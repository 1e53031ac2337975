package tracestore

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"strconv"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/format"
	"github.com/twinstep/twinstep/internal/storage/durable"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A file is a head, the trace file, a label (the task, then the commitment), and
// whatever a longer trace left behind. The head is:
//
//	magic  trace file's length  task's length  commitment's length  CRC-32
//	4      8              4              4                    4
//
// The checksum covers the rest of the head, and the label.
const (
	magic         = "twt1"
	headBytes     = 24
	maxLabelBytes = 1 << 20
)

var errTorn = errors.New("the file holds no whole trace")

// Seal turns a blank trace file into a trace that [Open] will find. If it fails, the
// trace file has been discarded.
func (t *File) Seal(task *pb.Task, c *pb.Commitment) (*Trace, error) {
	traceFileBytes := t.Size()
	if err := t.writeLabel(task, c); err != nil {
		t.Discard()
		return nil, err
	}
	if err := t.Close(); err != nil {
		t.traceStore.release(t.file)
		return nil, err
	}
	return &Trace{Task: task, Commitment: c, file: t.file, traceFileBytes: traceFileBytes}, nil
}

func (t *File) writeLabel(task *pb.Task, c *pb.Commitment) error {
	label, err := proto.Marshal(task)
	if err != nil {
		return err
	}
	taskBytes := len(label)
	if label, err = (proto.MarshalOptions{}).MarshalAppend(label, c); err != nil {
		return err
	}
	head := binary.LittleEndian.AppendUint64([]byte(magic), uint64(t.Size()))
	head = binary.LittleEndian.AppendUint32(head, uint32(taskBytes))
	head = binary.LittleEndian.AppendUint32(head, uint32(len(label)-taskBytes))
	head = binary.LittleEndian.AppendUint32(head, checksum(head, label))

	t.Write(label)
	// The head goes last: a crash before it leaves a file that is unfinished.
	t.flush()
	if t.syncIfSaved(); t.writeFail == nil {
		_, t.writeFail = t.f.WriteAt(head, 0)
	}
	// Once the root is sent, a power cut must not cost the trace: a faulty machine would get no verdict.
	if t.writeFail == nil {
		t.writeFail = durable.SyncData(t.f)
	}
	if t.writeFail == nil && !t.saved && !t.listed {
		t.writeFail = durable.SyncDirIfAble(t.traceStore.dir)
		t.listed = t.writeFail == nil
	}
	return t.writeFail
}

func (t *File) syncIfSaved() {
	if t.saved && t.writeFail == nil {
		t.writeFail = t.f.Sync()
	}
}

// checksum also covers the commitment's version, so no other version takes a trace for its
// own. It would resume or defend the trace by other rules, and its worker would be blamed.
func checksum(parts ...[]byte) uint32 {
	sum := crc32.ChecksumIEEE([]byte(strconv.Itoa(format.Current.Commitment)))
	for _, part := range parts {
		sum = crc32.Update(sum, crc32.IEEETable, part)
	}
	return sum
}

// readTask refuses a task of another jail for the same reason. Those that need no jail outlive a change to it.
func readTask(label []byte, task *pb.Task) error {
	if err := proto.Unmarshal(label, task); err != nil || task.Jail == 0 {
		return err
	}
	return format.Jail.Check("the trace", fmt.Sprint(task.Jail))
}

// read returns the sealed trace in a file.
func read(path string) (*Trace, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	head := make([]byte, headBytes)
	if _, err := f.ReadAt(head, 0); err != nil {
		return nil, err
	}
	traceFileBytes := binary.LittleEndian.Uint64(head[4:])
	taskBytes := uint64(binary.LittleEndian.Uint32(head[12:]))
	labelBytes := taskBytes + uint64(binary.LittleEndian.Uint32(head[16:]))
	if !bytes.HasPrefix(head, []byte(magic)) || traceFileBytes > uint64(info.Size()) || labelBytes > maxLabelBytes {
		return nil, errTorn
	}
	label := make([]byte, labelBytes)
	if _, err := f.ReadAt(label, headBytes+int64(traceFileBytes)); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint32(head[20:]) != checksum(head[:20], label) {
		return nil, errTorn
	}
	t := &Trace{Task: new(pb.Task), Commitment: new(pb.Commitment), file: file{sizeBytes: info.Size()}, traceFileBytes: int64(traceFileBytes)}
	return t, errors.Join(readTask(label[:taskBytes], t.Task), proto.Unmarshal(label[taskBytes:], t.Commitment))
}
