package kernel

import (
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// A program of an earlier release has a made-up home (see [home.Away]), and what its jobs write there is an output.
// So a name in that home stands for the same name in the folder, unless the folder had it first.

const maxNamesAtHome = 64

// fromOldHome returns the path in the folder for which an absolute path in that home stands, and any other path as it is.
func (fs *fileSystem) fromOldHome(name string) (string, error) {
	below, err := fs.Home.InMadeUpHome(name)
	first, _, _ := strings.Cut(below, "/")
	if below == "" || fs.Files == nil {
		return name, err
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
