package kernel

import (
	"cmp"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A program sees its job's files where its command was given, scratch files in /tmp and /dev/shm, and a few devices. captured.go has the rest.
const (
	scratchDirectory = "/tmp"

	// A file that is removed while it is open moves here until it is closed.
	unlinkedPrefix = "/unlinked/"

	maxPathBytes = home.MaxPathBytes
)

func isUnlinked(name string) bool { return strings.HasPrefix(name, unlinkedPrefix) }

// Whether a link at the end of a path is followed.
const followLink, keepLink = true, false

// spelled reads a path from the program's memory. If that starts from a directory which was reached by way of HOME, it puts HOME in front.
func (k *Kernel) spelled(from, addr uint64) (string, error) {
	name, err := k.text(addr)
	name = k.bySelf(name)
	isHome := k.InHome
	if uint32(from) != workingDirectory {
		f, _ := k.file(from)
		isHome = f != nil && f.IsHome
	} else if strings.HasPrefix(name, "../") { // as relpath spells a path from HOME
		toRoot := strings.Repeat("../", strings.Count(string(k.Directory), "/"))
		if rest, ok := strings.CutPrefix(name, toRoot); ok && k.Home.InFolder("/"+rest) != "/"+rest {
			name = "/" + rest
		}
	}
	if isHome && name != "" && !path.IsAbs(name) {
		name = k.Home.Home() + "/" + name
	}
	return name, err
}

// resolve reads a path from the program's memory, and makes it absolute and clean.
func (k *Kernel) resolve(from, addr uint64, follow bool) (string, error) {
	if err := k.checkOldName(); err != nil {
		return "", err
	}
	name, err := k.spelled(from, addr)
	switch {
	case err != nil:
		return "", err
	case name == "":
		return "", noSuchFile
	case k.Home.IsPythonsNewCache(name):
		return "", denied
	case path.IsAbs(name):
		if err := k.Home.UsePath(name, false); err != nil {
			return "", err
		}
		name = k.throughProc(k.Home.InFolder(name))
	case uint32(from) == workingDirectory:
		name = "/" + string(k.Directory) + "/" + name
	default:
		f, err := k.file(from)
		if err != nil {
			return "", err
		}
		if f.Kind != directory {
			return "", notDirectory
		}
		name = "/" + string(f.Name) + "/" + name
	}
	if name, err = k.follow(name, follow); name == ownExecutable && follow {
		name = k.Home.Executable
	} else if name == ownDirectory && follow {
		name = string(k.Directory)
	} else if name == ownRoot && follow {
		name = "/"
	} else if err == nil && !follow {
		name = k.behindLink(name)
		err = k.checkLastTwins(name)
	}
	if len(name) > maxPathBytes {
		return "", nameTooLong
	}
	return name, err
}

const ownProcess, ownExecutable, ownDirectory, ownRoot = "/proc/self", "/proc/self/exe", "/proc/self/cwd", "/proc/self/root"

// folderName returns what the job's folder calls a path, if it can hold it.
func (k *Kernel) folderName(abs string) (name string, ok bool) {
	switch name, inJob := strings.CutPrefix(abs, k.Home.Folder+"/"); {
	case k.Files == nil:
		return "", false
	case inJob:
		return name, true
	case abs == k.Home.Folder:
		return ".", true
	}
	return abs, home.Within(scratchDirectory, abs) || home.Within(home.SharedMemory, abs)
}

// pathOf is the reverse of folderName.
func (k *Kernel) pathOf(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return path.Join(k.Home.Folder, name)
}

// changeable resolves a path at which the program wants to change something.
func (k *Kernel) changeable(from, addr uint64, follow bool) (abs, name string, err error) {
	if abs, err = k.resolve(from, addr, follow); err != nil {
		return "", "", err
	}
	name, _ = k.folderName(abs)
	return abs, name, k.mayChange(abs)
}

// find returns what is at an absolute path, as if it had just been opened.
func (k *Kernel) find(abs string) (*openFile, error) {
	name, _ := k.folderName(abs)
	switch e, err := k.own(abs); {
	case err != nil:
		return nil, err
	case e != nil && e.Kind == home.Directory:
		return &openFile{Kind: directory, Name: []byte(abs)}, nil
	case e != nil:
		return &openFile{Kind: regular, Name: []byte(k.ownName(name))}, nil
	}
	switch e, err := k.captured(abs); {
	case err != nil:
		return nil, err
	case e.Kind == home.Directory:
		return &openFile{Kind: directory, Name: []byte(abs)}, nil
	case e.Kind == home.Forbidden:
		return nil, denied
	case e.Kind != home.Missing:
		return &openFile{Kind: library, Name: []byte(abs)}, nil
	}
	switch abs {
	case "/", k.Home.Folder, scratchDirectory:
		return &openFile{Kind: directory, Name: []byte(abs)}, nil
	case "/dev/null":
		return &openFile{Kind: null}, nil
	case "/dev/zero":
		return &openFile{Kind: zeroDevice}, nil
	case "/dev/tty":
		return nil, noSuchDevice
	case "/dev/random", "/dev/urandom":
		return &openFile{Kind: randomDevice}, nil
	}
	if len(systemDirectory(abs)) > 0 {
		return &openFile{Kind: directory, Name: []byte(abs)}, nil
	}
	if _, ok := k.systemFile(abs); ok {
		return &openFile{Kind: system, Name: []byte(abs)}, nil
	}
	return nil, noSuchFile
}

func (k *Kernel) lookUp(from, addr uint64, follow bool) (*openFile, error) {
	abs, err := k.resolve(from, addr, follow)
	if err != nil {
		return nil, err
	}
	if n, ok := descriptorAt(abs); ok {
		return k.fileAt(abs, n)
	} else if k.isOwnProcess(abs) || !follow && k.leadsToOwnLinks(abs) {
		return &openFile{Kind: directory, Name: []byte(abs)}, nil
	}
	f, err := k.find(abs)
	if spelled, _ := k.spelled(from, addr); k.isElsewhere(f, spelled) {
		return nil, k.notAtHome(f)
	}
	return f, k.orFree(abs, err)
}

func (k *Kernel) endsInLink(from, addr uint64) bool {
	abs, err := k.resolve(from, addr, keepLink)
	if err != nil {
		return false
	}
	e, err := k.entry(abs)
	return err == nil && e.Kind == home.Link
}

func (k *Kernel) open(from, addr, flags, mode uint64) (uint64, error) {
	const noFollow, onlyPath = 0x2_0000, 0x20_0000
	if flags&(create|exclusive) == create|exclusive && k.endsInLink(from, addr) {
		return 0, exists
	}
	abs, err := k.resolve(from, addr, followLink)
	if err != nil {
		return 0, err
	}
	spelled, _ := k.spelled(from, addr)
	if abs == k.Home.Folder && flags&(unnamed|onlyPath) == 0 {
		if err := k.Home.UsePath(spelled, true); err != nil {
			return 0, err
		}
	}
	if n, ok := descriptorAt(abs); ok {
		return k.reopen(abs, n, flags)
	}
	if flags&noFollow != 0 && k.endsInLink(from, addr) {
		return 0, tooManyLinks
	}
	f, err := k.find(abs)
	if k.isElsewhere(f, spelled) && flags&create == 0 {
		return 0, k.notAtHome(f)
	} else if err := k.mayReplace(f, spelled, flags&truncate != 0); err != nil {
		return 0, err
	}
	_, inFolder := k.folderName(abs)
	// Fortran opens its inputs with O_CREAT too. Only if the file is emptied does it not matter whether the lab has one.
	if _, unasked := err.(home.Unasked); unasked && inFolder && flags&(create|truncate|exclusive) == create|truncate && k.Home.IsReplaceable(abs) {
		err = noSuchFile
	} else if flags&create != 0 {
		err = k.orFree(abs, err)
	}
	switch changing := flags&accessModes != readOnly; {
	case flags&unnamed != 0:
		return 0, notSupported // callers then make a file and remove it
	case err == noSuchFile && !isOptional(abs):
		return 0, unanswered("open of %.100q", abs)
	case err == noSuchFile && flags&create != 0 && strings.HasSuffix(spelled, "/"):
		return 0, isDirectory
	case err == noSuchFile && flags&create != 0 && k.isReadOnly(path.Dir(abs)):
		return 0, denied
	case err == noSuchFile && flags&create != 0:
		if f, err = k.create(from, addr); err == nil {
			err = k.giveFirstMode(string(f.Name), mode, false)
		}
	case err != nil:
	case flags&(create|exclusive) == create|exclusive:
		return 0, exists
	case flags&onlyDirectory != 0 && f.Kind != directory:
		return 0, notDirectory
	case k.hasOwnersMode(f) && !k.permits(f, [...]uint32{readOnly: 4, writeOnly: 2, readAndWrite: 6, accessModes: 6}[flags&accessModes]):
		return 0, denied
	case !changing && flags&truncate != 0 && (f.Kind == regular || f.Kind == library):
		return 0, unanswered("open, to empty %.100q without writing it", abs)
	case changing && f.Kind == directory:
		return 0, isDirectory
	case changing && (f.Kind == system || k.isReadOnly(abs)):
		return 0, denied
	case changing && (f.Kind == regular || f.Kind == library) && flags&truncate != 0:
		f, err = k.create(from, addr)
	case changing && f.Kind == regular && strings.HasPrefix(string(f.Name), folder.AsGiven):
		f.Name = f.Name[len(folder.AsGiven):]
		err = k.displaceStream(string(f.Name))
	}
	if err != nil {
		return 0, err
	}
	if f.Kind == library {
		k.Home.Open(abs)
	}
	if _, fromHome := k.Home.FirstAtHome(spelled); fromHome && f.Kind == directory { // paths can now start there
		k.HomeIsFolder, k.OnlyAtHome = true, nil
	}
	f.Flags, f.IsHome = flags&(accessModes|appendOnly), k.Home.IsHome(spelled)
	return k.addDescriptor(f, 0)
}

// create makes an empty file, in place of any other.
func (k *Kernel) create(from, addr uint64) (*openFile, error) {
	abs, name, err := k.changeable(from, addr, followLink)
	if err == nil {
		err = k.takeOver(abs, discarded)
	}
	if err != nil {
		return nil, err
	}
	k.noteMade(from, addr, abs)
	k.dropTail(name)
	_, missing := k.Files.Stat(name)
	if err = k.Files.Create(name); err == nil && missing != nil {
		err = k.register(name)
	}
	return &openFile{Kind: regular, Name: []byte(name)}, cmp.Or(err, k.load(name, 0, maxOffset, true))
}

func (k *Kernel) readlink(from, addr, to, size uint64) (uint64, error) {
	abs, err := k.resolve(from, addr, keepLink)
	if err != nil {
		return 0, err
	}
	target := k.Home.Executable
	if linked, ok := k.procLink(abs); ok {
		target = linked
		k.showInFolder(linked)
	} else if abs == ownProcess {
		target = strconv.Itoa(int(k.processID()))
	} else if abs != ownExecutable {
		f, err := k.lookUp(from, addr, keepLink)
		if err != nil {
			return 0, err
		}
		if f.Kind != library || k.Home.Entries[string(f.Name)].Kind != home.Link {
			return 0, invalid
		}
		target = k.Home.Entries[string(f.Name)].Target
	}
	target = target[:min(uint64(len(target)), size)]
	return uint64(len(target)), k.put(to, []byte(target))
}

func (k *Kernel) stat(from, addr, to uint64, follow bool) error {
	f, err := k.lookUp(from, addr, follow)
	if !follow && (err == nil || err == noSuchFile) {
		abs, _ := k.resolve(from, addr, keepLink)
		if _, isLink := k.procLink(abs); isLink || abs == ownExecutable || abs == ownProcess {
			return k.put(to, stat{Inode: inodeAt(abs), Links: 1, Mode: linkMode | 0o777, User: user, Group: user, BlockSize: 1 << 10})
		}
	}
	byName := true
	if name, textErr := k.text(addr); name == "" && textErr == nil && uint32(from) != workingDirectory {
		f, err = k.file(from) // this is how glibc does fstat
		byName = false
	}
	if err != nil {
		return err
	}
	return k.describe(f, to, byName)
}

// access agrees with stat about what can be executed.
func (k *Kernel) access(from, addr, mode uint64) error {
	const execute, write = 1, 2
	if spelled, _ := k.text(addr); strings.HasPrefix(spelled, home.PythonAsks) {
		return k.answerPython(spelled[len(home.PythonAsks):])
	}
	f, err := k.lookUp(from, addr, followLink)
	// SQLite tries this one first for its scratch files, and goes on to /tmp.
	if err == nil && mode&write != 0 && string(f.Name) == "/var/tmp" && k.Home.Folder != "/var/tmp" {
		return denied
	}
	if err == nil && mode&write != 0 && k.isReadOnly(string(f.Name)) {
		return denied
	}
	if err == nil && k.hasOwnersMode(f) && k.permits(f, uint32(mode&7)) {
		return nil
	} else if err == nil && k.hasOwnersMode(f) {
		return denied
	}
	if err != nil || mode&execute == 0 || f.Kind == directory || f.Kind == library && k.Home.Entries[string(f.Name)].Executable {
		return err
	}
	return denied
}

func (k *Kernel) chdir(f *openFile) error {
	if f.Kind != directory {
		return notDirectory
	}
	k.Directory, k.InHome = f.Name, f.IsHome
	return nil
}

func (k *Kernel) mkdir(from, addr, mode uint64) error {
	abs, err := k.resolve(from, addr, keepLink)
	if err != nil {
		return err
	}
	spelled, _ := k.spelled(from, addr)
	real, _ := k.resolve(from, addr, followLink)
	if f, _ := k.find(cmp.Or(real, abs)); f != nil && f.Kind == directory && k.isElsewhere(f, spelled) { // the two are one from now on
		k.noteMade(from, addr, abs)
		return nil
	}
	if f, err := k.find(abs); k.orFree(abs, err) != noSuchFile {
		return cmp.Or[error](err, k.mayReplace(f, spelled, false), exists)
	} else if k.isReadOnly(path.Dir(abs)) {
		return denied
	}
	k.noteMade(from, addr, abs)
	_, name, err := k.changeable(from, addr, keepLink)
	if err == nil {
		err = cmp.Or(k.displaceStream(name), k.makeParents(abs))
	}
	if err == nil {
		err = k.Files.Mkdir(name)
	}
	if err != nil {
		return err
	}
	return cmp.Or(k.register(name), k.giveFirstMode(name, mode, true))
}

func (k *Kernel) truncate(addr, size uint64) error {
	abs, name, err := k.changeable(workingDirectory, addr, followLink)
	if err == nil {
		err = k.access(workingDirectory, addr, 0)
	}
	if err == nil && size == 0 {
		err = k.takeOver(abs, discarded)
	} else if err == nil {
		err = k.takeOver(abs, edited)
	}
	if err != nil {
		return err
	}
	return k.resize(name, size)
}

func (k *Kernel) resize(name string, size uint64) error {
	if size > maxOffset {
		return invalid
	}
	if err := cmp.Or(k.within(fileSizeLimit, size), k.needTail(name, size)); err != nil {
		return err
	}
	k.dropTail(name)
	return cmp.Or(k.Files.Truncate(name, size), k.load(name, size, maxOffset, true))
}

func (k *Kernel) remove(from, addr uint64, dir bool) error {
	if len(k.OldName) > 0 && !dir && k.dropOldName(from, addr) {
		return nil
	}
	abs, _, err := k.changeable(from, addr, keepLink)
	if err != nil {
		return err
	}
	if last := k.dotsAtEnd(addr); dir && last != "" {
		return map[string]errno{".": invalid, "..": notEmpty}[last]
	}
	if err := k.mayTakeAway(from, addr, abs); err != nil {
		return err
	}
	return k.removePath(abs, dir)
}

// mayTakeAway is for a name that is about to be removed or renamed.
func (k *Kernel) mayTakeAway(from, addr uint64, abs string) error {
	spelled, _ := k.spelled(from, addr)
	switch f, err := k.find(abs); {
	case k.isElsewhere(f, spelled):
		return k.notAtHome(f)
	case err == nil && k.isReadOnly(path.Dir(abs)):
		return denied
	}
	return nil
}

// dotsAtEnd returns the last element of a path if that is . or .., which cannot be removed or renamed.
func (k *Kernel) dotsAtEnd(addr uint64) string {
	if name, _ := k.text(addr); path.Base(name) == "." || path.Base(name) == ".." {
		return path.Base(name)
	}
	return ""
}

func (k *Kernel) removePath(abs string, dir bool) error {
	name, _ := k.folderName(abs)
	switch f, err := k.find(abs); {
	case err != nil:
		return k.orFree(abs, err)
	case f.Kind == directory && !dir:
		return isDirectory
	case f.Kind != directory && dir:
		return notDirectory
	case dir:
		if inside, _, err := k.contentsOf(abs); err != nil || len(inside) > 0 {
			return cmp.Or[error](err, notEmpty)
		}
	}
	if err := k.takeOver(abs, removed); err != nil {
		return err
	}
	if err := k.touchParent(abs); err != nil {
		return err
	}
	if k.isOpen(name) {
		return k.unlink(name)
	}
	k.moveMappings(name, "")
	return k.Files.Remove(name)
}

func (k *Kernel) rename(from, addr, toFrom, toAddr uint64) error {
	abs, _, err := k.changeable(from, addr, keepLink)
	if err != nil {
		return err
	}
	newAbs, _, err := k.changeable(toFrom, toAddr, keepLink)
	if err != nil {
		return err
	}
	if err := k.mayTakeAway(from, addr, abs); err != nil {
		return err
	}
	if _, missing := k.find(abs); missing == nil {
		if err := k.mayMoveTo(toFrom, toAddr, abs, newAbs); err != nil {
			return err
		}
	}
	newName, _ := k.text(toAddr)
	switch f, err := k.find(abs); {
	case k.dotsAtEnd(addr)+k.dotsAtEnd(toAddr) != "":
		return unanswered("rename of the directory %.100q, by a path that ends in a dot", abs)
	case err != nil || abs == newAbs:
		return err
	case k.isReadOnly(path.Dir(newAbs)):
		return denied
	case f.Kind == directory:
		return k.renameDirectory(abs, newAbs)
	case strings.HasSuffix(newName, "/"):
		return notDirectory
	}
	return k.renameFile(abs, newAbs)
}

// renameDirectory moves one entry after another, since the folder has only whole names.
func (k *Kernel) renameDirectory(abs, newAbs string) error {
	// To list a directory takes as long as to list all files, and a call cannot be interrupted.
	const mostDirectories = 256
	isInside := func(f *openFile) bool { return f != nil && f.Kind == directory && home.Within(abs, string(f.Name)) }
	switch _, err := k.find(newAbs); {
	case home.Within(abs, newAbs):
		return invalid
	case home.Within(abs, string(k.Directory)) || slices.ContainsFunc(k.Open, isInside):
		return unanswered("rename of the directory %.100q, which is open", abs)
	case err == nil:
		if err := k.removePath(newAbs, true); err != nil {
			return err
		}
	case k.orFree(newAbs, err) != noSuchFile:
		return err
	}
	dirs := []string{abs}
	for i := 0; i < len(dirs); i++ {
		if len(dirs) > mostDirectories {
			return unanswered("rename of the directory %.100q, which holds more than %d others", abs, mostDirectories)
		}
		newDir := newAbs + dirs[i][len(abs):]
		newName, _ := k.folderName(newDir)
		names, kinds, err := k.contentsOf(dirs[i])
		if err == nil {
			err = cmp.Or(k.takeOver(newDir, removed), k.Files.Mkdir(newName))
		}
		if err == nil {
			mode := k.permissionsOf(&openFile{Kind: directory, Name: []byte(dirs[i])})
			err = cmp.Or(k.Files.SetID(newName, k.inodeOf(dirs[i])), k.chmod(&openFile{Kind: directory, Name: []byte(newDir)}, uint64(mode)), k.touchParent(newDir))
		}
		for n := 0; n < len(names) && err == nil; n++ {
			if inside := path.Join(dirs[i], names[n]); kinds[names[n]] == home.Directory {
				dirs = append(dirs, inside)
			} else {
				err = k.renameFile(inside, path.Join(newDir, names[n]))
			}
		}
		if err != nil {
			return err
		}
	}
	for _, dir := range slices.Backward(dirs) {
		if err := k.removePath(dir, true); err != nil {
			return err
		}
	}
	return nil
}

func (k *Kernel) renameFile(abs, newAbs string) (err error) {
	name, _ := k.folderName(abs)
	newName, _ := k.folderName(newAbs)
	if f, err := k.find(newAbs); err == nil && f.Kind == directory {
		return isDirectory
	}
	err = k.takeOver(abs, moved)
	if err == nil {
		err = k.takeOver(newAbs, removed)
	}
	if err == nil && k.isOpen(newName) {
		err = k.unlink(newName)
	}
	if err != nil {
		return err
	}
	return cmp.Or(k.move(name, newName), k.touchStatus(newName), k.touchParent(abs), k.touchParent(newAbs))
}

func (k *Kernel) unlink(name string) error {
	k.Unlinked++
	return k.move(name, unlinkedPrefix+strconv.FormatUint(k.Unlinked, 10))
}

// move renames a file, and takes its inode and its descriptors with it.
func (k *Kernel) move(name, newName string) error {
	if err := cmp.Or(k.keepTime(name), k.needTail(name, maxOffset), k.Files.SetID(name, k.inodeOf(name)), k.Files.Rename(name, newName)); err != nil {
		return err
	}
	k.moveMappings(newName, "")
	k.moveMappings(name, newName)
	for _, f := range k.Open {
		if f.is(name) {
			f.Name = []byte(newName)
		}
	}
	return nil
}

func (k *Kernel) isOpen(name string) bool {
	return slices.ContainsFunc(k.Open, func(f *openFile) bool { return f.is(name) })
}

func (f *openFile) is(name string) bool {
	return f != nil && f.Kind == regular && string(f.Name) == name
}
