package tracestore_test

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"

	"github.com/twinstep/twinstep/internal/worker/tracestore"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// holds checks that each trace reads back as noise of its attempt's size.
func holds(t *testing.T, s *tracestore.Store, traces []*tracestore.Trace, count int) {
	t.Helper()
	if len(traces) != count {
		t.Fatalf("the shelf holds %d traces, want %d", len(traces), count)
	}
	for _, trace := range traces {
		traceFile := must(s.Read(trace))
		if !bytes.Equal(contents(traceFile), noise(int(trace.Task.Attempt))) {
			t.Errorf("the trace file of %d bytes reads back wrong", trace.Task.Attempt)
		}
		traceFile.Close()
	}
}

func TestABurstOfSmallTracesSharesFilesAndOutlivesARestart(t *testing.T) {
	dir := t.TempDir()
	s, _ := tracestore.Open(dir)
	var traces []*tracestore.Trace
	for n := 65_450; n < 65_520; n++ { // the last few outgrow a buffer with their labels, and then without
		traces = append(traces, record(s, uint64(n), noise(n)), record(s, uint64(n%100), noise(n%100)))
	}
	if files := len(must(os.ReadDir(dir))); files > len(traces)/4 {
		t.Errorf("%d traces took %d files", len(traces), files)
	}
	holds(t, s, traces, 140)

	s, traces = tracestore.Open(dir)
	traces = append(traces, record(s, 7, noise(7)))
	for len(traces) > 0 {
		holds(t, s, traces[:1], 1)
		s.Free(traces[0])
		s.Close()
		traces = traces[1:]
	}
	if left := must(os.ReadDir(dir)); len(left) > 0 {
		t.Errorf("the shelf left %v", left)
	}
}

func TestATornPackKeepsTheTracesBeforeTheTear(t *testing.T) {
	dir := t.TempDir()
	s, _ := tracestore.Open(dir)
	for n := range 10 {
		record(s, uint64(n), noise(n))
	}
	path := must(filepath.Glob(filepath.Join(dir, "*.pack")))[0]
	must(0, os.Truncate(path, must(os.Stat(path)).Size()-1))
	s, found := tracestore.Open(dir)
	holds(t, s, found, 9)
}

func TestASmallTraceFileThatIsSavedGetsAFileOfItsOwn(t *testing.T) {
	dir := t.TempDir()
	s, _ := tracestore.Open(dir)
	for n := range 5 {
		record(s, uint64(n), noise(n))
	}
	must(s.Blank()).Discard()
	traceFile := must(s.Blank())
	must(traceFile.Write(noise(50)))
	must(0, traceFile.Save(&pb.Task{Attempt: 50}, &pb.Progress{Step: 1}))
	traceFile.Close()
	s, found := tracestore.Open(dir)
	holds(t, s, found, 6)
}
