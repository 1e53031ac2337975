package sandbox

import (
	"bufio"
	"encoding/binary"
	"errors"
	"io"
	"strings"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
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
	repeatOp
	tryOp
	listOp
	checkSoftwareOp
	stepLengthsOp

	// Of the child's requests, only the first five are answered, with a field. If
	// the parent cannot grant one, it ends the child.
	loadBlob // a Content
	askWish
	askPiece  // its number, and whether the state is the same
	askMemory // the bytes that it needs
	readFile  // a handle, an offset and a size
	// The next two give the next handle to a file of the job's disk. The trace file has handle 0.
	openBlob // a Content
	newDraft
	writeFile // a handle, and the bytes
	keepDraft // a handle, and a Content
	truncateTraceFile
	rewriteTraceFile // an offset, and the bytes
	progressed
	reached // a prefix
	saved   // the number of a state, and the Content of its snapshot
	hinted  // a Hint
	wrote   // a stream, an offset, and the bytes
	said
	heartbeat // lets the child notice that the parent has died

	done
	failed // in place of done, with a [failure]
)

const (
	numberBytes    = 8
	frameHeadBytes = 1 + numberBytes
	maxFields      = 8

	// Waking another process costs as much as copying 100 KB, so files cross in pieces of this size.
	bufferBytes = 256 << 10
)

var errGarbled = errors.New("the program's process is talking nonsense")

// A wire may be written by several goroutines, and read by one.
type wire struct {
	in   *bufio.Reader
	head [frameHeadBytes]byte
	// window, unless it is nil, is memory that both ends share. The parent reads files straight into it, and answers with
	// their size alone. That halves the copies of each byte (journal/each-byte-once.md). The parent never reads it.
	window []byte

	mu  sync.Mutex
	out *bufio.Writer
}

func newWire(in io.Reader, out io.Writer) *wire {
	return &wire{in: bufio.NewReaderSize(in, bufferBytes), out: bufio.NewWriterSize(out, bufferBytes)}
}

// queue makes one frame of the parts. It leaves any error for the next send to return.
func (w *wire) queue(k kind, parts ...[]byte) {
	w.mu.Lock()
	defer w.mu.Unlock()
	size := 0
	for _, part := range parts {
		size += len(part)
	}
	w.out.Write(binary.LittleEndian.AppendUint64(append(w.out.AvailableBuffer(), byte(k)), uint64(size)))
	for _, part := range parts {
		w.out.Write(part)
	}
}

func (w *wire) send(k kind, parts ...[]byte) error {
	w.queue(k, parts...)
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

func truth(is bool) []byte {
	if is {
		return number(1)
	}
	return number(0)
}

func numberIn(data []byte) uint64 {
	var padded [numberBytes]byte
	copy(padded[:], data)
	return binary.LittleEndian.Uint64(padded[:])
}

// afterNumber returns what follows the number that data begins with.
func afterNumber(data []byte) []byte { return data[min(numberBytes, len(data)):] }

// encode is for messages that have been decoded or made here, and so can be encoded.
func encode(m proto.Message) []byte {
	data, _ := proto.Marshal(m)
	return data
}

// A failure is an error that has crossed the wire.
type failure struct {
	text  string
	wraps uint64 // a bit for each of the causes
}

// causes are the errors that a parent can tell apart.
var causes = []error{program.ErrUnfit, trace.ErrProgram, program.ErrRefused, chunk.ErrMissing, trace.ErrSnapshot}

// fail sends an error in place of a result. It counts as the machine's trouble unless it is
// plainly the program's doing, and never as both.
func (w *wire) fail(err error) {
	var bits uint64
	byProgram := !errors.Is(err, program.ErrUnfit) && (errors.Is(err, trace.ErrProgram) || errors.Is(err, program.ErrRefused))
	for i, cause := range causes {
		wraps := errors.Is(err, cause)
		switch cause {
		case program.ErrUnfit:
			wraps = !byProgram
		case trace.ErrProgram, program.ErrRefused:
			wraps = wraps && byProgram
		}
		if wraps {
			bits |= 1 << i
		}
	}
	w.send(failed, number(bits), []byte(err.Error()))
}

func failureIn(frame []byte) failure {
	return failure{strings.ToValidUTF8(string(afterNumber(frame)), "?"), numberIn(frame)}
}

func (f failure) Error() string { return f.text }

func (f failure) Unwrap() (wrapped []error) {
	for i, cause := range causes {
		if f.wraps&(1<<i) != 0 {
			wrapped = append(wrapped, cause)
		}
	}
	return wrapped
}
