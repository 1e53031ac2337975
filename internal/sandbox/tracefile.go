package sandbox

import (
	"crypto/sha256"

	"github.com/twinstep/twinstep/internal/protocol/trace"
)

// A stampedTraceFile is a trace file after its first bytes, which say what build wrote it.
//
// A worker may come back from a restart with other flags. If it then carried on
// or defended one build's trace in another's name, it could be blamed for the
// difference between them.
type stampedTraceFile struct {
	trace.File
	stamp [stampBytes]byte
}

const stampBytes = 8

// ownPart reports whether the trace file bears this build's stamp.
func (b *build) ownPart(traceFile trace.File) (t stampedTraceFile, stamped bool) {
	digest := sha256.Sum256([]byte(b.Platform))
	var found [stampBytes]byte
	n, _ := traceFile.ReadAt(found[:], 0)
	t = stampedTraceFile{traceFile, [stampBytes]byte(digest[:])}
	return t, n == stampBytes && found == t.stamp
}

// begin empties the trace file, and stamps it.
func (t stampedTraceFile) begin() error {
	if err := t.File.Truncate(0); err != nil {
		return err
	}
	_, err := t.File.Write(t.stamp[:])
	return err
}

func (t stampedTraceFile) Size() int64 { return t.File.Size() - stampBytes }

func (t stampedTraceFile) Truncate(size int64) error {
	return t.File.Truncate(max(size, 0) + stampBytes)
}

func (t stampedTraceFile) ReadAt(p []byte, offset int64) (int, error) {
	return t.File.ReadAt(p, offset+stampBytes)
}
