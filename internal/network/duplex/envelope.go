package duplex

import (
	"encoding/binary"
	"io"
)

// Connect writes a streamed message in two parts: a flag and a length, and then
// its bytes. net/http would send each in a packet of its own, and wake the node twice.
const envelopeBytes = 5

// A joiner's reads never end between an envelope and its message, if p has the room.
type joiner struct {
	io.ReadCloser
	leftBytes int // of the current message
}

func (j *joiner) Read(p []byte) (n int, err error) {
	if j.leftBytes == 0 {
		if len(p) < envelopeBytes {
			return 0, io.ErrShortBuffer
		}
		if n, err = io.ReadFull(j.ReadCloser, p[:envelopeBytes]); err != nil {
			return n, err
		}
		j.leftBytes = int(binary.BigEndian.Uint32(p[1:]))
	}
	more, err := io.ReadFull(j.ReadCloser, p[n:min(len(p), n+j.leftBytes)])
	j.leftBytes -= more
	return n + more, err
}
