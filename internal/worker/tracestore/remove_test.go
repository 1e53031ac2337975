package tracestore

import (
	"sync/atomic"
	"testing"
	"time"
)

func TestFreeingManyTracesOnASlowDiskTakesFewThreads(t *testing.T) {
	const traces = 400
	s, _ := Open(t.TempDir())
	var underWay, deleted, tooMany atomic.Int32
	s.unlink = func(string) error {
		if underWay.Add(1) > 8 {
			tooMany.Add(1)
		}
		time.Sleep(time.Millisecond)
		underWay.Add(-1)
		deleted.Add(1)
		return nil
	}
	for name := range uint64(traces) {
		s.Free(&Trace{file: file{name: name}})
	}
	s.Close()
	if deleted.Load() != traces || tooMany.Load() > 0 {
		t.Errorf("%d of %d files were deleted, and %d of them beside eight others or more", deleted.Load(), traces, tooMany.Load())
	}
}
