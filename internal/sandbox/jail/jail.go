// Package jail runs hostile x86-64 code at native speed on Linux, with no root.
//
// A jailed process is this same binary, stopped by ptrace before its first
// instruction and emptied. It is then given an [image.Image], in memory that it
// shares with its parent, and nothing else: no file descriptor, no vDSO, none of
// the kernel's random bytes. From then on:
//
//   - No system call runs. Each one stops the process (PTRACE_SYSEMU), and the parent
//     makes up an answer. If a call ever got past that, a seccomp filter would kill
//     the process, whatever the call was. Only the parent's own code in it may call mprotect, or choose its cores.
//   - So its memory cannot grow beyond what it was given, and it can write to no disk.
//   - The kernel interrupts it as it uses processor time, and the parent ends it at
//     its limit. It dies if the parent does.
//   - Every instruction gives the same result on every machine, or fails the program.
//   - Code that it has generated runs only while it cannot be written (see seal_linux_amd64.go).
//   - It cannot read the processor's clock. To make that cheap, each [Process] is
//     two of the host's (see twins_linux_amd64.go), and all of this holds for both.
//
// The packages below this one do the rest: image lays out an executable, kernel
// answers its system calls, and whole makes a program of an unmodified executable.
package jail

import (
	"fmt"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/program"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A Stop is why a process has stopped.
type Stop int

const (
	// SystemCall is a call that has not run. Its number is in Orig_rax, and its
	// result belongs in Rax.
	SystemCall Stop = iota + 1
	// Trap follows an int3 instruction.
	Trap
	// Counted says that a translated process has run the instructions that it was allowed.
	Counted
	// Alarm says that it has passed [Process.Alarm]. It may be anywhere, so that makes no state.
	Alarm
)

// Registers are laid out as Linux's user_regs_struct, whose names they have.
type Registers struct {
	R15, R14, R13, R12, Rbp, Rbx, R11, R10, R9, R8, Rax, Rcx, Rdx, Rsi, Rdi uint64
	Orig_rax, Rip, Cs, Eflags, Rsp, Ss, Fs_base, Gs_base, Ds, Es, Fs, Gs    uint64
}

// FloatRegisters are all of the floating-point state on which a result may depend.
type FloatRegisters struct {
	// X87Status has the condition codes only where the program may be about to read them.
	X87Control, X87Status uint16
	MXCSR                 uint32
	// X87InUse has a bit for each x87 register. X87 begins at the top of their stack, and is zero for those that are empty.
	X87InUse uint8
	X87      [8][10]byte
	// The lower and upper halves of ymm0 to ymm15.
	Lower, Upper [256]byte
}

// InitialFloats are those with which Linux starts a program.
var InitialFloats = FloatRegisters{X87Control: 0x37f, MXCSR: 0x1f80}

// A Protection has the pages of its memory that a process may not touch, those that it may not write to, and those of its heap that it may run.
// Each list is in order and apart, and may have a few thousand spans.
type Protection struct{ Forbidden, ReadOnly, Runnable []image.Span }

// A Failure is the program's own: it crashed, or ran out of time. Its reason is the same on
// every machine. Every other error of a process is the machine's, and wraps [program.ErrUnfit].
type Failure struct {
	Reason string
	// OutOfTime is the one failure that depends on the machine. It leaves the process
	// intact, so it can be allowed more and resumed.
	OutOfTime bool
	// BadAddress says that it has touched memory which it may not.
	BadAddress bool
	// Page is zero unless that was for the page's [Protection]. The process can then be resumed with another.
	Page uint64
	// MayBeTheCopys says that a checking translation has crashed, where the program's own code might not have.
	MayBeTheCopys bool
}

func (f *Failure) Error() string { return f.Reason }

// Is keeps a failure that depends on the machine's speed, or on a translation, from becoming a job's result.
func (f *Failure) Is(target error) bool {
	return (f.OutOfTime || f.MayBeTheCopys) && target == program.ErrUnrepeatable
}

func outOfTime(limit time.Duration) *Failure {
	return &Failure{Reason: fmt.Sprintf("one step took more than its %v, and may never end; if it is only slow, raise --step-limit", limit), OutOfTime: true}
}

func unfit(doing string, err error) error {
	return fmt.Errorf("%w: %s: %w", program.ErrUnfit, doing, err)
}
