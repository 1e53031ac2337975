package ensemble

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A job is told that a variable is not set, or that /tmp or /dev/shm lacks a name, if that is true when it is submitted.
// Each login brings new ones of all three, and must not cost a night. So a new one counts only if there is a sign that the model asks for it.

// beside is the part of a [basis] for those.
type beside struct {
	// Variables are the names of those that were set, and withheld. Empty are those that the jobs got because they were empty.
	Variables checksums `json:"variables"`
	Empty     []string  `json:"empty"`
	// Paths are those that the two directories had.
	Paths checksums `json:"paths"`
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
	for _, dir := range []string{"/tmp", home.SharedMemory} {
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
}

// newBeside returns a path that has appeared since a basis, and that the trial sought or the lab's own files name,
// or a variable that is no longer empty, or "".
func (e *execution) newBeside(b basis) string {
	if b.Beside == nil {
		return ""
	}
	if i := slices.IndexFunc(b.Beside.Empty, func(name string) bool { return !capture.IsEmptyVariable(name) }); i >= 0 {
		return "The variable " + b.Beside.Empty[i]
	}
	fresh := slices.DeleteFunc(e.pathsBeside(), func(path string) bool {
		const leastTelling = 5
		return b.Beside.Paths.have(path) || e.isOurs(path) || isLog(path) || len(filepath.Base(path)) < leastTelling
	})
	if len(fresh) == 0 {
		return ""
	}
	var texts [][]byte
	for _, m := range e.members {
		texts = append(texts, []byte(strings.Join(m.Args, " ")))
	}
	for path, fact := range b.Paths {
		if fact.SHA256 != "" && home.IsLabsOwn(path) {
			data, _ := os.ReadFile(path)
			texts = append(texts, data)
		}
	}
	for path := range b.Files {
		data, _ := os.ReadFile(path)
		texts = append(texts, data)
	}
	for _, path := range fresh {
		if slices.ContainsFunc(texts, func(text []byte) bool { return bytes.Contains(text, []byte(filepath.Base(path))) }) {
			return path
		}
	}
	return ""
}

// refuseNewSettings is for a run that carries on. Its jobs were told that a variable is not set, and nobody knows whether they asked.
func (e *execution) refuseNewSettings() error {
	b := e.memo.Basis.Beside
	fresh := slices.DeleteFunc(e.Unreadable(), func(name string) bool { return b == nil || b.Variables.have(name) })
	if len(fresh) == 0 || e.spentInputs {
		return nil
	}
	return cli.Exit(fmt.Errorf("these variables were not set when the jobs were submitted, and would not travel: %s", strings.Join(fresh, ", ")), cli.ExitBadInput,
		fmt.Sprintf("If the model needs none of them, add --clean-env. Otherwise name each, as in `--env %s`, and all jobs run again.", fresh[0]))
}
