package ensemble

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"io"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/digests"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// A manifest is all that the jobs of an exec were given or told of the lab's machine. Their outputs count only while it is true,
// but for a [doubt] that their reports rule out. Its parts are only added to, so all the batches of one memo have the same inputs.
type manifest struct {
	// Session is that of the first batch, which all later ones have too, but for its [home.Machine].
	Session *home.Session `json:"session"`
	// Paths are those that the program knows of.
	Paths map[string]home.Fact `json:"paths"`
	// Libraries stands for the loader's cache, unless that is among Paths. See libraries.go.
	Libraries map[string]string `json:"libraries,omitempty"`
	// StartsOthers says that a job can run more programs than the first.
	StartsOthers bool `json:"starts_others,omitzero"`
	// Root is the digest of all that --root names.
	Root string `json:"root,omitzero"`
	// Names are those of each directory in which a job is told that other names are missing.
	Names map[string]*knownNames `json:"names"`
	// Scratch are the names in /tmp and /dev/shm. A job is told that any other is free.
	Scratch checksums `json:"scratch"`
	// Shared are the directories that the lab and an image both had.
	Shared checksums `json:"shared,omitempty"`
	// Plain are the paths in all those directories that were plain files, and had no entry. A job that empties one relies on that.
	Plain checksums `json:"plain,omitzero"`
	// Times are those of the lab's own directories and links. GivenTimes are those of the directories that --file gives.
	Times      map[string]int64 `json:"times"`
	GivenTimes map[string]int64 `json:"given_times"`
	// Modes are those of the directories in the folder. A job learns one together with its time.
	Modes map[string]uint32 `json:"modes,omitempty"`
	// Variables are the names of those that were set, and withheld. Empty are those that the jobs got because they were empty.
	Variables checksums `json:"variables"`
	Empty     []string  `json:"empty"`
	// Files has a digest of what each --file leads to, by its path as it was given.
	Files map[string]string `json:"files"`
	// Input is a digest of the jobs' standard input, unless they fail if they read that. InputRead says that a trial did.
	Input     string `json:"input,omitzero"`
	InputRead bool   `json:"input_read,omitzero"`
	// SeesOutputs says that the jobs ask about the places where their outputs are saved. Once those are there, the answers are others.
	SeesOutputs bool `json:"sees_outputs,omitzero"`
}

type knownNames struct {
	// Listed says that a job can list them, so that it also matters if one goes.
	Listed bool `json:"listed,omitzero"`
	// Has is by the quoted name. It is false for a log of this command, which may come and go.
	Has map[string]bool `json:"has"`
}

func newManifest() manifest {
	return manifest{Paths: map[string]home.Fact{}, Names: map[string]*knownNames{}, Files: map[string]string{}, Times: map[string]int64{}, GivenTimes: map[string]int64{}}
}

// wasPlain reports whether a path was that of a plain file, and is now that of a directory or a link.
func (b manifest) wasPlain(path string) bool {
	if !b.Plain.have(path) {
		return false
	}
	info, err := os.Lstat(path)
	return err == nil && !info.Mode().IsRegular()
}

// changeSince names something that is no longer as a manifest says, or returns "". It passes over the paths that are excused.
// The changes that matter only if a job has asked are returned apart.
func (e *execution) changeSince(b manifest, excused func(path string) bool) (change string, doubts []doubt) {
	changed := func(path string) {
		if !excused(path) {
			change = cmp.Or(change, path)
		}
	}
	for _, path := range slices.Sorted(maps.Keys(b.Files)) {
		if now, err := e.givenAt(path); err != nil || now != b.Files[path] && !e.wasGivenWithMemos(path, b.Files[path]) {
			changed(path)
		} else {
			b.Files[path] = now
		}
	}
	if now, err := e.RootDigest(); err != nil || now != b.Root {
		changed(e.Recorder.Root.Dir)
	}
	for _, path := range slices.Sorted(maps.Keys(b.Paths)) {
		if b.Paths[path] = e.Recorder.WithTodaysStandIn(path, b.Paths[path]); !e.Recorder.Holds(path, b.Paths[path]) {
			changed(path)
		}
	}
	if name := e.otherLibrary(b.Libraries); name != "" {
		change = cmp.Or(change, "The library "+name)
	}
	for _, dir := range slices.Sorted(maps.Keys(b.Names)) {
		for _, path := range e.otherNames(dir, b.Names[dir], e.namesIn(dir, func(string) bool { return true })) {
			if b.Names[dir].Listed {
				change = cmp.Or(change, path)
			} else {
				doubts = append(doubts, doubt{path: path})
			}
		}
		for _, name := range e.namesIn(dir, b.wasPlain) {
			doubts = append(doubts, doubt{path: filepath.Join(dir, name)})
		}
	}
	for _, path := range e.scratchPaths() {
		if !b.Scratch.have(path) && !e.spentInputs && e.wasImagesAlone(b, path) {
			changed(path)
		} else if !b.Scratch.have(path) || b.wasPlain(path) {
			doubts = append(doubts, doubt{path: path})
		}
	}
	// A run that has replaced its own inputs can only be finished. If that failed for a link that was made again, a script would go on to the next day.
	if !e.spentInputs {
		for _, path := range e.otherTimes(b.GivenTimes) {
			change = cmp.Or(change, doubt{path, "time"}.String())
		}
		for _, path := range e.otherTimes(b.Times) {
			doubts = append(doubts, doubt{path, "time"})
		}
		for _, path := range slices.Sorted(maps.Keys(b.Modes)) {
			if info, err := os.Lstat(path); err == nil && home.DirectoryMode(info) != b.Modes[path] {
				doubts = append(doubts, doubt{path, "mode"})
			}
		}
	}
	if i := slices.IndexFunc(b.Empty, func(name string) bool { return !capture.IsEmptyVariable(name) }); i >= 0 {
		change = cmp.Or(change, "The variable "+b.Empty[i])
	}
	// Our own standard input is taken only if the command wants one, since it may be that of a script around us.
	if b.InputRead {
		e.TakeInput()
	}
	if input, _ := e.ReadInput(); b.Input != "" && (b.Input != digestOf(string(input)) || !b.InputRead && e.WithholdsInput()) {
		change = cmp.Or(change, "The standard input")
	}
	return change, doubts
}

// namesIn returns those names of a directory, as it is now, whose paths are picked.
func (e *execution) namesIn(dir string, picks func(path string) bool) (names []string) {
	inside, _ := os.ReadDir(e.Recorder.HostPath(dir))
	for _, entry := range inside {
		if path := filepath.Join(dir, entry.Name()); !e.Recorder.Hides(path) && picks(path) {
			names = append(names, entry.Name())
		}
	}
	return names
}

// otherNames returns the paths in a directory of which jobs have been told something else than that it has these names.
func (e *execution) otherNames(dir string, known *knownNames, names []string) (paths []string) {
	gone := maps.Clone(known.Has)
	for _, name := range names {
		path, key := filepath.Join(dir, name), strconv.Quote(name)
		_, isKnown := known.Has[key]
		switch delete(gone, key); {
		case isKnown || e.isOurs(path):
		case isLog(path):
			known.Has[key] = false
		case known.Listed || !workspace.IsBookkeeping(name):
			paths = append(paths, path)
		}
	}
	for _, key := range slices.Sorted(maps.Keys(gone)) {
		if name, _ := strconv.Unquote(key); known.Listed && gone[key] {
			paths = append(paths, filepath.Join(dir, name))
		}
	}
	return paths
}

// extendManifest adds what the next batch will be given. It fails if an earlier one was given something else.
func (e *execution) extendManifest() error {
	r, b := e.Recorder, &e.memo.Manifest
	e.extendSurroundings()
	b.StartsOthers = b.StartsOthers || len(r.Programs) > 1
	b.Plain = slices.Compact(slices.Sorted(slices.Values(append(b.Plain, checksumsOf(r.PlainFiles)...))))
	if b.Root = cmp.Or(b.Root, r.RootDigest()); b.Root != r.RootDigest() {
		return changedMeanwhile(r.Root.Dir)
	}
	libraries := e.librariesAsked()
	if name := e.otherLibrary(b.Libraries); name != "" {
		return changedMeanwhile("the library " + name)
	} else if libraries != nil {
		maps.Copy(libraries, b.Libraries)
		b.Libraries = libraries
	}
	for path, entry := range r.Entries {
		if path == loadersCache && libraries != nil || r.IsInDigest(path, entry) && !entry.Sent { // the root's digest leaves out only contents
			continue
		}
		fact := entry.Fact()
		if !entry.Sent && entry.Kind != home.Link && (e.isOurs(path) || isLog(path)) {
			asked := entry.Kind == home.Missing || e.isOutput(path) && (entry.Kind == home.File || entry.Names != nil)
			b.SeesOutputs = b.SeesOutputs || asked && !r.OldOutputs[path] && !isLog(path)
			continue
		}
		if old, known := b.Paths[path]; known && !old.Agrees(fact) {
			return changedMeanwhile(path)
		} else if old.SHA256 == "" {
			b.Paths[path] = fact
		}
	}
	for dir, entry := range r.Entries {
		if entry.Kind == home.Directory && !e.isOutput(dir) && !r.DigestCovers(dir) && (entry.Names != nil || home.Within(r.Folder, dir)) {
			if err := e.extendNames(dir, entry.Names != nil); err != nil {
				return err
			}
		}
	}
	for _, flag := range e.Paths {
		path := batchfile.ParseFile(flag).Path
		now, err := e.givenAt(path)
		if err != nil {
			return cli.BadInput(err)
		}
		if b.Files[path] = cmp.Or(b.Files[path], now); b.Files[path] != now {
			return changedMeanwhile(path)
		}
	}
	e.extendTimes()
	e.extendInodes()
	if input, err := e.ReadInput(); err != nil || len(input) == 0 && r.InputWithheld || e.Given("input") || e.ownInputs { // which is part of the command
		return err
	} else if b.Input = cmp.Or(b.Input, digestOf(string(input))); b.Input != digestOf(string(input)) {
		return changedMeanwhile("the standard input")
	}
	b.InputRead = b.InputRead || e.TookInput
	return nil
}

func (e *execution) extendNames(dir string, listed bool) error {
	r := e.Recorder
	names := e.namesIn(dir, func(path string) bool { return r.Entries[path] != nil || r.IsUnsent(path) })
	if listed {
		inside, _ := r.List(dir)
		names = slices.Collect(maps.Keys(inside))
	}
	known := e.memo.Manifest.Names[dir]
	if known == nil {
		known = &knownNames{Has: map[string]bool{}}
		for _, name := range names {
			if path := filepath.Join(dir, name); !e.isOurs(path) {
				known.Has[strconv.Quote(name)] = !isLog(path)
			}
		}
		e.memo.Manifest.Names[dir] = known
	}
	known.Listed = known.Listed || listed
	// A job fails if it asks for a new name that has no entry. The next run will still see that name as a doubt.
	for _, path := range e.otherNames(dir, known, names) {
		if listed || r.Entries[path] != nil && !r.OldOutputs[path] && e.askedOf(doubt{path: path}) != "" {
			return changedMeanwhile(path)
		}
	}
	if !known.Listed { // this batch is told that a name which has gone is missing, so it is new if it comes back
		present := map[string]bool{}
		for _, name := range names {
			present[strconv.Quote(name)] = true
		}
		maps.DeleteFunc(known.Has, func(key string, isNoLog bool) bool { return isNoLog && !present[key] })
	}
	return nil
}

func changedMeanwhile(what string) error {
	return cli.Exit(fmt.Errorf("%s has changed while the command was running, so its members would not all get the same", what),
		cli.ExitNotAccepted, "The same command runs them with the files as they are then.")
}

// givenAt returns a digest of what a --file leads to, with the times of its files. It reads each only once, until e.read is cleared.
func (e *execution) givenAt(path string) (string, error) {
	if e.read[path] == nil {
		files, times := digests.Files{}, sha256.New()
		if err := e.addGiven(files, times, ".", path, e.isNew || !e.isOurs(resolved(path)), false); err != nil {
			return "", err
		}
		if e.read[path], e.times[path] = files, times.Sum(nil); e.origins[path] == nil {
			e.origins[path] = e.originsOf(path, files)
		}
	}
	return digestOf(e.read[path].Listing() + string(e.times[path])), nil
}

// wasGivenWithMemos reports whether a digest is what givenAt returned in earlier releases, which gave jobs the memos of other commands too.
func (e *execution) wasGivenWithMemos(path, digest string) bool {
	files, times := digests.Files{}, sha256.New()
	err := e.addGiven(files, times, ".", path, e.isNew || !e.isOurs(resolved(path)), true)
	return err == nil && digestOf(files.Listing()+string(times.Sum(nil))) == digest
}

// addGiven follows links, as the packing of inputs does. An empty directory is a name with no digest.
func (e *execution) addGiven(files digests.Files, times io.Writer, name, local string, withoutOurs, withMemos bool) (err error) {
	if info, err := os.Stat(local); err != nil {
		return err
	} else if !info.IsDir() {
		fmt.Fprintln(times, info.ModTime().UnixNano())
		if info.Mode()&0o100 != 0 {
			fmt.Fprintln(times, "executable")
		}
		files[name], err = digests.OfFile(local)
		return err
	}
	inside, err := os.ReadDir(local)
	real := resolved(local)
	if len(inside) == 0 && !home.Within(real, e.realDir) {
		files[name+"/"] = ""
	}
	for i := 0; i < len(inside) && err == nil; i++ {
		next := filepath.Join(real, inside[i].Name())
		isGiven := !workspace.IsBookkeeping(inside[i].Name()) || withMemos && inside[i].Name() == memoName && real != e.realDir
		if !isLog(next) && isGiven && !(withoutOurs && e.isOutput(next)) {
			err = e.addGiven(files, times, path.Join(name, inside[i].Name()), hostpath.Join(local, inside[i].Name()), withoutOurs, withMemos) // by way of the links, so that a loop ends in an error
		}
	}
	return err
}

// isOurs reports whether this command makes or changes a path, which has no link before its last element.
func (e *execution) isOurs(path string) bool {
	return home.Within(path, e.realDir) || workspace.IsBookkeeping(e.nameInDir(path)) || e.isOutput(path)
}

// isOutput reports whether a path is in the folder of one of the members.
func (e *execution) isOutput(path string) bool { return e.isMember[e.nameInDir(path)] }

// nameInDir returns the name in --out below which a path lies, or "".
func (e *execution) nameInDir(path string) string {
	if rest, inside := strings.CutPrefix(path, e.realDir+"/"); inside {
		name, _, _ := strings.Cut(rest, "/")
		return name
	}
	return ""
}

// resolved makes a path absolute, and follows its links as far as it exists.
func resolved(path string) string {
	path = capture.RealPath(path)
	if real, err := filepath.EvalSymlinks(path); err == nil || filepath.Dir(path) == path {
		return cmp.Or(real, path)
	}
	return filepath.Join(resolved(filepath.Dir(path)), filepath.Base(path))
}

// isLog reports whether we are printing to a file.
func isLog(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && hostpath.IsLog(info)
}
