package ensemble

import (
	"hash/crc32"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
)

// A job is told that a variable is not set, or that /tmp or the home directory lacks a name, if that is true when it is submitted.
// Each login brings new ones of all three, and must not cost a night. So a new one counts only if there is a sign that the model asks for it.

// beside is the part of a [basis] for those.
type beside struct {
	// Variables are the names of those that were set, and withheld. Empty are those that the jobs got because they were empty.
	Variables checksums `json:"variables"`
	Empty     []string  `json:"empty"`
	// Paths are those that the three directories had. Sought are those in the home directory that a trial looked for in vain.
	Paths  checksums `json:"paths"`
	Sought []string  `json:"sought"`
}

// checksums stand for names, in order. The memo travels with a folder of outputs that a later job is given, and the names must not.
type checksums []uint32

func checksumsOf(names []string) (sums checksums) {
	for _, name := range names {
		sums = append(sums, crc32.ChecksumIEEE([]byte(name)))
	}
	slices.Sort(sums)
	return sums
}

func (sums checksums) have(name string) bool {
	_, found := slices.BinarySearch(sums, crc32.ChecksumIEEE([]byte(name)))
	return found
}

func (e *execution) pathsBeside() (paths []string) {
	dir, _ := e.Recorder.SoughtAtHome()
	for _, dir := range []string{dir, "/tmp", home.SharedMemory} {
		for _, name := range e.namesIn(dir, func(string) bool { return true }) {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}

func (e *execution) extendBeside() {
	b := &e.memo.Basis
	if b.Beside == nil {
		b.Beside = &beside{Variables: checksumsOf(e.Unreadable()), Paths: checksumsOf(e.pathsBeside())}
	}
	for _, variable := range e.Recorder.Variables {
		if name, ok := strings.CutSuffix(variable, "="); ok && capture.IsEmptyVariable(name) && !slices.Contains(b.Beside.Empty, name) {
			b.Beside.Empty = append(b.Beside.Empty, name)
		}
	}
	_, sought := e.Recorder.SoughtAtHome()
	b.Beside.Sought = slices.Compact(slices.Sorted(slices.Values(append(sought, b.Beside.Sought...))))
}

// newBeside returns a path that has appeared since a basis, and that the trial sought or the lab's own files name,
// or a variable that is no longer empty, or "".
func (e *execution) newBeside(b basis) string {
	if b.Beside == nil {
		return ""
	}
	if i := slices.IndexFunc(b.Beside.Sought, e.Recorder.HasAtHome); i >= 0 {
		return "~/" + b.Beside.Sought[i]
	}
	if i := slices.IndexFunc(b.Beside.Empty, func(name string) bool { return !capture.IsEmptyVariable(name) }); i >= 0 {
		return "The variable " + b.Beside.Empty[i]
	}
	fresh := map[string]string{} // by name
	for _, path := range e.pathsBeside() {
		if !b.Beside.Paths.have(path) && !e.isOurs(path) && !isLog(path) && len(filepath.Base(path)) >= capture.LeastTelling {
			fresh[filepath.Base(path)] = path
		}
	}
	if len(fresh) > 0 {
		if held := e.checkOf(b).OwnHolds(slices.Sorted(maps.Keys(fresh))); len(held) > 0 {
			return fresh[held[0]]
		}
	}
	return ""
}

// checkOf stands for the trial in a run that carries on. It has the arguments and the lab's own files of a basis.
func (e *execution) checkOf(b basis) *capture.Check {
	c, tree := e.Check, *e.Recorder.Tree
	c.Recorder, c.Arguments, c.Paths, tree.Entries = &home.Recorder{Tree: &tree}, nil, nil, map[string]*home.Entry{}
	for _, m := range e.members {
		c.Arguments = append(c.Arguments, m.Args...)
	}
	for path := range b.Files {
		c.Paths = append(c.Paths, batchfile.FileFlag("given", path))
	}
	for path, fact := range b.Paths {
		if fact.SHA256 != "" && home.Package(path) == "" {
			data, _ := os.ReadFile(path)
			tree.Entries[path] = &home.Entry{Kind: home.File, Sent: true, Data: data}
		}
	}
	return &c
}

// refuseNewSettings is for a run that carries on. It makes the check of variables that a trial would. No trial says which
// of the new ones are read, so it takes each for read that is named in any file of the program, installed software too.
func (e *execution) refuseNewSettings() error {
	if e.spentInputs {
		return nil
	}
	b := e.memo.Basis
	c := e.checkOf(b)
	fresh := slices.DeleteFunc(e.Unreadable(), func(name string) bool {
		return b.Beside == nil || b.Beside.Variables.have(name) || capture.IsHarmless(name) || len(name) < capture.LeastTelling
	})
	for path, fact := range b.Paths {
		if len(fresh) == 0 || fact.SHA256 == "" {
			continue
		}
		data, _ := os.ReadFile(path)
		for _, name := range fresh {
			if capture.HasString(data, name) || capture.HasPythonString(data, name) {
				c.Recorder.ReadVariables = append(c.Recorder.ReadVariables, name)
			}
		}
	}
	_, c.WithheldSettings = c.WithheldVariables()
	return c.RefuseWithheldSettings()
}
