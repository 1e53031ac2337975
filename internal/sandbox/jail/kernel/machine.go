package kernel

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file describes the machine that every program sees: the lab's number of cores (cores.go), its umask and its size of memory, with a made-up name.

const release = "6.1.0"

func (p *Process) systemName() (name [6][65]byte) {
	host := "twinstep"
	if p.mm.image.Experiment == image.OtherMachine {
		host = "other"
	}
	for i, s := range []string{"Linux", host, release, "1", "x86_64"} {
		copy(name[i][:], s)
	}
	return name
}

func (fs *fileSystem) firstUmask() uint64 {
	if labs := fs.Home.JobsSession().Machine; labs != nil {
		return uint64(labs.Umask)
	}
	return 0o22
}

// machineBytes is the lab's memory, unless the job may use more than that, and more than a usual trial. Then it is made up. glibc's qsort is stable
// only for arrays up to a quarter of it, so it must be large, and the result should not change with the limit.
func (p *Process) machineBytes() uint64 {
	const usual, timesTheLimit = 64 << 30, 4
	size := max(usual, timesTheLimit*p.mm.image.MemoryBytes)
	if labs := p.fs.Home.JobsSession().Machine; labs != nil && max(labs.MemoryBytes, home.TrialMemoryBytes) >= p.mm.image.MemoryBytes {
		size = labs.MemoryBytes
	}
	if p.mm.image.Experiment == image.OtherMachine {
		return 2 * size
	}
	return size
}

func (p *Process) freeBytes() uint64 {
	return p.machineBytes() - min(p.mm.usedBytes(), p.machineBytes())
}

// A sysinfo is Linux's struct of that name.
type sysinfo struct {
	Uptime      uint64
	_           [3]uint64
	Total, Free uint64
	_           [4]uint64
	Processes   uint64
	_           [2]uint64
	UnitBytes   uint64
}

func (p *Process) sysinfo() sysinfo {
	uptime := (p.lane.clock.now() + image.Shift(p.mm.memory)) / uint64(time.Second)
	return sysinfo{Uptime: uptime, Total: p.machineBytes(), Free: p.freeBytes(), Processes: 1, UnitBytes: 1}
}

// statfs is Linux's struct of that name, for a tmpfs of 1 TiB that is empty. The job's own limit is met by failing.
var statfs = [15]uint64{0x0102_1994, image.PageBytes, 1 << 28, 1 << 28, 1 << 28, 1 << 28, 1 << 28, 0, 255, image.PageBytes}

// systemFile returns the text of a file in /proc or /sys.
func (p *Process) systemFile(path string) (text string, ok bool) {
	used := p.mm.usedBytes()
	switch strings.Replace(path, fmt.Sprintf("/proc/%d/", p.group.id), "/proc/self/", 1) {
	case "/proc/cpuinfo":
		return p.fs.cpuinfo(), true
	case "/proc/stat":
		return "cpu  0 0 0 0 0 0 0 0 0 0\n" + p.fs.forEachCore("cpu%d 0 0 0 0 0 0 0 0 0 0\n"), true
	case "/proc/loadavg":
		return fmt.Sprintf("0.00 0.00 0.00 1/1 %d\n", p.group.id), true
	case "/proc/meminfo":
		free := p.freeBytes() >> 10
		return fmt.Sprintf("MemTotal: %d kB\nMemFree: %d kB\nMemAvailable: %[2]d kB\nBuffers: 0 kB\nCached: 0 kB\nSwapTotal: 0 kB\nSwapFree: 0 kB\n",
			p.machineBytes()>>10, free), true
	case "/proc/version":
		return "Linux version " + release + "\n", true
	case "/proc/filesystems":
		return "nodev\ttmpfs\n", true
	case "/proc/mounts", "/proc/self/mounts":
		return "tmpfs / tmpfs rw 0 0\n", true
	case "/proc/self/mountinfo":
		return "1 1 0:1 / / rw - tmpfs tmpfs rw\n", true
	case "/proc/self/loginuid":
		return fmt.Sprint(p.fs.user()), true
	case "/proc/self/cgroup":
		return "0::/\n", true
	case "/proc/self/cmdline":
		return strings.Join(p.command(), "\x00") + "\x00", true
	case "/proc/self/stat":
		return fmt.Sprintf("%d (%s) R 1 %[1]d %[1]d 0 -1 0 0 0 0 0 0 0 0 0 20 0 1 0 0 %[3]d %d%s\n",
			p.group.id, programName, used, used/image.PageBytes, strings.Repeat(" 0", 28)), true
	case "/proc/self/statm":
		return fmt.Sprintf("%d %[1]d 0 0 0 %[1]d 0\n", used/image.PageBytes), true
	case "/proc/self/status":
		return fmt.Sprintf("Name:\t%s\nPid:\t%d\nTracerPid:\t0\nVmPeak:\t%d kB\nVmSize:\t%[3]d kB\nVmHWM:\t%[3]d kB\nVmRSS:\t%[3]d kB\n"+
			"Threads:\t1\nCpus_allowed:\t%s\nMems_allowed:\t1\n", programName, p.group.id, used>>10, coreMask(0, p.fs.Home.JobsSession().UsableCores)), true
	case "/proc/self/maps": // in which glibc looks for the stack
		heap, stack := p.mm.image.Heap, p.mm.image.Stack
		return fmt.Sprintf("%x-%x rw-p 00000000 00:00 0 [heap]\n%x-%x rw-p 00000000 00:00 0 [stack]\n", heap.Addr, heap.End(), stack.Addr, stack.End()), true
	}
	text, ok = p.fs.topology(path)[path]
	return text, ok
}

// isOptional reports whether a file of the system is one that a real Linux may lack too: a setting,
// a part of /sys, or one that lscpu tries for other kinds of machine. A program that opens any other that we lack has counted on it.
func isOptional(path string) bool {
	below, inProc := strings.CutPrefix(path, "/proc/")
	first, _, _ := strings.Cut(below, "/")
	return !inProc || slices.Contains([]string{"sys", "sysinfo", "bus", "xen", "efi", "vz", "bc", "iSeries", "device-tree"}, first)
}
