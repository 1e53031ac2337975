package jail

import (
	"bytes"
	"fmt"
	"os"
	"regexp"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

// hasHugePages reports whether any shared memory of this process is on huge pages.
func hasHugePages() bool {
	summary, _ := os.ReadFile("/proc/self/smaps_rollup")
	return regexp.MustCompile(`ShmemPmdMapped: +[1-9]`).Match(summary)
}

func TestMemoryThatIsInUseMovesToHugePagesAndStaysAsItWas(t *testing.T) {
	p := start(t, spin)
	heap := p.program.image.Heap
	if offset, _ := p.offsetOf(heap); offset%hugePageBytes != heap.Addr%hugePageBytes {
		t.Fatalf("the heap is at %#x in the process, and at %#x in its file", heap.Addr, offset)
	}
	want := bytes.Repeat([]byte("twinstep"), (hugePageBytes+image.PageBytes)/8)
	used, _ := p.Memory(heap.Addr, uint64(len(want)))
	copy(used, want)
	touched := func() (size int) {
		for _, run := range p.Touched(heap) {
			size += len(run)
		}
		return size
	}
	before := touched()
	for p.age < firstHugeAge {
		p.Allow(time.Millisecond)
		expectFailure(t, p, "took more than")
	}
	if !bytes.Equal(used, want) || touched() != before {
		t.Errorf("its memory has changed, or has gone from %d bytes to %d", before, touched())
	}
	// The kernel maps a new huge page when it is next used, as by the comparison above.
	if !hasHugePages() {
		if err := unix.Madvise(used, unix.MADV_COLLAPSE); err != nil {
			jailtest.Require(t, fmt.Errorf("this kernel gives no huge page: %w", err))
		}
		t.Error("it got no huge page, though the kernel gives one when asked")
	}
}
