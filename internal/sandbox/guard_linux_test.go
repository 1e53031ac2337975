package sandbox

import (
	"os"
	"runtime"
	"testing"
)

func TestGarbageDoesNotCountAgainstANativeProgram(t *testing.T) {
	const size = 256 << 20
	g, held := &guard{native: true}, make([]byte, size)
	if touch(held); !g.holdsMoreThan(size / 2) {
		t.Error("memory that is in use does not count")
	}
	bound := g.measure() - size/2
	if runtime.KeepAlive(held); g.holdsMoreThan(bound) {
		t.Error("garbage counts")
	}
}

// touch is hidden from the race detector, which would keep as much memory again.
//
//go:norace
func touch(memory []byte) {
	for i := 0; i < len(memory); i += os.Getpagesize() {
		memory[i] = 1
	}
}
