package kernel

import (
	"path"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// This file says where a job may write, and what it may leave outside its folder.

// isScratchTop reports whether a path is /tmp or /dev/shm, unless that is the job's folder.
func (fs *fileSystem) isScratchTop(abs string) bool {
	return home.IsScratchTop(abs) && abs != fs.Home.Folder
}

// orFree is for a path that the program is about to create or remove, or is making sure is free. A job names its
// scratch files as it likes, so in /tmp a name is free unless the lab's machine is known to have it.
func (fs *fileSystem) orFree(abs string, err error) error {
	if _, unasked := err.(home.Unasked); unasked && fs.isScratchTop(path.Dir(abs)) && !fs.Home.IsUnsent(abs) {
		return noSuchFile
	}
	return err
}

// mayChange returns nil for a path in the job's folder, and for a scratch file. A directory that the lab has in /tmp may be
// meant for results, and what a job writes there is lost. So it may do that only where the lab has allowed that.
func (fs *fileSystem) mayChange(abs string) error {
	_, canHold := fs.folderName(abs)
	dir := fs.Home.At(path.Dir(abs))
	isLabs := dir != nil && dir.Kind == home.Directory && !home.IsScratchTop(path.Dir(abs)) && !home.Within(fs.Home.Folder, abs)
	switch {
	case isRemoved(abs):
		return unanswered("chmod or utime, for the directory %.100q", asInProc(abs))
	case fs.Files == nil || home.IsMadeUp(abs):
		return denied
	case !canHold && (fs.Home.MayLose(abs) || fs.Home.Refuse(abs)):
		return denied
	case !canHold, isLabs && !fs.Home.Refuse(path.Dir(abs)):
		return wroteOutside(abs)
	case isLabs:
		fs.Home.Refuse(abs) // so that the warning names the file too
	}
	return nil
}

func wroteOutside(abs string) error {
	return failure("it wrote to %.100q, which is outside its folder and would be lost: have it write its outputs in its own folder", abs)
}

// LeftInScratch returns the paths that the job has at the top of /tmp and /dev/shm.
func (j *Job) LeftInScratch() (names []string) {
	for _, dir := range []string{scratchDirectory, home.SharedMemory} {
		inside, _ := j.Files.List(dir)
		for _, name := range inside {
			names = append(names, path.Join(dir, name))
		}
	}
	return names
}

// checkScratch is for the exit. What a job leaves in a scratch directory is lost, and it may be a result.
// So it may leave data there only if the trial did, and the lab has been warned.
func (fs *fileSystem) checkScratch(status uint8) error {
	if status != 0 || fs.Files == nil || fs.Home.Began == 0 {
		return nil
	}
	name, err := fs.Files.FirstWithData(fs.Home.MayLeaveScratch, scratchDirectory, home.SharedMemory)
	if name == "" {
		return err
	}
	return failure("it left %.100q behind, %s, and that file would be lost: have it write its outputs in its own folder, and remove its scratch files", name, home.UnaskedWords)
}
