package kernel

import (
	"cmp"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/program/folder"
)

// A program sees its job's files in /job, scratch files in /tmp, and a few devices.
// Its libraries are in every other directory, so it finds them wherever it looks first.
const (
	jobDirectory, scratchDirectory = "/job", "/tmp"

	// A file that is removed while it is open moves here until it is closed.
	unlinkedPrefix = "/unlinked/"

	maxPathBytes = 4096
)

// resolve reads a path from the program's memory, and makes it absolute and clean.
func (k *Kernel) resolve(from, addr uint64) (string, error) {
	name, err := k.text(addr)
	switch {
	case err != nil:
		return "", err
	case name == "":
		return "", noSuchFile
	case path.IsAbs(name):
		return path.Clean(name), nil
	}
	dir := k.Directory
	if uint32(from) != workingDirectory {
		f, err := k.file(from)
		if err != nil {
			return "", err
		}
		if f.Kind != directory {
			return "", notDirectory
		}
		dir = f.Name
	}
	if name = path.Join("/", string(dir), name); len(name) > maxPathBytes {
		return "", nameTooLong
	}
	return name, nil
}

// folderName returns what the job's folder calls a path, if it can hold it.
func (k *Kernel) folderName(abs string) (name string, ok bool) {
	switch name, inJob := strings.CutPrefix(abs, jobDirectory+"/"); {
	case k.Files == nil:
		return "", false
	case inJob:
		return name, true
	case abs == jobDirectory:
		return ".", true
	}
	return abs, strings.HasPrefix(abs+"/", scratchDirectory+"/")
}

// changeable resolves a path at which the program wants to change something.
func (k *Kernel) changeable(from, addr uint64) (name string, err error) {
	abs, err := k.resolve(from, addr)
	name, ok := k.folderName(abs)
	if err == nil && !ok {
		err = denied
	}
	return name, err
}

// find returns what is at an absolute path, as if it had just been opened.
func (k *Kernel) find(abs string) (*openFile, error) {
	if name, ok := k.folderName(abs); ok {
		info, err := k.Files.Stat(name)
		switch {
		case err == nil && info.Dir:
			return &openFile{Kind: directory, Name: []byte(abs)}, nil
		case err == nil:
			return &openFile{Kind: regular, Name: []byte(name)}, nil
		case err != folder.ErrNotExist && err != folder.ErrBadName:
			return nil, err
		}
		k.miss(abs)
		return nil, noSuchFile
	}
	switch abs {
	case "/", jobDirectory, scratchDirectory:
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
	if _, ok := k.systemFile(abs); ok {
		return &openFile{Kind: system, Name: []byte(abs)}, nil
	}
	if name := path.Base(abs); k.image.Libraries[name] != nil {
		return &openFile{Kind: library, Name: []byte(name)}, nil
	}
	k.miss(abs)
	return nil, noSuchFile
}

func (k *Kernel) miss(abs string) {
	const mostMissed = 256
	if len(k.Missed) < mostMissed && !strings.HasPrefix(abs, jobDirectory+"/") && !slices.Contains(k.Missed, abs) {
		k.Missed = append(k.Missed, abs)
	}
}

func (k *Kernel) lookUp(from, addr uint64) (*openFile, error) {
	abs, err := k.resolve(from, addr)
	if err != nil {
		return nil, err
	}
	if n, ok := descriptorAt(abs); ok {
		return k.file(n)
	}
	return k.find(abs)
}

func (k *Kernel) open(from, addr, flags uint64) (uint64, error) {
	abs, err := k.resolve(from, addr)
	if err != nil {
		return 0, err
	}
	if n, ok := descriptorAt(abs); ok {
		return k.onDescriptor("dup", arguments{n})
	}
	f, err := k.find(abs)
	name, inFolder := k.folderName(abs)
	switch changing := flags&accessModes != readOnly; {
	case flags&unnamed != 0:
		return 0, notSupported // callers then make a file and remove it
	case err == noSuchFile && !isOptional(abs):
		return 0, unanswered("open of %.100q", abs)
	case err == noSuchFile && flags&create != 0 && !inFolder:
		return 0, denied
	case err == noSuchFile && flags&create != 0:
		f, err = &openFile{Kind: regular, Name: []byte(name)}, k.Files.Create(name)
	case err != nil:
	case flags&(create|exclusive) == create|exclusive:
		return 0, exists
	case flags&onlyDirectory != 0 && f.Kind != directory:
		return 0, notDirectory
	case changing && f.Kind == directory:
		return 0, isDirectory
	case changing && (f.Kind == library || f.Kind == system):
		return 0, denied
	case changing && f.Kind == regular && flags&truncate != 0:
		err = cmp.Or(k.mayChange(name), k.Files.Create(name))
	}
	if err != nil {
		return 0, err
	}
	f.Flags = flags & (accessModes | appendOnly)
	return k.addDescriptor(f, 0)
}

// descriptorAt recognises the paths that stand for a descriptor.
func descriptorAt(abs string) (uint64, bool) {
	if n := slices.Index([]string{"/dev/stdin", "/dev/stdout", "/dev/stderr"}, abs); n >= 0 {
		return uint64(n), true
	}
	dir, name := path.Split(abs)
	n, err := strconv.ParseUint(name, 10, 32)
	return n, err == nil && (dir == "/dev/fd/" || dir == "/proc/self/fd/")
}

func (k *Kernel) readlink(from, addr, to, size uint64) (uint64, error) {
	abs, err := k.resolve(from, addr)
	if abs != "/proc/self/exe" {
		return 0, cmp.Or[error](err, k.access(from, addr), invalid) // there are no other links
	}
	target := jobDirectory + "/" + ProgramName
	target = target[:min(uint64(len(target)), size)]
	return uint64(len(target)), k.put(to, []byte(target))
}

func (k *Kernel) stat(from, addr, to uint64) error {
	f, err := k.lookUp(from, addr)
	if name, textErr := k.text(addr); name == "" && textErr == nil && uint32(from) != workingDirectory {
		f, err = k.file(from) // this is how glibc does fstat
	}
	if err != nil {
		return err
	}
	return k.describe(f, to)
}

func (k *Kernel) access(from, addr uint64) error {
	_, err := k.lookUp(from, addr)
	return err
}

func (k *Kernel) chdir(f *openFile) error {
	if f.Kind != directory {
		return notDirectory
	}
	k.Directory = f.Name
	return nil
}

func (k *Kernel) mkdir(from, addr uint64) error {
	if k.access(from, addr) == nil {
		return exists
	}
	name, err := k.changeable(from, addr)
	if err != nil {
		return err
	}
	return k.Files.Mkdir(name)
}

func (k *Kernel) truncate(addr, size uint64) error {
	name, err := k.changeable(workingDirectory, addr)
	if err != nil {
		return err
	}
	return k.resize(name, size)
}

func (k *Kernel) resize(name string, size uint64) error {
	if size > maxOffset {
		return invalid
	}
	return cmp.Or(k.mayChange(name), k.Files.Truncate(name, size))
}

func (k *Kernel) remove(from, addr uint64, dir bool) error {
	name, err := k.changeable(from, addr)
	if err != nil {
		return err
	}
	switch info, err := k.Files.Stat(name); {
	case err != nil:
		return err
	case info.Dir && !dir:
		return isDirectory
	case !info.Dir && dir:
		return notDirectory
	case k.isOpen(name):
		return k.unlink(name)
	}
	k.moveMappings(name, "")
	return k.Files.Remove(name)
}

func (k *Kernel) rename(from, addr, toFrom, toAddr uint64) error {
	name, err := k.changeable(from, addr)
	if err != nil {
		return err
	}
	newName, err := k.changeable(toFrom, toAddr)
	if err != nil {
		return err
	}
	info, err := k.Files.Stat(name)
	if err == nil && info.Dir {
		return unanswered("rename of the directory %.100q", name)
	}
	if err == nil && name != newName && k.isOpen(newName) {
		err = k.unlink(newName)
	}
	if err != nil || name == newName {
		return err
	}
	return k.move(name, newName)
}

func (k *Kernel) unlink(name string) error {
	k.Unlinked++
	return k.move(name, unlinkedPrefix+strconv.FormatUint(k.Unlinked, 10))
}

// move renames a file, and takes its descriptors with it.
func (k *Kernel) move(name, newName string) error {
	if err := k.Files.Rename(name, newName); err != nil {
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
