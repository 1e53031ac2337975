package kernel

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file describes the machine that every program sees: the lab's number of cores (cores.go), its umask and its size of memory, with a made-up name (hostname.go).

const release = "6.1.0"

// groups is getgroups.
func (p *Process) groups(room int32, to uint64) (uint64, error) {
	switch groups, err := p.fs.Home.Groups(); {
	case err != nil || room == 0:
		return uint64(len(groups)), err
	case int(room) < len(groups):
		return 0, invalid
	default:
		return uint64(len(groups)), p.mm.put(to, groups)
	}
}

func (p *Process) systemName() (name [6][65]byte) {
	for i, s := range []string{"Linux", p.hostName(), release, "1", "x86_64"} {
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

// shownBytes is the memory that a process is told it uses.
func (p *Process) shownBytes() uint64 {
	return p.mm.usedBytes() + p.mm.image.Experiment.ExtraBytes(uint64(p.group.id))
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

func (p *Process) uptime() uint64 { return p.lane.clock.now() + image.Shift(p.mm.memory) }

func (p *Process) sysinfo() sysinfo {
	return sysinfo{Uptime: p.uptime() / uint64(time.Second), Total: p.machineBytes(), Free: p.freeBytes(), Processes: 1, UnitBytes: 1}
}

// statfs is Linux's struct of that name, for a tmpfs of 1 TiB that is empty. The job's own limit is met by failing.
var statfs = [15]uint64{0x0102_1994, image.PageBytes, 1 << 28, 1 << 28, 1 << 28, 1 << 28, 1 << 28, 0, 255, image.PageBytes}

const mounts = "tmpfs / tmpfs rw 0 0\n"

// machineFile returns the text of a file in /proc or /sys that is the same for all processes.
func (p *Process) machineFile(path string) (text string, ok bool) {
	switch path {
	case "/proc/cpuinfo":
		return p.fs.cpuinfo(), true
	case "/proc/stat":
		booted := uint64(p.mm.image.Clock.Date(0)) / uint64(time.Second)
		return "cpu  0 0 0 0 0 0 0 0 0 0\n" + p.fs.forEachCore("cpu%d 0 0 0 0 0 0 0 0 0 0\n") + fmt.Sprintf("btime %d\n", booted), true
	case "/proc/uptime":
		hundredths := p.uptime() / uint64(10*time.Millisecond)
		return fmt.Sprintf("%d.%02d 0.00\n", hundredths/100, hundredths%100), true
	case "/proc/loadavg":
		return fmt.Sprintf("0.00 0.00 0.00 1/1 %d\n", p.group.id), true
	case "/proc/meminfo":
		free := p.freeBytes() >> 10
		return fmt.Sprintf("MemTotal: %d kB\nMemFree: %d kB\nMemAvailable: %[2]d kB\nBuffers: 0 kB\nCached: 0 kB\nActive: 0 kB\nInactive: 0 kB\nSwapTotal: 0 kB\nSwapFree: 0 kB\nShmem: 0 kB\n",
			p.machineBytes()>>10, free), true
	case "/proc/sys/kernel/hostname":
		return p.hostName() + "\n", true
	}
	if text, ok = fixedFiles[path]; !ok {
		text, ok = p.fs.topology(path)[path]
	}
	return text, ok
}

var fixedFiles = map[string]string{
	"/proc/cgroups":              "#subsys_name\thierarchy\tnum_cgroups\tenabled\n",
	"/proc/filesystems":          "nodev\ttmpfs\n",
	"/proc/mounts":               mounts,
	"/proc/swaps":                "Filename\t\t\t\tType\t\tSize\t\tUsed\t\tPriority\n",
	"/proc/sys/kernel/osrelease": release + "\n",
	"/proc/sys/kernel/ostype":    "Linux\n",
	"/proc/version":              "Linux version " + release + "\n",
	"/proc/vmstat":               "pswpin 0\npswpout 0\n",
}

// isOptional reports whether a file of the system is one that a real Linux may lack too: a setting, a part of /sys, one that depends
// on how the kernel was built, or one that lscpu tries for other kinds of machine. A program that opens any other that we lack has counted on it.
func (fc *fsContext) isOptional(path string) bool {
	below, inProc := strings.CutPrefix(path, "/proc/")
	optional := []string{"sys", "sysinfo", "bus", "xen", "efi", "vz", "bc", "iSeries", "device-tree", "driver", "pressure", "version_signature"}
	if _, rest, isOwn := fc.cutOwnTask(path); isOwn {
		below, optional = rest, []string{"coredump_filter", "cpuset", "io", "numa_maps", "schedstat"}
	}
	first, _, _ := strings.Cut(below, "/")
	return !inProc || slices.Contains(optional, first)
}
