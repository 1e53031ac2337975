package kernel

import (
	"path"
	"slices"
	"strings"
	"unicode/utf8"
)

// A job's home is its folder, so that what it writes there is an output. But at home those are two places. So a path that was made
// from HOME finds nothing of the folder's, unless the job has made something below the same first name by way of HOME.

const maxMadeAtHome = 64

// isOnlyInFolder reports whether a path that was made from HOME has led to something, which at home it does not.
func (k *Kernel) isOnlyInFolder(f *openFile, spelled string) bool {
	first, fromHome := k.Home.FirstAtHome(spelled)
	switch {
	case f == nil || !fromHome:
		return false
	case f.Kind == library:
		return true
	case first == "." || first == ".." || k.HomeIsFolder || slices.Contains(k.MadeAtHome, first) || k.Home.LabsHomeHas(first):
		return false
	}
	// Only with --file can a lab give each job its own ~/.modelrc.
	return !k.wasGiven(k.pathOf(first)) || !strings.HasPrefix(first, ".") && !k.Home.MayFindGivenAtHome()
}

// notAtHome is the answer for such a path. A file that the job was given may have been meant for its home.
func (k *Kernel) notAtHome(f *openFile) error {
	if f.Kind == regular && k.wasGiven(k.pathOf(string(f.Name))) {
		return failure("it looked in its home for %.100q, which it was given in its folder, and a job has one directory for both: give --env HOME", f.Name)
	}
	return noSuchFile
}

// mayReplace is for a path at which the job is about to put a new file. Of the folder's, only one that stayed at home may give way.
func (k *Kernel) mayReplace(f *openFile, spelled string, emptied bool) error {
	if k.isOnlyInFolder(f, spelled) && (!emptied || f.Kind != library || k.Home.Entries[string(f.Name)].Sent) {
		return failure("it opened %.100q in its home, which is its folder, where there is another file of that name: give --env HOME", path.Base(spelled))
	}
	return nil
}

// noteMade is told of each path that the job makes.
func (k *Kernel) noteMade(from, addr uint64) {
	spelled, _ := k.spelled(from, addr)
	switch first, fromHome := k.Home.FirstAtHome(spelled); {
	case !fromHome || slices.Contains(k.MadeAtHome, first):
	case len(k.MadeAtHome) == maxMadeAtHome || !utf8.ValidString(first): // JSON would change such a name
		k.HomeIsFolder = true
	default:
		k.MadeAtHome = append(k.MadeAtHome, first)
	}
}

// mayMoveTo is for a file's new name. That of its own name in the home is free.
func (k *Kernel) mayMoveTo(from, addr uint64, abs, newAbs string) (err error) {
	spelled, _ := k.spelled(from, addr)
	if f, _ := k.find(newAbs); abs != newAbs {
		err = k.mayReplace(f, spelled, true)
	}
	k.noteMade(from, addr)
	return err
}
