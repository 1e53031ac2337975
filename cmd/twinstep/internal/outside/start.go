package outside

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/digests"
)

// This file does to a real folder what the jail does to that of a job which goes on from an earlier night. A record can come
// from workers, so nothing here follows a link out of the folder.

// resume is for a folder that has only the job's inputs. It returns the names at which the lab's own files must not be put.
func (j Job) resume(dir *os.Root) (hidden, replaced map[string]bool, err error) {
	hidden, replaced = map[string]bool{}, map[string]bool{}
	blank := map[string]bool{}
	aside := func(i folder.Item) string { return folder.Item{Target: i.Name}.Source() }
	for _, i := range j.Start {
		if i.IsOriginal { // a link will take the place of its copy
			err = errors.Join(err, dir.MkdirAll(path.Dir(aside(i)), 0o777), dir.Rename(i.Target, aside(i)))
		}
	}
	for _, i := range slices.Backward(j.Start) {
		if i.Kind != folder.Removed && i.Kind != folder.Withdrawn {
			continue
		}
		if given, err := os.Stat(j.sourceOf("/" + i.Name)); err == nil && (given.IsDir() || i.Hides(folder.StoredTime(given.ModTime()))) {
			dir.Remove(i.Name) // a directory stays if it has other files
		}
		hidden[i.Name] = hidden[i.Name] || i.Kind == folder.Removed
	}
	for _, i := range j.Start {
		if isStream := i.Name == "stdout" || i.Name == "stderr"; isStream && !j.UsesStreams {
			dir.Remove(i.Name)
		}
		if i.Kind == folder.Removed || i.Kind == folder.Withdrawn || i.Kind == folder.ModeOnly {
			continue
		}
		err = errors.Join(err, dir.MkdirAll(path.Dir(i.Name), 0o777))
		switch replaced[i.Name] = i.Kind != folder.Directory; {
		case i.Kind == folder.Directory:
			err = errors.Join(err, dir.MkdirAll(i.Name, 0o777))
		case i.IsLink():
			dir.Remove(i.Name)
			target := i.Target
			if home.Within(j.Home.Folder, target) {
				target = dir.Name() + target[len(j.Home.Folder):]
			}
			err = errors.Join(err, dir.Symlink(target, i.Name))
		case i.IsOriginal:
			err = errors.Join(err, dir.Rename(aside(i), i.Name))
		case i.Kind == folder.File || i.Kind == folder.Earlier && dir.Rename(i.Source(), i.Name) == nil:
		default: // the job does not read it
			blank[i.Name] = true
			file, createErr := dir.Create(i.Name)
			if err = errors.Join(err, createErr); createErr == nil {
				err = errors.Join(err, file.Truncate(int64(i.Size)), file.Close())
			}
		}
	}
	return hidden, replaced, errors.Join(err, j.linkTwins(dir, blank), dir.RemoveAll(folder.EarlierName))
}

// linkTwins makes the hard links again. The blank files have only their sizes.
func (j Job) linkTwins(dir *os.Root, blank map[string]bool) (err error) {
	first := map[uint32]string{}
	for _, i := range j.Start {
		if i.Twin != 0 && (first[i.Twin] == "" || blank[first[i.Twin]] && !blank[i.Name]) {
			first[i.Twin] = i.Name
		}
	}
	for _, i := range j.Start {
		if name := first[i.Twin]; name != "" && name != i.Name && areAlike(dir, name, i.Name, blank[i.Name]) {
			err = errors.Join(err, dir.Remove(i.Name), dir.Link(name, i.Name))
		}
	}
	return err
}

// areAlike is false if the lab has changed one of two saved files.
func areAlike(dir *os.Root, a, b string, bySize bool) bool {
	first, _ := dir.Lstat(a)
	second, _ := dir.Lstat(b)
	if first == nil || second == nil || !first.Mode().IsRegular() || !second.Mode().IsRegular() || first.Size() != second.Size() {
		return false
	} else if bySize {
		return true
	}
	ours, err := digests.OfFile(path.Join(dir.Name(), a))
	theirs, _ := digests.OfFile(path.Join(dir.Name(), b))
	return err == nil && ours == theirs
}

// relabel gives the inherited files their modes and times.
func (j Job) relabel(dir *os.Root, copies map[string]fs.FileInfo) {
	isOriginal := map[string]bool{}
	for _, i := range slices.Backward(j.Start) {
		if i.IsOriginal {
			isOriginal[i.Name] = true
			copies[path.Join(dir.Name(), i.Name)], _ = dir.Lstat(i.Name)
		} else if isOriginal[i.Name] {
			continue
		}
		if i.Mode&folder.PipeMode != 0 {
			if info, err := dir.Lstat(i.Name); err == nil && info.Mode().IsRegular() && info.Size() == 0 && dir.Remove(i.Name) == nil {
				makePipe(dir, i.Name)
			}
		}
		if i.Mode != 0 {
			dir.Chmod(i.Name, fileMode(i.Mode))
		}
		if i.Kind == folder.Dropped || i.Kind == folder.Earlier || i.Kind == folder.File && i.Time != 0 {
			changed := time.Unix(0, folder.RealTime(cmp.Or(i.Time, j.Home.Began)))
			if dir.Chtimes(i.Name, changed, changed) == nil {
				copies[path.Join(dir.Name(), i.Name)], _ = dir.Lstat(i.Name)
			}
		}
	}
}
