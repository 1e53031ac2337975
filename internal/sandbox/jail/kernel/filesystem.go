package kernel

import (
	"cmp"
	"iter"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/asked"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A program sees its job's files where its command was given, scratch files in /tmp and /dev/shm, and a few devices. captured.go has the rest.
const (
	scratchDirectory = "/tmp"

	// A file that is removed while it is open moves here until it is closed.
	unlinkedPrefix = "/unlinked/"

	maxPathBytes = home.MaxPathBytes
)

func isUnlinked(name string) bool { return strings.HasPrefix(name, unlinkedPrefix) }

// A fileSystem has the files of a job, by their absolute paths.
type fileSystem struct {
	*Config
	*doubts
	opened     *fileTable
	processes  iter.Seq[*Process] // which may have mapped a file, or be in a directory
	clock      *clock             // which dates a change
	experiment image.Experiment
	// links and coreFiles follow from the program alone.
	links     []home.LinkedDirectory
	coreFiles map[string]string
	// usesStreams is for [Observed].
	usesStreams bool

	HasOutputs bool // whether "stdout" and "stderr" have been created
	// Displaced says, for each of those, that the program has taken the name for a file of its own.
	Displaced [2]bool
	// Made counts the files and directories that it has made, and Unlinked those that it has removed while they were open.
	Made, Unlinked uint64
	// FolderTime is when it last changed a name at the top of its folder.
	FolderTime int64
	// Fifos are the inodes of the named pipes that it has made.
	Fifos []uint64
	// Asked is the report that it leaves when it exits.
	Asked asked.Report
	// Modes are those that it has given to files which it has not changed, by their inodes. ModeTimes says when it did.
	Modes     map[uint64]uint32
	ModeTimes map[uint64]int64
	// NamesAtHome are those that a program of an earlier release has used in its home. See oldhome.go.
	NamesAtHome []string
}

func (fs *fileSystem) isSound() bool {
	isUnsound := func(f *openFile) bool {
		return f != nil && (f.Kind >= kinds || max(f.Offset, f.HomeSize) > maxOffset ||
			f.Kind == library && fs.Home.At(string(f.Name)) == nil || f.inFolder().Kind == regular && fs.Files == nil)
	}
	return !slices.ContainsFunc(fs.opened.Files, isUnsound) && fs.opened.soundPipes() && slices.IsSorted(fs.Asked)
}

// folderName returns what the job's folder calls a path, if it can hold it.
func (fs *fileSystem) folderName(abs string) (name string, ok bool) {
	switch name, inJob := strings.CutPrefix(abs, fs.Home.Folder+"/"); {
	case fs.Files == nil:
		return "", false
	case inJob:
		return name, true
	case abs == fs.Home.Folder:
		return ".", true
	}
	return abs, home.Within(scratchDirectory, abs) || home.Within(home.SharedMemory, abs)
}

// pathOf is the reverse of folderName.
func (fs *fileSystem) pathOf(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return path.Join(fs.Home.Folder, name)
}

// find returns what is at an absolute path, as if it had just been opened.
func (fs *fileSystem) find(abs string) (*openFile, error) {
	name, _ := fs.folderName(abs)
	switch e, err := fs.own(abs); {
	case err != nil:
		return nil, err
	case e != nil && e.Kind == home.Directory:
		return directoryAt(abs), nil
	case e != nil:
		fs.usesStreams = fs.usesStreams || fs.isStream(name)
		return &openFile{Kind: regular, Name: []byte(fs.ownName(name))}, nil
	}
	switch e, err := fs.captured(abs); {
	case err != nil:
		return nil, err
	case e.Kind == home.Directory:
		return directoryAt(abs), nil
	case e.Kind == home.Forbidden:
		return nil, denied
	case e.Kind != home.Missing:
		return &openFile{Kind: library, Name: []byte(abs)}, nil
	}
	switch abs {
	case "/", "/dev", "/dev/fd", fs.Home.Folder, scratchDirectory:
		return directoryAt(abs), nil
	case "/dev/null":
		return &openFile{Kind: null}, nil
	case "/dev/zero":
		return &openFile{Kind: zeroDevice}, nil
	case "/dev/tty":
		return nil, noSuchDevice
	case "/dev/random", "/dev/urandom":
		return &openFile{Kind: randomDevice, Name: []byte(abs)}, nil
	}
	if len(fs.systemDirectory(abs)) > 0 {
		return directoryAt(abs), nil
	}
	return nil, noSuchFile
}

func (fs *fileSystem) size(f *openFile) (uint64, error) {
	switch f.Kind {
	case regular:
		info, err := fs.Files.Stat(string(f.Name))
		if unfinished := fs.opened.unfinished(string(f.Name)); unfinished != nil {
			info.Size = max(info.Size, unfinished.HomeSize)
		}
		return min(info.Size, maxOffset), err
	case library:
		return min(fs.Home.At(string(f.Name)).Size, maxOffset), nil
	case standardInput:
		if len(fs.Stdin) == 0 {
			return min(fs.Home.Waiting.Size, maxOffset), nil
		}
		return uint64(len(fs.Stdin)), nil
	}
	return 0, nil
}

// release closes the open file at an index, which is no longer in use.
func (fs *fileSystem) release(index int) error {
	for p := range fs.processes {
		for i, m := range p.mm.Shared {
			if m.Opened == index {
				p.mm.Shared[i].Opened = closed
			}
		}
	}
	f := fs.opened.Files[index]
	fs.unlockRanges(f, ^int64(index))
	if fs.opened.unlock(f); f.HomeSize > 0 {
		if err := fs.needTail(string(f.Name), maxOffset); err != nil {
			return err
		}
	}
	if fs.opened.Files[index] = nil; f.isPipe() {
		fs.opened.closeEnd(f)
	} else if f.Kind == epollSet {
		for _, member := range fs.opened.membersOf(f) {
			member.Interest = nil
		}
	}
	if name := string(f.Name); f.is(name) && isUnlinked(name) && !fs.opened.isOpen(name) {
		return fs.Files.Remove(name)
	}
	return nil
}

func (fs *fileSystem) removePath(abs string, dir bool) error {
	name, _ := fs.folderName(abs)
	switch f, err := fs.find(abs); {
	case err != nil:
		return fs.orFree(abs, err)
	case f.Kind == directory && !dir:
		return isDirectory
	case f.Kind != directory && dir:
		return notDirectory
	case dir:
		if inside, _, err := fs.contentsOf(abs); err != nil || len(inside) > 0 {
			return cmp.Or[error](err, notEmpty)
		}
	}
	if err := fs.takeOver(abs, removed); err != nil {
		return err
	}
	if err := fs.touchParent(abs); err != nil {
		return err
	}
	if dir {
		return cmp.Or(fs.markRemoved(abs), fs.Files.Remove(name))
	} else if err := fs.leaveName(name); err != nil {
		return err
	}
	if fs.opened.isOpen(name) {
		return fs.unlink(name)
	}
	fs.moveMappings(name, "")
	return fs.Files.Remove(name)
}

// renameDirectory moves one entry after another, since the folder has only whole names.
func (fs *fileSystem) renameDirectory(abs, newAbs string) error {
	// To list a directory takes as long as to list all files, and a call cannot be interrupted.
	const mostDirectories = 256
	switch _, err := fs.find(newAbs); {
	case fs.isInUse(abs):
		return unanswered("rename of the directory %.100q, which is open", abs)
	case err == nil:
		if err := fs.removePath(newAbs, true); err != nil {
			return err
		}
	case fs.orFree(newAbs, err) != noSuchFile:
		return err
	}
	dirs := []string{abs}
	var dates []directoryDates
	for i := 0; i < len(dirs); i++ {
		if len(dirs) > mostDirectories {
			return unanswered("rename of the directory %.100q, which holds more than %d others", abs, mostDirectories)
		}
		newDir := newAbs + dirs[i][len(abs):]
		newName, _ := fs.folderName(newDir)
		dates = append(dates, fs.datesOf(dirs[i]))
		names, kinds, err := fs.contentsOf(dirs[i])
		if err == nil {
			err = cmp.Or(fs.takeOver(newDir, removed), fs.Files.Mkdir(newName))
		}
		if err == nil {
			mode := fs.permissionsOf(directoryAt(dirs[i]))
			err = cmp.Or(fs.Files.SetID(newName, fs.inodeOf(dirs[i])), fs.chmod(directoryAt(newDir), uint64(mode)), fs.touchParent(newDir))
		}
		for n := 0; n < len(names) && err == nil; n++ {
			if inside := path.Join(dirs[i], names[n]); kinds[names[n]] == home.Directory {
				dirs = append(dirs, inside)
			} else {
				err = fs.renameFile(inside, path.Join(newDir, names[n]))
			}
		}
		if err != nil {
			return err
		}
	}
	dates[0].status = fs.clock.dateOfFiles(fs.clock.now())
	for i, dir := range slices.Backward(dirs) {
		if err := cmp.Or(fs.removePath(dir, true), fs.setDates(newAbs+dir[len(abs):], dates[i])); err != nil {
			return err
		}
	}
	return nil
}

func (fs *fileSystem) renameFile(abs, newAbs string) (err error) {
	name, _ := fs.folderName(abs)
	newName, _ := fs.folderName(newAbs)
	if f, err := fs.find(newAbs); err == nil && f.Kind == directory {
		return isDirectory
	}
	err = fs.takeOver(abs, moved)
	if err == nil {
		err = fs.takeOver(newAbs, removed)
	}
	if err == nil {
		err = fs.leaveName(newName)
	}
	if err == nil && fs.opened.isOpen(newName) {
		err = fs.unlink(newName)
	}
	if err != nil {
		return err
	}
	return cmp.Or(fs.move(name, newName), fs.touchStatus(newName), fs.touchParent(abs), fs.touchParent(newAbs))
}

func (fs *fileSystem) unlink(name string) error {
	for _, f := range fs.opened.Files {
		if f.is(name) {
			f.RemovedName = f.Name
		}
	}
	fs.Unlinked++
	return fs.move(name, unlinkedPrefix+strconv.FormatUint(fs.Unlinked, 10))
}

// move renames a file, and takes its inode and its descriptors with it.
func (fs *fileSystem) move(name, newName string) error {
	if err := cmp.Or(fs.keepTime(name), fs.needTail(name, maxOffset), fs.Files.SetID(name, fs.inodeOf(name)), fs.Files.Rename(name, newName)); err != nil {
		return err
	}
	fs.moveMappings(newName, "")
	fs.moveUsers(name, newName)
	return nil
}

// moveUsers gives a file's mappings and descriptors another name for it.
func (fs *fileSystem) moveUsers(name, newName string) {
	fs.moveMappings(name, newName)
	for _, f := range fs.opened.Files {
		if f.is(name) {
			f.Name = []byte(newName)
		}
	}
}
