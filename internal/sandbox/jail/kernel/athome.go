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
func (fs *fileSystem) isElsewhere(f *openFile, spelled string) bool {
	first, fromHome := fs.Home.FirstAtHome(spelled)
	switch {
	case f == nil:
		return false
	case !fromHome:
		return (f.Kind == regular || f.Kind == directory) && slices.Contains(fs.OnlyAtHome, fs.firstInFolder(fs.pathOf(string(f.Name))))
	case f.Kind == library:
		return true
	case first == "." || first == ".." || fs.HomeIsFolder || slices.Contains(fs.MadeAtHome, first) || fs.Home.LabsHomeHas(first):
		return false
	}
	// Only with --file can a lab give each job its own ~/.modelrc, or the restart file that it wrote to its home the night before.
	return !fs.wasGiven(fs.pathOf(first)) || !strings.HasPrefix(first, ".") && !fs.isOutput(first) && !fs.Home.MayFindGivenAtHome(first)
}

// isOutput reports whether the job was given an earlier job's output under a name.
func (fs *fileSystem) isOutput(name string) bool {
	info, _ := fs.Files.Stat(folder.AsGiven + name)
	return info.IsOutput
}

// firstInFolder returns the first name of a path in the folder, or "".
func (fs *fileSystem) firstInFolder(abs string) string {
	below, inFolder := strings.CutPrefix(abs, fs.Home.Folder+"/")
	if first, _, _ := strings.Cut(below, "/"); inFolder {
		return first
	}
	return ""
}

// showInFolder is for a path that the program may now reach with no HOME in front.
func (fs *fileSystem) showInFolder(abs string) {
	fs.OnlyAtHome = slices.DeleteFunc(fs.OnlyAtHome, func(name string) bool { return name == fs.firstInFolder(abs) })
}

// notAtHome is the answer for such a path. What the job was given may have been meant for its home.
func (fs *fileSystem) notAtHome(f *openFile) error {
	abs := fs.pathOf(string(f.Name))
	if first := fs.firstInFolder(abs); f.Kind != library && first != "" && fs.wasGiven(fs.pathOf(first)) {
		return failure("it looked in its home for %.100q, which it was given in its folder, and a job has one directory for both: give --env HOME, or add the program with a trial that looks there too", strings.TrimPrefix(abs, fs.Home.Folder+"/"))
	}
	return noSuchFile
}

// mayReplace is for a path at which the job is about to put a new file. Of the others, only one that stayed at home may give way.
func (fs *fileSystem) mayReplace(f *openFile, spelled string, emptied bool) error {
	if fs.isElsewhere(f, spelled) && (!emptied || f.Kind != library || fs.Home.Entries[string(f.Name)].Sent) {
		return failure("it opened %.100q in its home and in its folder, which are one directory in a job: give --env HOME", path.Base(spelled))
	}
	return nil
}

// noteMade is told of each path that the job is about to make.
func (fc *fsContext) noteMade(from, addr uint64, abs string) {
	spelled, _ := fc.spelled(from, addr)
	switch first, fromHome := fc.fs.Home.FirstAtHome(spelled); {
	case !fromHome:
		fc.fs.showInFolder(abs)
	case fc.fs.HomeIsFolder || slices.Contains(fc.fs.MadeAtHome, first):
	case len(fc.fs.MadeAtHome) == maxMadeAtHome || !utf8.ValidString(first): // JSON would change such a name
		fc.fs.HomeIsFolder, fc.fs.OnlyAtHome = true, nil
	default:
		fc.fs.MadeAtHome = append(fc.fs.MadeAtHome, first)
		if _, err := fc.find(fc.fs.pathOf(first)); err == noSuchFile {
			fc.fs.OnlyAtHome = append(fc.fs.OnlyAtHome, first)
		}
	}
}

// mayMoveTo is for a file's new name. That of its own name in the home is free.
func (fc *fsContext) mayMoveTo(from, addr uint64, abs, newAbs string) (err error) {
	spelled, _ := fc.spelled(from, addr)
	if f, _ := fc.find(newAbs); abs != newAbs {
		err = fc.fs.mayReplace(f, spelled, true)
	}
	fc.noteMade(from, addr, newAbs)
	return err
}
