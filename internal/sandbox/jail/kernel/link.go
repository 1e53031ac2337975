package kernel

import "path"

// A file has only one name here. But programs mostly call link to give a file its final name without replacing
// another, and then remove the first name. glibc's sem_open does, for every lock of Python's multiprocessing.
// So link moves the file, and the next thing that the program does with any name must be to remove the old one.

func (k *Kernel) link(from, addr, toFrom, toAddr uint64) error {
	abs, _, err := k.changeable(from, addr, keepLink)
	if err != nil {
		return unanswered("link, for a file outside its folder")
	}
	newAbs, _, err := k.changeable(toFrom, toAddr, keepLink)
	if err != nil {
		return err
	}
	if f, err := k.find(abs); err != nil {
		return err
	} else if f.Kind == directory {
		return notPermitted
	} else if k.isReadOnly(path.Dir(newAbs)) {
		return denied
	}
	if err := k.access(toFrom, toAddr, 0); err == nil {
		return exists
	} else if err != noSuchFile {
		return err
	}
	if err := k.mayMoveTo(toFrom, toAddr, "", newAbs); err != nil {
		return err
	}
	if err = k.renameFile(abs, newAbs); err == nil {
		k.OldName = []byte(abs)
	}
	return err
}

// checkOldName fails a program that could now see that its file lacks the old name.
func (k *Kernel) checkOldName() error {
	if len(k.OldName) > 0 {
		return unanswered("link, to keep a second name for %.100q", k.OldName)
	}
	return nil
}

// dropOldName reports whether a path that the program removes is that name.
func (k *Kernel) dropOldName(from, addr uint64) bool {
	old := k.OldName
	k.OldName = nil
	if abs, err := k.resolve(from, addr, keepLink); err != nil || abs != string(old) {
		k.OldName = old
	}
	return k.OldName == nil
}
