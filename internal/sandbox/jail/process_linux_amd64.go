package jail

import (
	"errors"
	"fmt"
	"iter"
	"os"
	"runtime"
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

// A Process is one run of a program. Only the goroutine that started it may use it.
type Process struct {
	// Regs are those at the last stop. Changes to them take effect when it resumes.
	Regs Registers
	// Alarm, unless it is zero, stops the process soon after its [Process.OwnTime] has passed it.
	Alarm time.Duration
	*Allowance

	program *Program
	thread  int
	file    *os.File
	memory  []byte  // all of file
	mapping []byte  // memory, and the unused addresses around it
	age     uint64  // in ticks
	cleared stretch // of the file: it covers all that has been cleared and not released

	// The twin that runs, the one that does not, and whether the first is the slow one. A pid is 0 until it has started.
	pid, idlePid int
	slow         bool

	// The limits that it is to have, and what each twin has had so far.
	wanted               Protection
	seals                seals
	applied, idleApplied rights

	// The core to which each twin keeps, if any.
	cores, idleCores unix.CPUSet

	xsave  []byte
	waiter waiter
	// translator is nil while it runs the program's own code, and otherwise is copies.
	translator, copies *image.Translator
	// detourEnd is zero unless it has begun to translate by itself. From that age on it may stop.
	detourEnd uint64
}

// An Allowance is a limit on processor time. That is the ticks that its processes have had, and what their parent has spent on them.
type Allowance struct {
	limit, ticked, parentStart time.Duration
	// Stay is that of the thread which runs its processes.
	Stay *Stay
}

// The first tick of each twin may come at once, so those do not count.
const freeTicks = 2

// Allow gives this much processor time from now on. The calling
// thread's time counts too, because it goes on answering calls. Time
// on a machine that is busy or suspended does not count.
func (a *Allowance) Allow(limit time.Duration) {
	a.limit, a.ticked, a.parentStart = limit, 0, threadTime()
}

// Count runs a task, for an allowance whose thread also does other things. Only the time of such tasks counts.
func (a *Allowance) Count(task func()) {
	a.parentStart = threadTime()
	task()
	a.ticked += threadTime() - a.parentStart
}

// CatchUp leaves it no more time than another has.
func (a *Allowance) CatchUp(other *Allowance) {
	a.limit, a.ticked = other.limit, max(a.ticked, other.ticked)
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
	p.reviewSeals()
	p.endDetour()
	p.enterCopy()
	for {
		if p.ticked+threadTime()-p.parentStart > p.limit {
			return 0, outOfTime(p.limit)
		}
		p.followParent()
		if err := p.protect(); err != nil {
			return 0, err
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
			return 0, &Failure{Reason: baseOutOfRange}
		case signal == unix.SIGTRAP|0x80:
			p.Regs.R11 = 0 // a copy of the flags, some of which differ between processors
			return SystemCall, nil
		case signal == unix.SIGPROF:
			if p.age++; p.age > freeTicks {
				p.ticked += tick
			}
			if p.slow && p.translator == nil {
				if err := p.changeTwins(); err != nil {
					return 0, err
				}
			}
			p.releaseCleared()
			if p.useHugePages(); p.Alarm != 0 && p.OwnTime() > p.Alarm {
				return Alarm, nil
			}
		default:
			if stop, err := p.signalled(signal); stop != 0 || err != nil {
				return stop, err
			}
		}
	}
}

// Values of si_code.
const fromKernel, misaligned, noMemoryForPage, pageForbids = 0x80, 1, 2, 2

// signalled returns neither a stop nor an error if the process may carry on. No
// signal is ever delivered to it.
func (p *Process) signalled(signal unix.Signal) (Stop, error) {
	var info struct {
		_, _, code, _ int32
		addr          uint64
		_             [104]byte
	}
	if err := p.ptraceWith(unix.PTRACE_GETSIGINFO, 0, unsafe.Pointer(&info)); err != nil {
		return 0, unfit("reading a signal of the program's process", err)
	}
	switch {
	case info.code <= 0: // another process sent it
		return 0, nil
	case signal == unix.SIGSEGV && p.program.image.Vacated.Holds(info.addr, 1):
		return 0, unsure("it used memory that is no part of its state, at " + p.program.image.Locate(p.place()))
	case signal == unix.SIGSEGV && info.code == pageForbids && p.mendsFault(image.PageOf(info.addr)):
		return 0, nil
	case signal == unix.SIGSEGV && info.code == pageForbids && !p.slow: // if it is a crash, the slow twin will crash too
		return 0, p.changeTwins()
	case signal == unix.SIGTRAP && info.code == fromKernel:
		return p.trapped()
	case signal == unix.SIGSEGV && info.code == fromKernel:
		if p.emulate(p.faulted()) {
			p.enterCopy()
			return 0, nil
		}
		if detour, reason := p.program.image.Fault(p.Regs.Rip); detour != 0 {
			p.Regs.Rip = detour
			p.enterCopy()
			return 0, nil
		} else if reason != "" {
			return 0, &Failure{Reason: reason}
		}
	case signal == unix.SIGILL && p.place() == image.SetThreadPointerAddr: // the host's kernel does not allow wrfsbase
		p.Regs.Fs_base, p.Regs.Rip = p.Regs.Rax, p.Regs.Rip+image.SetThreadPointerBytes
		if p.Regs.Fs_base >= endAddr {
			return 0, &Failure{Reason: baseOutOfRange}
		}
		return 0, nil
	case signal == unix.SIGBUS && info.code == misaligned: // processors differ in this check, and the access may be a translation's own
		return 0, unsure("it had an access refused that was not aligned, at " + p.program.image.Locate(p.place()))
	case signal == unix.SIGBUS && info.code == noMemoryForPage:
		return 0, unfit("the program's process got a signal", errors.New(signal.String()))
	}
	err := p.doubtCopy(p.crash(signal, info.code != fromKernel && info.addr < setupAddr))
	if failure, ok := err.(*Failure); ok && signal == unix.SIGSEGV && info.code == pageForbids {
		failure.Page = info.addr &^ (image.PageBytes - 1)
	}
	return 0, err
}

const (
	// Programs once read the clock by calling into this page. Some kernels still have it.
	oldClockPage = 0xffff_ffff_ff60_0000
	forbiddenWay = "it made a system call by a way that the jail forbids"

	baseOutOfRange = "it set a segment's base beyond its addresses"
)

// crash describes a fault, and leaves out all that could differ between machines. Which
// address a wide access is faulted on depends on the processor. Whether a wild address gives a
// page fault or a protection fault depends on how many levels of page tables the host uses.
func (p *Process) crash(signal unix.Signal, nearNull bool) error {
	img, rip := p.program.image, p.place()
	var what string
	switch signal {
	case unix.SIGTRAP:
		what = "a trap"
	case unix.SIGILL:
		what = "an illegal instruction"
	case unix.SIGFPE:
		what = "an arithmetic exception"
	case unix.SIGSEGV, unix.SIGBUS:
		const farthestOverflow = 1 << 36
		switch what = "a segmentation fault"; {
		case rip&^(image.PageBytes-1) == oldClockPage:
			return &Failure{Reason: forbiddenWay}
		case img.Heap.Holds(rip, 1) && !img.MayGenerate:
			return &Failure{Reason: "it ran code that it had written or mapped itself, as a just-in-time compiler does: only an executable that this release has added may do that"}
		case img.Heap.Holds(rip, 1) && p.codeOn(image.PageOf(rip)) == nil:
			what = "a jump to memory that it had not made executable"
		case img.Heap.Holds(rip, 1) && !image.Covers(p.wanted.ReadOnly, rip):
			what += " in generated code, which may not write to the page that it runs on"
		case img.Stack.Addr-p.Regs.Rsp < farthestOverflow:
			what = fmt.Sprintf("an overflow of its stack of %d MiB, which is an eighth of its memory (raise --memory-mib)", img.Stack.Size>>20)
		case nearNull:
			what += " on a null pointer"
		}
	default: // such as a limit that the machine's owner has set
		return unfit("the program's process got a signal", errors.New(signal.String()))
	}
	return &Failure{Reason: fmt.Sprintf("it crashed with %s, at %s", what, img.Locate(rip)), BadAddress: signal == unix.SIGSEGV || signal == unix.SIGBUS}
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
		return 0, &Failure{Reason: forbiddenWay}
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

// offsetOf is the one way by which the parent reaches the program's memory to change it.
func (p *Process) offsetOf(span image.Span) (uint64, bool) {
	offset, ok := p.program.offsetOf(span)
	if ok {
		p.seals.noteReach(span)
	}
	return offset, ok
}

func (prog *Program) offsetOf(span image.Span) (uint64, bool) {
	segments := prog.image.Writable
	i := image.Find(segments, span.Addr)
	if i < 0 || !segments[i].Holds(span.Addr, span.Size) {
		return 0, false
	}
	return prog.offsets[i] + span.Addr - segments[i].Addr, true
}

// Touched yields, in order of address, runs of pages outside of which the writable
// memory within a span is zero. To read the rest would make the kernel allocate it. They are only to be read.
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

// Close ends the process and frees its memory. It may be called twice.
func (p *Process) Close() {
	if p.thread == 0 {
		return
	}
	if p.thread = 0; p.age <= freeTicks && p.pid != 0 && p.idlePid != 0 { // or short processes would cost nothing
		p.ticked += min(p.OwnTime(), (freeTicks+2)*tick)
	}
	end(p.pid)
	end(p.idlePid)
	if p.mapping != nil {
		unix.Munmap(p.mapping)
	}
	p.file.Close()
	p.Stay.leave()
	runtime.UnlockOSThread()
}

// end kills a twin, if it has started, and waits until it has gone.
func end(pid int) {
	for pid != 0 {
		// A confined parent may not call kill, which could reach any process. This reaches only its own.
		unix.RawSyscall(unix.SYS_PTRACE, unix.PTRACE_KILL, uintptr(pid), 0)
		var status unix.WaitStatus
		if _, err := unix.Wait4(pid, &status, 0, nil); err != unix.EINTR && (err != nil || !status.Stopped()) {
			break
		}
	}
}
