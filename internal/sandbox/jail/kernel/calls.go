package kernel

import (
	"cmp"
	"fmt"

	"github.com/twinstep/twinstep/internal/sandbox/jail"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A call is answered as Linux would answer it, or is harmless, or fails the program by name.
// It is never refused with an error number that Linux might not give. Libraries take such a
// refusal in silence and go another way: glibc's qsort changed its order of ties when sysinfo failed.

// harmless are the calls that get a fixed answer, each with the reason why no result can depend on that.
var harmless = map[string]error{
	// Nothing that is written can be lost.
	"fsync": nil, "fdatasync": nil, "sync": nil, "syncfs": nil, "sync_file_range": nil,
	// Threads never run at the same time.
	"membarrier": nil,
	// They affect only speed.
	"fadvise64": nil, "readahead": nil, "mlock": nil, "mlock2": nil, "munlock": nil, "mlockall": nil, "munlockall": nil, "setpriority": nil,
	// Files have one owner here, and outputs get none.
	"fchown": nil,
	// Older kernels lack it, and glibc then gets the same result by other calls.
	"rseq": notImplemented,
	// Many kernels lack these or have them switched off, and libuv and V8 then do without.
	"io_uring_setup": notImplemented, "pkey_alloc": notImplemented,
	// Older kernels lack it, and its users then wait for a process by its ID.
	"pidfd_open": notImplemented,
	// This is the answer of a file system without extended attributes, which outputs would not keep.
	"getxattr": notSupported, "lgetxattr": notSupported, "fgetxattr": notSupported, "listxattr": notSupported, "llistxattr": notSupported,
	"flistxattr": notSupported, "setxattr": notSupported, "lsetxattr": notSupported, "fsetxattr": notSupported,
	// This is the answer of a kernel without NUMA.
	"get_mempolicy": notImplemented, "set_mempolicy": notImplemented, "mbind": notImplemented,
}

// askForDebugger is a number that no Linux has. Julia calls it to learn whether it runs under rr.
const askForDebugger = 1008

// workingDirectory is AT_FDCWD, where a call takes a directory's descriptor.
const workingDirectory = 1<<32 - 100

type arguments [6]uint64

func argumentsIn(r *jail.Registers) arguments {
	return arguments{r.Rdi, r.Rsi, r.Rdx, r.R10, r.R8, r.R9}
}

func failure(format string, args ...any) error {
	return &jail.Failure{Reason: fmt.Sprintf(format, args...)}
}

// unanswered fails a program that has made a call, or one form of a call, that we do not have.
func unanswered(format string, args ...any) error {
	return failure("it made the system call %s, which the jail does not answer", fmt.Sprintf(format, args...))
}

// makesNoSense is true of the arguments that Linux refuses before it looks at a call's descriptor or path.
func makesNoSense(call string, a arguments) bool {
	switch call {
	case "pread64", "pwrite64", "preadv", "pwritev":
		return int64(a[3]) < 0
	case "truncate", "ftruncate":
		return int64(a[1]) < 0
	case "readlink":
		return int32(a[2]) <= 0
	case "readlinkat":
		return int32(a[3]) <= 0
	case "dup3":
		return uint32(a[0]) == uint32(a[1])
	case "mmap":
		return a[5]%image.PageBytes != 0
	}
	return false
}

func (p *Process) answer(r *jail.Registers, a arguments) (uint64, error) {
	call := nameOf(r.Orig_rax)
	if err := p.settleVariables(call); err != nil {
		return 0, err
	} else if makesNoSense(call, a) {
		return 0, invalid
	}
	switch call {
	case "brk", "mmap", "mremap", "munmap", "mprotect", "clone", "clone3", "exit": // a thread has a page for its registers
		p.mm.forbidden = nil
	}
	switch call {
	// Memory.
	case "brk":
		return p.mm.brk(a[0]), nil
	case "mmap":
		if err := p.mayMap(a[2], a[3], a[4]); err != nil {
			return 0, err
		}
		addr, err := p.mmap(a[0], a[1], a[3], a[4], a[5])
		if err != nil {
			return 0, err
		}
		return addr, cmp.Or(p.mm.mprotect(addr, a[1], uint32(a[2])), p.fs.releaseUnmapped())
	case "mprotect":
		return 0, p.mm.mprotect(a[0], a[1], uint32(a[2]))
	case "mremap":
		return p.mm.mremap(a[0], a[1], a[2], a[3])
	case "munmap":
		return 0, cmp.Or(p.mm.munmap(a[0], a[1]), p.fs.releaseUnmapped())
	case "msync": // this dates the file
		for _, m := range p.mm.Shared {
			if err := p.mm.store(m.part(a[0], a[0]+a[1])); err != nil {
				return 0, err
			}
		}
		return 0, nil
	case "mincore":
		return 0, p.mm.mincore(a[0], a[1], a[2])
	case "madvise":
		return 0, p.mm.madvise(a[0], a[1], a[2])

	// Open files.
	case "read", "write", "pread64", "pwrite64", "readv", "writev", "preadv", "pwritev", "lseek", "ftruncate", "fallocate", "fstat", "fstatfs",
		"getdents64", "fchmod", "fchdir", "close", "dup", "dup2", "dup3", "fcntl", "flock", "ioctl", "epoll_ctl", "epoll_wait", "epoll_pwait":
		return p.onDescriptor(call, a)
	case "poll", "ppoll":
		if call == "ppoll" && p.group.maskDuringCall(a[3]) != nil {
			return 0, badAddress
		}
		return p.poll(call, a[0], a[1], a[2])
	case "select", "pselect6":
		if call == "pselect6" && p.group.maskDuringCall(p.mm.word(a[5])) != nil {
			return 0, badAddress
		}
		return p.selectFiles(call, a)
	case "sendfile":
		return p.copyBetween(call, arguments{a[1], a[2], a[0], 0, a[3], 0})
	case "copy_file_range", "splice":
		return p.copyBetween(call, a)
	case "epoll_create1":
		return p.fds.madeWith(a[0])(p.fds.epollCreate())
	case "epoll_create":
		return p.fds.epollCreate()
	case "close_range":
		return 0, p.closeRange(uint32(a[0]), uint32(a[1]), uint32(a[2]))
	case "pipe":
		return 0, p.pipe2(a[0], 0)
	case "pipe2":
		return 0, p.pipe2(a[0], uint32(a[1]))
	case "eventfd2":
		return p.fds.eventfd(uint32(a[0]), uint32(a[1]))

	// Names.
	case "open":
		return p.fds.madeWith(a[1])(p.paths.open(workingDirectory, a[0], a[1], a[2]))
	case "creat":
		return p.paths.open(workingDirectory, a[0], create|writeOnly|truncate, a[1])
	case "openat":
		return p.fds.madeWith(a[2])(p.paths.open(a[0], a[1], a[2], a[3]))
	case "stat":
		return 0, p.paths.stat(workingDirectory, a[0], a[1], 0)
	case "lstat":
		return 0, p.paths.stat(workingDirectory, a[0], a[1], noFollowing)
	case "newfstatat":
		return 0, p.paths.stat(a[0], a[1], a[2], a[3])
	case "statx":
		return 0, p.paths.statx(a[0], a[1], a[4], a[2])
	case "statfs":
		if err := p.paths.access(workingDirectory, a[0], 0, 0); err != nil {
			return 0, err
		}
		return 0, p.mm.put(a[1], statfs)
	case "access":
		return 0, p.paths.access(workingDirectory, a[0], a[1], 0)
	case "faccessat":
		return 0, p.paths.access(a[0], a[1], a[2], 0)
	case "faccessat2":
		return 0, p.paths.access(a[0], a[1], a[2], a[3])
	case "chmod":
		return 0, p.paths.chmodAt(workingDirectory, a[0], a[1])
	case "fchmodat":
		return 0, p.paths.chmodAt(a[0], a[1], a[2])
	case "chown": // as for fchown there is nothing to change, but the file must be there
		return 0, p.paths.access(workingDirectory, a[0], 0, 0)
	case "lchown":
		_, err := p.paths.lookUp(workingDirectory, a[0], keepLink)
		return 0, err
	case "fchownat":
		_, err := p.paths.lookUpWith(a[0], a[1], a[4])
		return 0, err
	case "utime", "utimes":
		return 0, p.paths.setTime(call, workingDirectory, a[0], a[1], followLink)
	case "utimensat":
		return 0, p.paths.setTime(call, a[0], a[1], a[2], a[3]&noFollowing == 0)
	case "readlink":
		return p.paths.readlink(workingDirectory, a[0], a[1], a[2])
	case "readlinkat":
		return p.paths.readlink(a[0], a[1], a[2], a[3])
	case "mknod":
		return 0, p.mknod(workingDirectory, a[0], a[1])
	case "mknodat":
		return 0, p.mknod(a[0], a[1], a[2])
	case "mkdir":
		return 0, p.paths.mkdir(workingDirectory, a[0], a[1])
	case "mkdirat":
		return 0, p.paths.mkdir(a[0], a[1], a[2])
	case "unlink", "rmdir":
		return 0, p.paths.remove(workingDirectory, a[0], call == "rmdir")
	case "unlinkat":
		return 0, p.paths.remove(a[0], a[1], uint32(a[2]) != 0)
	case "rename":
		return 0, p.paths.rename(workingDirectory, a[0], workingDirectory, a[1], 0)
	case "renameat":
		return 0, p.paths.rename(a[0], a[1], a[2], a[3], 0)
	case "renameat2":
		return 0, p.paths.rename(a[0], a[1], a[2], a[3], uint32(a[4]))
	case "link":
		return 0, p.paths.link(workingDirectory, a[0], workingDirectory, a[1], keepLink)
	case "linkat":
		if following := uint32(0x400); uint32(a[4])&^following == 0 {
			return 0, p.paths.link(a[0], a[1], a[2], a[3], uint32(a[4]) == following)
		}
	case "symlink":
		return 0, p.paths.symlink(a[0], workingDirectory, a[1])
	case "symlinkat":
		return 0, p.paths.symlink(a[0], a[1], a[2])
	case "truncate":
		return 0, p.paths.truncate(a[0], a[1])
	case "chdir":
		f, err := p.paths.lookUp(workingDirectory, a[0], followLink)
		if err != nil {
			return 0, err
		}
		return 0, p.paths.chdir(f)
	case "getcwd":
		dir := p.fs.asReached(p.paths.Directory)
		if isRemoved(dir) {
			return 0, noSuchFile
		} else if uint64(len(dir)) >= a[1] {
			return 0, outOfRange
		}
		return uint64(len(dir)) + 1, p.mm.put(a[0], []byte(dir+"\x00"))

	// Threads.
	case "clone":
		return p.clone(r, cloneArguments{Flags: uint64(uint32(a[0]) &^ 0xff), ExitSignal: a[0] & 0xff, Stack: a[1], ParentID: a[2], ChildID: a[3], ThreadPointer: a[4]})
	case "clone3":
		return p.clone3(r, a[0])
	case "exit":
		return 0, p.exitThread(uint8(a[0]))
	case "futex":
		return p.group.futex(a)
	case "sched_yield":
		p.lane.endTurn()
		return 0, nil
	case "gettid":
		return uint64(p.group.running.ID), nil
	case "set_tid_address":
		p.group.running.ClearAtEnd = a[0]
		return uint64(p.group.running.ID), nil
	case "get_robust_list":
		return 0, p.robustList(uint32(a[0]), a[1], a[2])
	case "set_robust_list":
		p.group.running.RobustList = a[0]
		return 0, nil

	// Processes.
	case "exit_group":
		return 0, p.exit(uint8(a[0]))
	case "fork":
		return p.fork(r, cloneArguments{})
	case "vfork":
		return p.fork(r, cloneArguments{Flags: asVfork})
	case "execve":
		return 0, p.exec(workingDirectory, a[0], a[1], a[2])
	case "wait4":
		return p.wait4(a)
	case "waitid":
		return 0, p.waitid(a)
	case "getpgid", "setpgid", "getsid", "setsid":
		return p.onGroup(call, a)
	case "getpgrp":
		return uint64(p.Group), nil
	case "arch_prctl":
		return 0, p.archPrctl(r, a[0], a[1])
	case "prctl":
		return p.prctl(uint32(a[0]), a[1])
	case "getpid":
		return uint64(p.group.id), nil
	case "getppid":
		return uint64(p.Parent), nil
	case "getuid", "geteuid", "getgid", "getegid":
		return uint64(p.fs.idFor(call)), nil
	case "getresuid", "getresgid":
		id := p.fs.idFor(call)
		return 0, cmp.Or(p.mm.put(a[0], id), p.mm.put(a[1], id), p.mm.put(a[2], id))
	case "setuid", "setgid":
		return 0, keepID(p.fs.idFor(call), a[:1])
	case "setreuid", "setregid":
		return 0, keepID(p.fs.idFor(call), a[:2])
	case "setresuid", "setresgid":
		return 0, keepID(p.fs.idFor(call), a[:3])
	case "sched_getparam":
		return 0, p.mm.put(a[1], uint32(0))
	case "getgroups":
		return p.groups(int32(a[0]), a[1])
	case "sched_getscheduler", "ioprio_get":
		return 0, nil
	case "sched_getattr", "sched_get_priority_min", "sched_get_priority_max":
		return p.onScheduling(call, a)
	case "capget":
		return 0, p.capabilities(a[0], a[1])
	case "personality":
		if onlyAsks := uint32(1<<32 - 1); uint32(a[0]) == onlyAsks {
			return 0, nil
		}
	case "getpriority":
		const usualNiceness = 20
		return usualNiceness, nil
	case "umask":
		old := p.paths.Umask
		p.paths.Umask = a[0] & 0o777
		return old, nil
	case "getrlimit":
		return 0, p.prlimit(p, uint32(a[0]), 0, a[1])
	case "setrlimit":
		return 0, p.prlimit(p, uint32(a[0]), a[1], 0)
	case "prlimit64":
		of, err := p.target(a[0])
		if p.group.hasThread(uint32(a[0])) {
			of = p
		} else if err != nil {
			return 0, err
		}
		return 0, p.prlimit(of, uint32(a[1]), a[2], a[3])

	// Ranks.
	case "launch":
		return p.launch(r, a[0], a[1])
	case "rank":
		return p.lane.place(), nil
	case "exchange":
		if err := p.exchange(r); err != nil {
			return 0, err
		}
		return p.lane.resultOfExchange(r), nil
	case "hold":
		if p.lane.world == nil { // a state would lose it
			return 0, unanswered("hold")
		}
		p.lane.held = heldSends{process: p.group.id, addr: a[0]}
		return 0, nil
	case "watch":
		if p.lane.held.process != p.group.id {
			return 0, unanswered("watch")
		}
		p.lane.held.newsAddr = a[0]
		return 0, nil
	case "stagger":
		p.lane.stagger()
		return 0, nil
	case "part":
		return p.fs.Home.JobsSession().Parts.Size(a[0], a[1]), nil
	case "prints":
		if p.mayPrintIn(a[0]) {
			return 1, nil
		}
		return 0, nil

	// Signals.
	case "rt_sigaction":
		return 0, p.sigaction(uint32(a[0]), a[1], a[2])
	case "rt_sigprocmask":
		return 0, p.group.sigprocmask(uint32(a[0]), a[1], a[2])
	case "rt_sigpending":
		return 0, p.mm.put(a[0], p.pendingSignals())
	case "rt_sigreturn":
		return 0, p.returnFromHandler(r)
	case "sigaltstack":
		return 0, p.group.sigaltstack(r, a[0], a[1])
	case "kill":
		return 0, p.kill(int32(a[0]), uint32(a[1]))
	case "tkill":
		return 0, p.killThread(uint32(a[0]), uint32(a[1]))
	case "tgkill":
		return 0, p.killThread(uint32(a[1]), uint32(a[2]))
	case "pause":
		return 0, p.group.sleep(never, nil)
	case "rt_sigsuspend":
		return 0, p.group.sleep(never, p.group.maskDuringCall(a[0]))
	case "rt_sigtimedwait":
		return p.awaitSignal(a[0], a[1], a[2])
	case "alarm":
		return p.alarm(uint32(a[0]))
	case "getitimer":
		return 0, p.onIntervalTimer(uint32(a[0]), 0, a[1])
	case "setitimer":
		return 0, p.onIntervalTimer(uint32(a[0]), a[1], a[2])
	case "timer_create":
		return 0, p.createTimer(uint32(a[0]), a[1], a[2])
	case "timer_settime", "timer_gettime", "timer_delete":
		return 0, p.onTimer(call, a)

	// Time.
	case "clock_gettime", "gettimeofday", "time", "times", "getrusage":
		return p.group.readClock(call, image.ClockCalls[r.Orig_rax], a)
	case "clock_getres":
		if _, _, err := p.group.findClock(a[0]); err != nil {
			return 0, err
		}
		return 0, p.mm.putIfAsked(a[1], timespec{Nanoseconds: 1})
	case "nanosleep":
		return 0, p.group.sleep(p.lane.clock.timeAfter(a[0]))
	case "clock_nanosleep":
		if _, _, err := p.group.findClock(a[0]); err != nil {
			return 0, err
		}
		if uint32(a[1]) != 0 {
			return 0, p.group.sleep(p.lane.clock.timeAt(a[0], a[2]))
		}
		return 0, p.group.sleep(p.lane.clock.timeAfter(a[2]))

	// The machine.
	case "uname":
		return 0, p.mm.put(a[0], p.systemName())
	case "sysinfo":
		return 0, p.mm.put(a[0], p.sysinfo())
	case "sched_getaffinity":
		return p.affinity(uint32(a[0]), a[1], a[2])
	case "sched_setaffinity":
		return 0, p.setAffinity(uint32(a[0]), uint32(a[1]), a[2])
	case "getcpu":
		return 0, cmp.Or(p.mm.putIfAsked(a[0], uint32(0)), p.mm.putIfAsked(a[1], uint32(0)))
	case "getrandom":
		return p.getrandom(a[0], a[1], uint32(a[2]))
	case "getpeername", "getsockname", "getsockopt", "sendto", "recvfrom", "shutdown", "connect", "setsockopt":
		return p.onSocket(call, a)
	case "bind", "listen":
		return 0, failure("it made the system call %s, and a job has no sockets with names: for Python's multiprocessing, start with fork or spawn, and use no Manager", call)
	case "socketpair":
		return 0, p.socketpair(uint32(a[0]), uint32(a[1]), a[3])
	case "socket":
		if uint32(a[0]) == localFamily {
			return p.fds.loneSocket(uint32(a[1]))
		}
		return 0, failure("it made the system call socket, and a program has no network: give it its data as files")
	}
	if answer, ok := harmless[call]; ok {
		return 0, answer
	} else if r.Orig_rax == askForDebugger {
		return 0, notImplemented
	}
	return 0, unanswered("%s", call)
}
