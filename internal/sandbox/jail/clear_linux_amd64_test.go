package jail

import (
	"bytes"
	"testing"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

func TestClearedMemoryIsZeroAtOnceAndIsReleasedIfItStaysUnused(t *testing.T) {
	const memoryBytes, usedBytes = 8 * hugePageBytes, 3 * hugePageBytes
	img, err := image.Load(image.Files{Executable: jailtest.Executable(spin)}, memoryBytes)
	if err != nil {
		t.Fatal(err)
	}
	p, heap := startImage(t, img), img.Heap
	touched := func() (size int) {
		for _, run := range p.Touched(heap) {
			size += len(run)
		}
		return size
	}
	used, _ := p.Memory(heap.Addr, usedBytes)
	copy(used, bytes.Repeat([]byte{7}, usedBytes))
	before := touched()

	// This covers pages that were never used too, and spares the first bytes.
	const spared = 5
	p.Clear(image.Span{Addr: heap.Addr + spared, Size: heap.Size - spared})
	if bytes.Count(used, []byte{7}) != spared || used[spared-1] != 7 || touched() != before {
		t.Errorf("%d bytes are left, and %d are in memory where %d were", bytes.Count(used, []byte{7}), touched(), before)
	}
	used[usedBytes-1], p.age = 7, ticksBetweenReleases
	p.releaseCleared()
	if touched() != before-hugePageBytes || bytes.Count(used, []byte{7}) != spared+1 {
		t.Errorf("after the release, %d bytes are left, and %d are in memory where %d were", bytes.Count(used, []byte{7}), touched(), before)
	}
}
