package kernel

import (
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A program may run any part of its heap that it has asked to. This file keeps the list of those. Package jail does the rest.

const mayRunPage = 4

// code is what the process may run.
func (mm *addressSpace) code() image.Code {
	return image.Code{Image: mm.image, Memory: mm.memory, Runnable: mm.Runnable}
}

// markRunnable takes whole pages. It fails rather than forget any, after which the program would crash with no word of the cause.
func (mm *addressSpace) markRunnable(span image.Span, mayRun bool) error {
	if !mm.image.IsGenerated(span.Addr) || span.Size == 0 || !mayRun && !overlaps(mm.Runnable, span) {
		return nil
	}
	mm.liftMeters(span)
	spans := without(mm.Runnable, span)
	if mayRun {
		spans = append(spans, span)
	}
	if spans = image.Union(spans); len(spans) > maxForbidden {
		return failure("it has made more than %d separate parts of its memory executable", maxForbidden)
	}
	mm.Runnable = spans
	return nil
}

func (mm *addressSpace) soundRunnable() bool {
	isOutside := func(s image.Span) bool { return !mm.image.IsGenerated(s.Addr) || s.Size == 0 }
	return soundPages(mm.Runnable, mm.image) && !slices.ContainsFunc(mm.Runnable, isOutside)
}

// isMemoryFile is true of /proc/self/mem, through which Julia writes its code.
func isMemoryFile(f *openFile) bool { return f.Kind == system && path.Base(string(f.Name)) == "mem" }

// writeMemoryFile changes even pages that the program may not write to, as Linux does.
func (p *Process) writeMemoryFile(f *openFile, data []byte, addr uint64) error {
	mm, span := p.mm, image.Span{Addr: addr, Size: uint64(len(data))}
	t, _, _ := p.job.taskOf(string(f.Name))
	if t.Process != p || !mm.image.Heap.Holds(span.Addr, span.Size) || !mm.isGiven(span.Addr) || !mm.isOpen(span.Addr, span.Size, false) || mm.isFromFile(span.Addr, span.Size) ||
		overlaps(mm.Kept, span) {
		return unanswered("write to %.100q, other than for private memory of its own from mmap", f.Name)
	}
	mm.liftMeters(span)
	view, _ := mm.memory.Memory(span.Addr, span.Size)
	copy(view, data)
	mm.placeMeters(span)
	return nil
}

// oneJuliaThread leaves out the thread that Julia starts for its prompt. See [Process.refusalOfRuntime].
const oneJuliaThread = "JULIA_NUM_THREADS=1"

func runsJulia(tree *home.Tree) bool {
	for _, program := range tree.Programs {
		if slices.ContainsFunc(program.Libraries, func(name string) bool { return strings.HasPrefix(path.Base(name), image.JuliaLibrary) }) {
			return true
		}
	}
	return false
}

// refusalOfRuntime names a runtime that counts on catching a segmentation fault, or returns "".
func (p *Process) refusalOfRuntime() string {
	switch img := p.mm.image; {
	case img.HasLibrary("libjvm."):
		return "the jail cannot run Java, whose virtual machine catches its own segmentation faults"
	case img.HasLibrary(image.JuliaLibrary):
		return "Julia stops its other threads by segmentation faults, which the jail lets no program catch: if it has several, give it one"
	}
	return ""
}
