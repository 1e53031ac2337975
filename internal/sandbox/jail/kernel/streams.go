package kernel

import (
	"cmp"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// What a program prints is kept in its folder, as the outputs "stdout" and "stderr". At home it has no such files,
// so it does not see these. It may make a file of its own under either name, if it prints nothing on that stream.
// It can read a given file of either name, and a listing shows that.

const stdoutName, stderrName = "stdout", "stderr"

var streamNames = []string{stdoutName, stderrName}

// isStream reports whether a name in the folder is that of a stream.
func (fs *fileSystem) isStream(name string) bool {
	i := slices.Index(streamNames, name)
	return i >= 0 && !fs.Displaced[i]
}

// ownName returns what the folder calls the file that the program sees under a name. It may have been given one with a stream's.
func (fs *fileSystem) ownName(name string) string {
	if fs.isStream(name) {
		return folder.AsGiven + name
	}
	return name
}

// displaceStream frees a name that the program is about to use, if a stream has it. A given file of that name moves there.
func (fs *fileSystem) displaceStream(name string) error {
	if !fs.isStream(name) {
		return nil
	}
	if info, err := fs.Files.Stat(name); err != nil || info.Size > 0 {
		return cmp.Or(err, sharedName(name))
	}
	for _, f := range fs.opened.Files {
		if f.is(name) {
			f.Kind = displacedStream
		}
	}
	fs.Displaced[slices.Index(streamNames, name)] = true
	if _, err := fs.Files.Stat(folder.AsGiven + name); err != folder.ErrNotExist {
		return cmp.Or(err, fs.move(folder.AsGiven+name, name))
	}
	return fs.Files.Remove(name)
}

func sharedName(name string) error {
	return failure("it has a file of its own called %.10q, and also prints on that stream, which is saved under the same name: give the file another name", name)
}
