package duplex

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"testing/iotest"
)

func TestAMessageIsReadWithItsEnvelopeAndWithoutWaitingForTheNext(t *testing.T) {
	var stream []byte
	for _, size := range []int{3, 0, 25, 5} {
		stream = binary.BigEndian.AppendUint32(append(stream, 0), uint32(size))
		stream = append(stream, bytes.Repeat([]byte{byte(size)}, size)...)
	}
	j := &joiner{ReadCloser: io.NopCloser(iotest.OneByteReader(bytes.NewReader(stream)))}
	var got []byte
	var reads []int
	for {
		p := make([]byte, 16)
		n, err := j.Read(p)
		if err == io.EOF {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		got, reads = append(got, p[:n]...), append(reads, n)
	}
	if want := []int{8, 5, 16, 14, 10}; !slices.Equal(reads, want) || !bytes.Equal(got, stream) {
		t.Errorf("read %x in parts of %v, want %x in parts of %v", got, reads, stream, want)
	}
}
