package kernel

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

func (fc *fsContext) symlink(targetAddr, from, addr uint64) error {
	target, err := fc.process.text(targetAddr)
	if err != nil || target == "" {
		return cmp.Or[error](err, noSuchFile)
	}
	_, name, err := fc.freeName(from, addr, false)
	if err != nil {
		return err
	}
	if err := fc.fs.Files.Symlink(name, target); err != nil {
		return err
	}
	return fc.fs.register(name)
}

// link is mostly called to give a file its final name without replacing another, and the first name is then removed. glibc's
// sem_open does that, for every lock of Python's multiprocessing. So descriptors and mappings go with the new name.
func (fc *fsContext) link(from, addr, toFrom, toAddr uint64, follow bool) error {
	f, err := fc.lookUp(from, addr, follow)
	if err != nil {
		return err
	} else if f.Kind == directory {
		_, err := fc.freePath(toFrom, toAddr, false)
		return cmp.Or[error](err, notPermitted)
	}
	abs, name, err := fc.changeable(from, addr, follow)
	if err != nil {
		return unanswered("link, for a file outside its folder")
	}
	newAbs, newName, err := fc.freeName(toFrom, toAddr, false)
	if err == nil {
		err = fc.fs.renameFile(abs, newAbs)
	}
	if err != nil {
		return err
	}
	return cmp.Or(fc.fs.storeMapped(newName, 0, maxOffset), fc.fs.Files.Link(newName, name))
}

// leaveName comes before a name is removed or replaced. If the file has another, its mappings and descriptors go on under that.
func (fs *fileSystem) leaveName(name string) error {
	if count, err := fs.Files.Names(name); err == folder.ErrNotExist {
		return nil
	} else if err != nil || count < 2 {
		return err
	}
	other, err := fs.Files.NameWithID(fs.inodeOf(name), name)
	if err == nil && other != "" {
		fs.moveUsers(name, other)
	}
	return err
}

// isSameFile is also true of two names of one file.
func (fs *fileSystem) isSameFile(a, b string) bool {
	return a == b || fs.inodeOf(a) == fs.inodeOf(b)
}

// targetOf returns where a file leads, or "" if it is no symbolic link.
func (fs *fileSystem) targetOf(f *openFile) (string, error) {
	switch f.Kind {
	case library:
		return fs.Home.At(string(f.Name)).Target, nil
	case regular:
		info, err := fs.Files.Stat(string(f.Name))
		return info.Target, err
	}
	return "", nil
}

// settleLinks is for the exit, since no output is a link. One that leads to what the job has written becomes a copy
// of that, as a link among a job's inputs does. All are in the record.
func (fs *fileSystem) settleLinks() (listed folder.Record, err error) {
	// To find the outputs in a directory takes as long as to list all files, and the exit cannot be interrupted.
	const mostDirectories = 256
	names, err := fs.Files.Symlinks()
	if len(names) == 0 {
		return nil, err
	}
	before, startErr := fs.linksAtStart()
	err = cmp.Or(err, startErr)
	var copies [][3]string // a link, an output, and the name that the link gives it
	for i, dirs := 0, 0; i < len(names) && err == nil; i++ {
		var outputs []string
		end, isDirectory := fs.endOf(names[i])
		if isDirectory {
			dirs++
		}
		if end != "" && (!isDirectory || dirs <= mostDirectories) {
			outputs, err = fs.Files.OutputsAt(end)
		}
		for _, output := range outputs {
			copies = append(copies, [3]string{names[i], output, names[i] + strings.TrimPrefix(output, end)})
		}
		if len(copies) > folder.MaxEntries {
			return nil, failure("its links would make more than %d copies of its outputs", folder.MaxEntries)
		}
		info, statErr := fs.Files.Stat(names[i])
		listed, err = append(listed, fs.describeLink(names[i], info.Target, before[names[i]])), cmp.Or(err, statErr)
		if slices.ContainsFunc(copies[len(copies)-len(outputs):], func(c [3]string) bool { return fs.Home.Keep.Keeps(c[2]) }) {
			listed[i] = folder.Item{Kind: folder.CopiedLink, Name: names[i], Target: info.Target}
		}
	}
	for i := 0; i < len(copies) && err == nil; i++ {
		link, output, name := copies[i][0], copies[i][1], copies[i][2]
		if i == 0 || copies[i-1][0] != link {
			err = fs.Files.Remove(link)
		}
		err = cmp.Or(err, fs.makeParents(fs.pathOf(name)), fs.Files.Copy(output, name))
	}
	if err != nil {
		return nil, fmt.Errorf("when its links were made into outputs: %w", err)
	}
	// If --keep brings back a copy and not what the link leads to, a later job gets that from the copy.
	for _, c := range copies {
		if fs.Home.Keep.Keeps(c[2]) && !fs.Home.Keep.Keeps(c[1]) {
			listed = append(listed, folder.Item{Kind: folder.File, Name: c[1], Target: c[2], IsOriginal: true})
		}
	}
	return listed, nil
}

// endOf returns the name in the folder to which one of the job's links leads. It returns "" if that cannot be an output, or hold any but by a cycle.
func (fs *fileSystem) endOf(link string) (name string, isDirectory bool) {
	end, err := fs.follow(fs.pathOf(link), followLink)
	if err != nil || !home.Within(fs.Home.Folder, end) || home.Within(end, fs.pathOf(link)) {
		return "", false
	}
	name, _ = fs.folderName(end)
	if info, err := fs.Files.Stat(name); err == nil && !fs.isStream(name) && (info.Dir || !info.Given) {
		return name, info.Dir
	}
	return "", false
}
