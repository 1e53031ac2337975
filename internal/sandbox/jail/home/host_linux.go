package home

import (
	"fmt"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// raisedStackBytes returns [Tree.StackBytes]. With no limit at all, glibc gives a thread less than usual.
func raisedStackBytes() uint64 {
	const usual, most = 8 << 20, 1 << 30
	var limit unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_STACK, &limit) != nil || limit.Cur <= usual || limit.Cur == unix.RLIM_INFINITY {
		return 0
	}
	return min(limit.Cur, most)
}

func isWritable(name string) bool { return unix.Access(name, unix.W_OK) == nil }

func isOwn(info fs.FileInfo) bool { return int(info.Sys().(*syscall.Stat_t).Uid) == os.Geteuid() }

// sharedInode returns [Entry.Inode] and [Entry.Links].
func sharedInode(info fs.FileInfo) (inode, links uint64) {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok && stat.Nlink > 1 {
		return stat.Ino, uint64(stat.Nlink)
	}
	return 0, 0
}

// InheritedDescriptors returns [Tree.Inherited]. Those that this process has opened itself are closed at an exec.
func InheritedDescriptors() (inherited []uint32) {
	open, _ := os.ReadDir("/proc/self/fd")
	for _, entry := range open {
		n, _ := strconv.ParseUint(entry.Name(), 10, 32)
		if flags, err := unix.FcntlInt(uintptr(n), unix.F_GETFD, 0); n > 2 && err == nil && flags&unix.FD_CLOEXEC == 0 {
			inherited = append(inherited, uint32(n))
		}
	}
	slices.Sort(inherited)
	return inherited
}

// onOneDevice tells a directory from a mount point.
func onOneDevice(a, b fs.FileInfo) bool {
	return a.Sys().(*syscall.Stat_t).Dev == b.Sys().(*syscall.Stat_t).Dev
}

// StatusTime returns when a file was last written, moved or relabelled, in nanoseconds since 1970.
func StatusTime(info fs.FileInfo) int64 { return info.Sys().(*syscall.Stat_t).Ctim.Nano() }

// LabsMachine describes this one. It reads the umask from /proc, since the system call would change it for our other threads.
func LabsMachine() *Machine {
	var m Machine
	var info unix.Sysinfo_t
	status, _ := os.ReadFile("/proc/self/status")
	_, umask, _ := strings.Cut(string(status), "\nUmask:")
	if _, err := fmt.Sscanf(umask, "%o", &m.Umask); err != nil || unix.Sysinfo(&info) != nil {
		return nil
	}
	m.MemoryBytes = uint64(info.Totalram) * uint64(info.Unit)
	groups, _ := os.Getgroups()
	m.HasGroups = len(groups) > 0
	if size := os.Getenv(StackVariable); isStackSize(size) {
		m.StackSize = size
	}
	return &m
}
