package kernel

import (
	"cmp"
	"path"
	"strings"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// This file answers the calls that make, remove and move names. Each tests for its errors in Linux's order.

// A lastName is the end of a path. These calls never follow a link there, even if a slash comes after it.
type lastName struct {
	abs      string
	dots     string // the name, if it is . or ..
	hasSlash bool
	isGone   bool // it is in a directory that has been removed, and so has no path
}

func (fc *fsContext) lastOf(from, addr uint64) (lastName, error) {
	spelled, err := fc.process.text(addr)
	if err != nil {
		return lastName{}, err
	}
	return fc.lastOfText(from, spelled)
}

func (fc *fsContext) lastOfText(from uint64, spelled string) (last lastName, err error) {
	trimmed := cmp.Or(strings.TrimRight(spelled, "/"), spelled)
	dir, name := path.Split(trimmed)
	if last.hasSlash = trimmed != spelled; name == "." || name == ".." {
		last.dots = name
	}
	if last.abs, err = fc.resolveText(from, trimmed, keepLink); err == noSuchFile && name != "" {
		if parent, _ := fc.resolveText(from, dir+".", keepLink); isRemoved(parent) {
			last.isGone, err = true, nil
		}
	}
	return last, err
}

// mayChangeName is [fileSystem.mayChange] for the name itself.
func (fs *fileSystem) mayChangeName(abs string) error {
	if name, _ := fs.folderName(abs); fs.isLinkAtHome(abs) {
		return failure("it removed or renamed the lab's link %.100q, and was given files beneath that: give it a whole directory under the link's name", name)
	}
	return fs.mayChange(abs)
}

func (fs *fileSystem) mayChangeParent(abs string) error {
	return fs.mayAccess(directoryAt(path.Dir(abs)), toWrite)
}

// freePath resolves the path at which the program wants to make a link, a named pipe or a directory.
func (fc *fsContext) freePath(from, addr uint64, forDirectory bool) (string, error) {
	last, err := fc.lastOf(from, addr)
	if err != nil || last.isGone {
		return "", cmp.Or[error](err, noSuchFile)
	}
	if _, err := fc.find(last.abs); fc.fs.orFree(last.abs, err) != noSuchFile {
		return "", cmp.Or[error](err, exists)
	} else if last.hasSlash && !forDirectory {
		return "", noSuchFile
	}
	return last.abs, fc.fs.mayChangeParent(last.abs)
}

// freeName is [fsContext.freePath], and prepares the folder.
func (fc *fsContext) freeName(from, addr uint64, forDirectory bool) (abs, name string, err error) {
	if abs, err = fc.freePath(from, addr, forDirectory); err != nil {
		return "", "", err
	} else if err := fc.fs.mayChangeName(abs); err != nil {
		return "", "", err
	}
	name, _ = fc.fs.folderName(abs)
	return abs, name, cmp.Or(fc.fs.displaceStream(name), fc.fs.makeParents(abs))
}

func (fc *fsContext) mkdir(from, addr, mode uint64) error {
	_, name, err := fc.freeName(from, addr, true)
	if err == nil {
		err = fc.fs.Files.Mkdir(name)
	}
	if err != nil {
		return err
	}
	return cmp.Or(fc.fs.register(name), fc.giveFirstMode(name, mode, true))
}

func (fc *fsContext) remove(from, addr uint64, dir bool) error {
	last, err := fc.lastOf(from, addr)
	switch {
	case err != nil || last.isGone:
		return cmp.Or[error](err, noSuchFile)
	case last.dots != "" && dir:
		return map[string]errno{".": invalid, "..": notEmpty}[last.dots]
	case last.dots != "":
		return isDirectory
	}
	if err := fc.fs.mayChangeName(last.abs); err != nil {
		return err
	}
	switch f, err := fc.find(last.abs); {
	case err != nil:
		return fc.fs.orFree(last.abs, err)
	case !dir && last.hasSlash && f.Kind == directory:
		return isDirectory
	case !dir && last.hasSlash:
		return notDirectory
	case fc.fs.mayChangeParent(last.abs) != nil:
		return denied
	}
	return fc.fs.removePath(last.abs, dir)
}

func (fc *fsContext) rename(from, addr, toFrom, toAddr uint64, flags uint32) error {
	const noReplace = 1
	if flags > noReplace {
		return unanswered("renameat2(%#x)", flags)
	}
	old, err := fc.lastOf(from, addr)
	if err != nil {
		return err
	}
	next, err := fc.lastOf(toFrom, toAddr)
	switch {
	case err != nil:
		return err
	case old.dots == "" && next.dots != "" && flags == noReplace:
		return exists
	case old.dots+next.dots != "":
		return busy
	case old.isGone || next.isGone:
		return noSuchFile
	}
	if flags == noReplace {
		if _, err := fc.find(next.abs); fc.fs.orFree(next.abs, err) != noSuchFile {
			_, oldErr := fc.find(old.abs)
			return cmp.Or[error](withoutUnasked(oldErr), err, exists)
		}
	}
	for _, abs := range []string{old.abs, next.abs} {
		if err := fc.fs.mayChangeName(abs); err != nil {
			return err
		}
	}
	f, err := fc.find(old.abs)
	if err != nil {
		return err
	}
	replaced, _ := fc.find(next.abs) // the job may be able to replace a file that its trial has not asked for
	switch own, _ := fc.fs.own(next.abs); {
	case f.Kind != directory && (old.hasSlash || next.hasSlash):
		return notDirectory
	case old.abs == next.abs, own != nil && fc.fs.isSameFile(old.abs, next.abs): // Linux leaves both names
		return nil
	case home.Within(old.abs, next.abs):
		return invalid
	case home.Within(next.abs, old.abs):
		return notEmpty
	case cmp.Or(fc.fs.mayChangeParent(old.abs), fc.fs.mayChangeParent(next.abs)) != nil:
		return denied
	case f.Kind != directory:
		return fc.fs.renameFile(old.abs, next.abs)
	case replaced != nil && replaced.Kind != directory:
		return notDirectory
	case path.Dir(old.abs) != path.Dir(next.abs) && fc.fs.mayAccess(f, toWrite) != nil: // its ".." changes
		return denied
	}
	return fc.fs.renameDirectory(old.abs, next.abs)
}
