package home

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"unicode/utf8"
)

// This file tells a tree, after its trial, what else the lab has. A job must not be told that any of that is missing.

var digits = regexp.MustCompile(`[0-9]+`)

// NoteUnsent makes a job fail if it asks for something that the folder, /tmp or the home has here, and that does not travel.
//
// Fortran looks at each file before it replaces it, so every member with an old output would fail. Therefore a name that
// differs only in its digits from one that the trial has written gets an entry. That guesses at what jobs will ask, and never at the answer.
func (r *Recorder) NoteUnsent(written []string) {
	outputs := map[string]bool{}
	for _, name := range written {
		for ; name != "."; name = path.Dir(name) {
			outputs[digits.ReplaceAllString(path.Join(r.Folder, name), "0")] = true
		}
	}
	r.Unsent, r.PlainFiles, r.Homes, r.inScratch = nil, nil, nil, map[uint32]bool{}
	if dir, _ := r.variable("HOME"); r.recorder != nil && path.IsAbs(dir) && r.NoteLinks(dir) == nil {
		r.Homes = slices.DeleteFunc(Homes(), func(dir string) bool { return !r.Note(dir) })
	}
	for paths := slices.Sorted(maps.Keys(r.Entries)); len(paths) > 0; paths = paths[1:] {
		dir := paths[0]
		if r.Entries[dir].Kind != Directory || !Within(r.Folder, dir) && !IsScratchTop(dir) && !slices.Contains(r.Homes, dir) {
			continue
		}
		inside, err := r.readDir(dir)
		r.Entries[dir].Unlisted = hidesNames(err)
		for _, entry := range inside {
			name := path.Join(dir, entry.Name())
			if !Within(r.Folder, dir) {
				r.inScratch[checksum(name)], r.inScratch[checksum(name+"/")] = true, true
			}
			switch {
			case r.Entries[name] != nil || r.Hides(name):
			case outputs[digits.ReplaceAllString(name, "0")] && r.Note(name):
				r.OldOutputs[name], paths = true, append(paths, name) // another job's directory may hold its inputs too
			case entry.Type().IsRegular():
				r.Unsent, r.PlainFiles = append(r.Unsent, checksum(name)), append(r.PlainFiles, name)
			default:
				r.Unsent = append(r.Unsent, checksum(name+"/"))
			}
		}
	}
	slices.Sort(r.Unsent)
}

// hidesNames reports whether a directory that gave this error when it was listed may hold other names.
func hidesNames(err error) bool {
	return err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR)
}

// NoteAwaited adds to [Recorder.NoteUnsent] some directories of the folder that the lab may yet get.
func (r *Recorder) NoteAwaited(dirs []string) {
	for _, dir := range dirs {
		if parent := r.Entries[path.Dir(dir)]; Within(r.Folder, dir) && r.Entries[dir] == nil && parent != nil && parent.Kind == Directory {
			r.Unsent = append(r.Unsent, checksum(dir+"/"))
		}
	}
	slices.Sort(r.Unsent)
}

// NoteTrialsOwn is for a program whose jobs bring their own arguments and files. Those of the trial are these, with the files by path.
// It makes entries, so [Recorder.NoteUnsent] must follow it.
func (r *Recorder) NoteTrialsOwn(args, files []string) {
	for _, name := range files {
		// A job's way to a file ends at the first directory that is missing, and leads through the lab's links.
		for ; name != r.Folder && Within(r.Folder, name); name = path.Dir(name) {
			r.Note(name)
			real := name
			if dir, err := filepath.EvalSymlinks(path.Dir(name)); err == nil {
				real = path.Join(dir, path.Base(name))
			}
			if _, err := os.Lstat(real); err == nil && !r.Hides(name) && !r.Hides(real) {
				break
			} else if r.Given = append(r.Given, checksum(name), checksum(real)); real != name {
				r.NoteLinks(name)
			}
		}
	}
	slices.Sort(r.Given)
	r.Given = slices.Compact(r.Given)
	if len(args) > 0 && len(r.Args) == 1 && (isCalledPython(r.Executable) || !IsLabsOwn(r.Executable)) && utf8.ValidString(args[0]) { // as in python3 -m heat
		r.Script = args[0]
	}
	for _, arg := range slices.Backward(args) {
		name := arg[strings.IndexByte(arg, '=')+1:] // as in --config=run.nml
		if !path.IsAbs(name) {
			name = path.Join(r.Folder, name)
		}
		if name, err := filepath.EvalSymlinks(name); err == nil && r.Entries[name] != nil && r.Entries[name].Sent && utf8.ValidString(arg) {
			r.Script = arg
		}
	}
}
