package kernel

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
)

const page = image.PageBytes

// plainMemory stands in for a process.
type plainMemory map[image.Span][]byte

func (m plainMemory) Memory(addr, n uint64) ([]byte, bool) {
	for span, data := range m {
		if span.Holds(addr, n) {
			return data[addr-span.Addr:][:n:n], true
		}
	}
	return nil, false
}

func (m plainMemory) Clear(s image.Span) {
	data, _ := m.Memory(s.Addr, s.Size)
	clear(data)
}

func (m plainMemory) Touched(within image.Span) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		for span, data := range m {
			if within.Holds(span.Addr, span.Size) && !yield(span.Addr, data) {
				return
			}
		}
	}
}

func (plainMemory) Registers() *jail.Registers { return new(jail.Registers) }

func (plainMemory) SetFloats(jail.FloatRegisters) error { return nil }

func (plainMemory) Floats() (jail.FloatRegisters, error) { return jail.InitialFloats, nil }

// The program's data holds these paths, each at a multiple of pathBytes.
var paths = []string{"a", "b", "d", "d/a", ".", "..", "/tmp/a", "/dev/null", "/dev/urandom", "/dev/stdout", "/lib/libx.so", "stdout", "", "\xff", "/unlinked/1",
	"/proc/self/stat", "/proc/kcore", "/sys/kernel/mm", "/proc/self/exe", "/dev/zero", "a\\b", usualFolder}

const pathBytes = 16

func pathAddr(path string) uint64 {
	return jailtest.DataAddr + pathBytes*uint64(slices.Index(paths, path))
}

func newKernel(t testing.TB) *Process {
	library := jailtest.Executable("\x90")
	library[16] = 3 // ET_DYN
	img, err := image.Load(image.Files{Executable: jailtest.Executable("\x90"), Libraries: map[string][]byte{"libx.so": library}}, 32*page)
	if err != nil {
		t.Fatal(err)
	}
	memory := plainMemory{}
	for _, s := range img.Writable {
		memory[s.Span] = make([]byte, s.Size)
		copy(memory[s.Span], s.Data)
	}
	for _, path := range paths {
		view, _ := memory.Memory(pathAddr(path), pathBytes)
		copy(view, path)
	}
	return New(img, memory, Config{Stdin: []byte("input"), Files: folder.New(chunk.Map{}, nil, 1<<20)}).Lane().Running()
}

func numberOf(call string) uint64 {
	if i := slices.Index(laterCalls, call); i >= 0 {
		return uint64(firstLaterCall + i)
	}
	return uint64(slices.Index(earlierCalls, call))
}

func call(k *Process, name string, args ...uint64) (uint64, error) {
	var a arguments
	copy(a[:], args)
	r := jail.Registers{Orig_rax: numberOf(name), Rdi: a[0], Rsi: a[1], Rdx: a[2], R10: a[3], R8: a[4], R9: a[5]}
	err := k.lane.Call(&r)
	followRing(k, &r)
	return r.Rax, err
}

func TestMemoryThatIsGivenBackIsClearedAndUsedAgain(t *testing.T) {
	k := newKernel(t)
	allocate := func(pages uint64) uint64 {
		addr, err := call(k, "mmap", 0, pages*page, 3, 0x22)
		view, ok := k.mm.memory.Memory(addr, pages*page)
		if err != nil || !ok || slices.Max(view) != 0 {
			t.Fatalf("got %#x, %v", addr, err)
		}
		copy(view, bytes.Repeat([]byte{1}, len(view)))
		return addr
	}
	first := allocate(6)
	call(k, "munmap", first+page, 2*page)
	if view, _ := k.mm.memory.Memory(first+page-1, 2*page+2); bytes.Count(view, []byte{1}) != 2 {
		t.Error("munmap cleared the wrong bytes")
	}
	if large, small := allocate(3), allocate(2); large != first-3*page || small != first+page || len(k.mm.Mapped) != 1 {
		t.Errorf("they are at %#x and %#x, in %x", large, small, k.mm.Mapped)
	}
	if end, _ := call(k, "brk", k.mm.Mapped[0].Addr+1); end != k.mm.image.Heap.Addr {
		t.Error("brk ran into what mmap has given")
	}
	call(k, "brk", k.mm.Mapped[0].Addr)
	if _, err := call(k, "mmap", 0, page, 3, 0x22); err == nil || !strings.Contains(err.Error(), "memory") {
		t.Errorf("with a full heap, mmap gave %v", err)
	}
}

func TestAFileThatIsReplacedWhileOpenKeepsItsContents(t *testing.T) {
	k := newKernel(t)
	const buffer = jailtest.DataAddr + page
	old, _ := call(k, "open", pathAddr("a"), create|2)
	call(k, "write", old, pathAddr("stdout"), 6)
	call(k, "creat", pathAddr("b"))
	call(k, "rename", pathAddr("b"), pathAddr("a"))
	if n, _ := call(k, "pread64", old, buffer, 100, 0); n != 6 {
		t.Errorf("the old file has %d bytes", int64(n))
	}
	if info, err := k.fs.Files.Stat("a"); err != nil || info.Size != 0 {
		t.Errorf("the new file is %v, %v", info, err)
	}
	call(k, "close", old)
	if _, err := k.fs.Files.Stat(unlinkedPrefix + "1"); err != folder.ErrNotExist {
		t.Errorf("the old file still takes room: %v", err)
	}
}

func TestDescriptorsRunOut(t *testing.T) {
	k := newKernel(t)
	var err error
	for range maxDescriptors {
		_, err = call(k, "open", pathAddr("/dev/null"))
	}
	if _, failed := err.(*jail.Failure); !failed || !strings.Contains(err.Error(), "1024 files open") || k.job.Restore(k.job.Save()) != nil {
		t.Errorf("the last open gave %v", err)
	}
}

func TestACallThatIsNotAnsweredFailsByName(t *testing.T) {
	for want, c := range map[string]struct {
		name string
		args []uint64
	}{
		"system call mount,":     {"mount", nil},
		"system call number 1":   {"none that Linux has", nil},
		"system call setitimer,": {"setitimer", []uint64{2, pathAddr("a")}},
		"no network":             {"socket", []uint64{2}},
		"ioctl(0x1234)":          {"ioctl", []uint64{0, 0x1234}},
		"fcntl(1024)":            {"fcntl", []uint64{0, 1024}},
		`open of "/proc/kcore"`:  {"open", []uint64{pathAddr("/proc/kcore")}},
		"rename of the direc":    {"rename", []uint64{pathAddr(usualFolder), pathAddr("/tmp/a")}},
		"timer_create":           {"timer_create", []uint64{2}},
		"backslash":              {"creat", []uint64{pathAddr("a\\b")}},
	} {
		_, err := call(newKernel(t), c.name, c.args...)
		if _, ok := err.(*jail.Failure); !ok || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gave %v", c.name, err)
		}
	}
	for name := range harmless {
		if nameOf(numberOf(name)) != name {
			t.Errorf("Linux has no call %s", name)
		}
	}
}

func TestALongAlarmFailsTheJobOnlyIfItWouldRing(t *testing.T) {
	for _, next := range []string{"exit_group", "getpid"} {
		k := newKernel(t)
		call(k, "alarm", 3600)
		image.PassTime(k.mm.memory, 600e9)
		if left, err := call(k, "alarm", 60); left != 3000 || err != nil {
			t.Errorf("%d s are left: %v", left, err)
		}
		image.PassTime(k.mm.memory, 60e9)
		if _, err := call(k, next); err == nil || !strings.Contains(err.Error(), "its alarm rang") {
			t.Error(err)
		}
	}
}

// The corpus has a program that compares shared mappings with Linux's.
func TestAFileThatMayBeWrittenIsMappedOnlyOnce(t *testing.T) {
	const shared = 1
	k := newKernel(t)
	file, _ := call(k, "open", pathAddr("a"), create|readAndWrite)
	addr, _ := call(k, "mmap", 0, 2*page, 1, shared, file)
	call(k, "munmap", addr, page)
	if _, err := call(k, "mmap", 0, page, 1, shared, file); err != nil {
		t.Errorf("for the part that it has unmapped: %v", err)
	}
	if _, err := call(k, "mmap", 0, page, 1, shared, file, page); err == nil {
		t.Error("one copy of the page would not show a change to the other")
	}
}

func TestHostileMappingsAreRefused(t *testing.T) {
	k := newKernel(t)
	first := image.Span{Addr: k.mm.image.Heap.Addr, Size: page}
	for name, shared := range map[string][]mapping{
		"outside the heap": {{Span: k.mm.image.Stack}}, "overlapping": {{Span: first}, {Span: first}}, "beyond any file": {{Span: first, Offset: maxOffset}},
	} {
		if k.mm.Shared = shared; newKernel(t).job.Restore(k.job.Save()) == nil {
			t.Errorf("mappings that are %s were restored", name)
		}
	}
}

func TestMemoryAtAnAddressOfTheProgramsChoiceIsNotGivenOutAgain(t *testing.T) {
	const anonymous, fixed = 0x22, 0x10
	k := newKernel(t)
	addr, _ := call(k, "mmap", 0, 2*page, 3, anonymous)
	call(k, "munmap", addr, 2*page)
	call(k, "mmap", addr+page, page, 3, anonymous|fixed)
	if next, _ := call(k, "mmap", 0, page, 3, anonymous); next != addr {
		t.Errorf("it got %#x, and already has %#x", next, addr+page)
	}
}

func TestMemoryThatGrowsPageByPageSeldomMoves(t *testing.T) {
	const anonymous, mayMove, pages, mostMoves = 0x22, 1, 10, 5
	k, moves := newKernel(t), 0
	addr, _ := call(k, "mmap", 0, page, 3, anonymous)
	for n := uint64(1); n < pages; n++ {
		view, _ := k.mm.memory.Memory(addr, n*page)
		view[len(view)-1] = 1
		next, err := call(k, "mremap", addr, n*page, (n+1)*page, mayMove)
		view, _ = k.mm.memory.Memory(next, (n+1)*page)
		if err != nil || bytes.Count(view, []byte{1}) != int(n) || !slices.Equal(k.mm.Mapped, []image.Span{{Addr: next, Size: (n + 1) * page}}) {
			t.Fatalf("with %d pages it got %#x, %v, and has %x", n+1, next, err, k.mm.Mapped)
		}
		if next != addr {
			addr, moves = next, moves+1
		}
	}
	if moves > mostMoves {
		t.Errorf("it moved %d times", moves)
	}
	if next, _ := call(k, "mremap", addr, page, 2*page, 0); next == addr {
		t.Error("its first page grew into its second")
	}
}

func TestAMappedFileNeverTurnsToZeros(t *testing.T) {
	const shared, private, dontNeed, mayMove = 1, 2, 4, 1
	for _, flags := range []uint64{shared, private} {
		k := newKernel(t)
		file, _ := call(k, "open", pathAddr("a"), create|2)
		addr, _ := call(k, "mmap", 0, 2*page, 1, flags, file)
		if _, err := call(k, "madvise", addr+page, page, dontNeed); err == nil {
			t.Error("madvise has cleared a part of the file")
		}
		if _, err := call(k, "mremap", addr, 2*page, 3*page, mayMove); err == nil {
			t.Error("mremap has given zeros for more of the file")
		}
		call(k, "munmap", addr, 2*page)
		addr, _ = call(k, "mmap", 0, 2*page, 3, 0x22)
		if _, err := call(k, "madvise", addr, page, dontNeed); err != nil {
			t.Errorf("on memory that is no longer a file's: %v", err)
		}
	}
}

func TestLastWordsOutlastARestore(t *testing.T) {
	k, restored := newKernel(t), newKernel(t)
	call(k, "write", 2, pathAddr("stdout"), 3)
	if err := restored.job.Restore(k.job.Save()); err != nil || restored.job.LastWords() != "std" {
		t.Error(restored.job.LastWords(), err)
	}
}

// FuzzCalls makes any calls on any tables. None may panic, and the tables must always
// be fit to restore, or an honest worker could not defend its state.
func FuzzCalls(f *testing.F) {
	fresh, busy := newKernel(f).job.Save(), busyKernel(f).job.Save()
	for number := range uint16(firstLaterCall + len(laterCalls)) {
		opening := []byte{byte(numberOf("open")), 0, 1, 0, 5, 1, 0, 0, 0, 0, 0, 0, 0, 0}
		calls := append(binary.LittleEndian.AppendUint16(opening, number), 0, 3, 1, 1, 0, 9, 0, 34, 0, 3, 0, 0)
		f.Add(fresh, calls)
		f.Add(busy, calls)
	}
	f.Fuzz(func(t *testing.T, tables, calls []byte) {
		makeCalls(t, newKernel(t), tables, calls)
	})
}

func makeCalls(t *testing.T, k *Process, tables, calls []byte) {
	// A call is two bytes for its number, and two for each argument: a kind and a value.
	const callBytes = 2 + 2*6
	argument := func(k *Process, kind, value byte) uint64 {
		v := uint64(value)
		return [...]uint64{
			v, jailtest.DataAddr + pathBytes*v, k.mm.image.Heap.Addr + v*page, k.mm.image.Heap.End() - v, v << 6, v<<6 | 2, v * page, -v,
			1 << (v % 64), 1<<(v%64) - 1, workingDirectory, jailtest.CodeAddr + v, k.mm.image.Libraries["libx.so"].Addr + v*page,
			asThread | v<<19, image.RunningAddr + 8*v,
		}[kind%15]
	}
	k.job.Restore(tables)
	k.mm.put(image.RunningAddr, k.group.Threads[len(k.group.Threads)-1].Context)
	for ; len(calls) >= callBytes; calls = calls[callBytes:] {
		var a arguments
		for i := range a {
			a[i] = argument(k, calls[2+2*i], calls[3+2*i])
		}
		if _, err := call(k, nameOf(uint64(binary.LittleEndian.Uint16(calls)%512)), a[:]...); err != nil || k.lane.check(new(jail.Registers)) != nil {
			return
		}
	}
	saved := k.job.Save()
	if err := k.job.Restore(saved); err != nil || !bytes.Equal(k.job.Save(), saved) {
		t.Errorf("%v: %x", err, saved)
	}
}

func TestAStepFunctionStartsNoProcess(t *testing.T) {
	for _, name := range []string{"fork", "vfork", "execve"} {
		if _, err := call(newKernel(t), name); err == nil || !strings.Contains(err.Error(), "another process") {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
