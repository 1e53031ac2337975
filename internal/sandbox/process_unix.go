//go:build unix

package sandbox

import (
	"bytes"
	"os"
	"runtime"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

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
