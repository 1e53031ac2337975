package tracestore

import (
	"errors"
	"testing"
)

func TestATraceGrowsOnlyWhileItsBudgetAllows(t *testing.T) {
	s, _ := Open(t.TempDir())
	left, errFull := 3*bufferBytes, errors.New("the disk is full")
	s.Room = func(bytes int) (func(), error) {
		if left -= bytes; left < 0 {
			return nil, errFull
		}
		return func() {}, nil
	}
	f, err := s.Blank()
	if err != nil {
		t.Fatal(err)
	}
	defer f.Close()
	_, err = f.Write(make([]byte, 10*bufferBytes))
	if info, _ := f.f.Stat(); !errors.Is(err, errFull) || info.Size() != 3*bufferBytes {
		t.Errorf("the file has %d bytes, and the write gave %v", info.Size(), err)
	}
}
