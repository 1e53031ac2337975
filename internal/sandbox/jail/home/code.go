package home

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A Program is an executable that a trial has started.
type Program struct {
	// Libraries are, in order, the paths of those that it has loaded, and of its dynamic linker.
	Libraries []string `json:"libraries,omitzero"`
	Hook      Hook     `json:"hook,omitzero"`
}

// CodeCopies is how often a worker holds the code of an image: as its files, as it has been rewritten, and in the jail.
const CodeCopies = 3

// CodeOf returns the files of an executable's image. Its path has no link in it. Those of them that are
// stored count against a limit on memory, since nothing else bounds them.
func (t *Tree) CodeOf(executable string, memoryBytes uint64) (files image.Files, err error) {
	files = image.Files{Path: executable, Libraries: map[string][]byte{}, Places: t.JobsSession().places(), EpochSeconds: uint32(t.Epoch() / int64(time.Second))}
	left := memoryBytes / CodeCopies
	if files.Estimates, err = image.ParseEstimates(t.Estimates); err != nil {
		return files, err
	}
	if files.Executable, err = t.code(executable, &left); err != nil {
		return files, err
	}
	if files.Linker, err = t.linkerOf(executable, files.Executable); err != nil {
		return files, err
	}
	libraries := t.librariesOf(executable)
	if files.Linker != "" && !slices.Contains(libraries, files.Linker) {
		libraries = append(libraries, files.Linker)
	}
	for _, name := range libraries {
		if files.Libraries[name], err = t.code(name, &left); err != nil {
			return files, err
		}
	}
	if t.recorder != nil {
		t.recorder.noteProgram(executable, libraries...)
	}
	return files, nil
}

// code returns all of a file, and takes its size from what is left if it is stored.
func (t *Tree) code(name string, left *uint64) ([]byte, error) {
	e, err := t.Send(name)
	if err != nil {
		return nil, err
	} else if e.Stored == nil {
		return e.Data, nil
	} else if e.Size > *left {
		return nil, errors.New("the code of one of its programs takes too much of its memory; raise --memory-mib")
	}
	data := make([]byte, e.Size)
	_, err = t.ReadAt(name, data, 0)
	*left -= e.Size
	return data, err
}

// linkerOf returns the path of the dynamic linker that an executable asks for, or "" if it is static.
func (t *Tree) linkerOf(name string, executable []byte) (string, error) {
	if name == t.Executable && t.Linker != "" {
		return t.Linker, nil
	}
	linker, err := image.LinkerOf(executable)
	if err != nil || linker == "" {
		return "", err
	}
	found, err := Follow(linker, true, t.Find)
	if err != nil {
		return "", err
	}
	e, err := t.Find(found)
	if err == nil && e.Kind != File {
		err = Obstacle(Missing)
	}
	return found, err
}

// librariesOf returns a new slice. The tree of an earlier release has one program, with all of its libraries.
func (t *Tree) librariesOf(executable string) []string {
	if t.Programs == nil && executable == t.Executable {
		return slices.DeleteFunc(t.Sent(), func(name string) bool { return !t.Entries[name].Library })
	}
	return slices.Clone(cmp.Or(t.Programs[executable], new(Program)).Libraries)
}

// Load is told of a library that an executable loads, and for which its image has no place.
func (t *Tree) Load(executable, library string) error {
	if _, err := t.Send(library); err != nil || t.recorder == nil {
		return cmp.Or[error](err, Unasked(library))
	}
	t.recorder.noteProgram(executable, library)
	t.recorder.Changed = true
	return nil
}

func (r *Recorder) noteProgram(executable string, libraries ...string) {
	p := cmp.Or(r.Programs[executable], new(Program))
	r.Programs[executable], p.Libraries = p, slices.Compact(slices.Sorted(slices.Values(append(p.Libraries, libraries...))))
	r.hasNewCode = true
	for _, name := range libraries {
		r.Entries[name].Library = true
	}
}

// ExecutableWith returns the path of a file that travels and has these contents. A job may run its own copy of that.
func (t *Tree) ExecutableWith(contents chunk.Ref) (name string, ok bool) {
	for _, name := range t.Sent() {
		if e := t.Entries[name]; e.Size == contents.Size && e.contents() == contents {
			return name, true
		}
	}
	return "", false
}

// StoredCodeBytes returns how much of the code that a trial has run is stored: that of one executable, or with "" that of all.
func (t *Tree) StoredCodeBytes(executable string) (size uint64) {
	for name := range t.Programs {
		for _, file := range append(t.librariesOf(name), name) {
			if e := t.Entries[file]; e.Stored != nil && cmp.Or(executable, name) == name {
				size += e.Size
			}
		}
	}
	return size
}

func (t *Tree) checkPrograms() error {
	isUnsent := func(name string) bool { return t.Entries[name] == nil || !t.Entries[name].Sent }
	for name, p := range t.Programs {
		if p == nil || isUnsent(name) || slices.ContainsFunc(p.Libraries, isUnsent) {
			return fmt.Errorf("its record of the program %.100q makes no sense", name)
		}
	}
	return nil
}
