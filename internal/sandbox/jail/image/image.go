// Package image lays out an x86-64 Linux executable, and its shared libraries, in
// an address space that is the same on every machine.
//
// The layout is fixed before the program starts and never changes. Each file has
// its own range of addresses, where its code is already waiting when the dynamic
// linker asks for it. So a jailed process needs no real mmap, and its code, which
// it cannot write to, is no part of its state.
//
// The files come from a submitter. Nothing here trusts them, and the host's kernel
// never sees them as executables.
package image

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sort"
)

const (
	// PageBytes is the size of a page.
	PageBytes = 4096
	// The stack is one part in StackShare of a program's memory.
	StackShare = 8
)

const (
	lowestAddr    = 0x10_0000 // of any file: below are the jail's own pages
	movableAddr   = 0x1000_0000_0000
	heapAddr      = 0x3000_0000_0000
	stackTop      = 0x4000_0000_0000
	objectSpacing = 1 << 21

	maxMemoryBytes = 1 << 40
	maxStackBytes  = 1 << 30
	maxLibraries   = 512
)

// ProgramsMemory has all of the addresses but those of the jail's own pages.
var ProgramsMemory = Span{lowestAddr, stackTop - lowestAddr}

// A Span is a range of addresses.
type Span struct{ Addr, Size uint64 }

// End returns the first address past s.
func (s Span) End() uint64 { return s.Addr + s.Size }

// Holds reports whether the n bytes at addr lie within s.
func (s Span) Holds(addr, n uint64) bool {
	return addr >= s.Addr && n <= s.Size && addr-s.Addr <= s.Size-n
}

// Union returns, in order and apart, all that some spans hold. It reorders them.
func Union(spans []Span) (joined []Span) {
	slices.SortFunc(spans, func(a, b Span) int { return cmp.Compare(a.Addr, b.Addr) })
	for _, s := range spans {
		if n := len(joined) - 1; n >= 0 && s.Addr <= joined[n].End() {
			joined[n].Size = max(joined[n].Size, s.End()-joined[n].Addr)
		} else {
			joined = append(joined, s)
		}
	}
	return joined
}

// RoundUp rounds n up to whole pages.
func RoundUp(n uint64) uint64 { return (n + PageBytes - 1) &^ (PageBytes - 1) }

// A Segment is whole pages. They start as Data, which begins at DataAddr, with
// zeros around it.
type Segment struct {
	Span
	DataAddr uint64
	Data     []byte
	// Executable says whether a writable segment may also hold code.
	Executable bool
}

// Files are what an image is made from. The image shares their bytes.
type Files struct {
	// Path is that of the executable, if it has one.
	Path       string
	Executable []byte
	// Libraries are by path or by file name, and include the dynamic linker.
	Libraries map[string][]byte
	// Linker says which of them that is, if it is not the file name that the executable asks for.
	Linker string
	// EpochSeconds, unless it is zero, is the date at which the program's clock begins.
	EpochSeconds uint32
	// Estimates, unless it is nil, has the results of rcpps and rsqrtps.
	Estimates *Estimates
	// Places may be empty.
	Places Places
	// Sweeps, unless it is nil, is shared with the other images of these files.
	Sweeps *Sweeps
}

// An Image is an address space. It does not change once a process has been started from it.
type Image struct {
	// Path is as in [Files].
	Path       string
	Executable *Object
	// Linker is the dynamic linker, or nil for a static executable.
	Linker    *Object
	Libraries map[string]*Object

	// Entry is the address of the first instruction.
	Entry uint64
	// Code is what can be read and run, and Writable is all the rest, including the
	// heap and the stack. Both are in order of address.
	Code, Writable []Segment
	Heap, Stack    Span
	Places         Places
	// MemoryBytes is the size of all that is writable, but for the Places.
	MemoryBytes uint64

	Clock Clock
	// Experiment is empty in a cluster.
	Experiment Experiment

	// IsPaced says that meters or counts of instructions end its steps, and MayGenerate that it may put code in its heap.
	IsPaced, MayGenerate bool

	// Translation is the memory of a [Translator], which is no part of any state. It is empty unless one of those two needs it.
	Translation Span
	// Vacated is where that usually is, in an image that is [Image.ForChecking].
	Vacated Span

	objects    []*Object         // in order of address
	sites      []site            // in order of address
	taken      []Span            // by objects and stubs, in order of address
	pinStubs   []Segment         // in order of address, without their data
	meterTraps map[uint64]bool   // the addresses after them
	originals  map[uint64]uint64 // the address of the program's instruction, by that of its copy in a meter's stub
	patterns   []pattern
	// writers are the places that lead to a stub for writes, among those that the build names.
	writers     []Span
	writerAddrs []uint64

	// While it is being loaded:
	stretches []stretch
	sweeps    *Sweeps
	stubs     []*assembler
	stubBytes uint64
	meters    []Meter

	hasEstimates bool
}

// Load lays out a program that may write to memoryBytes in all. An eighth of that
// is its stack, and what its static data leaves of the rest is its heap.
//
// The edits may rewrite its code. After them, every instruction is pinned (see pin.go).
func Load(files Files, memoryBytes uint64, edits ...func(*Image) error) (*Image, error) {
	if memoryBytes > maxMemoryBytes || len(files.Libraries) > maxLibraries {
		return nil, fmt.Errorf("a program has at most 1 TiB of memory and %d libraries", maxLibraries)
	}
	img := &Image{Path: files.Path, Places: files.Places, sweeps: files.Sweeps, Libraries: map[string]*Object{}, MemoryBytes: memoryBytes &^ (PageBytes - 1), Clock: UsualClock}
	img.Clock.epochSeconds = cmp.Or(files.EpochSeconds, UsualClock.epochSeconds)
	img.Code = []Segment{switchRoutine(), constants()}
	if img.hasEstimates = files.Estimates != nil; img.hasEstimates {
		img.Code = slices.Insert(img.Code, 0, files.Estimates.segment())
	}
	img.Writable = []Segment{{Span: Span{turnsAddr, 2 * PageBytes}, DataAddr: turnsAddr, Data: firstRing()}}
	next := uint64(movableAddr)
	add := func(name string, file []byte) (*Object, error) {
		o, err := parse(name, file, next)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		if next = max(next, o.End()&^(objectSpacing-1)+2*objectSpacing); next > heapAddr {
			return nil, errors.New("the program's files take too many addresses")
		}
		img.stretches, img.taken = append(img.stretches, o.stretches()...), append(img.taken, o.Span)
		img.objects, img.Code = append(img.objects, o), append(img.Code, o.code...)
		img.Writable = append(img.Writable, o.Writable...)
		return o, nil
	}
	var err error
	if img.Executable, err = add("the executable", files.Executable); err != nil {
		return nil, err
	}
	for _, name := range slices.Sorted(maps.Keys(files.Libraries)) {
		if img.Libraries[name], err = add(path.Base(name), files.Libraries[name]); err != nil {
			return nil, err
		}
		if img.Libraries[name].Base == 0 {
			return nil, fmt.Errorf("%s is not a shared library", name)
		}
	}
	img.Entry = img.Executable.Entry
	if linker := img.Executable.Interpreter; linker != "" {
		if img.Linker = img.Libraries[cmp.Or(files.Linker, path.Base(linker))]; img.Linker == nil {
			return nil, fmt.Errorf("the executable needs the dynamic linker %.200q, which is not among its libraries", linker)
		}
		img.Entry = img.Linker.Entry
	}
	for _, edit := range edits {
		if err := edit(img); err != nil {
			return nil, err
		}
	}
	return img, cmp.Or(img.addHeapAndStack(), img.pin())
}

func (img *Image) addHeapAndStack() error {
	memoryBytes := img.MemoryBytes
	stackBytes := min(RoundUp(memoryBytes/StackShare), maxStackBytes)
	var staticBytes uint64
	for _, s := range img.Writable {
		staticBytes += s.Size
	}
	if staticBytes+stackBytes >= memoryBytes {
		return fmt.Errorf("its static data takes %d MiB, which is too much for its %d MiB of memory", staticBytes>>20, memoryBytes>>20)
	}
	img.Heap = Span{heapAddr, memoryBytes - staticBytes - stackBytes}
	img.Stack = Span{stackTop - stackBytes, stackBytes}
	// gfortran builds code on the stack when an internal procedure is passed as an argument.
	codeOnStack := img.Executable.codeOnStack
	for _, o := range img.Libraries {
		codeOnStack = codeOnStack || o.codeOnStack
	}
	if img.Writable = append(img.Writable, Segment{Span: img.Heap}); img.Places.Size > 0 {
		img.Writable = append(img.Writable, Segment{Span: img.Places.Span, Executable: codeOnStack})
	}
	img.Writable = append(img.Writable, Segment{Span: img.Stack, Executable: codeOnStack})
	return nil
}

// Find returns the index of the segment that holds addr, or -1. The segments are
// in order of address.
func Find(segments []Segment, addr uint64) int {
	i := sort.Search(len(segments), func(i int) bool { return segments[i].End() > addr })
	if i == len(segments) || segments[i].Addr > addr {
		return -1
	}
	return i
}

// Constant returns the read-only bytes from addr to the end of their segment's data.
func (img *Image) Constant(addr uint64) []byte { return dataAt(img.Code, addr) }

func dataAt(segments []Segment, addr uint64) []byte {
	i := Find(segments, addr)
	if i < 0 || addr-segments[i].DataAddr >= uint64(len(segments[i].Data)) {
		return nil
	}
	return segments[i].Data[addr-segments[i].DataAddr:]
}

// Symbol returns the address of one of the executable's symbols.
func (img *Image) Symbol(name string) (addr uint64, ok bool) {
	for s := range img.Executable.Symbols() {
		if string(s.Name) == name {
			return s.Addr, true
		}
	}
	return 0, false
}

func (img *Image) objectAt(addr uint64) *Object {
	i := sort.Search(len(img.objects), func(i int) bool { return img.objects[i].End() > addr })
	if i == len(img.objects) || !img.objects[i].Holds(addr, 1) {
		return nil
	}
	return img.objects[i]
}
