package offdisk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// sealOf returns "" if it cannot tell. No program can set a ctime, so a copy of the stamp has another, even one that is written over it.
func sealOf(path string) string {
	var note, stamp syscall.Stat_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if errors.Join(err, syscall.Stat(path+noteSuffix, &note), syscall.Stat(path+stampSuffix, &stamp)) != nil {
		return ""
	}
	return fmt.Sprintf("%s%d %d\n", boot, note.Ino, stamp.Ctim.Nano())
}

// inUseSinceBoot reports whether a program has written to this very file since the boot. It is false if it cannot tell.
func inUseSinceBoot(path string) bool {
	var file unix.Statx_t
	var uptime unix.Timespec
	if unix.Statx(unix.AT_FDCWD, path, 0, unix.STATX_BASIC_STATS|unix.STATX_BTIME, &file) != nil || file.Mask&unix.STATX_BTIME == 0 ||
		unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime) != nil {
		return false
	}
	at := func(t unix.StatxTimestamp) time.Time { return time.Unix(t.Sec, int64(t.Nsec)) }
	return fileTimes{at(file.Btime), at(file.Mtime), at(file.Ctime)}.showUseSince(time.Now().Add(-time.Duration(uptime.Nano())))
}

type fileTimes struct{ born, written, changed time.Time }

// A copy is written as it is born, or else is changed afterwards, when it gets the original's time. A node overwrites its note in place.
func (f fileTimes) showUseSince(boot time.Time) bool {
	const longestCopy = 50 * time.Millisecond
	return f.written.After(boot) && f.written.Equal(f.changed) && f.written.Sub(f.born) > longestCopy
}
