package receipt

import (
	"encoding/hex"
	"iter"
	"maps"
	"path"
	"runtime"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

const standardInput = "the standard input"

// A file is what a job can learn of one, but for its time.
type file struct {
	digest   string
	runnable bool
}

// A manifest has the files that a job could read, by the names that it had for them.
// Those are paths from its folder, or whole paths for what is outside that.
type manifest map[string]file

// A source is the part of a program or a pack that a job is given, and the name that it has for that.
type source struct{ key, from, as string }

// nameFor returns what the job calls a file of the listing.
func (s source) nameFor(listed string) (name string, isGiven bool) {
	if s.from == "." {
		return path.Join(s.as, listed), true
	}
	below, inside := strings.CutPrefix(listed+"/", s.from+"/")
	return path.Join(s.as, below), inside
}

// sourcesOf returns those of a job. Of two that have one name, the later counts.
func sourcesOf(e Entry) (sources []source) {
	if e.Spec.Bundle != nil {
		sources = append(sources, source{hex.EncodeToString(e.Spec.Program), ".", ""})
	}
	for _, m := range e.Spec.Files {
		sources = append(sources, source{hex.EncodeToString(m.Root), m.From, m.Name})
	}
	return sources
}

// filesOf returns false if the receipt does not list the source.
func (r *Receipt) filesOf(s source) (files manifest, listed bool) {
	listing, listed := r.Files[s.key]
	files, runnable := manifest{}, map[string]bool{}
	for _, name := range r.Runnable[s.key] {
		runnable[name] = true
	}
	for name, digest := range listing.files() {
		if given, isGiven := s.nameFor(name); isGiven {
			files[given] = file{digest, runnable[name]}
		}
	}
	// A job heeds the record of an output from which it takes a directory. That can hide a file, or put a link in its place.
	if _, isOneFile := files[s.as]; s.from != "." && !isOneFile {
		for name, digest := range listing.files() {
			if name == folder.RecordName {
				files[name+"-"+digest] = file{digest: digest}
			}
		}
	}
	return files, listed
}

// manifests yields each job that was started, with the files whose names and digests are picked. A file that a later one hid from
// the job is not among them. The manifest is nil if the receipt does not list all of the job's own inputs.
func (r *Receipt) manifests(picks func(name, digest string) bool) iter.Seq2[Entry, manifest] {
	type known struct {
		picked manifest
		// isFile has the names of all its files, and of the directories above them.
		isFile map[string]bool
		listed bool
	}
	cache := map[source]*known{}
	read := func(s source) *known {
		if cache[s] == nil {
			files, listed := r.filesOf(s)
			cache[s] = &known{files, map[string]bool{}, listed || s.as == ""}
			for _, name := range append(slices.Collect(maps.Keys(files)), s.as) {
				for _, above := range withParents(name) {
					_, cache[s].isFile[above] = files[above]
				}
			}
			maps.DeleteFunc(files, func(name string, f file) bool { return !picks(name, f.digest) })
		}
		return cache[s]
	}
	return func(yield func(Entry, manifest) bool) {
		for _, e := range r.started() {
			files := manifest{}
			if input := hex.EncodeToString(e.Spec.Input.SHA256); e.Spec.Input.Size > 0 && picks(standardInput, input) {
				files[standardInput] = file{digest: input}
			}
			for _, s := range sourcesOf(e) {
				later := read(s)
				if !later.listed {
					files = nil
					break
				}
				// A file hides a directory of its name, and a directory hides a file.
				maps.DeleteFunc(files, func(name string, _ file) bool {
					_, taken := later.isFile[name]
					return taken || slices.ContainsFunc(withParents(name), func(above string) bool { return later.isFile[above] })
				})
				maps.Copy(files, later.picked)
			}
			if !yield(e, files) {
				return
			}
		}
	}
}

// withParents returns a name and those of the directories above it.
func withParents(name string) (names []string) {
	for name = path.Clean(name); name != path.Dir(name); name = path.Dir(name) {
		names = append(names, name)
	}
	return names
}

// A use is a file, and a name under which a job has it.
type use struct {
	file
	name string
}

// useOf leaves the mode out if the receipt has none, or the reader's system has none.
func (r *Receipt) useOf(name string, f file) use {
	f.runnable = f.runnable && r.Runnable != nil && runtime.GOOS != "windows" && name != standardInput
	return use{f, name}
}

// Unchecked returns the names of the files that came with the jobs' programs and inputs, and that are none of the reader's.
// Any of them can decide an output, since it may be a library, or a module that an interpreter loads. So can [Cover.Others].
// A file is the reader's only by its name, contents and mode together. A copy under another name can turn on anything in a model.
func (r *Receipt) Unchecked(matches []Match) (names []string) {
	sources, digests, checked := map[source]bool{}, digestsOf(matches), map[use]bool{}
	for _, m := range matches {
		checked[r.useOf(m.name, file{m.SHA256, m.runnable})] = true
	}
	for _, e := range r.started() {
		for _, s := range sourcesOf(e) {
			sources[s] = true
		}
		input := hex.EncodeToString(e.Spec.Input.SHA256)
		hasNoNames := r.Commands[hex.EncodeToString(e.Spec.Program)] == nil && len(e.Spec.Files) == 0 // as a step function
		if e.Spec.Input.Size > 0 && !checked[use{file{digest: input}, standardInput}] && !(hasNoNames && digests[input]) {
			names = append(names, standardInput)
		}
	}
	for s := range sources {
		for name, what := range r.Others[s.key] {
			if !checked[use{file{digest: what}, name}] {
				names = append(names, name)
			}
		}
		files, listed := r.filesOf(s)
		for name, f := range files {
			if !checked[r.useOf(name, f)] {
				names = append(names, escaped(name))
			}
		}
		if !listed { // a lab could drop a file in order to hide it
			names = append(names, "whatever the receipt does not list")
		}
	}
	return r.distinct(names)
}

// escaped sees to it that to take a listing on trust does not cover a file.
func escaped(name string) string { return strings.ReplaceAll(name, "*", `\*`) }

// distinct sorts some names, and sees to it that to take a variable on trust does not cover a file.
func (r *Receipt) distinct(names []string) []string {
	variables := r.Variables()
	for i, name := range names {
		if slices.ContainsFunc(variables, func(v string) bool { return strings.HasPrefix(name+"/", v+"/") }) && !path.IsAbs(name) {
			names[i] = "./" + name
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Variables returns the names of the variables with which the jobs start.
func (r *Receipt) Variables() []string {
	words, names := slices.Concat(slices.Collect(maps.Values(r.Commands))...), map[string]bool{}
	for _, e := range r.started() {
		words = append(words, e.Spec.Variables...)
	}
	for _, word := range words {
		if name, _, isVariable := strings.Cut(word, "="); isVariable {
			names[name] = true
		}
	}
	return slices.Sorted(maps.Keys(names))
}
