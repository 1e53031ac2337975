package ensemble

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/capture"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/batchfile"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// Every worker can read what a job is sent, so that is only what a trial has read and what the lab has named. A likeness
// of names can stop the command, and never sends a file. A job that asks for a file which has stayed here fails by name.

var errLooksOwn = errors.New("looks like one member's own file")

// provideFor follows the trial of one member. large are the files that it has left out of the program, as values of --file.
func (e *execution) provideFor(tried Member, large []string) error {
	r, read := e.Recorder, map[string]bool{}
	for path, entry := range r.Entries {
		if entry.Sent && !entry.Library && r.Programs[path] == nil && home.Package(path) == "" && !r.Root.Has(path) {
			read[path] = true
		}
	}
	for _, flag := range large {
		read[batchfile.ParseFile(flag).Path] = true
	}
	if err := e.giveNamed(tried, read); err != nil {
		return err
	}
	for _, flag := range large {
		owner := e.owners[batchfile.ParseFile(flag).Path]
		for i, m := range e.members {
			if owner == "" || owner == m.Name {
				e.give(i, flag)
			}
		}
	}
	for _, path := range slices.Sorted(maps.Keys(r.Entries)) {
		if r.Entries[path].Kind == home.Missing && home.Package(path) == "" && (!home.Within(r.Folder, path) || e.isOutput(path)) {
			read[path] = false
		}
	}
	return e.checkLikenesses(tried, read)
}

// give adds a file to a member's. The later of two counts, and this must not overrule the lab's own --file.
func (e *execution) give(member int, flag string) {
	if m := &e.members[member]; !slices.Contains(m.Files, flag) {
		m.Files = append([]string{flag}, m.Files...)
	}
}

// paths returns what each of a member's arguments and variables would be as a path, also after an "=". A bare number is none.
func (m Member) paths() (paths []string) {
	for _, word := range slices.Concat(m.Args, m.Variables) {
		for _, path := range []string{word, word[strings.Index(word, "=")+1:]} {
			if strings.Trim(path, "0123456789") == "" {
				path = ""
			}
			paths = append(paths, path)
		}
	}
	return paths
}

// giveNamed is for an argument such as 'wind_{1..9}.nc' or 'case_{1..9}'. If the tried member has read the
// file that its argument names, or a file in that directory, each other member gets that of its own argument.
func (e *execution) giveNamed(tried Member, read map[string]bool) error {
	for at, word := range tried.paths() {
		if word == "" || !slices.ContainsFunc(e.members, func(m Member) bool { return m.paths()[at] != word }) {
			continue
		}
		named := resolved(word)
		for _, ours := range slices.Sorted(maps.Keys(read)) {
			if !home.Within(named, ours) || e.owners[ours] != "" || home.Within(named, e.Recorder.Folder) {
				continue
			}
			e.owners[ours] = tried.Name
			for i, m := range e.members {
				if word := m.paths()[at]; word != "" && m.Name != tried.Name {
					if err := e.giveOwn(i, word+ours[len(named):]); err != nil {
						return capture.Refused(err)
					}
				}
			}
		}
	}
	return nil
}

// giveOwn sends a member the file at a path, or else the fact that there is none.
func (e *execution) giveOwn(member int, path string) error {
	r, name, real := e.Recorder, e.members[member].Name, resolved(path)
	info, err := os.Stat(path)
	if err == nil && !info.Mode().IsRegular() {
		return nil
	}
	e.owners[real] = cmp.Or(e.owners[real], name)
	whole, _ := hostpath.Abs(path)
	if err != nil || r.Hides(real) || !home.Within(r.Folder, real) { // a job can be given files only in its folder
		e.named[name] = append(e.named[name], real)
		return r.Include(whole)
	}
	if e.give(member, e.JobFile(real)); real != whole { // the program has the link, and the job what that leads to
		return r.NoteLinks(whole)
	}
	return nil
}

// checkLikenesses stops the command if other members seem to have their own versions of a file that the tried one has read. They
// would all fail, and be run here one by one. asked also has the paths that it found missing, which theirs then are too, if that is so.
func (e *execution) checkLikenesses(tried Member, asked map[string]bool) error {
	r, isFirst := e.Recorder, tried.Name == e.members[0].Name
	var flags, paths, example []string
	for _, path := range slices.Sorted(maps.Keys(asked)) {
		name, _ := filepath.Rel(r.Folder, path)
		pattern := tried.patternFor(name)
		if pattern == name || e.isOfSoftware(path) || asked[path] && e.isNamed(tried, path) {
			continue
		}
		var others []string
		for _, m := range e.members {
			theirs := filepath.Join(r.Folder, tried.rename(name, m))
			switch info, err := os.Stat(theirs); {
			case theirs == path:
			case err != nil || r.Hides(theirs):
				if !asked[path] && len(r.Entries) < maxLikeEntries {
					r.NoteLinks(theirs)
				}
			case !info.Mode().IsRegular() || !asked[path] && !e.isOutput(path) || e.isSent(m, theirs): // no cure can look in the outputs
			default:
				others = append(others, tried.rename(name, m))
			}
		}
		if len(others) == 0 || !isFirst && len(others) < maxCures {
			continue
		}
		if example == nil {
			example = []string{name, others[0]}
		}
		paths, flags = append(paths, "--include "+show.ShellWord(name)), append(flags, e.flagFor(pattern, name, tried))
	}
	if flags == nil {
		return nil
	}
	return cli.Exit(fmt.Errorf("the job %s asks for %s, which %w, since there is also %s", tried.Name, example[0], errLooksOwn, example[1]), cli.ExitBadInput,
		fmt.Sprintf("No file is sent on a guess. For files of which each member reads its own, add `%s`. For any that all members read, add instead `%s`.", strings.Join(flags, " "), strings.Join(paths, " ")))
}

// maxLikeEntries leaves room in a program for the paths that trials do ask for.
const maxLikeEntries = 1 << 15

// flagFor returns the flag that gives each member its version of a file. --file needs all of them to be there, in the folder.
func (e *execution) flagFor(pattern, name string, tried Member) string {
	lacks := func(m Member) bool {
		info, err := os.Stat(tried.rename(name, m))
		return err != nil || !info.Mode().IsRegular()
	}
	switch {
	case !filepath.IsLocal(name) || strings.Contains(pattern, "=") || slices.ContainsFunc(e.members, lacks):
		return "--include " + show.ShellWord(pattern)
	case strings.Contains(pattern, "/"):
		pattern += "=" + pattern
	}
	return "--file " + show.ShellWord(pattern)
}

// isNamed reports whether the lab has itself spoken of a path: in --include, as the command, or by a whole argument.
func (e *execution) isNamed(tried Member, path string) bool {
	return e.owners[path] != "" || slices.ContainsFunc(e.list("include").GetSlice(), func(named string) bool { return home.Within(resolved(named), path) }) ||
		slices.ContainsFunc(append(tried.paths(), e.Recorder.Args...), func(word string) bool { return word != "" && resolved(word) == path })
}

// isOfSoftware reports whether a path outside the folder lies beside installed software, as ../env1/pyvenv.cfg does.
func (e *execution) isOfSoftware(path string) bool {
	dir := filepath.Dir(path)
	if home.Within(dir, e.Recorder.Folder) || home.Within(e.Recorder.Folder, dir) {
		return false
	}
	for other := range e.Recorder.Entries {
		if home.Within(dir, other) && home.Package(other) != "" {
			return true
		}
	}
	return false
}

// isSent reports whether a member has a file, or another under its name.
func (e *execution) isSent(m Member, path string) bool {
	if entry := e.Recorder.Entries[resolved(path)]; entry != nil && entry.Sent {
		return true
	}
	return slices.ContainsFunc(m.Files, func(flag string) bool {
		f := batchfile.ParseFile(flag)
		if info, err := os.Stat(f.Path); err == nil && !info.IsDir() {
			f.Name = cmp.Or(f.Name, filepath.Base(f.Path))
		}
		below, err := filepath.Rel(filepath.Join(e.Recorder.Folder, f.Name), path)
		if err != nil || !filepath.IsLocal(below) {
			return false
		}
		_, err = os.Stat(filepath.Join(f.Path, below))
		return err == nil
	})
}
