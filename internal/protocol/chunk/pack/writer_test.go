package pack

import (
	"bytes"
	"errors"
	"io"
	"testing"
	"testing/iotest"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/content"
)

func TestAChunkIsKeptOnceAndComesBack(t *testing.T) {
	w, data := NewWriter(MemoryDisk{}), []byte("a chunk")
	if err := errors.Join(w.Put(chunk.Sum(data), data), w.Put(chunk.Sum(data), data)); err != nil {
		t.Fatal(err)
	}
	if got, err := w.Get(chunk.Sum(data)); !bytes.Equal(got, data) || w.size != int64(len(data)) {
		t.Errorf("got %q from %d bytes: %v", got, w.size, err)
	}
}

func TestAnOutputThatCannotBeReadIsNotCalledWrong(t *testing.T) {
	output, broken := sampleOutput(t), errors.New("a bad disk")
	_, _, err := CheckOutput(content.Of(output), io.MultiReader(bytes.NewReader(output[:1024]), iotest.ErrReader(broken)))
	if !errors.Is(err, broken) {
		t.Errorf("got %v", err)
	}
}
