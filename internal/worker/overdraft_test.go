package worker

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/trace"
	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func TestARunGoesBeyondItsReservedDiskOnlyWhileTheLimitHasRoom(t *testing.T) {
	const limitBytes, pieceBytes = 40 << 20, 1 << 20
	for reserved, want := range map[int64]int64{pieceBytes: limitBytes - overdraftBytes, limitBytes: limitBytes} {
		w := &worker{cfg: Config{Dir: t.TempDir(), DiskBytes: limitBytes}}
		w.traceStore, _ = tracestore.Open(filepath.Join(w.cfg.Dir, tracesDir))
		r, err := w.record(&pb.Task{}, nil, reserved)
		for piece := make([]byte, pieceBytes); err == nil && r.Size() <= limitBytes; {
			_, err = r.Write(piece)
		}
		if err == nil || errors.Is(err, trace.ErrProgram) || r.Size() < want || r.Size() > limitBytes {
			t.Errorf("with %d bytes reserved, it wrote %d: %v", reserved, r.Size(), err)
		}
		r.Discard()
		w.traceStore.Close()
	}
}
