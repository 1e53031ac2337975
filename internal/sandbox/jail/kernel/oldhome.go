package kernel

import (
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A program of an earlier release has a made-up home (see [home.Away]), and what its jobs write there is an output.
// So a name in that home stands for the same name in the folder, unless the folder had it first.

const maxNamesAtHome = 64

// fromOldHome returns the path in the folder for which an absolute path in that home stands, and any other path as it is.
func (fs *fileSystem) fromOldHome(name string) (string, error) {
	below, err := fs.Home.InMadeUpHome(name)
	first, _, _ := strings.Cut(below, "/")
	if fs.Home.Away == nil || fs.Files == nil || err != nil {
		return name, err
	} else if below == "" {
		return name, fs.keepApart(path.Clean(name))
	}
	_, absent := fs.find(fs.pathOf(first))
	switch given, notGiven := fs.Files.Stat(folder.AsGiven + first); {
	case slices.Contains(fs.NamesAtHome, first) || len(fs.NamesAtHome) == maxNamesAtHome:
	case absent == noSuchFile:
		fs.NamesAtHome = append(fs.NamesAtHome, first)
	case notGiven != nil:
		return name, nil
	case !strings.HasPrefix(first, ".") && !given.IsOutput && !fs.Home.Away.HasGiven:
		return "", failure("it looked in its home for %.100q, which it was given in its folder: add the program again, so that it has a home of its own", below)
	}
	if strings.HasSuffix(name, "/") {
		below += "/"
	}
	return fs.Home.Folder + "/" + below, nil
}

// nameAtHome returns the first name of a clean path in the folder, if that is one of the home's.
func (fs *fileSystem) nameAtHome(abs string) (first string, ok bool) {
	below, inFolder := strings.CutPrefix(abs, fs.Home.Folder+"/")
	first, _, _ = strings.Cut(below, "/")
	return first, inFolder && slices.Contains(fs.NamesAtHome, first)
}

// keepApart is for a path that does not lead through that home. The folder takes a name back unless the home has something under it.
func (fs *fileSystem) keepApart(abs string) error {
	first, isHomes := fs.nameAtHome(abs)
	if !isHomes {
		return nil
	} else if _, err := fs.find(fs.pathOf(first)); err != noSuchFile {
		return failure("it used %.100q in its home and in its folder: add the program again, so that it has a home of its own", first)
	}
	fs.NamesAtHome = slices.DeleteFunc(fs.NamesAtHome, func(name string) bool { return name == first })
	return nil
}

// asReached returns the path by which the program has come to a directory.
func (fs *fileSystem) asReached(dir []byte) string {
	if _, isHomes := fs.nameAtHome(string(dir)); isHomes {
		return home.MadeUpHome + string(dir[len(fs.Home.Folder):])
	}
	return string(dir)
}
