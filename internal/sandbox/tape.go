package sandbox

import (
	"crypto/sha256"

	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// A stampedTape is a tape after its first bytes, which say what build wrote it.
//
// A worker may come back from a restart with other flags. If it then carried on
// or defended one build's trace in another's name, it could be blamed for the
// difference between them.
type stampedTape struct {
	trace.Tape
	stamp [stampBytes]byte
}

const stampBytes = 8

// ownPart reports whether the tape bears this build's stamp.
func (b *build) ownPart(tape trace.Tape) (t stampedTape, stamped bool) {
	digest := sha256.Sum256([]byte(b.Platform))
	var found [stampBytes]byte
	n, _ := tape.ReadAt(found[:], 0)
	t = stampedTape{tape, [stampBytes]byte(digest[:])}
	return t, n == stampBytes && found == t.stamp
}

// begin empties the tape, and stamps it.
func (t stampedTape) begin() error {
	if err := t.Tape.Truncate(0); err != nil {
		return err
	}
	_, err := t.Tape.Write(t.stamp[:])
	return err
}

func (t stampedTape) Size() int64 { return t.Tape.Size() - stampBytes }

func (t stampedTape) Truncate(size int64) error { return t.Tape.Truncate(max(size, 0) + stampBytes) }

func (t stampedTape) ReadAt(p []byte, offset int64) (int, error) {
	return t.Tape.ReadAt(p, offset+stampBytes)
}
