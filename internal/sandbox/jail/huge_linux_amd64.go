package jail

import (
	"math/bits"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A model that sweeps large arrays runs faster on huge pages. Most machines give none to shared
// memory by default, so the parent asks for them, with MADV_COLLAPSE (Linux 6.1 and later). That
// changes no byte of the memory. If the kernel declines, the process only runs as fast as before.
// See journal/huge-pages.md.

const (
	hugePageBytes = 2 << 20
	// A process that is younger than this many ticks may end before the copying has paid off.
	firstHugeAge = 8
)

// placeInFile returns the first offset, from free on, that suits a segment. A huge page can
// be used only if it begins at a multiple of its size both in the file and in the process.
func placeInFile(segment image.Span, free uint64) uint64 {
	if segment.Size < hugePageBytes {
		return free
	}
	return free + (segment.Addr-free)%hugePageBytes
}

// mapFile maps the memory file into the parent, at an address that suits huge pages too.
func (p *Process) mapFile() (err error) {
	size := int(p.program.fileBytes)
	if p.mapping, err = unix.Mmap(-1, 0, size+hugePageBytes, unix.PROT_NONE, unix.MAP_PRIVATE|unix.MAP_ANONYMOUS); err != nil {
		return err
	}
	skipped := -uintptr(unsafe.Pointer(&p.mapping[0])) % hugePageBytes
	p.memory = p.mapping[skipped:][:size]
	_, err = unix.MmapPtr(int(p.file.Fd()), 0, unsafe.Pointer(&p.memory[0]), uintptr(size), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_FIXED)
	return err
}

// useHugePages is called at each tick, and acts each time that the process's age has doubled.
// So a program that keeps freeing its memory causes little copying. Only memory that is in use
// throughout a huge page is moved, so the process takes no more than it did.
func (p *Process) useHugePages() {
	if p.age < firstHugeAge || bits.OnesCount64(p.age) != 1 {
		return
	}
	began := threadTime()
	for from, to := p.nextRun(0); from < to; from, to = p.nextRun(to) {
		if to-from >= hugePageBytes {
			unix.Madvise(p.memory[from:to], unix.MADV_COLLAPSE) // it leaves out the ragged ends
		}
	}
	p.parentStart += threadTime() - began // the program is not charged for it
}
