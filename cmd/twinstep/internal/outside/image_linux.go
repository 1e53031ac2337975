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
	v.Bound = append(v.Bound, slices.DeleteFunc(slices.Clone(j.Root.Beside), func(name string) bool { return !isMet(name) })...)
	return v
}

func (run kept) enterImage() error {
	if users, _ := os.ReadFile("/proc/self/uid_map"); !bytes.HasSuffix(users, []byte(" 1\n")) {
		return errors.New("it has no namespaces of its own")
	} else if err := unix.Mount("", "/", "", unix.MS_REC|unix.MS_PRIVATE, ""); err != nil {
		return err
	} else if err := run.merge("/", true); err != nil {
		return err
	} else if err := unix.Mount(run.Copy, run.View+run.Folder, "", unix.MS_BIND, ""); err != nil {
		return err
	}
	var err error
	for _, dir := range run.Root.Emptied {
		err = cmp.Or(err, unix.Mount("none", run.View+dir, "tmpfs", unix.MS_RDONLY, ""))
	}
	for name, text := range run.StandIns {
		file := run.View + "." + path.Base(name)
		err = cmp.Or(err, os.WriteFile(file, text, 0o644), unix.Mount(file, run.View+name, "", unix.MS_BIND, ""))
	}
	return cmp.Or(err, unix.Chroot(run.View), os.Chdir("/"))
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
	for _, bound := range run.Root.Bound {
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
		case run.Root.IsAboveBound(name):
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
