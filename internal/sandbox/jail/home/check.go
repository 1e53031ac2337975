package home

import (
	"cmp"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// These bound the work that one system call can cause, and what is put on a program's stack.
const (
	MaxPathBytes    = 4096
	maxEntries      = 1 << 16
	maxNames        = 1 << 16
	maxHomes        = 2
	maxCommandBytes = 64 << 10
)

// Check returns an error unless the tree is one that the jail can serve. A submitter may have written
// anything in it. Whatever it says, all workers read the same, so it need only be safe, and not be true.
// But a receipt lists a job's files by name, so no link may lead a job that opens one of those names to another file.
func (t *Tree) Check() error {
	command := strings.Join(slices.Concat(t.Args, t.Variables, t.JobsSession().Variables, t.Withheld), " ")
	switch executable := t.Entries[t.Executable]; {
	case len(t.Entries) > maxEntries:
		return fmt.Errorf("it asks about more than %d paths: give it its data with --file, and its software with --root", maxEntries)
	case len(t.Args) == 0 || len(command) > maxCommandBytes || strings.Contains(command, "\x00"):
		return fmt.Errorf("its name and variables must be text of at most %d KiB", maxCommandBytes>>10)
	case len(t.Withheld) > maxWithheld+1 || slices.ContainsFunc(t.Withheld, func(name string) bool { return !isName(name) }):
		return errors.New("its list of withheld variables makes no sense")
	case t.Keep.Check() != nil:
		return t.Keep.Check()
	case t.Session != nil && !t.Session.isSound() || len(t.Homes) > maxHomes:
		return errors.New("its session makes no sense")
	case executable == nil || !executable.Sent || !isPath(t.Folder) || t.Folder == "/" || IsMadeUp(t.Folder):
		return errors.New("it has no executable, or no folder to run in")
	}
	for dir := t.Folder; dir != "/"; dir = path.Dir(dir) {
		if e := t.Entries[dir]; e != nil && e.Kind == Link {
			return errors.New("the path of its folder has a link in it")
		}
	}
	isInDirectory := func(name string) bool {
		parent := t.Entries[path.Dir(name)]
		return path.Dir(name) == "/" || parent != nil && parent.Kind == Directory
	}
	for name, e := range t.Entries {
		if !e.isSound() || !isPath(name) || !isInDirectory(name) {
			return fmt.Errorf("its record of %.100q makes no sense", name)
		}
		if len(e.Names)+len(e.OddNames) > maxNames {
			return fmt.Errorf("it lists %.100q, which holds more than %d names", name, maxNames)
		}
		for inside := range e.Listing() {
			if !isName(inside) {
				return fmt.Errorf("its list of %.100q makes no sense", name)
			}
		}
	}
	for name, e := range t.Roots {
		if !e.isSound() || !isPath(name) {
			return fmt.Errorf("its root %.100q makes no sense", name)
		}
	}
	_, err := image.ParseEstimates(t.Estimates)
	return cmp.Or(err, t.checkPrograms())
}

func (e *Entry) isSound() bool {
	if e == nil || e.Unreadable && (e.Sent || e.Listing() != nil) || e.Stored != nil && (len(e.Stored) != len(chunk.Digest{}) || e.Size > chunk.MaxArrayBytes) {
		return false
	}
	return Missing <= e.Kind && e.Kind <= Link && (e.Sent || !e.Library) && (e.Kind == File || !e.Sent) && len(e.Target) < MaxPathBytes && (e.Kind == Link) == (e.Target != "")
}

func isPath(name string) bool {
	return path.IsAbs(name) && path.Clean(name) == name && len(name) < MaxPathBytes && !strings.Contains(name, "\x00")
}

func isName(name string) bool {
	const maxNameBytes = 255
	return name != "" && name != "." && name != ".." && len(name) <= maxNameBytes && !strings.ContainsAny(name, "/\x00")
}
