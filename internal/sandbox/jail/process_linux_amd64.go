package jail

import (
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"os"
	"runtime"
	"slices"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

const (
	// The kernel stops a process each time that it has used this much processor time.
	tick         = 50 * time.Millisecond
	defaultLimit = 10 * time.Second

	initialFlags = 0x202
	// The selectors of 64-bit user code and its data.
	codeSelector, dataSelector = 0x33, 0x2b
)

// A Process is one run of a program. Only the goroutine that started it may use it,
// except to kill it.
type Process struct {
	// Regs are those at the last stop. Changes to them take effect when it resumes.
	Regs Registers

	program *Program
	thread  int
	file    *os.File
	memory  []byte // all of file

	xsave  []byte
	waiter waiter

	// Its time is the ticks that it has had, and what its parent has spent on it.
	limit, ticked, parentStart time.Duration

	mu  sync.Mutex // keeps Kill from using a pid that has been given back
	pid int        // 0 once it has ended
}

// Allow gives the process this much processor time from now on. The calling
// thread's time counts too, because it goes on answering the process's calls. Time
// on a machine that is busy or suspended does not count.
func (p *Process) Allow(limit time.Duration) {
	p.limit, p.ticked, p.parentStart = limit, 0, threadTime()
}

func threadTime() time.Duration {
	var t unix.Timespec
	unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t)
	return time.Duration(t.Nano())
}

// Resume runs the process until its next stop. After an error, the process is of no
// more use, unless it has only run out of time.
func (p *Process) Resume() (Stop, error) {
	if unix.Gettid() != p.thread {
		panic("jail: a process was used by a goroutine that did not start it")
	}
	for {
		// The first tick may come at once, so it does not count.
		if max(0, p.ticked-tick)+threadTime()-p.parentStart > p.limit {
			return 0, outOfTime(p.limit)
		}
		if err := errors.Join(p.storeRegisters(), p.ptrace(unix.PTRACE_SYSEMU, 0, 0)); err != nil {
			return 0, unfit("resuming the program's process", err)
		}
		signal, err := p.wait()
		switch {
		case err != nil:
			return 0, err
		case p.Regs.Cs != codeSelector:
			return 0, &Failure{Reason: "it left 64-bit mode"}
		case max(p.Regs.Fs_base, p.Regs.Gs_base) >= endAddr: // ptrace could not set them again
			return 0, &Failure{Reason: "it set a segment's base beyond its addresses"}
		case signal == unix.SIGTRAP|0x80:
			p.Regs.R11 = 0 // a copy of the flags, some of which differ between processors
			return SystemCall, nil
		case signal == unix.SIGPROF:
			p.ticked += tick
		default:
			if stop, err := p.signalled(signal); stop != 0 || err != nil {
				return stop, err
			}
		}
	}
}

// signalled returns neither a stop nor an error if the process may carry on. No
// signal is ever delivered to it.
func (p *Process) signalled(signal unix.Signal) (Stop, error) {
	const fromKernel, noMemoryForPage = 0x80, 2 // values of si_code
	var info struct {
		_, _, code, _ int32
		addr          uint64
		_             [104]byte
	}
	if err := p.ptraceWith(unix.PTRACE_GETSIGINFO, 0, unsafe.Pointer(&info)); err != nil {
		return 0, unfit("reading a signal of the program's process", err)
	}
	what := "a trap"
	switch {
	case info.code <= 0: // another process sent it
		return 0, nil
	case signal == unix.SIGTRAP && info.code == fromKernel:
		return Trap, nil
	case signal == unix.SIGSEGV && info.code == fromKernel:
		if emulate(p.instruction(), &p.Regs) {
			return 0, nil
		}
		what = "an instruction or an address that the processor forbids"
	case signal == unix.SIGSEGV && p.program.image.Stack.Addr-p.Regs.Rsp < 1<<36:
		what = fmt.Sprintf("an overflow of its stack of %d MiB, which is an eighth of its memory", p.program.image.Stack.Size>>20)
	case signal == unix.SIGSEGV:
		what = fmt.Sprintf("a segmentation fault on address %#x", info.addr)
	case signal == unix.SIGILL:
		what = "an illegal instruction"
	case signal == unix.SIGFPE:
		what = "an arithmetic exception"
	case signal == unix.SIGBUS && info.code != noMemoryForPage:
		what = "a bus error"
	case signal != unix.SIGTRAP: // such as a limit that the machine's owner has set
		return 0, unfit("the program's process got a signal", errors.New(signal.String()))
	}
	return 0, &Failure{Reason: fmt.Sprintf("it crashed with %s, at %s", what, p.program.image.Locate(p.Regs.Rip)), Addr: p.Regs.Rip}
}

// instruction returns the first bytes of the instruction that is next to run.
func (p *Process) instruction() []byte {
	if code, ok := p.Memory(p.Regs.Rip, longestEmulated); ok {
		return code
	}
	return p.program.image.Constant(p.Regs.Rip)
}

// wait returns the signal of the next stop, having read the registers.
func (p *Process) wait() (unix.Signal, error) {
	// An exit is left pending until Close, so that the pid stays ours.
	var info struct {
		_, _, code, _, _, _, status int32
		_                           [100]byte
	}
	const trapped = 4 // CLD_TRAPPED
	errno := p.waiter.wait(p.pid, unsafe.Pointer(&info), unix.WEXITED|unix.WSTOPPED|unix.WNOWAIT)
	signal := unix.Signal(info.status)
	switch {
	case errno != 0:
		return 0, unfit("waiting for the program's process", errno)
	case info.code != trapped && signal == unix.SIGSYS:
		return 0, &Failure{Reason: "it made a system call by a way that the jail forbids"}
	case info.code != trapped:
		return 0, unfit("the program's process ended", errors.New(signal.String()))
	}
	if err := p.ptraceWith(unix.PTRACE_GETREGS, 0, unsafe.Pointer(&p.Regs)); err != nil {
		return 0, unfit("reading the program's registers", err)
	}
	return signal, nil
}

func (p *Process) storeRegisters() error {
	r := p.Regs
	r.Orig_rax = ^uint64(0) // or the kernel may take Rax for a request to restart the call
	r.Cs, r.Ss, r.Ds, r.Es, r.Fs, r.Gs = codeSelector, dataSelector, 0, 0, 0, 0
	return p.ptraceWith(unix.PTRACE_SETREGS, 0, unsafe.Pointer(&r))
}

// Offsets in the area that XSAVE writes.
const (
	x87StatusOffset, mxcsrOffset          = 2, 24
	lowerOffset, partsOffset, upperOffset = 160, 512, 576

	x87Part, lowerPart, upperPart = 1, 2, 4
	x87ExceptionBits              = 0x3f
)

// Floats returns the floating-point registers. It fails if that would leave a value out.
func (p *Process) Floats() (f FloatRegisters, err error) {
	const largestArea = 16 << 10
	if p.xsave == nil {
		p.xsave = make([]byte, largestArea)
	}
	if err := p.transferFloats(unix.PTRACE_GETREGSET); err != nil {
		return f, err
	}
	if holdsAVX512(p.xsave) {
		return f, &Failure{Reason: "it leaves values in the registers of AVX-512, which are no part of a state: " +
			"build it with -march=x86-64-v3 in place of -march=native"}
	}
	le := binary.LittleEndian
	f.X87Control, f.X87Exceptions = le.Uint16(p.xsave), le.Uint16(p.xsave[x87StatusOffset:])&x87ExceptionBits
	f.MXCSR = le.Uint32(p.xsave[mxcsrOffset:])
	copy(f.Lower[:], p.xsave[lowerOffset:])
	copy(f.Upper[:], p.xsave[upperOffset:])
	return f, nil
}

// holdsAVX512 reports whether any register that AVX-512 adds is not zero. Intel and AMD
// lay them out differently, but always next after AVX, and in whole lines of 64 bytes.
func holdsAVX512(xsave []byte) bool {
	const parts, from, latestEnd = 0xe0, upperOffset + 256, 2688
	return xsave[partsOffset]&parts != 0 &&
		slices.ContainsFunc(xsave[from:min(len(xsave)&^63, latestEnd)], func(b byte) bool { return b != 0 })
}

// SetFloats sets those registers, and clears all the other floating-point state.
func (p *Process) SetFloats(f FloatRegisters) error {
	if p.xsave == nil { // Linux must first say how large the area is
		if _, err := p.Floats(); err != nil {
			return err
		}
	}
	clear(p.xsave)
	le := binary.LittleEndian
	le.PutUint16(p.xsave, f.X87Control)
	le.PutUint16(p.xsave[x87StatusOffset:], f.X87Exceptions&x87ExceptionBits)
	le.PutUint32(p.xsave[mxcsrOffset:], f.MXCSR&0xffff)
	copy(p.xsave[lowerOffset:], f.Lower[:])
	copy(p.xsave[upperOffset:], f.Upper[:])
	p.xsave[partsOffset] = x87Part | lowerPart
	if f.Upper != [256]byte{} { // SSE code is slower while the processor takes them to be in use
		p.xsave[partsOffset] |= upperPart
	}
	return p.transferFloats(unix.PTRACE_SETREGSET)
}

func (p *Process) transferFloats(request int) error {
	area := unix.Iovec{Base: &p.xsave[0], Len: uint64(len(p.xsave))}
	if err := p.ptraceWith(request, unix.NT_X86_XSTATE, unsafe.Pointer(&area)); err != nil {
		return unfit("copying the program's floating-point registers", err)
	}
	p.xsave = p.xsave[:area.Len]
	return nil
}

func (p *Process) ptrace(request int, addr, data uintptr) error {
	if _, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(p.pid), addr, data, 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (p *Process) ptraceWith(request int, addr uintptr, data unsafe.Pointer) error {
	if _, _, errno := unix.RawSyscall6(unix.SYS_PTRACE, uintptr(request), uintptr(p.pid), addr, uintptr(data), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

// Memory returns n bytes of the process's own writable memory, if they lie in one
// segment. They are valid until the process is closed.
func (p *Process) Memory(addr, n uint64) ([]byte, bool) {
	offset, ok := p.offsetOf(image.Span{Addr: addr, Size: n})
	if !ok {
		return nil, false
	}
	return p.memory[offset : offset+n : offset+n], true
}

func (p *Process) offsetOf(span image.Span) (uint64, bool) {
	segments := p.program.image.Writable
	i := image.Find(segments, span.Addr)
	if i < 0 || !segments[i].Holds(span.Addr, span.Size) {
		return 0, false
	}
	return p.program.offsets[i] + span.Addr - segments[i].Addr, true
}

// Touched yields, in order of address, runs of pages outside of which the writable
// memory within a span is zero. To read the rest would make the kernel allocate it.
func (p *Process) Touched(within image.Span) iter.Seq2[uint64, []byte] {
	return func(yield func(uint64, []byte) bool) {
		var from, to uint64 // a run in the file, which may cover several segments
		for i, s := range p.program.image.Writable {
			if s.End() <= within.Addr || within.End() <= s.Addr {
				continue
			}
			shift := s.Addr - p.program.offsets[i]
			end := min(s.End(), within.End()) - shift
			for at := max(s.Addr, within.Addr) - shift; at < end; at = to {
				if at >= to {
					from, to = p.nextRun(at)
				}
				if at = max(at, from); at < end && !yield(at+shift, p.memory[at:min(to, end)]) {
					return
				}
			}
		}
	}
}

func (p *Process) nextRun(at uint64) (from, to uint64) {
	size, fd := uint64(len(p.memory)), int(p.file.Fd())
	data, err := unix.Seek(fd, int64(at), unix.SEEK_DATA)
	if err == unix.ENXIO {
		return size, size
	}
	hole, holeErr := unix.Seek(fd, data, unix.SEEK_HOLE)
	if err != nil || holeErr != nil {
		return at, size
	}
	return uint64(data), uint64(hole)
}

// Clear sets part of a writable segment to zero, and frees its whole pages.
func (p *Process) Clear(span image.Span) {
	offset, ok := p.offsetOf(span)
	if ok && unix.Fallocate(int(p.file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, int64(offset), int64(span.Size)) != nil {
		clear(p.memory[offset:][:span.Size])
	}
}

// Kill makes Resume fail. Any goroutine may call it, at any time.
func (p *Process) Kill() {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.pid != 0 {
		unix.Kill(p.pid, unix.SIGKILL)
	}
}

// Close ends the process and frees its memory. It may be called twice.
func (p *Process) Close() {
	if p.thread == 0 {
		return
	}
	p.Kill()
	p.mu.Lock()
	pid := p.pid
	p.pid, p.thread = 0, 0
	p.mu.Unlock()
	for pid != 0 {
		var status unix.WaitStatus
		if _, err := unix.Wait4(pid, &status, 0, nil); err != unix.EINTR && (err != nil || !status.Stopped()) {
			break
		}
	}
	if p.memory != nil {
		unix.Munmap(p.memory)
	}
	p.file.Close()
	runtime.UnlockOSThread()
}
