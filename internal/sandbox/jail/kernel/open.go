package kernel

import (
	"cmp"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// This file answers open. reopen.go has the paths that stand for a descriptor.

// keptFlags returns those of an open that F_GETFL shows.
func keptFlags(flags uint64) uint64 {
	const known = 0x7f_ffc3
	if flags&onlyPath != 0 { // which also cancels the others
		return flags & (onlyPath | onlyDirectory | noFollow)
	}
	return flags&known&^(create|exclusive|noTerminal|truncate|closeOnExec) | largeFile
}

// accessFor returns the bits of access that an open needs.
func accessFor(flags uint64) uint32 {
	if flags&onlyPath != 0 {
		return 0
	}
	return [...]uint32{readOnly: toRead, writeOnly: toWrite, readAndWrite: toRead | toWrite, accessModes: toRead | toWrite}[flags&accessModes]
}

// mayOpen is for a file that is there.
func (fs *fileSystem) mayOpen(f *openFile, flags uint64) error {
	switch {
	case flags&(create|exclusive) == create|exclusive:
		return exists
	case flags&onlyDirectory != 0 && f.Kind != directory:
		return notDirectory
	case flags&(accessModes|create|truncate) != 0 && f.Kind == directory:
		return isDirectory
	}
	// glibc's lchmod opens a link itself, only to learn that it is one.
	if target, err := fs.targetOf(f); err != nil || target != "" && flags&onlyPath == 0 {
		return cmp.Or[error](err, tooManyLinks)
	}
	return fs.mayAccess(f, accessFor(flags))
}

func (fc *fsContext) open(from, addr, flags, mode uint64) (uint64, error) {
	if b := fc.process.group.running.Begun; b != nil && b.IsOpening {
		return fc.process.awaitOtherEnd()
	} else if flags&onlyPath != 0 {
		flags = keptFlags(flags)
	}
	known := len(fc.fs.Home.Entries)
	follow := flags&noFollow == 0 && flags&(create|exclusive) != create|exclusive
	if flags&create != 0 && fc.leadsToSlash(from, addr, follow) {
		return 0, isDirectory
	} else if !follow && fc.endsInLink(from, addr) {
		return fc.openLink(from, addr, flags)
	}
	abs, err := fc.resolve(from, addr, followLink)
	if err != nil {
		return 0, err
	}
	if n, ok := descriptorAt(abs); ok {
		return fc.reopen(abs, n, flags)
	}
	f, err := fc.find(abs)
	if flags&(create|truncate|exclusive) == create|truncate && len(fc.fs.Home.Entries) > known {
		fc.fs.Home.NoteEmptied(abs)
	}
	_, inFolder := fc.fs.folderName(abs)
	// Fortran opens its inputs with O_CREAT too. Only if the file is emptied does it not matter whether the lab has one.
	if _, unasked := err.(home.Unasked); unasked && inFolder && flags&(create|truncate|exclusive) == create|truncate && fc.fs.Home.IsReplaceable(abs) {
		err = noSuchFile
	} else if unasked && !inFolder && flags&(create|exclusive) == create|exclusive && (fc.fs.Home.MayLose(abs) || fc.fs.isReadOnly(path.Dir(abs))) {
		return 0, denied // a temporary file, which it cannot make whether or not the lab has one of that name
	} else if flags&create != 0 {
		err = fc.fs.orFree(abs, err)
	}
	if flags&unnamed != 0 {
		return 0, notSupported // callers then make a file and remove it
	} else if err == nil {
		err = fc.fs.mayOpen(f, flags)
	}
	switch changing := flags&accessModes != readOnly; {
	case err == noSuchFile && !fc.isOptional(abs):
		return 0, unanswered("open of %.100q", abs)
	case err == noSuchFile && flags&create != 0 && fc.fs.mayChangeParent(abs) != nil:
		return 0, denied
	case err == noSuchFile && flags&create != 0:
		if f, err = fc.create(from, addr); err == nil {
			err = fc.giveFirstMode(string(f.Name), mode, false)
		}
	case err != nil, flags&onlyPath != 0:
	case f.Kind == system && path.Base(abs) == "environ":
		err = fc.process.openEnviron()
	case fc.fs.isFifo(f):
		return fc.process.openFifo(f, flags)
	case !changing && flags&truncate != 0 && (f.Kind == regular || f.Kind == library):
		return 0, unanswered("open, to empty %.100q without writing it", abs)
	case changing && (f.Kind == regular || f.Kind == library) && flags&truncate != 0:
		f, err = fc.create(from, addr)
	case changing && f.Kind == regular && strings.HasPrefix(string(f.Name), folder.AsGiven):
		f.Name = f.Name[len(folder.AsGiven):]
		err = fc.fs.displaceStream(string(f.Name))
	}
	if err != nil {
		return 0, err
	}
	if f.Kind == library {
		fc.fs.Home.Open(abs)
	}
	f.Flags = keptFlags(flags)
	return fc.process.fds.addDescriptor(f, 0)
}

// create makes an empty file, in place of any other.
func (fc *fsContext) create(from, addr uint64) (*openFile, error) {
	abs, name, err := fc.changeable(from, addr, followLink)
	if err == nil {
		err = fc.fs.takeOver(abs, discarded)
	}
	if err != nil {
		return nil, err
	}
	fc.process.fs.opened.dropTail(name)
	_, missing := fc.fs.Files.Stat(name)
	if err = fc.fs.Files.Create(name); err == nil && missing != nil {
		err = fc.fs.register(name)
	}
	return &openFile{Kind: regular, Name: []byte(name)}, cmp.Or(err, fc.fs.loadMapped(name, 0, maxOffset, true))
}

// leadsToSlash reports whether a path, or a link at its end, ends in a name and a slash. Only a directory can be made there.
func (fc *fsContext) leadsToSlash(from, addr uint64, follow bool) bool {
	spelled, _ := fc.process.text(addr)
	for range home.MaxLinks {
		last, err := fc.lastOfText(from, spelled)
		if err != nil || last.dots != "" || last.hasSlash || last.isGone || !follow {
			return err == nil && last.dots == "" && last.hasSlash
		}
		e, err := fc.fs.entry(last.abs)
		if err != nil || e.Kind != home.Link {
			break
		}
		dir, _ := path.Split(spelled)
		if spelled = e.Target; !path.IsAbs(spelled) {
			spelled = dir + spelled
		}
	}
	return false
}

func (fc *fsContext) endsInLink(from, addr uint64) bool {
	abs, err := fc.resolve(from, addr, keepLink)
	if err != nil {
		return false
	}
	e, err := fc.fs.entry(abs)
	return err == nil && e.Kind == home.Link || (fc.fs.isLinkAtHome(abs) || fc.isMadeUpLink(abs)) && !fc.goesThroughLast(addr)
}

func (fc *fsContext) isMadeUpLink(abs string) bool {
	_, inProc := fc.procLink(abs)
	return inProc || slices.Contains(standardStreams, abs)
}

// openLink is for an open that does not follow the link at the end of its path.
func (fc *fsContext) openLink(from, addr, flags uint64) (uint64, error) {
	switch abs, _ := fc.resolve(from, addr, keepLink); {
	case flags&(create|exclusive) == create|exclusive:
		return 0, exists
	case flags&onlyDirectory != 0:
		return 0, notDirectory
	case flags&onlyPath == 0:
		return 0, tooManyLinks
	case fc.isMadeUpLink(abs):
		return 0, unanswered("open, with O_PATH and O_NOFOLLOW, of the link %.100q", abs)
	}
	f, err := fc.lookUp(from, addr, keepLink)
	if err != nil {
		return 0, err
	}
	f.Flags = keptFlags(flags)
	return fc.process.fds.addDescriptor(f, 0)
}
