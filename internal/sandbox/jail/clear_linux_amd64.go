package jail

import (
	"bytes"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// Programs give memory back and ask for it again all the time: NumPy does so for every temporary array.
// To return its pages to the host and fault them in again costs far more than to write zeros over them. So
// cleared pages are kept, and those that are still zero are released every few seconds. Either way the
// memory reads as zeros, so no state depends on this. See journal/cost-of-real-programs.md.

const ticksBetweenReleases = 128

// A stretch is a range of offsets in the memory file.
type stretch struct{ from, to uint64 }

// Clear sets part of a writable segment to zero, for a program that may soon use it again.
func (p *Process) Clear(span image.Span) {
	from, ok := p.offsetOf(span)
	if !ok || span.Size == 0 {
		return
	}
	to, first := from+span.Size, from&^(image.PageBytes-1)
	if p.cleared.to == 0 {
		p.cleared.from = from
	}
	p.cleared = stretch{min(p.cleared.from, from), max(p.cleared.to, to)}

	// Writing to a page that is not in memory would allocate it. It may be in swap, so it cannot be skipped either.
	// If the call fails, no page counts as resident.
	resident := make([]byte, (image.RoundUp(to)-first)/image.PageBytes)
	unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&p.memory[first])), uintptr(to-first), uintptr(unsafe.Pointer(&resident[0])))
	for at := first; len(resident) > 0; {
		pages := slices.IndexFunc(resident, func(is byte) bool { return is != resident[0] })
		if pages < 0 {
			pages = len(resident)
		}
		end := at + uint64(pages)*image.PageBytes
		if run := (stretch{max(at, from), min(end, to)}); resident[0]&1 != 0 {
			clear(p.memory[run.from:run.to])
		} else {
			p.release(run)
		}
		at, resident = end, resident[pages:]
	}
}

// Release sets part of a writable segment to zero, and frees its whole pages.
func (p *Process) Release(span image.Span) {
	if from, ok := p.offsetOf(span); ok {
		p.release(stretch{from, from + span.Size})
	}
}

func (p *Process) release(s stretch) {
	if unix.Fallocate(int(p.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(s.from), int64(s.to-s.from)) != nil {
		clear(p.memory[s.from:s.to])
	}
}

// releaseCleared is called at each tick. It frees only whole huge pages, so that it splits none.
func (p *Process) releaseCleared() {
	if p.age%ticksBetweenReleases != 0 || p.cleared.to == 0 {
		return
	}
	began := threadTime()
	for from, to := p.nextRun(p.cleared.from); from < p.cleared.to; from, to = p.nextRun(to) {
		for at := from + -from%hugePageBytes; at+hugePageBytes <= min(to, p.cleared.to); at += hugePageBytes {
			if block := p.memory[at:][:hugePageBytes]; block[0] == 0 && bytes.Equal(block[1:], block[:len(block)-1]) {
				p.release(stretch{at, at + hugePageBytes})
			}
		}
	}
	p.cleared = stretch{}
	p.parentStart += threadTime() - began // the program is not charged for it
}
