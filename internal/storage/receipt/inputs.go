package receipt

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/asked"
	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/workspace"
)

// The reader says what a job is meant to call each of their files. Nothing here works that out from where a file lies.

// CheckInputs returns an error unless each file, and each file in a folder, was given to some job.
//
// A path may be NAME=PATH, and must then have been given under that name. Any other is meant to be called as it is written.
// It passes over twinstep's own hidden files in a folder that has others, and returns the paths of those that no job had.
func (r *Receipt) CheckInputs(paths []string) (matches []Match, passedOver []string, err error) {
	isBookkeeping := map[string]bool{} // only earlier releases gave those files to jobs along with their directory
	for _, local := range paths {
		name, rest, named := strings.Cut(local, "=")
		if _, err := os.Stat(local); err == nil || !named {
			name, rest, named = filepath.ToSlash(local), local, false
		} else if name == "/dev/stdin" {
			name = standardInput
		}
		first := len(matches)
		var ours []string
		if err := walk(rest, name, nil, func(local, name string, info fs.FileInfo) error {
			if info.IsDir() {
				return nil
			}
			m, err := matchOf(local, name, info)
			m.isBare = !named
			if slices.ContainsFunc(strings.Split(filepath.ToSlash(strings.TrimPrefix(local, rest)), "/"), isHiddenBookkeeping) {
				ours = append(ours, local)
			}
			matches = append(matches, m)
			return err
		}); err != nil {
			return nil, nil, err
		}
		for _, local := range ours {
			isBookkeeping[local] = len(ours) < len(matches)-first
		}
	}
	if matches == nil {
		return nil, nil, nil
	}
	doubt, wanted, jobs := "", digestsOf(matches), map[string]map[string][]string{} // by digest and name
	for e, files := range r.manifests(func(_, digest string) bool { return wanted[digest] }) {
		if files == nil {
			doubt = ", which lacks the inputs that had been dropped when it was issued, or had too many names"
		}
		for name, f := range files {
			if jobs[f.digest] == nil {
				jobs[f.digest] = map[string][]string{}
			}
			jobs[f.digest][name] = append(jobs[f.digest][name], e.Job)
		}
	}
	for i, m := range matches {
		var uses []string
		names := slices.Sorted(maps.Keys(jobs[m.SHA256]))
		for _, name := range names {
			if m.isBare || name == m.name {
				uses = append(uses, fmt.Sprintf("%s, as %s", r.name(jobs[m.SHA256][name]), name))
				matches[i].Jobs = append(matches[i].Jobs, jobs[m.SHA256][name]...)
			}
		}
		if uses == nil && isBookkeeping[m.Path] {
			passedOver = append(passedOver, m.Path)
			continue
		} else if uses == nil && names != nil {
			return nil, nil, fmt.Errorf("no job had %s as %s, but one had it as %s", m.Path, m.name, names[0])
		} else if uses == nil {
			return nil, nil, fmt.Errorf("%s, whose SHA-256 is %s, is not an input of any job in the receipt%s", m.Path, m.SHA256, doubt)
		}
		matches[i].Is = "an input of " + strings.Join(uses, ", and of ")
	}
	return slices.DeleteFunc(matches, func(m Match) bool { return m.Is == "" }), passedOver, nil
}

func isHiddenBookkeeping(name string) bool {
	return strings.HasPrefix(name, ".") && workspace.IsBookkeeping(name)
}

func matchOf(local, name string, info fs.FileInfo) (Match, error) {
	target, _ := filepath.EvalSymlinks(local)
	f, err := readFile(target, local)
	return Match{Path: local, SHA256: hex.EncodeToString(f.digest), name: name, runnable: info.Mode()&0o111 != 0}, err
}

// walk visits a path and all that is below it. It follows links, as a submission does, but not back into the directories above.
// A link that leads nowhere is shown as itself.
func walk(local, name string, above []fs.FileInfo, visit func(local, name string, info fs.FileInfo) error) error {
	info, err := os.Stat(local)
	if err != nil && above != nil {
		info, err = os.Lstat(local)
	}
	if err != nil {
		return err
	}
	if err := visit(local, path.Clean(name), info); err == fs.SkipDir {
		return nil
	} else if err != nil || !info.IsDir() || slices.ContainsFunc(above, func(dir fs.FileInfo) bool { return os.SameFile(dir, info) }) {
		return err
	}
	inside, err := os.ReadDir(local)
	for i := 0; i < len(inside) && err == nil; i++ {
		err = walk(hostpath.Join(local, inside[i].Name()), path.Join(name, inside[i].Name()), append(above, info), visit)
	}
	return err
}

// A Folder is the reader's copy of the one in which the jobs ran.
type Folder struct {
	// matches are those of its files and links that some job had, just as they are.
	matches []Match
	// names are all that it has. They are true if some job had something else there.
	names map[string]bool
	// executables are those that lay in the jobs' folder.
	executables []use
}

// CheckFolder reads a folder, for [Receipt.Gaps]. It leaves out some paths that came after the jobs, such as their outputs.
func (r *Receipt) CheckFolder(dir string, later ...string) (*Folder, error) {
	if r.Runnable == nil {
		return nil, fmt.Errorf("%w, and has neither the modes of the jobs' files nor what the jobs found missing", ErrNoManifest)
	} else if _, err := os.ReadDir(dir); err != nil {
		return nil, err
	}
	theirs := map[string]map[file]bool{}
	note := func(name string, f file) {
		if theirs[name] == nil {
			theirs[name] = map[file]bool{}
		}
		theirs[name][r.useOf(name, f).file] = true
	}
	for _, files := range r.manifests(func(name, _ string) bool { return !path.IsAbs(name) && name != standardInput }) {
		for name, f := range files {
			note(name, f)
		}
	}
	f, sums := &Folder{names: map[string]bool{}}, map[uint32]bool{}
	for key, listing := range r.Executables {
		for name, digest := range listing.files() {
			if r.Commands[key] != nil && !path.IsAbs(name) {
				note(name, file{digest, true})
				f.executables = append(f.executables, use{file{digest, true}, name})
			}
		}
	}
	others := map[use]bool{}
	for _, byName := range r.Others {
		for name, what := range byName {
			others[use{file{digest: what}, name}] = true
		}
	}
	var laterFiles []fs.FileInfo
	for _, local := range later {
		if info, err := os.Stat(local); err == nil {
			laterFiles = append(laterFiles, info)
		}
	}
	err := walk(dir, ".", nil, func(local, name string, info fs.FileInfo) error {
		sums[asked.Sum(name)] = true
		if name != "." && theirs[name] == nil && slices.ContainsFunc(laterFiles, func(other fs.FileInfo) bool { return os.SameFile(info, other) }) {
			return fs.SkipDir
		}
		f.names[name] = false
		if what := describe(local, info); others[use{file{digest: what}, escaped(name)}] {
			f.matches = append(f.matches, Match{Path: local, SHA256: what, name: escaped(name)})
		}
		if theirs[name] == nil {
			return nil
		} else if !info.Mode().IsRegular() {
			f.names[name] = true
			return nil
		}
		m, err := matchOf(local, name, info)
		ours := file{m.SHA256, m.runnable || r.isExecutable(func(_, digest string) bool { return digest == m.SHA256 })} // an archive may well have lost the executable's mode
		if ours = r.useOf(name, ours).file; theirs[name][ours] {
			f.matches = append(f.matches, m)
		}
		if !theirs[name][ours] || len(theirs[name]) > 1 {
			f.names[name] = true
		}
		return err
	})
	for key, byName := range r.Others {
		for name, what := range byName {
			listed, known := r.Listed[key+"/"+name]
			if known && !slices.ContainsFunc(listed, func(sum uint32) bool { return !sums[sum] }) {
				f.matches = append(f.matches, Match{SHA256: what, name: name})
			}
		}
	}
	return f, err
}

// ErrNoManifest is for a receipt that says too little for [Receipt.CheckFolder].
var ErrNoManifest = errors.New("the receipt is of an earlier release")

func (r *Receipt) isExecutable(is func(name, digest string) bool) bool {
	for _, listing := range r.Executables {
		for name, digest := range listing.files() {
			if is(name, digest) {
				return true
			}
		}
	}
	return false
}

// describe words a path as [Cover.Others] does.
func describe(local string, info fs.FileInfo) string {
	if target, err := os.Readlink(local); err == nil {
		return ALinkTo + target
	} else if info.IsDir() {
		return ADirectory
	}
	return fmt.Sprintf(AnUnreadFile, info.Size())
}

// These are what [Cover.Others] says of a path.
const (
	ALinkTo      = "a link to "
	ADirectory   = "a directory"
	AnUnreadFile = "a file of %d bytes that was not read"
)

// Gaps are the names at which the reader's files and the jobs' do not agree.
type Gaps struct {
	// Unchecked are those that the jobs had and the reader has not. Differing are those of them at which the reader's folder has something else.
	Unchecked, Differing []string
	// Missed are the reader's that a job did not have, and may have looked for.
	Missed []string
}

// Gaps compares the reader's files with each job's, in both directions. The folder may be nil.
func (r *Receipt) Gaps(matches []Match, f *Folder) Gaps {
	f = cmp.Or(f, new(Folder))
	g := Gaps{Unchecked: r.Unchecked(slices.Concat(matches, f.matches)), Missed: r.missed(matches, f)}
	named := digestsOf(matches)
	for _, e := range f.executables {
		if _, has := f.names[e.name]; !has && !named[e.digest] {
			g.Unchecked = r.distinct(append(g.Unchecked, escaped(e.name)))
		}
	}
	for name, differs := range f.names {
		if !differs {
			continue
		}
		// --file may account for every version of it, but --program excuses no other file under an executable's name.
		if listed := r.distinct([]string{escaped(name)})[0]; slices.Contains(g.Unchecked, listed) || r.isExecutable(func(known, _ string) bool { return known == name }) {
			g.Differing = append(g.Differing, listed)
		}
	}
	slices.Sort(g.Differing)
	return g
}

// missed returns the names of those of the reader's files that an accepted job did not have, and may have looked for.
//
// A file that the reader names singly is meant for some job, so it counts too if none had it under that name.
func (r *Receipt) missed(matches []Match, f *Folder) []string {
	ours, unused := map[string]bool{}, map[string]bool{}
	for name := range f.names {
		ours[name] = true
	}
	for _, m := range matches {
		if m.name != "" && m.name != standardInput && m.Jobs != nil {
			ours[m.name], unused[m.name] = true, true
		}
	}
	// A job has few questions, and a folder may have very many names. So each question is looked up among those.
	inside, bySum := map[string][]string{}, map[uint32][]string{}
	for name := range ours {
		for _, name := range withParents(name) {
			if sum := asked.Sum(name); !path.IsAbs(name) && !slices.Contains(bySum[sum], name) {
				bySum[sum], inside[path.Dir(name)] = append(bySum[sum], name), append(inside[path.Dir(name)], name)
			}
		}
	}
	for dir := range inside {
		bySum[asked.Sum(dir+"/")] = append(bySum[asked.Sum(dir+"/")], dir+"/")
	}
	found, shorter := map[string]bool{}, shorterNames(matches)
	for e, files := range r.manifests(func(name, _ string) bool { return !path.IsAbs(name) || ours[name] }) {
		program := hex.EncodeToString(e.Spec.Program)
		if r.Commands[program] == nil && len(e.Spec.Files) == 0 { // a step function has no folder, and its input no name
			clear(unused)
			continue
		}
		has := r.namesOf(e, files)
		maps.DeleteFunc(unused, func(name string, _ bool) bool { _, had := files[name]; return had })
		var miss func(name string)
		miss = func(name string) {
			if !has[name] && name != "." {
				found[escaped(name)] = true
				return
			}
			for _, below := range inside[name] { // the job was given that directory, and the lab had none
				miss(below)
			}
		}
		report := asked.Parse(r.Asked[e.Job])
		if e.Kind != statement.Accepted || r.Runnable == nil { // an older receipt says only what a job had
			continue
		} else if !report.IsWhole() {
			miss(".")
		}
		for name, path := range shorter {
			// With no whole report, each library that is named by its whole path would count.
			if !has[name] && report.MayMiss(name) && (report.IsWhole() || !strings.HasPrefix(path, "/")) {
				found[escaped(path)] = true
			}
		}
		for _, sum := range report {
			for _, name := range bySum[sum] {
				if dir, listed := strings.CutSuffix(name, "/"); !listed {
					miss(name)
				} else {
					for _, name := range inside[dir] {
						if _, wasListed := slices.BinarySearch(r.Listed[program+"/"+escaped(dir)+"/*"], asked.Sum(name)); !wasListed && !has[name] {
							found[escaped(name)] = true
						}
					}
				}
			}
		}
	}
	for name := range unused {
		found[escaped(name)] = true
	}
	return r.distinct(slices.Collect(maps.Keys(found)))
}

// shorterNames returns each end of the paths that have no name, and such a path. A reader who writes pub/table from the folder above may
// mean "table", and a lab could put the file at pub/table, where the model does not look. These names never account for a file.
func shorterNames(matches []Match) map[string]string {
	names := map[string]string{}
	for _, m := range matches {
		for rest := m.name; m.isBare && strings.Contains(rest, "/"); {
			_, rest, _ = strings.Cut(rest, "/")
			names[rest] = m.name
		}
	}
	return names
}

// namesOf returns all that a job had in its folder: its files, its executable, what else its program knew of, and the directories above those.
func (r *Receipt) namesOf(e Entry, files manifest) map[string]bool {
	program, has := hex.EncodeToString(e.Spec.Program), map[string]bool{}
	names := slices.AppendSeq(slices.Collect(maps.Keys(files)), maps.Keys(r.Others[program]))
	for name := range r.Executables[program].files() {
		names = append(names, name)
	}
	for _, name := range names {
		if !path.IsAbs(name) {
			for _, above := range withParents(name) {
				has[above] = true
			}
		}
	}
	return has
}
