package kernel

import (
	"path"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// A job's home is its folder, so that what it writes there is an output. But at home those are two places. So a path that was made
// from HOME finds nothing of the folder's, unless the job has made something below the same first name by way of HOME.
// In turn, no other path finds a first name that only the home has.

const maxMadeAtHome = 64

// isElsewhere reports whether a path has led to something that is really in the other of the two.
func (k *Kernel) isElsewhere(f *openFile, spelled string) bool {
	first, fromHome := k.Home.FirstAtHome(spelled)
	switch {
	case f == nil:
		return false
	case !fromHome:
		return (f.Kind == regular || f.Kind == directory) && slices.Contains(k.OnlyAtHome, k.firstInFolder(k.pathOf(string(f.Name))))
	case f.Kind == library:
		return true
	case first == "." || first == ".." || k.HomeIsFolder || slices.Contains(k.MadeAtHome, first) || k.Home.LabsHomeHas(first):
		return false
	}
	// Only with --file can a lab give each job its own ~/.modelrc, or the restart file that it wrote to its home the night before.
	return !k.wasGiven(k.pathOf(first)) || !strings.HasPrefix(first, ".") && !k.isOutput(first) && !k.Home.MayFindGivenAtHome(first)
}

// isOutput reports whether the job was given an earlier job's output under a name.
func (k *Kernel) isOutput(name string) bool {
	info, _ := k.Files.Stat(folder.AsGiven + name)
	return info.IsOutput
}

// firstInFolder returns the first name of a path in the folder, or "".
func (k *Kernel) firstInFolder(abs string) string {
	below, inFolder := strings.CutPrefix(abs, k.Home.Folder+"/")
	if first, _, _ := strings.Cut(below, "/"); inFolder {
		return first
	}
	return ""
}

// showInFolder is for a path that the program may now reach with no HOME in front.
func (k *Kernel) showInFolder(abs string) {
	k.OnlyAtHome = slices.DeleteFunc(k.OnlyAtHome, func(name string) bool { return name == k.firstInFolder(abs) })
}

// notAtHome is the answer for such a path. What the job was given may have been meant for its home.
func (k *Kernel) notAtHome(f *openFile) error {
	abs := k.pathOf(string(f.Name))
	if first := k.firstInFolder(abs); f.Kind != library && first != "" && k.wasGiven(k.pathOf(first)) {
		return failure("it looked in its home for %.100q, which it was given in its folder, and a job has one directory for both: give --env HOME, or add the program with a trial that looks there too", strings.TrimPrefix(abs, k.Home.Folder+"/"))
	}
	return noSuchFile
}

// mayReplace is for a path at which the job is about to put a new file. Of the others, only one that stayed at home may give way.
func (k *Kernel) mayReplace(f *openFile, spelled string, emptied bool) error {
	if k.isElsewhere(f, spelled) && (!emptied || f.Kind != library || k.Home.Entries[string(f.Name)].Sent) {
		return failure("it opened %.100q in its home and in its folder, which are one directory in a job: give --env HOME", path.Base(spelled))
	}
	return nil
}

// noteMade is told of each path that the job is about to make.
func (k *Kernel) noteMade(from, addr uint64, abs string) {
	spelled, _ := k.spelled(from, addr)
	switch first, fromHome := k.Home.FirstAtHome(spelled); {
	case !fromHome:
		k.showInFolder(abs)
	case k.HomeIsFolder || slices.Contains(k.MadeAtHome, first):
	case len(k.MadeAtHome) == maxMadeAtHome || !utf8.ValidString(first): // JSON would change such a name
		k.HomeIsFolder, k.OnlyAtHome = true, nil
	default:
		k.MadeAtHome = append(k.MadeAtHome, first)
		if _, err := k.find(k.pathOf(first)); err == noSuchFile {
			k.OnlyAtHome = append(k.OnlyAtHome, first)
		}
	}
}

// mayMoveTo is for a file's new name. That of its own name in the home is free.
func (k *Kernel) mayMoveTo(from, addr uint64, abs, newAbs string) (err error) {
	spelled, _ := k.spelled(from, addr)
	if f, _ := k.find(newAbs); abs != newAbs {
		err = k.mayReplace(f, spelled, true)
	}
	k.noteMade(from, addr, newAbs)
	return err
}
