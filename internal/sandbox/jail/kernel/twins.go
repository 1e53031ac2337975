package kernel

import (
	"path"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// If the lab has the link case -> pacific, then case/nml and pacific/nml are one file at home. A job that is given case/nml has a directory
// in the place of the link, and what it has in there is not in pacific. So it fails if it looks for such a file by way of pacific.

// twinsOf returns the paths in the job's own directories that are, at home, other names for this one.
func (k *Kernel) twinsOf(abs string) (twins []string) {
	if k.links == nil {
		k.links = k.Home.LinkedDirectories()
	}
	for _, l := range k.links {
		if home.Within(l.Target, abs) && !home.Within(l.Name, abs) && k.wasGiven(l.Name) && k.labsDirectory(l.Name) == l.Target {
			twins = append(twins, path.Join(l.Name, abs[len(l.Target):]))
		}
	}
	return twins
}

// wasGiven reports whether the job had a path at its start, whatever it has done to that since.
func (k *Kernel) wasGiven(abs string) bool {
	name, ok := k.folderName(abs)
	if !ok {
		return false
	}
	_, err := k.Files.Stat(folder.AsGiven + name)
	return err == nil
}

// checkTwins is for a path at which the job has nothing, and the lab has this.
func (k *Kernel) checkTwins(abs string, labs *home.Entry) error {
	for _, twin := range k.twinsOf(abs) {
		if k.wasGiven(abs) { // it was given a copy under each name
			break
		}
		own, err := k.own(twin)
		if _, refused := err.(folder.Error); err != nil && !refused {
			return err
		}
		if own == nil && k.wasGiven(twin) || own != nil && (own.Kind != home.Directory || labs.Kind != home.Directory && labs.Kind != home.Link) {
			return k.twinFailure(abs, twin)
		}
	}
	return nil
}

// checkLastTwins is for the calls that do not follow the last part of a path, such as rename, unlink and lstat.
func (k *Kernel) checkLastTwins(abs string) error {
	if len(k.twinsOf(abs)) == 0 {
		return nil
	}
	own, _ := k.own(abs)
	if labs, err := k.captured(abs); own == nil && err == nil { // the call itself deals with an error
		return k.checkTwins(abs, labs)
	}
	return nil
}

// checkListedTwins is for a directory in which the job is about to find these names.
func (k *Kernel) checkListedTwins(abs string, kinds map[string]home.Kind) error {
	for _, twin := range k.twinsOf(abs) {
		dir, _ := k.folderName(twin)
		names, err := k.Files.ListWithRemoved(dir)
		if _, refused := err.(folder.Error); err != nil && !refused {
			return err
		}
		for _, name := range names {
			own, _ := k.own(path.Join(twin, name))
			isKnown := own != nil || k.wasGiven(path.Join(twin, name))
			if isKnown && (own != nil) != (kinds[name] != 0) && !k.wasGiven(path.Join(abs, name)) {
				return k.twinFailure(abs, twin)
			}
		}
	}
	return nil
}

func (k *Kernel) twinFailure(abs, twin string) error {
	name, _ := k.folderName(twin)
	return failure("it looked at %.100q, which the lab's link makes the same as %.100q, but it has its own files there: give it those under the path that the link leads to", abs, name)
}
