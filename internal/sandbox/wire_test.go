package sandbox

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// A worker checks its input files again only if it hears that a chunk was missing.
func TestAMissingChunkCrossesTheWireAsTheMachinesTrouble(t *testing.T) {
	var frame bytes.Buffer
	newWire(nil, &frame).fail(fmt.Errorf("%w at step 3: %w: %w", trace.ErrProgram, program.ErrUnfit, chunk.ErrMissing))
	err := failureIn(frame.Bytes()[frameHeadBytes:])
	if !errors.Is(err, chunk.ErrMissing) || !errors.Is(err, program.ErrUnfit) || errors.Is(err, trace.ErrProgram) {
		t.Errorf("it wraps %v", err.Unwrap())
	}
}

// FuzzChild plays a child that has been taken over, which must not make its parent panic.
func FuzzChild(f *testing.F) {
	var seed bytes.Buffer
	w, name := newWire(nil, &seed), encode(content.Of([]byte("a blob")))
	w.queue(newDraft)
	w.queue(writeFile, number(1), []byte("a blob"))
	w.queue(keepDraft, number(1), name)
	w.queue(openBlob, name)
	w.queue(readFile, number(2), number(1), number(1<<63))
	w.queue(writeFile, number(traceHandle), []byte("marks"))
	w.queue(truncateTraceFile, number(1<<63))
	w.queue(readFile, number(traceHandle), number(1<<63), number(1))
	w.queue(readFile, number(3))
	w.send(failed, []byte{1})
	f.Add(seed.Bytes())
	f.Fuzz(func(t *testing.T, sent []byte) {
		for _, given := range []files{{}, {trace: new(trace.MemoryFile), disk: pack.MemoryDisk{}}} {
			c := &child{wire: newWire(bytes.NewReader(sent), io.Discard), buffer: make([]byte, numberBytes+bufferBytes)}
			if _, err := c.attend(&services{files: given}); err != nil {
				t.Log(err)
			}
		}
	})
}
