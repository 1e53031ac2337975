package kernel

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// This file has the directories and links of /proc. machine.go and self.go have its files.

const (
	ownProcess, ownThread                = "/proc/self", "/proc/thread-self"
	ownExecutable, ownDirectory, ownRoot = "/proc/self/exe", "/proc/self/cwd", "/proc/self/root"
	ownDescriptors                       = "/proc/self/fd"
)

// numberIn reads a name in /proc, which has no leading zeros.
func numberIn(name string) (uint32, bool) {
	n, err := strconv.ParseUint(name, 10, 32)
	return uint32(n), err == nil && strconv.FormatUint(n, 10) == name
}

// taskDirectory matches a path that begins with the directory of a process or a thread. Its groups are their names, and the rest of the path.
var taskDirectory = sync.OnceValue(func() *regexp.Regexp {
	return regexp.MustCompile(`(?s)^/+proc/+(self|thread-self|\d+)(?:/+task/+(\d+))?(?:$|/+(.*))`)
})

// cutOwnTask splits a path after the directory of this process, or of one of its threads. It gives that its real name, which has no link.
func (fc *fsContext) cutOwnTask(name string) (dir, rest string, ok bool) {
	if !strings.Contains(name, "/proc/") {
		return "", "", false
	}
	tg, found := fc.process.group, taskDirectory().FindStringSubmatch(name)
	isOwn := func(name string) bool {
		id, ok := numberIn(name)
		return ok && (id == tg.id || tg.hasThread(id))
	}
	if found == nil {
		return "", "", false
	}
	process, thread, own := found[1], found[2], fmt.Sprint(tg.id)
	if process == "self" {
		process = own
	} else if process == "thread-self" && thread == "" {
		process, thread = own, fmt.Sprint(tg.running.ID)
	}
	if thread == "" {
		return "/proc/" + process, found[3], isOwn(process)
	}
	return "/proc/" + process + "/task/" + thread, found[3], isOwn(process) && isOwn(thread)
}

// bySelf spells a path through one of the program's own links as the rest of the kernel knows it.
func (fc *fsContext) bySelf(name string) string {
	_, rest, ok := fc.cutOwnTask(name)
	switch first, beyond, goesOn := strings.Cut(rest, "/"); {
	case ok && first == "root" && goesOn:
		return fc.bySelf("/" + beyond)
	case ok && slices.Contains([]string{"exe", "cwd", "fd", "root"}, first):
		return ownProcess + "/" + rest
	}
	return name
}

// procDirectory returns the one name by which the kernel knows a directory in /proc.
func (fc *fsContext) procDirectory(abs string) (name string, ok bool) {
	if abs == "/proc" || abs == ownDescriptors {
		return abs, true
	}
	dir, rest, ok := fc.cutOwnTask(abs)
	return path.Join(dir, rest), ok && (rest == "" || rest == "task" && path.Dir(dir) == "/proc")
}

// findOfOther is for the directory of another of the job's processes, by which a script tells that it is still there. It returns nothing for any other path.
func (fc *fsContext) findOfOther(abs string) (*openFile, error) {
	below, inProc := strings.CutPrefix(abs, "/proc/")
	name, rest, _ := strings.Cut(below, "/")
	id, isNumber := numberIn(name)
	has := func(p *Process) bool {
		return p != fc.process && p.group.id == id || slices.ContainsFunc(p.Zombies, func(z zombie) bool { return z.ID == id })
	}
	switch {
	case !inProc || !isNumber || !fc.process.job.hasProcess(has):
		return nil, nil
	case rest == "":
		return directoryAt(abs), nil
	}
	return nil, failure("it looked at %.100q, and the jail does not describe other processes: to see whether one is running, use kill -0 or wait", abs)
}

// contentsOf is [fileSystem.contentsOf], with the two directories of /proc of which the jail has every entry.
func (fc *fsContext) contentsOf(abs string) ([]string, map[string]home.Kind, error) {
	p, kinds := fc.process, map[string]home.Kind{}
	if _, rest, isOwn := fc.cutOwnTask(abs); isOwn && rest == "task" {
		for _, t := range p.group.Threads {
			kinds[fmt.Sprint(t.ID)] = home.Directory
		}
	} else if isOwn && rest == "fd" {
		for n := range uint64(maxDescriptors) {
			if _, err := p.fds.file(n); err != badDescriptor {
				kinds[fmt.Sprint(n)] = home.Link
			}
		}
	} else {
		return fc.fs.contentsOf(abs)
	}
	return slices.Sorted(maps.Keys(kinds)), kinds, nil
}

// procLink returns where a link in /proc leads.
func (fc *fsContext) procLink(abs string) (target string, ok bool) {
	switch abs {
	case ownProcess, ownThread:
		dir, _, _ := fc.cutOwnTask(abs)
		return strings.TrimPrefix(dir, "/proc/"), true
	case ownExecutable:
		return fc.process.ownPath(), true
	case ownDirectory:
		return asInProc(string(fc.Directory)), true
	case ownRoot:
		return "/", true
	}
	n, ok := descriptorAt(abs)
	f, err := fc.process.fds.file(n)
	if !ok || err != nil || path.Dir(abs) == "/dev" {
		return "", false
	}
	return fc.nameInProc(f.inFolder()), true
}

// nameInProc returns what Linux calls an open file. At home a standard stream could be any file, so it gets
// the name by which the program can open it again. That is empty if it has put another file in the stream's place.
func (fc *fsContext) nameInProc(f *openFile) string {
	switch name := string(f.Name); {
	case f.Kind == standardInput || f.Kind == displacedStream || f.Kind == regular && fc.fs.isStream(name):
		for n, stream := range standardStreams {
			if other, _ := fc.process.fds.file(uint64(n)); other == f {
				return stream
			}
		}
		return ""
	case f.Kind == regular && isUnlinked(name):
		return fc.fs.pathOf(string(f.RemovedName)) + " (deleted)"
	case isRemoved(name):
		return asInProc(name)
	case f.Kind == pipeEnd:
		return fmt.Sprintf("pipe:[%d]", f.pipeInode())
	case f.Kind == socketEnd:
		return fmt.Sprintf("socket:[%d]", f.pipeInode())
	}
	fixed := map[kind]string{null: "/dev/null", zeroDevice: "/dev/zero", eventCounter: "anon_inode:[eventfd]", epollSet: "anon_inode:[eventpoll]"}
	return cmp.Or(fixed[f.Kind], fc.fs.pathOf(strings.TrimPrefix(string(f.Name), folder.AsGiven)))
}

// throughProc replaces a link to a file or a directory where a path goes on beyond it. The rest is what follows the link, or else the whole path.
func (fc *fsContext) throughProc(name string) (whole, rest string) {
	const longest = len("/proc/self/fd/4294967295")
	for i := range min(len(name), longest+1) {
		if name[i] != '/' || !home.IsMadeUp(name[:i]) {
			continue
		}
		if target, ok := fc.procLink(name[:i]); ok && path.IsAbs(target) {
			return target + name[i:], name[i+1:]
		}
	}
	return name, name
}
