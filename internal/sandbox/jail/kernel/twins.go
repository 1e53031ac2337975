package kernel

import (
	"path"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// If the lab has the link case -> pacific, then case/nml and pacific/nml are one file at home. A job that is given case/nml has a directory
// in the place of the link, and what it has in there is not in pacific. So it fails if it looks for such a file by way of pacific.
// The lab can give the file under that name instead, unless the link leads out of the folder. There the jail takes the job to its own file.
//
// To a call that does not follow links, the directory is still the lab's link. So realpath leads where it does at home.

// isLinkAtHome reports whether the job has a directory at a path only because it was given files beneath the lab's link.
// If it was given that very name, the lab has replaced its link.
func (fs *fileSystem) isLinkAtHome(abs string) bool {
	name, _ := fs.folderName(abs)
	if own, _ := fs.own(abs); own == nil || own.Kind != home.Directory || !fs.wasGiven(abs) || fs.Files.HasMountAt(name) {
		return false
	}
	if labs, err := fs.captured(abs); err != nil || labs.Kind != home.Link || fs.labsDirectory(abs) == abs {
		return false
	}
	if !slices.ContainsFunc(fs.links, func(l home.LinkedDirectory) bool { return l.Name == abs }) {
		fs.links = nil // a trial has only now learned of it
	}
	return true
}

// outerTwin returns the job's own name for a path outside its folder. It returns "" if that name would only lead back there.
func (fs *fileSystem) outerTwin(abs string) string {
	if twins := fs.twinsOf(abs); len(twins) == 1 && !home.Within(fs.Home.Folder, abs) {
		if parent, _ := fs.own(path.Dir(twins[0])); parent != nil && fs.behindLink(twins[0]) == twins[0] {
			return twins[0]
		}
	}
	return ""
}

// ownFileFor returns that name if there is one, and it is not that of a directory which the lab has too. Otherwise it returns the path.
func (fs *fileSystem) ownFileFor(abs string) string {
	twin := fs.outerTwin(abs)
	if twin == "" {
		return abs
	}
	own, _ := fs.own(twin)
	if labs, err := fs.captured(abs); own != nil && own.Kind == home.Directory && (err != nil || labs.Kind != home.Missing) {
		return abs
	}
	return twin
}

// twinsOf returns the paths in the job's own directories that are, at home, other names for this one.
func (fs *fileSystem) twinsOf(abs string) (twins []string) {
	if fs.links == nil {
		fs.links = fs.Home.LinkedDirectories()
	}
	for _, l := range fs.links {
		if home.Within(l.Target, abs) && !home.Within(l.Name, abs) && fs.wasGiven(l.Name) && fs.labsDirectory(l.Name) == l.Target {
			twins = append(twins, path.Join(l.Name, abs[len(l.Target):]))
		}
	}
	return twins
}

// wasGiven reports whether the job had a path at its start, whatever it has done to that since.
func (fs *fileSystem) wasGiven(abs string) bool {
	name, ok := fs.folderName(abs)
	if !ok {
		return false
	}
	_, err := fs.Files.Stat(folder.AsGiven + name)
	return err == nil
}

// checkTwins is for a path at which the job has nothing, and the lab has this.
func (fs *fileSystem) checkTwins(abs string, labs *home.Entry) error {
	for _, twin := range fs.twinsOf(abs) {
		if fs.wasGiven(abs) { // it was given a copy under each name
			break
		}
		own, err := fs.own(twin)
		if _, refused := err.(folder.Error); err != nil && !refused {
			return err
		}
		if own == nil && fs.wasGiven(twin) || own != nil && (own.Kind != home.Directory || labs.Kind != home.Directory && labs.Kind != home.Link) {
			return fs.twinFailure(abs, twin)
		}
	}
	return nil
}

// checkLastTwins is for the calls that do not follow the last part of a path, such as rename, unlink and lstat.
func (fs *fileSystem) checkLastTwins(abs string) error {
	if len(fs.twinsOf(abs)) == 0 {
		return nil
	}
	own, _ := fs.own(abs)
	if labs, err := fs.captured(abs); own == nil && err == nil { // the call itself deals with an error
		return fs.checkTwins(abs, labs)
	}
	return nil
}

// checkListedTwins is for a directory in which the job is about to find these names.
func (fs *fileSystem) checkListedTwins(abs string, kinds map[string]home.Kind) error {
	for _, twin := range fs.twinsOf(abs) {
		dir, _ := fs.folderName(twin)
		names, err := fs.Files.ListWithRemoved(dir)
		if _, refused := err.(folder.Error); err != nil && !refused {
			return err
		}
		for _, name := range names {
			own, _ := fs.own(path.Join(twin, name))
			isKnown := own != nil || fs.wasGiven(path.Join(twin, name))
			if isKnown && (own != nil) != (kinds[name] != 0) && !fs.wasGiven(path.Join(abs, name)) {
				return fs.twinFailure(abs, twin)
			}
		}
	}
	return nil
}

func (fs *fileSystem) twinFailure(abs, twin string) error {
	name, _ := fs.folderName(twin)
	return failure("it looked at %.100q, which the lab's link makes the same as %.100q, but it has its own files there: give it those under the path that the link leads to", abs, name)
}
