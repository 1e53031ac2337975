//go:build darwin || (linux && (amd64 || arm64) && (native || cgo))

package native

import (
	"errors"
	"fmt"
	"os"
	"sync"
	"unsafe"

	"github.com/ebitengine/purego"
	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/program"
	"github.com/twinstep/twinstep/program/internal/abi"
)

// Supported reports whether this binary can load shared libraries.
const Supported = true

// A referee that finds a step wrong takes it again, on a second instance.
const maxInstances = 2

// Load gives this process over to a shared library, for at most two instances. It
// runs the library's constructors, and then confines the process.
func Load(code []byte) (program.Program, error) {
	l := new(library)
	for i := range l.copies {
		var err error
		if l.copies[i], err = loadCopy(code); err != nil {
			return nil, err
		}
	}
	confine()
	return l, nil
}

type library struct {
	mu      sync.Mutex
	copies  [maxInstances]*funcs
	started int
}

// StateSize asks one copy about all inputs: a batch has too many for one each.
func (l *library) StateSize(input []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.started > 0 {
		return 0, errSpent
	}
	return abi.SizeOf(&instance{funcs: l.copies[0]}, input)
}

func (l *library) Start(job program.Job) (program.Instance, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.started == maxInstances {
		return nil, errSpent
	}
	l.started++
	return abi.NewInstance(&instance{funcs: l.copies[maxInstances-l.started]}, job.Input)
}

var errSpent = fmt.Errorf("%w: this process has no fresh copy of the library left", program.ErrUnfit)

type funcs [abi.Funcs]uintptr

func (f *funcs) Has(which abi.Func) bool { return f[which] != 0 }

// loadCopy loads the library from a file of its own, which gives it fresh
// globals. Unloading and loading again would not, for many a Fortran or C++
// library, so copies stay until the process ends.
func loadCopy(code []byte) (*funcs, error) {
	file, err := os.CreateTemp("", "twinstep-*.so")
	if err != nil {
		return nil, fmt.Errorf("%w: %w", program.ErrUnfit, err)
	}
	defer os.Remove(file.Name())
	_, err = file.Write(code)
	var handle uintptr
	if err = errors.Join(err, file.Close()); err == nil {
		handle, err = purego.Dlopen(file.Name(), purego.RTLD_NOW|purego.RTLD_LOCAL)
	}
	if err != nil {
		return nil, fmt.Errorf("%w: %w", program.ErrUnfit, err) // most likely it needs a library that is not here
	}
	found := new(funcs)
	for f, s := range abi.Signatures {
		found[f], _ = purego.Dlsym(handle, s.Name)
	}
	return found, abi.CheckExports(found.Has)
}

type instance struct {
	*funcs
	mapped [][]byte
}

func (in *instance) Call(f abi.Func, a, b, c uint64) (uint64, error) {
	result, _, _ := purego.SyscallN(in.funcs[f], uintptr(a), uintptr(b), uintptr(c))
	return uint64(result), nil
}

// Alloc ends each piece with a page that faults, so that a program which overruns
// its state crashes, and does not quietly spoil ours.
func (in *instance) Alloc(size int) ([]byte, uint64, error) {
	const alignment = 64
	page := os.Getpagesize()
	fence := (size + page - 1) / page * page
	pages, err := unix.Mmap(-1, 0, fence+page, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err == nil {
		in.mapped = append(in.mapped, pages)
		err = unix.Mprotect(pages[fence:], unix.PROT_NONE)
	}
	if err != nil {
		return nil, 0, fmt.Errorf("%w: allocating %d bytes: %w", program.ErrUnfit, size, err)
	}
	memory := pages[(fence-size)/alignment*alignment:][:size:size]
	return memory, uint64(uintptr(unsafe.Pointer(&memory[0]))), nil
}

func (in *instance) Text(address uint64) string {
	start, size := unsafe.Add(nil, address), 0
	for size < abi.MaxErrorBytes && *(*byte)(unsafe.Add(start, size)) != 0 {
		size++
	}
	return string(unsafe.Slice((*byte)(start), size))
}

func (in *instance) Close() {
	for _, pages := range in.mapped {
		unix.Munmap(pages)
	}
	in.mapped = nil
}
