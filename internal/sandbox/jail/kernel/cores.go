package kernel

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A program is told of as many cores as the lab has, so that it starts as many threads as it does there. Those still take turns on one.
// The cores that it may use are the first ones, and all are in one package.

func (p *Process) affinity(id uint32, size, to uint64) (uint64, error) {
	mask := p.coresOf(p.threadWith(id))
	if uint32(size) < uint32(8*len(mask)) {
		return 0, invalid
	}
	return uint64(8 * len(mask)), p.mm.put(to, mask)
}

// coresOf returns the mask of those that a thread may use, or with nil the job.
func (p *Process) coresOf(t *thread) []uint64 {
	s := p.fs.Home.JobsSession()
	mask := maskOf(0, s.UsableCores, s.Cores)
	if t != nil {
		copy(mask, t.Cores)
	}
	return mask
}

// maskOf returns a set of neighbours among all the cores.
func maskOf(from, count, all int) []uint64 {
	mask := make([]uint64, (all+63)/64)
	for core := from; core < from+count; core++ {
		mask[core/64] |= 1 << (core % 64)
	}
	return mask
}

// setAffinity changes only what a thread and those that it starts are told. Libraries choose their numbers of threads by that.
func (p *Process) setAffinity(id, size uint32, from uint64) error {
	s, t := p.fs.Home.Session, p.threadWith(id)
	if s == nil { // nobody knows which cores its lab had
		return nil
	} else if t == nil {
		return unanswered("sched_setaffinity, for a process that it has not started")
	}
	given, err := p.mm.readable(from, uint64(min(size, home.MaxCores/8)))
	mask := make([]uint64, (s.Cores+63)/64)
	for core := range min(s.Cores, 8*len(given)) {
		mask[core/64] |= uint64(given[core/8]>>(core%8)&1) << (core % 64)
	}
	if err != nil || slices.Max(mask) == 0 {
		return cmp.Or[error](err, invalid)
	}
	t.Cores = mask
	return nil
}

// threadWith takes zero for the running thread. It returns nil if the job has none with this ID.
func (p *Process) threadWith(id uint32) *thread {
	for t := range p.job.threads {
		if t.ID == cmp.Or(id, p.group.running.ID) {
			return t
		}
	}
	return nil
}

// spellMask spells a set of cores as /proc and /sys do, in words of 32 bits with the highest first.
func spellMask(mask []uint64) string {
	var text string
	for _, word := range mask {
		text = fmt.Sprintf(",%08x,%08x", word>>32, uint32(word)) + text
	}
	return strings.TrimLeft(text, ",0")
}

// spellList spells it as ranges.
func spellList(mask []uint64) string {
	var ranges []string
	has := func(core int) bool { return core < 64*len(mask) && mask[core/64]>>(core%64)&1 != 0 }
	for core, first := 0, 0; core < 64*len(mask); core++ {
		switch {
		case !has(core):
			first = core + 1
		case has(core + 1):
		case core == first:
			ranges = append(ranges, fmt.Sprint(core))
		default:
			ranges = append(ranges, fmt.Sprintf("%d-%d", first, core))
		}
	}
	return strings.Join(ranges, ",")
}

// forEachCore repeats a text, in which each verb stands for the core's number.
func (fs *fileSystem) forEachCore(format string) string {
	var text strings.Builder
	for core := range fs.Home.JobsSession().Cores {
		fmt.Fprintf(&text, format, core)
	}
	return text.String()
}

func (fs *fileSystem) cpuinfo() string {
	cores := fs.Home.JobsSession().Cores
	return fs.forEachCore("processor\t: %d\nvendor_id\t: GenuineIntel\ncpu family\t: 6\nmodel\t\t: 60\nmodel name\t: x86-64-v3\ncpu MHz\t\t: 1000.000\n" +
		fmt.Sprintf("physical id\t: 0\nsiblings\t: %d\ncore id\t\t: %%[1]d\ncpu cores\t: %[1]d\n", cores) +
		"flags\t\t: fpu cx8 cmov mmx fxsr sse sse2 pni ssse3 fma cx16 sse4_1 sse4_2 movbe popcnt xsave avx f16c lm abm bmi1 avx2 bmi2\n\n")
}

// topology returns as much of /sys as glibc, hwloc and lscpu need in order to find the cores. It returns nothing unless a path is in /sys.
func (fs *fileSystem) topology(abs string) map[string]string {
	const processors = "/sys/devices/system/cpu/"
	if !home.Within("/sys", abs) {
		return nil
	} else if fs.coreFiles != nil {
		return fs.coreFiles
	}
	cores, all := fs.Home.JobsSession().Cores, "0\n"
	if cores > 1 {
		all = fmt.Sprintf("0-%d\n", cores-1)
	}
	fs.coreFiles = map[string]string{processors + "online": all, processors + "possible": all, processors + "present": all}
	for core := range cores {
		dir := fmt.Sprintf("%scpu%d/topology/", processors, core)
		fs.coreFiles[dir+"core_id"], fs.coreFiles[dir+"physical_package_id"] = fmt.Sprintln(core), "0\n"
		fs.coreFiles[dir+"core_cpus"], fs.coreFiles[dir+"package_cpus"] = spellMask(maskOf(core, 1, cores))+"\n", spellMask(maskOf(0, cores, cores))+"\n"
		fs.coreFiles[dir+"thread_siblings"], fs.coreFiles[dir+"core_siblings"] = fs.coreFiles[dir+"core_cpus"], fs.coreFiles[dir+"package_cpus"] // their older names
	}
	return fs.coreFiles
}

// systemDirectory returns what is in a directory of /sys, or nothing if there is no such directory.
func (fs *fileSystem) systemDirectory(abs string) map[string]home.Kind {
	inside := map[string]home.Kind{}
	for name := range fs.topology(abs) {
		if below, ok := strings.CutPrefix(name, abs+"/"); ok {
			first, _, isDeeper := strings.Cut(below, "/")
			if inside[first] = home.File; isDeeper {
				inside[first] = home.Directory
			}
		}
	}
	return inside
}
