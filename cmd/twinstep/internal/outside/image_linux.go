package outside

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A job that has an image for its "/" needs the same outside the jail. So its keeper gets user and mount namespaces, and puts that view together.

// view binds what the trial has met beside the image too, and the directory of the run's own files.
func (j Job) view(own string) (v home.View) {
	v.Bound = append(slices.Clip(j.Root.Bound), "/proc", "/sys", own)
	isMet := func(name string) bool {
		return j.Home.Entries[name] != nil && j.Home.Entries[name].Kind != home.Missing
	}
	v.Emptied = slices.DeleteFunc(slices.Clone(j.Root.Emptied), func(name string) bool { return !isMet(name) || v.IsAboveBound(name) })
	// A directory that holds something hidden is bound name by name.
	holdsHidden := map[string]bool{}
	for name := range j.Home.Entries {
		if isMet(name) || !j.Root.IsUnnamed(name) {
			continue
		} else if _, err := os.Lstat(name); err == nil {
			for dir := path.Dir(name); j.Root.IsUnnamed(dir); dir = path.Dir(dir) {
				holdsHidden[dir] = true
			}
		}
	}
	for name := range j.Home.Entries {
		switch dir := path.Dir(name); {
		case holdsHidden[name]:
			v.Shared = append(v.Shared, name)
		case isMet(name) && j.Root.IsUnnamed(name) && (holdsHidden[dir] || !j.Root.IsUnnamed(dir)):
			v.Bound = append(v.Bound, name)
		}
	}
	return v
}

// enterView changes only the folder, unless there is an image.
func (run kept) enterView() error {
	if users, _ := os.ReadFile("/proc/self/uid_map"); !bytes.HasSuffix(users, []byte(" 1\n")) {
		return errors.New("it has no namespaces of its own")
	} else if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	} else if !run.Root.IsImage {
		return unix.Mount(run.Copy, run.Folder, "", unix.MS_BIND, "")
	} else if err := run.merge("/", true); err != nil {
		return err
	} else if err := unix.Mount(run.Copy, run.View+run.Folder, "", unix.MS_BIND, ""); err != nil {
		return err
	}
	var err error
	for _, dir := range run.Root.Emptied {
		err = cmp.Or(err, unix.Mount("none", run.View+dir, "tmpfs", 0, "mode=555"))
	}
	for name, text := range run.StandIns {
		file := run.View + "." + path.Base(name)
		err = cmp.Or(err, os.WriteFile(file, text, 0o644), unix.Mount(file, run.View+name, "", unix.MS_BIND, ""))
	}
	// Landlock goes by the directories above a mount, even beyond a chroot. If the view stayed in /tmp, all of it would be writable.
	if err = cmp.Or(err, unix.Mount(run.View, run.View, "", unix.MS_BIND|unix.MS_REC, ""), os.Chdir(run.View)); err != nil {
		return err
	}
	return cmp.Or(unix.Mount(".", "/", "", unix.MS_MOVE, ""), unix.Chroot("."), os.Chdir("/"))
}

// merge makes a directory of the view that is on the way to a bound path. It has the rest of the image's, if that has one there.
func (run kept) merge(dir string, isInImage bool) error {
	var names []string
	if isInImage {
		inside, _ := os.ReadDir(run.Root.Dir + dir)
		for _, entry := range inside {
			names = append(names, path.Join(dir, entry.Name()))
		}
	}
	ways := slices.Concat(run.Root.Bound, run.Root.Shared, run.Root.Emptied)
	for _, bound := range ways {
		for ; bound != "/"; bound = path.Dir(bound) {
			if path.Dir(bound) == dir {
				names = append(names, bound)
			}
		}
	}
	err := os.Mkdir(run.View+dir, 0o755)
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		switch info, missing := os.Lstat(run.Root.Dir + name); {
		case slices.Contains(run.Root.Bound, name):
			err = errors.Join(err, bind(run.View+name, name))
		case slices.ContainsFunc(ways, func(end string) bool { return home.Within(name, end) }):
			err = errors.Join(err, run.merge(name, isInImage && missing == nil && info.IsDir()))
		default:
			err = errors.Join(err, bind(run.View+name, run.Root.Dir+name))
		}
	}
	return err
}

// bind makes a path show what is at another, if anything is. It copies a link.
func bind(to, from string) error {
	info, err := os.Lstat(from)
	switch {
	case err != nil:
		return nil
	case info.Mode().Type() == fs.ModeSymlink:
		target, err := os.Readlink(from)
		return cmp.Or(err, os.Symlink(target, to))
	case info.IsDir():
		err = os.Mkdir(to, 0o755)
	default:
		err = os.WriteFile(to, nil, 0o644)
	}
	return cmp.Or(err, unix.Mount(from, to, "", unix.MS_BIND|unix.MS_REC, ""))
}
