package kernel

import "path"

// A file has only one name here. But programs mostly call link to give a file its final name without replacing
// another, and then remove the first name. glibc's sem_open does, for every lock of Python's multiprocessing.
// So link moves the file, and the next thing that the program does with any name must be to remove the old one.

func (fc *fsContext) link(from, addr, toFrom, toAddr uint64) error {
	abs, _, err := fc.changeable(from, addr, keepLink)
	if err != nil {
		return unanswered("link, for a file outside its folder")
	}
	newAbs, _, err := fc.changeable(toFrom, toAddr, keepLink)
	if err != nil {
		return err
	}
	if f, err := fc.find(abs); err != nil {
		return err
	} else if f.Kind == directory {
		return notPermitted
	} else if fc.fs.isReadOnly(path.Dir(newAbs)) {
		return denied
	}
	if err := fc.access(toFrom, toAddr, 0); err == nil {
		return exists
	} else if err != noSuchFile {
		return err
	}
	if err = fc.fs.renameFile(abs, newAbs); err == nil {
		fc.fs.OldName = []byte(abs)
	}
	return err
}

// checkOldName fails a program that could now see that its file lacks the old name.
func (fs *fileSystem) checkOldName() error {
	if len(fs.OldName) > 0 {
		return unanswered("link, to keep a second name for %.100q", fs.OldName)
	}
	return nil
}

// dropOldName reports whether a path that the program removes is that name.
func (fc *fsContext) dropOldName(from, addr uint64) bool {
	old := fc.fs.OldName
	fc.fs.OldName = nil
	if abs, err := fc.resolve(from, addr, keepLink); err != nil || abs != string(old) {
		fc.fs.OldName = old
	}
	return fc.fs.OldName == nil
}
