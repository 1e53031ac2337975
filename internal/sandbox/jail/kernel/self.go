package kernel

import (
	"bytes"
	"cmp"
	"debug/elf"
	"encoding/binary"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// This file has the files of /proc that describe a process or a thread. They have Linux's form, and follow from the job's state alone.

// A task is a thread of a process. The directory of the process describes its first thread, but has the time of them all.
type task struct {
	*Process
	thread  *thread
	isWhole bool
}

// taskFiles make the texts, by the files' names.
var taskFiles = map[string]func(task) string{
	"auxv":          task.auxv,
	"cgroup":        func(task) string { return "0::/\n" },
	"cmdline":       func(t task) string { return strings.Join(t.command(), "\x00") + "\x00" },
	"comm":          func(t task) string { return t.nameOf(t.thread) + "\n" },
	"environ":       task.environ,
	"limits":        task.limitsTable,
	"loginuid":      func(t task) string { return fmt.Sprint(t.fs.user()) },
	"maps":          task.maps,
	"mem":           func(task) string { return "" }, // it can only be written
	"mountinfo":     func(task) string { return "1 1 0:1 / / rw - tmpfs tmpfs rw\n" },
	"mounts":        func(task) string { return mounts },
	"oom_score":     func(task) string { return "0\n" },
	"oom_score_adj": func(task) string { return "0\n" },
	"smaps_rollup":  task.memorySummary,
	"stat":          task.stat,
	"statm":         func(t task) string { return fmt.Sprintf("%d %[1]d 0 0 0 %[1]d 0\n", t.shownBytes()/image.PageBytes) },
	"status":        task.status,
}

// taskOf takes the name of an open file, which has IDs in place of links. Another process may have inherited that file.
func (j *Job) taskOf(name string) (t task, file string, ok bool) {
	found := taskDirectory().FindStringSubmatch(name)
	if found == nil || taskFiles[found[3]] == nil {
		return t, "", false
	}
	id, _ := numberIn(cmp.Or(found[2], found[1]))
	for p := range j.processes {
		i := slices.IndexFunc(p.group.Threads, func(t *thread) bool { return t.ID == id })
		if i >= 0 || p.group.id == id && len(p.group.Threads) > 0 {
			return task{p, p.group.Threads[max(i, 0)], found[2] == ""}, found[3], true
		}
	}
	return t, "", false
}

// readSystem reads a file of /proc or /sys. As in Linux, a text that has grown since it was read to its end gives no more.
func (p *Process) readSystem(f *openFile, to []byte, offset uint64) (uint64, error) {
	if isMemoryFile(f) {
		return 0, unanswered("read of %.100q", f.Name)
	} else if f.AtEnd && offset == f.Offset && offset > 0 {
		return 0, nil
	}
	text, ok := p.machineFile(string(f.Name))
	if t, file, isOfTask := p.job.taskOf(string(f.Name)); isOfTask {
		text = taskFiles[file](t)
	} else if !ok {
		return 0, noSuchProcess
	}
	rest := text[min(offset, uint64(len(text))):]
	f.AtEnd = offset == f.Offset && len(rest) > 0 && len(rest) <= len(to)
	return uint64(copy(to, rest)), nil
}

// isThreadsName is true of a thread's comm, which can be written.
func isThreadsName(f *openFile) bool { return f.Kind == system && path.Base(string(f.Name)) == "comm" }

func (p *Process) writeThreadsName(f *openFile, name []byte) error {
	switch t, _, ok := p.job.taskOf(string(f.Name)); {
	case !ok:
		return noSuchProcess
	case t.Process != p:
		return invalid
	default:
		t.thread.setName(name)
		return nil
	}
}

const maxNameBytes = 15

func (t *thread) setName(name []byte) {
	name, _, _ = bytes.Cut(name[:min(len(name), maxNameBytes)], []byte{0})
	t.Name = append(slices.Clone(name), 0)
}

func (p *Process) nameOf(t *thread) string {
	name := string(t.Name)
	if name == "" {
		name = path.Base(p.fs.Home.Args[len(p.fs.Home.Args)-1])
	}
	return strings.TrimSuffix(name[:min(len(name), maxNameBytes)], "\x00")
}

// forgetMemoryInProc is for an exec. The open files that showed the old memory are empty from then on.
func (p *Process) forgetMemoryInProc() {
	for _, f := range p.fs.opened.Files {
		if f == nil || f.Kind != system {
			continue
		} else if t, file, _ := p.job.taskOf(string(f.Name)); t.Process == p && (file == "environ" || file == "maps" || file == "mem") {
			f.Kind = null
		}
	}
}

// environ shows the memory in which the variables were at the start. The withheld ones are elsewhere: see [Process.openEnviron].
func (t task) environ() string {
	at := t.startingText()
	text, _ := t.mm.memory.Memory(at.Variables, min(at.File-at.Variables, 2*maxListBytes))
	return string(text)
}

func (t task) auxv() string {
	words, _ := binary.Append(nil, binary.LittleEndian, t.auxiliaryVector(t.startingText()))
	return string(words)
}

// ticks is the processor's time, in hundredths of a second.
func (t task) ticks() uint64 {
	const nanosecondsPerTick = 1e7
	used := image.ProcessorTime(t.mm.memory)
	if !t.isWhole {
		used -= min(used, t.group.waited(t.thread))
	}
	return used / nanosecondsPerTick
}

func (t task) state() string {
	if t.thread.Wait != nil {
		return "S (sleeping)"
	}
	return "R (running)"
}

func (t task) stat() string {
	used, at := t.shownBytes(), t.startingText()
	return fmt.Sprintf("%d (%s) %.1s %d %d %d 0 -1 0 0 0 0 0 %d 0 0 0 20 0 %d 0 0 %d %d %d 0 0 %d 0 0 0 0 0 0 0 0 0 %d 0 0 0 0 0 0 0 0 %d %d %d %[16]d %d 0\n",
		t.thread.ID, t.nameOf(t.thread), t.state(), t.Parent, t.Group, t.Session, t.ticks(), len(t.group.Threads), used, used/image.PageBytes, uint64(never),
		at.Random, childSignal, t.mm.image.Heap.Addr, at.Random+randomBytes, at.Variables, at.File)
}

func (t task) status() string {
	var isIgnored, isCaught uint64
	for number, a := range t.Actions {
		if a.Handler == ignored {
			isIgnored |= 1 << (number - 1)
		} else if a.Handler != byDefault {
			isCaught |= 1 << (number - 1)
		}
	}
	var text strings.Builder
	line := func(name, format string, args ...any) { fmt.Fprintf(&text, name+":\t"+format+"\n", args...) }
	line("Name", "%s", strings.NewReplacer("\n", `\n`, `\`, `\\`).Replace(t.nameOf(t.thread)))
	line("Umask", "%04o", t.paths.Umask)
	line("State", "%s", t.state())
	line("Tgid", "%d", t.group.id)
	line("Pid", "%d", t.thread.ID)
	line("PPid", "%d", t.Parent)
	line("TracerPid", "0")
	line("Uid", "%d\t%[1]d\t%[1]d\t%[1]d", t.fs.user())
	line("Gid", "%d\t%[1]d\t%[1]d\t%[1]d", t.fs.group())
	for _, name := range []string{"VmPeak", "VmSize", "VmHWM", "VmRSS", "RssAnon", "VmData"} {
		line(name, "%8d kB", t.shownBytes()>>10)
	}
	line("VmStk", "%8d kB", t.mm.StackBytes>>10)
	line("VmSwap", "%8d kB", 0)
	line("Threads", "%d", len(t.group.Threads))
	line("SigPnd", "%016x", setOf(t.thread.Pending))
	line("ShdPnd", "%016x", setOf(t.Pending))
	line("SigBlk", "%016x", t.thread.BlockedSignals)
	line("SigIgn", "%016x", isIgnored)
	line("SigCgt", "%016x", isCaught)
	line("Cpus_allowed", "%s", spellMask(t.coresOf(t.thread)))
	line("Cpus_allowed_list", "%s", spellList(t.coresOf(t.thread)))
	line("Mems_allowed", "1")
	line("Mems_allowed_list", "0")
	line("voluntary_ctxt_switches", "0")
	line("nonvoluntary_ctxt_switches", "0")
	return text.String()
}

func (t task) memorySummary() string {
	text := fmt.Sprintf("%x-%x ---p 00000000 00:00 0 [rollup]\n", t.mm.image.Executable.Addr, t.mm.image.Stack.End())
	for _, name := range []string{"Rss:", "Pss:", "Private_Dirty:", "Anonymous:"} {
		text += fmt.Sprintf("%-16s%8d kB\n", name, t.shownBytes()>>10)
	}
	return text + "Swap:                  0 kB\n"
}

// maps has the files of code, in which runtimes look for themselves, and the stack, which glibc looks for. All other memory is one heap.
func (t task) maps() string {
	const mostBytes, nameColumn = 4 << 20, 72
	img := t.mm.image
	names := map[*image.Object]string{img.Executable: t.ownPath()}
	for name, o := range img.Libraries {
		if o == img.Linker || slices.Contains(t.mm.Loaded, o.Addr) {
			names[o] = name
		}
	}
	var text strings.Builder
	line := func(s image.Span, access string, offset uint64, name string) {
		fmt.Fprintf(&text, "%-*s %s\n", nameColumn, fmt.Sprintf("%08x-%08x %sp %08x 00:00 0", s.Addr, s.End(), access, offset), name)
	}
	for _, o := range slices.SortedFunc(maps.Keys(names), func(a, b *image.Object) int { return byAddress(a.Span, b.Span) }) {
		for _, s := range o.ProgramHeaders() {
			if elf.ProgType(s.Type) == elf.PT_LOAD && s.Memsz > 0 && text.Len() < mostBytes {
				first := (o.Base + s.Vaddr) &^ (image.PageBytes - 1)
				access := [...]string{"r--", "r-x", "rw-", "rwx"}[elf.ProgFlag(s.Flags)&(elf.PF_W|elf.PF_X)]
				line(image.Span{Addr: first, Size: image.RoundUp(o.Base+s.Vaddr+s.Memsz) - first}, access, s.Off&^(image.PageBytes-1), names[o])
			}
		}
	}
	if line(img.Heap, "rw-", 0, "[heap]"); len(t.mm.Places) > 0 {
		line(img.Places.Span, "rw-", 0, "")
	}
	line(img.Stack, "rw-", 0, "[stack]")
	return text.String()
}

func (t task) limitsTable() string {
	const row = "%-25s %-20s %-20s %-10s\n"
	spell := func(n uint64) string {
		if n == never {
			return "unlimited"
		}
		return fmt.Sprint(n)
	}
	text := fmt.Sprintf(row, "Limit", "Soft Limit", "Hard Limit", "Units")
	for resource, kind := range [limitKinds][2]string{
		{"cpu time", "seconds"}, {"file size", "bytes"}, {"data size", "bytes"}, {"stack size", "bytes"}, {"core file size", "bytes"}, {"resident set", "bytes"},
		{"processes", "processes"}, {"open files", "files"}, {"locked memory", "bytes"}, {"address space", "bytes"}, {"file locks", "locks"},
		{"pending signals", "signals"}, {"msgqueue size", "bytes"}, {"nice priority"}, {"realtime priority"}, {"realtime timeout", "us"},
	} {
		l := t.limitOn(uint32(resource))
		text += fmt.Sprintf(row, "Max "+kind[0], spell(l.Soft), spell(l.Hard), kind[1])
	}
	return text
}
