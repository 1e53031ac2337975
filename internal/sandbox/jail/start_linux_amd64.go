package jail

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"os"
	"runtime"
	"syscall"

	"golang.org/x/sys/cpu"
	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

const (
	// The lowest address that Linux lets a process map.
	setupAddr  = 0x1_0000
	setupBytes = 0xe_0000

	// The descriptors of a new process, from which it maps its image.
	memoryFD, codeFD = 0, 1

	processName = "twinstep-jail"
)

// A Program starts processes from one image. It is safe for concurrent use.
type Program struct {
	image *image.Image
	code  *os.File // shared by its processes
	// Where each writable segment lies in a process's memory file. The setup code comes first.
	offsets           []uint64
	translationOffset uint64
	fileBytes         uint64
	isJulia           bool // see [cpuid]

	slowSetup, fastSetup []call // see twins_linux_amd64.go
}

// A call is one that a process makes to confine itself.
type call struct {
	purpose string
	number  uint64
	args    [6]uint64
}

// Probe returns nil if this machine can set the jail up, or else says why not.
func Probe() error {
	if x := cpu.X86; !x.HasAVX2 || !x.HasFMA || !x.HasBMI1 || !x.HasBMI2 || !x.HasAES || !x.HasPCLMULQDQ {
		return unfit("the jail", errors.New("it needs a processor with AVX2, FMA and BMI2 (x86-64-v3), and AES-NI"))
	}
	const addr = 0x40_0000
	prog, err := New(&image.Image{Entry: addr, Code: []image.Segment{{
		Span: image.Span{Addr: addr, Size: image.PageBytes}, DataAddr: addr, Data: []byte("\x0f\x05"), // syscall
	}}})
	if err != nil {
		return err
	}
	p, err := prog.Start()
	if err != nil {
		return err
	}
	defer p.Close()
	if stop, err := p.Resume(); stop != SystemCall {
		return unfit("trying the jail", fmt.Errorf("a process did not stop at its system call (%v)", err))
	}
	return nil
}

// New prepares an image to be run.
func New(img *image.Image) (*Program, error) {
	code, err := newMemoryFile()
	if err != nil {
		return nil, err
	}
	prog := &Program{image: img, code: code, fileBytes: setupBytes}
	var codeBytes uint64
	for _, s := range img.Code {
		if _, err := code.WriteAt(s.Data, int64(codeBytes+s.DataAddr-s.Addr)); err != nil {
			return nil, unfit("copying the program's code", err)
		}
		codeBytes += s.Size
	}
	if err := code.Truncate(int64(codeBytes)); err != nil {
		return nil, unfit("copying the program's code", err)
	}
	return prog.layOut()
}

// ForChecking returns a program for checking translations (see package image). It shares the code, and is not to be closed.
func (prog *Program) ForChecking() (*Program, error) {
	return (&Program{image: prog.image.ForChecking(), code: prog.code, fileBytes: setupBytes}).layOut()
}

func (prog *Program) layOut() (*Program, error) {
	img := prog.image
	prog.isJulia = img.MayGenerate && img.HasLibrary(image.JuliaLibrary)
	for _, s := range img.Writable {
		offset := placeInFile(s.Span, prog.fileBytes)
		prog.offsets, prog.fileBytes = append(prog.offsets, offset), offset+s.Size
	}
	prog.translationOffset, prog.fileBytes = prog.fileBytes, prog.fileBytes+img.Translation.Size
	prog.slowSetup, prog.fastSetup = prog.setup(true), prog.setup(false)
	if callsOffset+callBytes*(max(len(prog.slowSetup), len(prog.fastSetup))+1) > setupBytes {
		return nil, &Failure{Reason: "it has too many segments"}
	}
	return prog, nil
}

// setup returns the calls with which one of the twins maps the image and confines itself.
func (prog *Program) setup(slow bool) (calls []call) {
	add := func(purpose string, number uint64, args ...uint64) {
		c := call{purpose: purpose, number: number}
		copy(c.args[:], args)
		calls = append(calls, c)
	}
	const shared = unix.MAP_SHARED | unix.MAP_FIXED
	var execute uint64
	if slow {
		add("making rdtsc fault", unix.SYS_PRCTL, unix.PR_SET_TSC, unix.PR_TSC_SIGSEGV)
		execute = unix.PROT_EXEC
	}
	add("emptying its address space", unix.SYS_MUNMAP, setupAddr+setupBytes, endAddr-setupAddr-setupBytes)
	var codeBytes, spans uint64
	for _, s := range prog.image.Code {
		add("mapping its code", unix.SYS_MMAP, s.Addr, s.Size, unix.PROT_READ|execute, shared, codeFD, codeBytes)
		if codeBytes += s.Size; slow || !s.Executable {
			continue
		}
		for span := range fastSpans(s) {
			if spans++; spans <= maxFastSpans {
				add("letting it run its code", unix.SYS_MPROTECT, span.Addr, span.Size, unix.PROT_READ|unix.PROT_EXEC)
			}
		}
	}
	for i, s := range prog.image.Writable {
		protection := uint64(unix.PROT_READ | unix.PROT_WRITE)
		if s.Executable {
			protection |= execute
		}
		add("mapping its memory", unix.SYS_MMAP, s.Addr, s.Size, protection, shared, memoryFD, prog.offsets[i])
	}
	if s := prog.image.Translation; s.Size > 0 {
		add("mapping room for copies of its code", unix.SYS_MMAP, s.Addr, s.Size, unix.PROT_READ|execute, shared, memoryFD, prog.translationOffset)
		for _, data := range prog.image.TranslatorsData() {
			add("mapping room for counting its instructions", unix.SYS_MPROTECT, data.Addr, data.Size, unix.PROT_READ|unix.PROT_WRITE)
		}
	}
	// Before Linux 5.9 it keeps descriptors that we inherited, but it can never use them.
	if unix.CloseRange(math.MaxInt32, math.MaxInt32, 0) == nil {
		add("closing its files", unix.SYS_CLOSE_RANGE, 0, math.MaxInt32)
	}
	add("naming it", unix.SYS_PRCTL, unix.PR_SET_NAME, setupAddr+nameOffset)
	add("turning core dumps off", unix.SYS_PRCTL, unix.PR_SET_DUMPABLE, 0)
	add("unblocking its signals", unix.SYS_RT_SIGPROCMASK, unix.SIG_SETMASK, setupAddr+noSignalsOffset, 0, 8)
	add("starting its timer", unix.SYS_SETITIMER, unix.ITIMER_PROF, setupAddr+timerOffset)
	add("giving up privileges", unix.SYS_PRCTL, unix.PR_SET_NO_NEW_PRIVS, 1)
	// The process holds no secret, so it need not pay to stop speculation within itself.
	add("forbidding system calls with seccomp", unix.SYS_SECCOMP,
		unix.SECCOMP_SET_MODE_FILTER, unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW, setupAddr+filterOffset)
	return calls
}

// Close frees the program's copy of its code without waiting for the garbage collector.
// The processes that it has started carry on, but it can start no more.
func (prog *Program) Close() { prog.code.Close() }

func newMemoryFile() (*os.File, error) {
	fd, err := unix.MemfdCreate(processName, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, unfit("creating shared memory with memfd_create", err)
	}
	return os.NewFile(uintptr(fd), "the jail's memory"), nil
}

// The setup code makes a list of system calls, and traps when one fails or the
// list ends. Making them all in one go saves a stop for each.
const setupCode = "" +
	"\x58" + // next: pop %rax
	"\x85\xc0" + // test %eax, %eax
	"\x78\x13" + // js done
	"\x5f\x5e\x5a\x41\x5a\x41\x58\x41\x59" + // pop %rdi, %rsi, %rdx, %r10, %r8, %r9
	"\x0f\x05" + // syscall
	afterSetupCall

const afterSetupCall = "" +
	"\x48\x3d\x01\xf0\xff\xff" + // cmp $-4095, %rax
	"\x72\xe8" + // jb next
	"\xcc" // done: int3

// What follows the setup code.
const (
	nameOffset      = 32
	noSignalsOffset = 56
	timerOffset     = 64
	filterOffset    = 96
	callsOffset     = 184
	callBytes       = 7 * 8
)

// The filter kills the process at every call but an mprotect or sched_setaffinity of the setup code's. That code is there only while the
// parent runs it (see protect_linux_amd64.go), and the program can write nothing in its place.
var filter = func() [9]uint64 {
	const number, placeLow, placeHigh = 0, 8, 12 // in struct seccomp_data
	const skipNextIfEqual = 1 << 16
	const afterCall = setupAddr + uint64(len(setupCode)-len(afterSetupCall))
	load := func(offset uint64) uint64 { return unix.BPF_LD | unix.BPF_W | unix.BPF_ABS | offset<<32 }
	unless := func(value, skip uint64) uint64 { return unix.BPF_JMP | unix.BPF_JEQ | skip<<24 | value<<32 }
	return [...]uint64{
		load(number), unless(unix.SYS_SCHED_SETAFFINITY, 0) | skipNextIfEqual, unless(unix.SYS_MPROTECT, 5), load(placeLow), unless(afterCall, 3), load(placeHigh), unless(0, 1),
		unix.BPF_RET | unix.SECCOMP_RET_ALLOW<<32, unix.BPF_RET | unix.SECCOMP_RET_KILL_PROCESS<<32,
	}
}()

// writeSetup returns how many bytes it wrote.
func writeSetup(to []byte, calls []call) int {
	copy(to, setupCode)
	copy(to[nameOffset:], processName)
	tickUs := uint64(tick.Microseconds())
	words := []uint64{
		0, tickUs, 0, tickUs, // struct itimerval
		uint64(len(filter)), setupAddr + filterOffset + 16, // struct sock_fprog
	}
	words = append(words, filter[:]...)
	for _, c := range calls {
		words = append(append(words, c.number), c.args[:]...)
	}
	n, _ := binary.Encode(to[timerOffset:], binary.LittleEndian, append(words, ^uint64(0)))
	return timerOffset + n
}

// Start returns a process that is stopped before the image's first instruction,
// with an empty stack. It belongs to the calling goroutine, which must close it.
func (prog *Program) Start() (*Process, error) {
	a := &Allowance{Stay: new(Stay)}
	p, err := prog.StartWithin(a)
	a.Allow(defaultLimit)
	return p, err
}

// StartWithin is [Program.Start] for one of several processes of a goroutine.
func (prog *Program) StartWithin(a *Allowance) (*Process, error) {
	runtime.LockOSThread() // Linux takes a thread, and not a process, to be the tracer
	p := &Process{program: prog, thread: unix.Gettid(), Allowance: a, cores: a.Stay.only, idleCores: a.Stay.only}
	if err := p.start(); err != nil {
		p.Close()
		return nil, err
	}
	return p, nil
}

func (p *Process) start() (err error) {
	prog := p.program
	if p.file, err = newMemoryFile(); err != nil {
		return err
	}
	if err := p.file.Truncate(int64(prog.fileBytes)); err != nil {
		return unfit("sizing the program's memory", err)
	}
	if err := p.mapFile(); err != nil {
		return unfit("mapping the program's memory", err)
	}
	p.fill()
	if err := p.startTwin(prog.slowSetup); err != nil {
		return err
	}
	p.idlePid, p.pid = p.pid, 0
	if err := p.startTwin(prog.fastSetup); err != nil {
		return err
	}
	p.Regs = Registers{Rip: prog.image.Entry, Rsp: prog.image.Stack.End(), Eflags: initialFlags}
	return nil
}

// fill gives empty memory what the image has there.
func (p *Process) fill() {
	for i, s := range p.program.image.Writable {
		if len(s.Data) > 0 {
			copy(p.memory[p.program.offsets[i]+s.DataAddr-s.Addr:], s.Data)
		}
	}
}

// Empty frees all of the program's memory. The process keeps the copies of its code.
func (p *Process) Empty() {
	p.unseal(anySeal)
	p.release(stretch{setupBytes, p.program.translationOffset})
}

// Renew gives a process that is empty the memory with which it started. Its caller must set all its registers.
func (p *Process) Renew() {
	p.fill()
	p.StopTranslating()
	p.Alarm, p.age = 0, min(p.age, freeTicks)
}

// startTwin starts a process of the host's, and has it run the setup code.
func (p *Process) startTwin(calls []call) (err error) {
	defer clear(p.memory[:writeSetup(p.memory, calls)]) // it differs between machines, and the program can read it
	p.pid, err = syscall.ForkExec("/proc/self/exe", []string{processName}, &syscall.ProcAttr{
		Files: []uintptr{memoryFD: p.file.Fd(), codeFD: p.program.code.Fd()},
		// Its own group keeps the terminal's signals from it. Linux would schedule its own session as an
		// equal of the owner's work, whatever its nice value.
		Sys: &syscall.SysProcAttr{Ptrace: true, Setpgid: true, Pdeathsig: unix.SIGKILL},
	})
	if err != nil {
		return unfit("starting a process under ptrace, which a seccomp profile, a debugger or kernel.yama.ptrace_scope can forbid", err)
	}
	if err := p.awaitTrap(); err != nil {
		return err
	}
	if err := unix.PtraceSetOptions(p.pid, unix.PTRACE_O_EXITKILL|unix.PTRACE_O_TRACESYSGOOD); err != nil {
		return unfit("setting ptrace's options", err)
	}
	if _, err := unix.PtracePokeText(p.pid, uintptr(p.Regs.Rip), []byte("\x0f\x05\xcc")); err != nil { // syscall; int3
		return unfit("writing to a process with ptrace", err)
	}
	if err := p.runToTrap(Registers{
		Rip: p.Regs.Rip, Rax: unix.SYS_MMAP,
		Rdi: setupAddr, Rsi: setupBytes, Rdx: unix.PROT_READ | unix.PROT_EXEC, R10: unix.MAP_SHARED | unix.MAP_FIXED, R8: memoryFD,
	}); err != nil {
		return err
	}
	if p.Regs.Rax != setupAddr {
		return unfit("mapping shared memory as code", unix.Errno(-p.Regs.Rax))
	}
	return p.runSetup(calls)
}

func (p *Process) runToTrap(regs Registers) error {
	p.Regs = regs
	if err := errors.Join(p.storeRegisters(), unix.PtraceCont(p.pid, 0)); err != nil {
		return unfit("running a process with ptrace", err)
	}
	return p.awaitTrap()
}

// runSetup has the process make the calls that [writeSetup] has written.
func (p *Process) runSetup(calls []call) error {
	if err := p.runToTrap(Registers{Rip: setupAddr, Rsp: setupAddr + callsOffset}); err != nil {
		return err
	}
	if made := p.Regs.Rsp - (setupAddr + callsOffset); made%callBytes == 0 { // it never took the list's end
		return unfit("setting up the jail: "+calls[made/callBytes-1].purpose, unix.Errno(-p.Regs.Rax))
	}
	return nil
}

// awaitTrap waits for the next trap of a process that runs our own code.
func (p *Process) awaitTrap() error {
	for {
		signal, err := p.wait()
		switch {
		case err != nil || signal == unix.SIGTRAP:
			return err
		case signal == unix.SIGSEGV || signal == unix.SIGBUS || signal == unix.SIGILL:
			return unfit("setting up the jail", errors.New(signal.String()))
		}
		if err := unix.PtraceCont(p.pid, 0); err != nil {
			return unfit("running a process with ptrace", err)
		}
	}
}
