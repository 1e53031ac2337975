package sandbox

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/program"
)

// Parent and child are one binary, and exchange frames: a kind, a size, and so
// many bytes. The parent sends the fields of an operation and then its kind. The
// child makes requests, sends the fields of its result, and ends with done.
type kind byte

const (
	field kind = iota + 1

	loadOp
	sizeOp
	runOp
	replyOp
	examineOp
	walkOp

	// Of the child's requests, only the first two are answered, with a field. If
	// the parent cannot grant one, it ends the child.
	readTraceFile // an offset and a size
	loadBlob
	writeTraceFile
	truncateTraceFile
	progressed
	said
	heartbeat // lets the child notice that the parent has died

	done
	// In place of done, with a message.
	refused
	programFailed
	machineFailed
)

const (
	frameHeadBytes = 9
	bufferBytes    = 64 << 10
	maxFields      = 8
)

var errGarbled = errors.New("the program's process is talking nonsense")

// A wire may be written by several goroutines, and read by one.
type wire struct {
	in   *bufio.Reader
	head [frameHeadBytes]byte

	mu  sync.Mutex
	out *bufio.Writer
}

func newWire(in io.Reader, out io.Writer) *wire {
	return &wire{in: bufio.NewReaderSize(in, bufferBytes), out: bufio.NewWriterSize(out, bufferBytes)}
}

// queue leaves any error for the next send to return.
func (w *wire) queue(k kind, data []byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.out.Write(binary.LittleEndian.AppendUint64(append(w.out.AvailableBuffer(), byte(k)), uint64(len(data))))
	w.out.Write(data)
}

func (w *wire) send(k kind, data []byte) error {
	w.queue(k, data)
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.out.Flush()
}

// next reads the head of a frame. The caller must read its bytes from w.in.
func (w *wire) next() (k kind, size uint64, err error) {
	_, err = io.ReadFull(w.in, w.head[:])
	return kind(w.head[0]), numberIn(w.head[1:]), err
}

func (w *wire) read(size uint64) ([]byte, error) {
	data := make([]byte, size)
	_, err := io.ReadFull(w.in, data)
	return data, err
}

func number(n uint64) []byte { return binary.LittleEndian.AppendUint64(nil, n) }

func numberIn(data []byte) uint64 {
	var padded [8]byte
	copy(padded[:], data)
	return binary.LittleEndian.Uint64(padded[:])
}

// encode is for messages that have been decoded or made here, and so can be encoded.
func encode(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

// A failure is an error that has crossed the wire.
type failure struct {
	kind kind
	text string
}

func failureOf(err error) failure {
	switch {
	case errors.Is(err, program.ErrUnfit):
	case errors.Is(err, trace.ErrProgram):
		return failure{programFailed, err.Error()}
	case errors.Is(err, program.ErrRefused):
		return failure{refused, err.Error()}
	}
	return failure{machineFailed, err.Error()}
}

func (f failure) Error() string { return f.text }

func (f failure) Unwrap() error {
	switch f.kind {
	case refused:
		return program.ErrRefused
	case programFailed:
		return trace.ErrProgram
	}
	return program.ErrUnfit
}
