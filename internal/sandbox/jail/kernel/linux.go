package kernel

import (
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// This file has the numbers of Linux on x86-64, which package syscall has only when
// it is built for that platform.

// The system calls, in the order of their numbers, which have a gap.
const firstLaterCall = 424

var earlierCalls, laterCalls = strings.Fields(`
	read write open close stat fstat lstat poll lseek mmap mprotect munmap brk rt_sigaction rt_sigprocmask rt_sigreturn ioctl pread64
	pwrite64 readv writev access pipe select sched_yield mremap msync mincore madvise shmget shmat shmctl dup dup2 pause nanosleep
	getitimer alarm setitimer getpid sendfile socket connect accept sendto recvfrom sendmsg recvmsg shutdown bind listen getsockname
	getpeername socketpair setsockopt getsockopt clone fork vfork execve exit wait4 kill uname semget semop semctl shmdt msgget msgsnd
	msgrcv msgctl fcntl flock fsync fdatasync truncate ftruncate getdents getcwd chdir fchdir rename mkdir rmdir creat link unlink
	symlink readlink chmod fchmod chown fchown lchown umask gettimeofday getrlimit getrusage sysinfo times ptrace getuid syslog getgid
	setuid setgid geteuid getegid setpgid getppid getpgrp setsid setreuid setregid getgroups setgroups setresuid getresuid setresgid
	getresgid getpgid setfsuid setfsgid getsid capget capset rt_sigpending rt_sigtimedwait rt_sigqueueinfo rt_sigsuspend sigaltstack
	utime mknod uselib personality ustat statfs fstatfs sysfs getpriority setpriority sched_setparam sched_getparam sched_setscheduler
	sched_getscheduler sched_get_priority_max sched_get_priority_min sched_rr_get_interval mlock munlock mlockall munlockall vhangup
	modify_ldt pivot_root _sysctl prctl arch_prctl adjtimex setrlimit chroot sync acct settimeofday mount umount2 swapon swapoff
	reboot sethostname setdomainname iopl ioperm create_module init_module delete_module get_kernel_syms query_module quotactl
	nfsservctl getpmsg putpmsg afs_syscall tuxcall security gettid readahead setxattr lsetxattr fsetxattr getxattr lgetxattr fgetxattr
	listxattr llistxattr flistxattr removexattr lremovexattr fremovexattr tkill time futex sched_setaffinity sched_getaffinity
	set_thread_area io_setup io_destroy io_getevents io_submit io_cancel get_thread_area lookup_dcookie epoll_create epoll_ctl_old
	epoll_wait_old remap_file_pages getdents64 set_tid_address restart_syscall semtimedop fadvise64 timer_create timer_settime
	timer_gettime timer_getoverrun timer_delete clock_settime clock_gettime clock_getres clock_nanosleep exit_group epoll_wait
	epoll_ctl tgkill utimes vserver mbind set_mempolicy get_mempolicy mq_open mq_unlink mq_timedsend mq_timedreceive mq_notify
	mq_getsetattr kexec_load waitid add_key request_key keyctl ioprio_set ioprio_get inotify_init inotify_add_watch inotify_rm_watch
	migrate_pages openat mkdirat mknodat fchownat futimesat newfstatat unlinkat renameat linkat symlinkat readlinkat fchmodat
	faccessat pselect6 ppoll unshare set_robust_list get_robust_list splice tee sync_file_range vmsplice move_pages utimensat
	epoll_pwait signalfd timerfd_create eventfd fallocate timerfd_settime timerfd_gettime accept4 signalfd4 eventfd2 epoll_create1
	dup3 pipe2 inotify_init1 preadv pwritev rt_tgsigqueueinfo perf_event_open recvmmsg fanotify_init fanotify_mark prlimit64
	name_to_handle_at open_by_handle_at clock_adjtime syncfs sendmmsg setns getcpu process_vm_readv process_vm_writev kcmp
	finit_module sched_setattr sched_getattr renameat2 seccomp getrandom memfd_create kexec_file_load bpf execveat userfaultfd
	membarrier mlock2 copy_file_range preadv2 pwritev2 pkey_mprotect pkey_alloc pkey_free statx io_pgetevents rseq
`), strings.Fields(`
	pidfd_send_signal io_uring_setup io_uring_enter io_uring_register open_tree move_mount fsopen fsconfig fsmount fspick pidfd_open
	clone3 close_range openat2 pidfd_getfd faccessat2 process_madvise epoll_pwait2 mount_setattr quotactl_fd landlock_create_ruleset
	landlock_add_rule landlock_restrict_self memfd_secret process_mrelease futex_waitv set_mempolicy_home_node cachestat fchmodat2
`)

func nameOf(number uint64) string {
	switch {
	case number < uint64(len(earlierCalls)):
		return earlierCalls[number]
	case number-firstLaterCall < uint64(len(laterCalls)):
		return laterCalls[number-firstLaterCall]
	case number == launchCall:
		return "launch"
	case number == rankCall:
		return "rank"
	case number == exchangeCall:
		return "exchange"
	case number == printsCall:
		return "prints"
	case number == holdCall:
		return "hold"
	case number == staggerCall:
		return "stagger"
	case number == watchCall:
		return "watch"
	case number == partCall:
		return "part"
	}
	return "number " + strconv.FormatUint(number, 10)
}

// Flags of open.
const (
	readOnly, writeOnly, readAndWrite, accessModes = 0, 1, 2, 3

	create, exclusive, truncate, appendOnly = 0x40, 0x80, 0x200, 0x400
	noBlocking, closeOnExec                 = 0x800, 0x8_0000
	onlyDirectory, unnamed                  = 0x1_0000, 0x40_0000
	largeFile, noFollow, onlyPath           = 0x8000, 0x2_0000, 0x20_0000
	noTerminal, direct, noAccessTime        = 0x100, 0x4000, 0x4_0000
)

// An errno is a refusal that the program is told of.
type errno uint64

const (
	notPermitted   errno = 1
	noSuchFile     errno = 2
	noSuchProcess  errno = 3
	interrupted    errno = 4
	noSuchDevice   errno = 6
	listTooLong    errno = 7
	notExecutable  errno = 8
	badDescriptor  errno = 9
	noChild        errno = 10
	tryAgain       errno = 11
	noMemory       errno = 12
	denied         errno = 13
	badAddress     errno = 14
	busy           errno = 16
	exists         errno = 17
	notMappable    errno = 19
	notDirectory   errno = 20
	isDirectory    errno = 21
	invalid        errno = 22
	notTerminal    errno = 25
	cannotSeek     errno = 29
	brokenPipe     errno = 32
	outOfRange     errno = 34
	nameTooLong    errno = 36
	notImplemented errno = 38
	notEmpty       errno = 39
	tooManyLinks   errno = 40
	notSocket      errno = 88
	notSupported   errno = 95
	noSuchFamily   errno = 97
	wasReset       errno = 104
	timedOut       errno = 110
)

// result returns it as a call does.
func (e errno) result() uint64 { return -uint64(e) }

func (e errno) Error() string { return "errno " + strconv.Itoa(int(e)) }

// answerTo returns what Linux would say in place of the folder.
func answerTo(refusal folder.Error) error {
	switch refusal {
	case folder.ErrNotExist:
		return noSuchFile
	case folder.ErrExist:
		return exists
	case folder.ErrIsDir:
		return isDirectory
	case folder.ErrNotDir:
		return notDirectory
	case folder.ErrNotEmpty:
		return notEmpty
	}
	return failure("it used a name that a job's files cannot have: one that is too long, is not UTF-8, or has a backslash or a control character")
}

// A stat is Linux's struct stat.
type stat struct {
	Device, Inode, Links        uint64
	Mode, User, Group, _        uint32
	_, Size, BlockSize, Blocks  uint64
	Accessed, Modified, Changed timespec
	_                           [3]uint64
}

// Types of file, as in a stat's mode.
const pipeMode, characterMode, directoryMode, regularMode, linkMode, socketMode = 0o10000, 0o20000, 0o40000, 0o100000, 0o120000, 0o140000
