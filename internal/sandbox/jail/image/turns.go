package image

import (
	_ "embed"
	"encoding/binary"
	"unsafe"
)

// A program's threads take turns in the one real process. Each has a context, which holds its
// registers while another runs. The contexts of the threads that are ready to run form a ring.
// A routine in the process switches from one to the next, which is far quicker than
// stopping the process. Package kernel only decides which threads are in the ring.
//
// The contexts are memory like any other. So they are saved, restored and confined with the rest,
// and a state that lies about them can harm only its own run.

//go:generate sh -c "cc -nostdlib -static -Wl,--oformat=binary,-e0,--build-id=none -o switch/switch.bin switch/switch.S && chmod -x switch/switch.bin"
//go:embed switch/switch.bin
var switchCode []byte

const (
	switchPageAddr, turnsAddr = pageAddr - 2*PageBytes, pageAddr - PageBytes

	// SwitchAddr is the routine that saves the running thread, which will go on from the address at
	// [ResumeAddr], and runs the next one in the ring. LoadAddr only runs the thread at [RunningAddr].
	SwitchAddr, LoadAddr = switchPageAddr + 16, switchPageAddr + 8
	// SetThreadPointerAddr holds the routine's `wrfsbase %rax`, which has SetThreadPointerBytes.
	SetThreadPointerAddr, SetThreadPointerBytes = switchPageAddr + 1280, 5

	// RunningAddr holds the address of the running thread's context.
	RunningAddr = turnsAddr
	ResumeAddr  = turnsAddr + 8
	// SwitchesLeftAddr counts down to the switch at which the routine makes the system call [CheckCall].
	SwitchesLeftAddr = turnsAddr + 16
	// FutexesAddr holds the [FutexBit] of each futex at which a thread waits.
	FutexesAddr = turnsAddr + 24
	// ReadingsLeftAddr counts down to the reading of a clock before which a thread calls sched_yield. Zero is never.
	ReadingsLeftAddr = turnsAddr + 40
	// FirstContextAddr is the context of the thread with which a program starts.
	FirstContextAddr = turnsAddr + 64

	// CheckCall is a number that Linux does not use.
	CheckCall = 1 << 20
)

// IsSwitching reports whether an address is in that routine.
func IsSwitching(addr uint64) bool { return addr-switchPageAddr < PageBytes }

// A Context is laid out as the routine has it.
type Context struct {
	Next, ThreadPointer, Rsp, Rip, Flags uint64
	Rax, Rcx, Rdx, Rbx, Rbp, Rsi, Rdi    uint64
	R8, R9, R10, R11, R12, R13, R14, R15 uint64
	// The rest is the area of fxsave, and the upper halves of the ymm registers.
	X87Control uint16
	_          [22]byte
	MXCSR      uint32
	_          [132]byte
	Lower      [256]byte
	_          [96]byte
	Upper      [256]byte
	// Waited is the part of [ProcessorTime] that passed before the thread began, or while it waited. The routine leaves it alone.
	Waited uint64
}

// Bytes returns the context itself, and no copy.
func (c *Context) Bytes() []byte { return unsafe.Slice((*byte)(unsafe.Pointer(c)), unsafe.Sizeof(*c)) }

// WaitedOffset is the place of that field in a context.
const WaitedOffset = uint64(unsafe.Offsetof(Context{}.Waited))

// FutexBit gives each futex one of 64 bits. If its bit is clear, nobody waits at it.
func FutexBit(addr uint64) uint64 { return 1 << (addr / 4 % 64) }

func switchRoutine() Segment {
	return Segment{Span: Span{switchPageAddr, PageBytes}, DataAddr: switchPageAddr, Data: switchCode, Executable: true}
}

// firstRing holds the first thread alone.
func firstRing() []byte {
	data := make([]byte, FirstContextAddr-turnsAddr)
	binary.LittleEndian.PutUint64(data[RunningAddr-turnsAddr:], FirstContextAddr)
	return binary.LittleEndian.AppendUint64(data, FirstContextAddr)
}

// These remedies end a thread's turn where it shows that it has nothing to do, and spare
// the process a stop where it can answer for itself.
var (
	pause     = &remedy{name: "pause", forThreads: true, stub: func(a *assembler, i instruction) { a.endTurn(i.end()) }}
	yieldCall = &remedy{name: "a call of sched_yield", forThreads: true, stub: func(a *assembler, i instruction) {
		a.emit("\x31\xc0").endTurn(i.end()) // xor %eax, %eax
	}}
	futexCall = &remedy{name: "a call of futex", forThreads: true, stub: (*assembler).wakeNobody}
)

// spinRemedy is for the jump that closes a loop, all of which it is given. Its stub runs one whole pass, and ends
// the turn only if that too goes round. Compilers make loops that are entered in the middle and never finish
// a pass, and malloc has one. To switch threads there, with its lock held, made cdo more than ten times slower.
func spinRemedy(first instruction) *remedy {
	return &remedy{name: "a spin", forThreads: true, stub: func(a *assembler, last instruction) {
		leaveIfEnded := func() {
			if last.opcode != shortJump {
				a.jumpIf(last.opcode^1, last.end()) // on the opposite condition
			}
		}
		leaveIfEnded()
		for i := first; i.addr < last.addr; i = i.next() {
			a.move(i, false)
		}
		leaveIfEnded()
		a.endTurn(first.addr)
	}}
}

const yieldNumber, futexNumber = 24, 202

// endTurn lets the other threads run, and then goes on at an address. The flags must be dead there.
func (a *assembler) endTurn(resume uint64) {
	a.prepareSwitch(resume)
	a.absolute("\xff", 4, switchPageAddr) // jmp *pointer
}

// prepareSwitch sets all the flags, since a context may hold none that an instruction has left undefined.
func (a *assembler) prepareSwitch(resume uint64) {
	a.emit("\x39\xc0") // cmp %eax, %eax
	a.absolute("\xc7", 0, ResumeAddr).word(uint32(resume)).absolute("\xc7", 0, ResumeAddr+4).word(uint32(resume >> 32))
}

// yieldNowAndThen is for a thread that watches the clock while it waits for another. It changes what a system call does.
func (a *assembler) yieldNowAndThen() {
	var yield assembler
	yield.emit("\xb8").word(yieldNumber).emit(syscall)                           // mov $sched_yield, %eax
	a.absolute("\x48\x83", 5, ReadingsLeftAddr).emit("\x01").skip("\x75", yield) // subq $1, readingsLeft; jnz
}

// wakeNobody makes a system call, unless that is FUTEX_WAKE at a futex where nobody
// waits. OpenMP makes such a call at every barrier.
func (a *assembler) wakeNobody(i instruction) {
	a.emit("\x3d").word(futexNumber).emit("\x75\x22")                          // cmp $futex, %eax; jne call
	a.emit("\x8d\x4e\xff\xf6\xc1\x7f\x75\x1a")                                 // lea -1(%rsi), %ecx; test $0x7f, %cl; jnz call
	a.emit("\x89\xf9\xc1\xe9\x02").absolute("\x4c\x8b", 3, FutexesAddr)        // mov %edi, %ecx; shr $2, %ecx; mov futexes, %r11
	a.emit("\x49\x0f\xa3\xcb\x72\x07\x31\xc0").emit(jump).relative(i.end(), 0) // bt %rcx, %r11; jc call; xor %eax, %eax
	a.emit(syscall)                                                            // call:
}
