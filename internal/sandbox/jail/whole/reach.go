package whole

import (
	"slices"
	"sort"
	"sync/atomic"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A worker runs more jobs than would fit if all went to their limits. So it must hear that a job grows before the host has
// handed out a page, or a program that grew quickly would pass the owner's --memory.
//
// A page of a process can be in memory only if the process has been allowed to touch it, or the kernel has been given it to read or
// write. All such pages are the job's reach. A page that is freed still counts, since the host keeps it for a while.
// No state depends on any of this, and a job that waits uses no processor time. See journal/setting-aside.md.

// A reach counts for all the instances of a program.
type reach struct {
	bytes, mostBytes atomic.Uint64
	await            func(bytes uint64) // may be nil
}

// AwaitMemory has the program call await before it runs, and before it can touch more memory, with the bytes that it can then
// touch in all. The program waits for that to return. Its lanes may call at the same time.
func (p *Program) AwaitMemory(await func(bytes uint64)) { p.reach.await = await }

func (r *reach) grow(more uint64) {
	total := r.bytes.Add(more)
	for most := r.mostBytes.Load(); total > most && !r.mostBytes.CompareAndSwap(most, total); {
		most = r.mostBytes.Load()
	}
	if r.await != nil {
		r.await(total)
	}
}

// A reached is one process's part of a reach.
type reached struct {
	total *reach
	// copiedBytes are the most that its translation has had, and are part of bytes.
	bytes, copiedBytes uint64
	// beyond is the rest of its writable memory, in order and apart. It has whole pieces, since a state reads those whole.
	beyond []image.Span
	// forbidden are the pages that it was kept from when it last ran, or nil.
	forbidden []image.Span
}

// begin is for a process that has only what its image gives it.
func (r *reached) begin(total *reach, img *image.Image) {
	r.end()
	r.total, r.beyond = total, []image.Span{wholePieces(img.Heap), wholePieces(img.Stack)}
	if img.Places.Size > 0 {
		r.beyond = slices.Insert(r.beyond, 1, img.Places.Span)
	}
	for _, s := range img.Writable {
		r.bytes += s.Size
	}
	for _, s := range r.beyond {
		r.bytes -= s.Size
	}
	total.grow(r.bytes)
}

func (r *reached) end() {
	if r.total != nil {
		r.total.bytes.Add(-r.bytes)
	}
	*r = reached{}
}

// add puts a span within reach.
func (r *reached) add(addr, size uint64) {
	if size == 0 {
		return
	}
	from, to := addr&^(pieceBytes-1), (addr+size+pieceBytes-1)&^(pieceBytes-1)
	first := sort.Search(len(r.beyond), func(i int) bool { return r.beyond[i].End() > from })
	var left []image.Span
	var more uint64
	last := first
	for ; last < len(r.beyond) && r.beyond[last].Addr < to; last++ {
		s := r.beyond[last]
		if more += min(to, s.End()) - max(from, s.Addr); s.Addr < from {
			left = append(left, image.Span{Addr: s.Addr, Size: from - s.Addr})
		}
		if to < s.End() {
			left = append(left, image.Span{Addr: to, Size: s.End() - to})
		}
	}
	if more > 0 {
		r.beyond, r.bytes = slices.Replace(r.beyond, first, last, left...), r.bytes+more
		r.total.grow(more)
	}
}

// addAllBut is for a process that is about to run. The spans are in order and apart.
func (r *reached) addAllBut(forbidden []image.Span, copiedBytes uint64) {
	r.forbidden = forbidden
	var free uint64
	for _, s := range forbidden {
		r.add(free, s.Addr-free)
		free = s.End()
	}
	r.add(free, image.ProgramsMemory.End()-min(free, image.ProgramsMemory.End()))
	more := max(copiedBytes, r.copiedBytes) - r.copiedBytes
	r.bytes, r.copiedBytes = r.bytes+more, r.copiedBytes+more
	r.total.grow(more) // even by nothing, since this, its parent, may have grown
}

// recount leaves out what a process has freed, and the host no longer has. Or each of many could count with all of the job's limit.
func (p *process) recount() {
	r, before := &p.reached, p.reached
	r.total, r.beyond, r.bytes, r.copiedBytes = new(reach), nil, 0, 0 // so that the job's total is never too low
	if r.begin(r.total, p.image); before.forbidden != nil {
		r.addAllBut(before.forbidden, before.copiedBytes)
	}
	for addr, run := range p.Touched(image.ProgramsMemory) {
		r.add(addr, uint64(len(run)))
	}
	r.total = before.total
	r.total.bytes.Add(r.bytes - before.bytes)
}

func wholePieces(s image.Span) image.Span {
	from := (s.Addr + pieceBytes - 1) &^ (pieceBytes - 1)
	return image.Span{Addr: from, Size: max(s.End()&^(pieceBytes-1), from) - from}
}
