//go:build amd64 || arm64

package sandbox

import (
	"fmt"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// harmless are the system calls that Go and the WebAssembly compiler need: memory, threads,
// signals, and the files that are already open.
var harmless = []uint32{
	unix.SYS_MMAP, unix.SYS_MUNMAP, unix.SYS_MREMAP, unix.SYS_MPROTECT, unix.SYS_MADVISE, unix.SYS_BRK, unix.SYS_MINCORE,
	unix.SYS_FUTEX, unix.SYS_SCHED_YIELD, unix.SYS_SCHED_GETAFFINITY, unix.SYS_SET_ROBUST_LIST, unix.SYS_RSEQ,
	unix.SYS_GETPID, unix.SYS_GETTID, unix.SYS_EXIT, unix.SYS_EXIT_GROUP, unix.SYS_RESTART_SYSCALL,
	unix.SYS_RT_SIGACTION, unix.SYS_RT_SIGPROCMASK, unix.SYS_RT_SIGRETURN, unix.SYS_SIGALTSTACK,
	unix.SYS_NANOSLEEP, unix.SYS_CLOCK_NANOSLEEP, unix.SYS_CLOCK_GETTIME, unix.SYS_GETRUSAGE, unix.SYS_GETRANDOM,
	unix.SYS_READ, unix.SYS_PREAD64, unix.SYS_WRITE, unix.SYS_WRITEV, unix.SYS_FSTAT, unix.SYS_CLOSE,
	unix.SYS_EPOLL_CREATE1, unix.SYS_EPOLL_CTL, unix.SYS_EPOLL_PWAIT, unix.SYS_EVENTFD2,
}

const archPrctl = 158 // on x86-64, which alone has the jail

// forTheJail are the calls that start and supervise a jailed process, and those with which it
// sets itself up, since it inherits the filter. Each acts only on the caller, its children or
// the files that it has made in memory. Whatever execve starts is under the same filter.
var forTheJail = []uint32{
	unix.SYS_MEMFD_CREATE, unix.SYS_FTRUNCATE, unix.SYS_FALLOCATE, unix.SYS_LSEEK, unix.SYS_PWRITE64,
	unix.SYS_PIPE2, unix.SYS_DUP3, unix.SYS_GETPPID, unix.SYS_EXECVE, unix.SYS_WAITID, unix.SYS_WAIT4,
	unix.SYS_CLOSE_RANGE, unix.SYS_PRCTL, archPrctl, unix.SYS_SETITIMER, unix.SYS_SECCOMP, unix.SYS_GETCPU,
}

// A rule allows a call if one of its arguments passes a test.
type rule struct {
	call, argument uint32
	test           uint16
	value          uint32
}

const (
	ifEqual = unix.BPF_JMP | unix.BPF_JEQ | unix.BPF_K
	ifSet   = unix.BPF_JMP | unix.BPF_JSET | unix.BPF_K
)

// rulesForTheJail leave out every way to reach another process of this user, such as the
// parent with its keys. ptrace cannot attach, so it works only on a process that has asked
// for it. fcntl cannot name a process to be signalled.
func rulesForTheJail() []rule {
	rules := []rule{
		{unix.SYS_CLONE, 0, ifEqual, unix.CLONE_VFORK | unix.CLONE_VM | uint32(unix.SIGCHLD)}, // as Go forks
		{unix.SYS_SCHED_SETAFFINITY, 0, ifEqual, 0},                                           // of the caller
		{unix.SYS_SETPGID, 1, ifEqual, 0},                                                     // a group of its own, and no other
		{unix.SYS_FCNTL, 1, ifEqual, unix.F_GETFL}, {unix.SYS_FCNTL, 1, ifEqual, unix.F_SETFD},
	}
	const sysEmu = 31
	for _, request := range []uint32{
		sysEmu, unix.PTRACE_GETREGS, unix.PTRACE_SETREGS, unix.PTRACE_GETREGSET, unix.PTRACE_SETREGSET, unix.PTRACE_GETSIGINFO,
		unix.PTRACE_TRACEME, unix.PTRACE_SETOPTIONS, unix.PTRACE_PEEKTEXT, unix.PTRACE_POKETEXT, unix.PTRACE_CONT, unix.PTRACE_KILL,
	} {
		rules = append(rules, rule{unix.SYS_PTRACE, 0, ifEqual, request})
	}
	return rules
}

// confine makes every other system call fail, for good and on all threads. On a kernel
// without seccomp, a module is held by WebAssembly's own sandbox, and native code is refused.
func confine(withJail bool) error {
	// If the machine runs out of memory, this process and its jail should go, and not their parent.
	os.WriteFile("/proc/self/oom_score_adj", []byte("1000"), 0)
	calls, flags := harmless, uintptr(unix.SECCOMP_FILTER_FLAG_TSYNC)
	rules := []rule{{unix.SYS_CLONE, 0, ifSet, unix.CLONE_THREAD}, {unix.SYS_TGKILL, 0, ifEqual, uint32(os.Getpid())}}
	if withJail {
		calls, rules = slices.Concat(calls, forTheJail), slices.Concat(rulesForTheJail(), rules)
		// Or else Linux before 5.16 would slow the jailed process down, to stop speculation within it.
		flags |= unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
		// Or else every stop of a jailed process would run Go's handler, which takes a sixth of the stop's time.
		// Linux still keeps the exit of a process that is being traced until it is waited for.
		signal.Ignore(unix.SIGCHLD)
	}
	filter := filterOf(calls, rules)

	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // without which the next call fails
	program := &unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if result, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(program))); result != 0 && withJail {
		return fmt.Errorf("confining a process with seccomp: %w", errno)
	}
	return nil
}

func filterOf(calls []uint32, rules []rule) []unix.SockFilter {
	const (
		load = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS

		callAt, archAt, argumentsAt, argumentBytes = 0, 4, 16, 8
	)
	allow := unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ALLOW}
	fail := func(errno unix.Errno) unix.SockFilter {
		return unix.SockFilter{Code: unix.BPF_RET, K: unix.SECCOMP_RET_ERRNO | uint32(errno)}
	}
	arch := map[string]uint32{"amd64": unix.AUDIT_ARCH_X86_64, "arm64": unix.AUDIT_ARCH_AARCH64}[runtime.GOARCH]
	filter := []unix.SockFilter{{Code: load, K: archAt}, {Code: ifEqual, K: arch, Jt: 1}, fail(unix.EPERM), {Code: load, K: callAt}}
	for _, r := range rules {
		filter = append(filter, []unix.SockFilter{
			{Code: ifEqual, K: r.call, Jf: 4},
			{Code: load, K: argumentsAt + r.argument*argumentBytes}, {Code: r.test, K: r.value, Jf: 1}, allow, {Code: load, K: callAt},
		}...)
	}
	for _, call := range calls {
		filter = append(filter, unix.SockFilter{Code: ifEqual, K: call, Jf: 1}, allow)
	}
	// A filter cannot read clone3's flags. The C library falls back on clone.
	return append(filter, unix.SockFilter{Code: ifEqual, K: unix.SYS_CLONE3, Jf: 1}, fail(unix.ENOSYS), fail(unix.EPERM))
}
