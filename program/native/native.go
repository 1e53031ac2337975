//go:build darwin || (linux && (native || cgo))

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

// Load loads a shared library, which runs its constructors.
func Load(code []byte) (program.Program, error) {
	first, err := loadCopy(code)
	if err != nil {
		return nil, err
	}
	return &library{code: code, unused: first}, nil
}

type library struct {
	code []byte

	mu     sync.Mutex
	unused *funcs
	sizer  *funcs // one copy answers for all inputs: a batch has too many for one each
}

func (l *library) StateSize(input []byte) (size int, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.sizer == nil {
		if l.sizer, err = l.fresh(); err != nil {
			return 0, err
		}
	}
	return abi.SizeOf(&instance{funcs: l.sizer}, input)
}

func (l *library) Start(input []byte) (program.Machine, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	funcs, err := l.fresh()
	if err != nil {
		return nil, err
	}
	return abi.NewMachine(&instance{funcs: funcs}, input)
}

func (l *library) fresh() (*funcs, error) {
	if f := l.unused; f != nil {
		l.unused = nil
		return f, nil
	}
	return loadCopy(l.code)
}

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
