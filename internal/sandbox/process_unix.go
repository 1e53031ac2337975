//go:build unix

package sandbox

import (
	"bytes"
	"errors"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// claimPipes moves the parent's pipes out of the way of a program that reads or
// prints. What it prints goes to standard error.
func claimPipes() (in, out *os.File, err error) {
	inFD, inErr := unix.FcntlInt(0, unix.F_DUPFD_CLOEXEC, 0)
	outFD, outErr := unix.FcntlInt(1, unix.F_DUPFD_CLOEXEC, 0)
	nothing, err := os.Open(os.DevNull)
	if err = errors.Join(inErr, outErr, err); err != nil {
		return nil, nil, err
	}
	defer nothing.Close()
	err = errors.Join(unix.Dup2(int(nothing.Fd()), 0), unix.Dup2(2, 1), unix.Setrlimit(unix.RLIMIT_CORE, &unix.Rlimit{}))
	return os.NewFile(uintptr(inFD), "parent"), os.NewFile(uintptr(outFD), "parent"), err
}

func usage() (u unix.Rusage) {
	unix.Getrusage(unix.RUSAGE_SELF, &u)
	return u
}

func processorTime() time.Duration {
	u := usage()
	return time.Duration(u.Utime.Nano() + u.Stime.Nano())
}

var statm = sync.OnceValues(func() (*os.File, error) { return os.Open("/proc/self/statm") })

func residentBytes() uint64 {
	if runtime.GOOS == "darwin" {
		return uint64(usage().Maxrss) // on Linux, this starts at the parent's
	}
	file, err := statm()
	if err != nil {
		return 0
	}
	var line [64]byte
	file.ReadAt(line[:], 0)
	_, rest, _ := bytes.Cut(line[:], []byte(" "))
	resident, _, _ := bytes.Cut(rest, []byte(" "))
	pages, _ := strconv.ParseUint(string(resident), 10, 64)
	return pages * uint64(os.Getpagesize())
}
