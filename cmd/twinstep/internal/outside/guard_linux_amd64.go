package outside

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A guard refuses two things that Landlock allows: to change the mode, owner, time or attributes of a file that is
// not the job's own, and to change a file in /tmp or /dev/shm that the job has not made. Seccomp holds each such call until
// the guard has looked at its paths. That stops a model's habits. It would not stop one that is written to cheat it.
type guard struct {
	folders []string
	// made are the paths at the top of those two that did not exist when the job first used them.
	made   *sync.Map
	litter *litter
	// hasMPI is for the third thing that it refuses. See network_linux_amd64.go.
	hasMPI bool
}

// A watched call has its arguments described by their positions, which count from 1. Zero is none.
type watched struct {
	number uint32
	// Each target is the position of a descriptor, and that of a path which starts from it or from the working directory.
	targets [][2]int
	// openFlags are those of a call that is watched only if it writes. atFlags may say that a last link is not followed.
	openFlags, atFlags int
	follows, metadata  bool
	// peer is the position of a socket's address, which its length follows.
	peer int
	// signals says that its first argument is the process that gets a signal.
	signals bool
}

var byPath, byDescriptor, byBoth = [][2]int{{0, 1}}, [][2]int{{1, 0}}, [][2]int{{1, 2}}

var watchedCalls = []watched{
	{number: unix.SYS_CHMOD, targets: byPath, follows: true, metadata: true},
	{number: unix.SYS_CHOWN, targets: byPath, follows: true, metadata: true},
	{number: unix.SYS_UTIME, targets: byPath, follows: true, metadata: true},
	{number: unix.SYS_UTIMES, targets: byPath, follows: true, metadata: true},
	{number: unix.SYS_SETXATTR, targets: byPath, follows: true, metadata: true},
	{number: unix.SYS_REMOVEXATTR, targets: byPath, follows: true, metadata: true},
	{number: unix.SYS_LCHOWN, targets: byPath, metadata: true},
	{number: unix.SYS_LSETXATTR, targets: byPath, metadata: true},
	{number: unix.SYS_LREMOVEXATTR, targets: byPath, metadata: true},
	{number: unix.SYS_FCHMOD, targets: byDescriptor, metadata: true},
	{number: unix.SYS_FCHOWN, targets: byDescriptor, metadata: true},
	{number: unix.SYS_FSETXATTR, targets: byDescriptor, metadata: true},
	{number: unix.SYS_FREMOVEXATTR, targets: byDescriptor, metadata: true},
	{number: unix.SYS_FCHMODAT, targets: byBoth, follows: true, metadata: true},
	{number: unix.SYS_FUTIMESAT, targets: byBoth, follows: true, metadata: true},
	{number: unix.SYS_FCHMODAT2, targets: byBoth, atFlags: 4, follows: true, metadata: true},
	{number: unix.SYS_UTIMENSAT, targets: byBoth, atFlags: 4, follows: true, metadata: true},
	{number: unix.SYS_FCHOWNAT, targets: byBoth, atFlags: 5, follows: true, metadata: true},
	{number: unix.SYS_SETXATTRAT, targets: byBoth, atFlags: 3, follows: true, metadata: true},
	{number: unix.SYS_REMOVEXATTRAT, targets: byBoth, atFlags: 3, follows: true, metadata: true},

	{number: unix.SYS_KILL, signals: true},
	{number: unix.SYS_RT_SIGQUEUEINFO, signals: true},
	{number: unix.SYS_PIDFD_OPEN, signals: true},
	{number: unix.SYS_CONNECT, peer: 2},
	{number: unix.SYS_SENDTO, peer: 5},

	{number: unix.SYS_OPEN, targets: byPath, openFlags: 2, follows: true},
	{number: unix.SYS_OPENAT, targets: byBoth, openFlags: 3, follows: true},
	{number: unix.SYS_CREAT, targets: byPath, follows: true},
	{number: unix.SYS_TRUNCATE, targets: byPath, follows: true},
	{number: unix.SYS_OPENAT2, targets: byBoth, follows: true},
	{number: unix.SYS_UNLINK, targets: byPath},
	{number: unix.SYS_RMDIR, targets: byPath},
	{number: unix.SYS_MKDIR, targets: byPath},
	{number: unix.SYS_MKNOD, targets: byPath},
	{number: unix.SYS_MKNODAT, targets: byBoth},
	{number: unix.SYS_SYMLINK, targets: [][2]int{{0, 2}}},
	{number: unix.SYS_SYMLINKAT, targets: [][2]int{{2, 3}}},
	{number: unix.SYS_UNLINKAT, targets: byBoth},
	{number: unix.SYS_MKDIRAT, targets: byBoth},
	{number: unix.SYS_RENAME, targets: [][2]int{{0, 1}, {0, 2}}},
	{number: unix.SYS_LINK, targets: [][2]int{{0, 1}, {0, 2}}},
	{number: unix.SYS_RENAMEAT, targets: [][2]int{{1, 2}, {3, 4}}},
	{number: unix.SYS_RENAMEAT2, targets: [][2]int{{1, 2}, {3, 4}}},
	{number: unix.SYS_LINKAT, targets: [][2]int{{1, 2}, {3, 4}}},
}

// A heldCall is Linux's seccomp_notif, and a ruling its seccomp_notif_resp.
type (
	heldCall struct {
		id                   uint64
		thread, _, number, _ uint32
		_                    uint64
		args                 [6]uint64
	}
	ruling struct {
		id    uint64
		_     int64
		errno int32
		flags uint32
	}
)

func cannotGuard() error {
	scope, _ := os.ReadFile("/proc/sys/kernel/yama/ptrace_scope")
	if s := string(scope); s == "3\n" || s == "2\n" && os.Geteuid() != 0 {
		return errors.New("this system does not let a process read the memory of its child")
	}
	tried := make(chan error)
	go func() {
		runtime.LockOSThread() // so that the filter ends with this goroutine
		listener, err := watch(nil)
		if err == nil {
			unix.Close(listener)
		}
		tried <- err
	}()
	return <-tried
}

// watch has the kernel hold these calls of this thread, and of whatever it starts.
func watch(calls []watched) (listener int, err error) {
	const load, jump, ret = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, unix.BPF_JMP | unix.BPF_K, unix.BPF_RET | unix.BPF_K
	const argsOffset, writes = 16, unix.O_WRONLY | unix.O_RDWR | unix.O_CREAT | unix.O_TRUNC
	hold, allow := unix.SockFilter{Code: ret, K: unix.SECCOMP_RET_USER_NOTIF}, unix.SockFilter{Code: ret, K: unix.SECCOMP_RET_ALLOW}
	filter := []unix.SockFilter{{Code: load}}
	for _, c := range calls {
		then := []unix.SockFilter{hold}
		if c.openFlags > 0 {
			then = []unix.SockFilter{{Code: load, K: uint32(argsOffset + 8*(c.openFlags-1))}, {Code: jump | unix.BPF_JSET, K: writes, Jf: 1}, hold, allow}
		}
		filter = append(append(filter, unix.SockFilter{Code: jump | unix.BPF_JEQ, K: c.number, Jf: uint8(len(then))}), then...)
	}
	filter = append(filter, allow)
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // without which the next call fails
	const flags = unix.SECCOMP_FILTER_FLAG_NEW_LISTENER | unix.SECCOMP_FILTER_FLAG_WAIT_KILLABLE_RECV | unix.SECCOMP_FILTER_FLAG_SPEC_ALLOW
	fd, _, errno := unix.Syscall(unix.SYS_SECCOMP, unix.SECCOMP_SET_MODE_FILTER, flags, uintptr(unsafe.Pointer(&program)))
	if errno != 0 {
		return 0, fmt.Errorf("seccomp cannot watch its system calls (%w)", errno)
	}
	return int(fd), nil
}

// startGuard guards the calling thread, which must be locked, and whatever it starts. Once ended is closed, the watched calls all fail,
// and tidy removes what they have made in /tmp and /dev/shm.
func startGuard(writable []string, hasMPI bool, ended <-chan struct{}) (tidy func(), err error) {
	g := guard{made: new(sync.Map), litter: &litter{paths: map[string]bool{}}, hasMPI: hasMPI}
	for _, path := range writable {
		if real, err := filepath.EvalSymlinks(path); err == nil && !home.IsScratchTop(path) {
			g.folders = append(g.folders, real)
		}
	}
	listener, err := watch(watchedCalls)
	if err == nil {
		go g.serve(listener, ended)
	}
	return g.litter.remove, err
}

func (g guard) serve(listener int, ended <-chan struct{}) {
	defer unix.Close(listener)
	const gapMs = 100
	for waiting := []unix.PollFd{{Fd: int32(listener), Events: unix.POLLIN}}; waiting[0].Revents&unix.POLLHUP == 0; {
		select {
		case <-ended:
			return
		default:
		}
		var held heldCall
		if n, _ := unix.Poll(waiting, gapMs); n <= 0 || waiting[0].Revents&unix.POLLIN == 0 || ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_RECV, unsafe.Pointer(&held)) != 0 {
			continue
		}
		r := ruling{id: held.id, errno: -int32(unix.EACCES)}
		if g.allows(held) {
			r = ruling{id: held.id, flags: unix.SECCOMP_USER_NOTIF_FLAG_CONTINUE}
		}
		for ioctl(listener, unix.SECCOMP_IOCTL_NOTIF_SEND, unsafe.Pointer(&r)) == unix.EINTR {
		}
	}
}

func ioctl(fd int, request uintptr, argument unsafe.Pointer) unix.Errno {
	_, _, errno := unix.Syscall(unix.SYS_IOCTL, uintptr(fd), request, uintptr(argument))
	return errno
}

func (g guard) allows(held heldCall) bool {
	c := watchedCalls[slices.IndexFunc(watchedCalls, func(c watched) bool { return c.number == held.number })]
	if c.signals {
		return maySignal(held)
	} else if c.peer > 0 {
		return held.args[c.peer-1] == 0 || g.mayReach(held, c.peer)
	}
	follows := c.follows && (c.atFlags == 0 || held.args[c.atFlags-1]&unix.AT_SYMLINK_NOFOLLOW == 0)
	var paths []string
	for n, target := range c.targets {
		path, isDescriptor, err := held.path(target[0], target[1])
		if err != nil {
			return false
		}
		real, exists := whereIs(path, follows || isDescriptor)
		if !exists {
			dir, _ := whereIs(path[:strings.LastIndex(strings.TrimRight(path, "/"), "/")+1], true)
			real = filepath.Join(dir, filepath.Base(path))
		}
		if paths = append(paths, real); g.inFolders(real) {
			continue
		}
		top, isShared := atScratchTop(real)
		switch _, isMade := g.made.Load(top); {
		case isMade:
		case isShared && !exists && top == real:
			if _, isThere := whereIs(real, false); isThere { // a link of the lab's that leads nowhere
				return false
			} else if n == len(c.targets)-1 && c.makes(held) {
				g.made.Store(top, true)
			}
		case strings.HasSuffix(real, " (deleted)"):
		case isShared || c.metadata && exists && filepath.IsAbs(real): // a pipe has no path
			return false
		}
	}
	g.note(c, held, paths[0], paths[len(paths)-1])
	return true
}

func (g guard) inFolders(path string) bool {
	return slices.ContainsFunc(g.folders, func(folder string) bool { return home.Within(folder, path) })
}

// atScratchTop returns the name at the top of /tmp or /dev/shm below which a path lies. A link or a mount may give those other paths.
func atScratchTop(path string) (top string, ok bool) {
	tmp, _ := os.Stat("/tmp")
	memory, _ := os.Stat(sharedMemory)
	for ; filepath.IsAbs(path) && path != "/"; path = filepath.Dir(path) {
		if dir, _ := os.Stat(filepath.Dir(path)); os.SameFile(dir, tmp) || os.SameFile(dir, memory) {
			return path, true
		}
	}
	return "", false
}

// makes reports whether a call creates its last target, if that is missing.
func (c watched) makes(held heldCall) bool {
	if c.openFlags > 0 {
		return held.args[c.openFlags-1]&unix.O_CREAT != 0
	}
	return !c.metadata && !slices.Contains([]uint32{unix.SYS_UNLINK, unix.SYS_UNLINKAT, unix.SYS_RMDIR, unix.SYS_TRUNCATE, unix.SYS_OPENAT2}, c.number)
}

// maySignal keeps a script that clears up from ending the lab's other processes. A group counts as the process that leads it.
func maySignal(held heldCall) bool {
	id := int(int32(held.args[0]))
	if id == 0 {
		id, _ = unix.Getpgid(int(held.thread))
	}
	if held.number == unix.SYS_KILL && held.args[1] == 0 || held.number == unix.SYS_PIDFD_OPEN && id == os.Getpid() { // neither ends any
		return true
	}
	for id = max(id, -id); id > 1; {
		status, err := os.ReadFile(fmt.Sprint("/proc/", id, "/status"))
		_, rest, _ := strings.Cut(string(status), "\nPPid:")
		if _, unread := fmt.Sscan(rest, &id); unread != nil {
			return errors.Is(err, fs.ErrNotExist) && int32(held.args[0]) > 0 // Linux then says that there is none
		} else if id == os.Getpid() {
			return true
		}
	}
	return false
}

// read returns what it can of the bytes to which an argument points.
func (h heldCall) read(position int, size uint64) []byte {
	memory, err := os.Open(fmt.Sprint("/proc/", h.thread, "/mem"))
	if err != nil {
		return nil
	}
	defer memory.Close()
	data := make([]byte, size)
	n, _ := memory.ReadAt(data, int64(h.args[position-1]))
	return data[:n]
}

// path returns one that means to us what two arguments mean to the caller.
func (h heldCall) path(descriptor, name int) (path string, isDescriptor bool, err error) {
	process := fmt.Sprint("/proc/", h.thread)
	start := process + "/cwd"
	if descriptor > 0 && int32(h.args[descriptor-1]) != unix.AT_FDCWD {
		start = fmt.Sprint(process, "/fd/", int32(h.args[descriptor-1]))
	}
	if name > 0 && h.args[name-1] != 0 {
		text, _, ends := bytes.Cut(h.read(name, unix.PathMax), []byte{0})
		if path = string(text); !ends {
			return "", false, unix.EFAULT
		}
	}
	for _, own := range [][2]string{{"/proc/self/", "/"}, {"/proc/thread-self/", "/"}, {"/dev/fd/", "/fd/"}, {"/dev/stdout", "/fd/1"}, {"/dev/stderr", "/fd/2"}} {
		if rest, found := strings.CutPrefix(path, own[0]); found {
			path = process + own[1] + rest
		}
	}
	switch {
	case path == "":
		return start, true, nil
	case filepath.IsAbs(path):
		return path, false, nil
	}
	return start + "/" + path, false, nil
}

// whereIs has the kernel say what a path leads to.
func whereIs(path string, follows bool) (real string, exists bool) {
	flags := unix.O_PATH | unix.O_CLOEXEC
	if !follows {
		flags |= unix.O_NOFOLLOW
	}
	fd, err := unix.Open(path, flags, 0)
	if err != nil {
		return "", false
	}
	defer unix.Close(fd)
	real, _ = os.Readlink(fmt.Sprint("/proc/self/fd/", fd))
	return real, true
}
