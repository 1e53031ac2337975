package receipt

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/statement"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

const standardInput = "the standard input"

// A Listing is the lines that sha256sum prints for some files.
type Listing []string

// With appends one more file.
func (l Listing) With(name string, digest []byte) Listing {
	return append(l, fmt.Sprintf("%x  %s", digest, name))
}

// files yields each name, and its digest in hex.
func (l Listing) files() iter.Seq2[string, string] {
	return func(yield func(string, string) bool) {
		for _, line := range l {
			if digest, name, _ := strings.Cut(line, "  "); !yield(name, digest) {
				return
			}
		}
	}
}

// nameOf returns the name of a file with this digest, or "".
func (l Listing) nameOf(digest []byte) string {
	for name, listed := range l.files() {
		if listed == hex.EncodeToString(digest) {
			return name
		}
	}
	return ""
}

// namesBesides returns the names of the files that have none of these digests.
func (l Listing) namesBesides(digests map[string]bool) (names []string) {
	for name, digest := range l.files() {
		if !digests[digest] {
			names = append(names, name)
		}
	}
	return names
}

// mounted returns the digests of the part of a listing that a job is given, by the names that it has for them.
func (l Listing) mounted(from, as string) map[string]string {
	files := map[string]string{}
	for name, digest := range l.files() {
		if from == "." {
			files[path.Join(as, name)] = digest
		} else if below, inside := strings.CutPrefix(name+"/", from+"/"); inside {
			files[path.Join(as, below)] = digest
		}
	}
	return files
}

// outputs returns the files in a job's folder, or nil. The workers signed the digest of
// this very listing, so it does not rest on the cluster's word.
func (r *Receipt) outputs(e Entry) Listing {
	signed := e.Subject[0].Digest.DirHash
	listing := r.Files[hex.EncodeToString(signed)]
	if digest := sha256.Sum256([]byte(strings.Join(listing, "\n") + "\n")); !slices.Equal(digest[:], signed) {
		return nil
	}
	return listing
}

// inputs returns the digests of the files that a job could read, by the names that it had for them. A file that
// a later one hid from the job is not among them. It returns false if the receipt does not list them all.
func (r *Receipt) inputs(e Entry) (files map[string]string, whole bool) {
	files = maps.Collect(r.Files[hex.EncodeToString(e.Spec.Program)].files())
	for _, m := range e.Spec.Files {
		listing, listed := r.Files[hex.EncodeToString(m.Root)]
		if !listed {
			return nil, false
		}
		later := listing.mounted(m.From, m.Name)
		// A file hides a directory of its name, and a directory hides a file.
		maps.DeleteFunc(files, func(name, _ string) bool {
			return slices.ContainsFunc(withParents(name), func(above string) bool { return later[above] != "" })
		})
		for _, name := range append(slices.Collect(maps.Keys(later)), m.Name) {
			for _, above := range withParents(name) {
				delete(files, above)
			}
		}
		maps.Copy(files, later)
	}
	if e.Spec.Input.Size > 0 {
		files[standardInput] = hex.EncodeToString(e.Spec.Input.SHA256)
	}
	return files, true
}

// withParents returns a name and those of the directories above it.
func withParents(name string) (names []string) {
	for ; name != path.Dir(name); name = path.Dir(name) {
		names = append(names, name)
	}
	return names
}

// A Match says what a file of the reader's is to a receipt's jobs.
type Match struct {
	Path   string `json:"path"`
	SHA256 string `json:"sha256,omitempty"` // of a file, but not of a folder
	Is     string `json:"is"`
	// Names are those that the reader means a file to have in a job. See [Receipt.CheckInputs].
	Names []string `json:"-"`
	// Jobs are those that were given an input, or the one that made an output. A folder of all outputs has none.
	Jobs []string `json:"-"`
	// Resembles is another job, if the path holds its name, or goes through it, below the folder of the one that made the output.
	Resembles string `json:"-"`
}

// started returns the statements that say what a job was to run.
func (r *Receipt) started() []Entry {
	return slices.DeleteFunc(slices.Clone(r.Entries), func(e Entry) bool { return e.Spec == nil })
}

// name words some of a receipt's jobs.
func (r *Receipt) name(jobs []string) string {
	if len(jobs) == 1 {
		return r.Batch + "/" + jobs[0]
	}
	return fmt.Sprintf("%d of the %d jobs of %s", len(jobs), r.Jobs, r.Batch)
}

// ran returns the executables of a job. Of a step function's builds, those are the ones that its signers ran:
// a lab can make the builds differ, and the reviewer does not know which signer to believe.
func (r *Receipt) ran(e Entry) Listing {
	builds := r.Executables[hex.EncodeToString(e.Spec.Program)]
	if len(builds) < 2 || len(e.Commitments) == 0 {
		return builds
	}
	return slices.DeleteFunc(slices.Clone(builds), func(line string) bool {
		return !slices.ContainsFunc(e.Commitments, func(c statement.Commitment) bool { return strings.HasSuffix(line, "  "+c.Platform) })
	})
}

// CheckPrograms returns an error unless each file is the executable of some job, and each job's executables are among them.
func (r *Receipt) CheckPrograms(paths []string) (matches []Match, err error) {
	if len(paths) == 0 {
		return nil, nil
	}
	for _, local := range paths {
		target, err := filepath.EvalSymlinks(local) // python3 is a link
		if err != nil {
			return nil, err
		}
		f, err := readFile(target, local)
		if err != nil {
			return nil, err
		}
		var jobs []string
		for _, e := range r.started() {
			if r.ran(e).nameOf(f.digest) != "" {
				jobs = append(jobs, e.Job)
			}
		}
		if jobs == nil {
			return nil, fmt.Errorf("%s, whose SHA-256 is %x, is not the executable of any job in the receipt, or is a build that no signer ran", local, f.digest)
		}
		matches = append(matches, Match{Path: local, SHA256: hex.EncodeToString(f.digest), Is: "the executable of " + r.name(jobs)})
	}
	for _, e := range r.started() {
		if ran := r.ran(e); len(ran) == 0 || len(ran.namesBesides(digestsOf(matches))) > 0 {
			return nil, fmt.Errorf("%s ran another program, or another build of it too", r.name([]string{e.Job}))
		}
	}
	return matches, nil
}

func digestsOf(matches []Match) map[string]bool {
	digests := map[string]bool{}
	for _, m := range matches {
		digests[m.SHA256] = true
	}
	return digests
}

// A use is a file's digest, and a name under which a job has it.
type use struct{ digest, name string }

// Unchecked returns the names of the files that came with the jobs' programs and inputs, and that are none of the reader's.
// Any of them can decide an output, since it may be a library, or a module that an interpreter loads. So can [Cover.Others], which no file can match.
// A file is the reader's only by its contents and its name together. A copy under another name can turn on anything in a model.
func (r *Receipt) Unchecked(matches []Match) (names []string) {
	type source struct{ key, from, as string }
	sources, digests, checked := map[source]bool{}, digestsOf(matches), map[use]bool{}
	for _, m := range matches {
		for _, name := range m.Names {
			checked[use{m.SHA256, name}] = true
		}
	}
	for _, e := range r.started() {
		program, input := hex.EncodeToString(e.Spec.Program), hex.EncodeToString(e.Spec.Input.SHA256)
		if e.Spec.Bundle != nil {
			sources[source{program, ".", ""}] = true
		}
		for _, m := range e.Spec.Files {
			sources[source{hex.EncodeToString(m.Root), m.From, m.Name}] = true
		}
		hasNoNames := r.Commands[program] == nil && len(e.Spec.Files) == 0 // as a step function
		if e.Spec.Input.Size > 0 && !checked[use{input, standardInput}] && !(hasNoNames && digests[input]) {
			names = append(names, standardInput)
		}
	}
	for s := range sources {
		names = slices.AppendSeq(names, maps.Keys(r.Others[s.key]))
		listing, listed := r.Files[s.key]
		for name, digest := range listing.mounted(s.from, s.as) {
			if !checked[use{digest, name}] {
				names = append(names, strings.ReplaceAll(name, "*", `\*`)) // to take a listing on trust must not cover a file
			}
		}
		if !listed { // a lab could drop a file in order to hide it
			names = append(names, "whatever the receipt does not list")
		}
	}
	// To take a variable on trust must not cover a file of its name.
	variables := r.Variables()
	for i, name := range names {
		if slices.ContainsFunc(variables, func(v string) bool { return strings.HasPrefix(name+"/", v+"/") }) && !path.IsAbs(name) {
			names[i] = "./" + name
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Variables returns the names of the variables with which the jobs' programs start.
func (r *Receipt) Variables() (names []string) {
	for _, command := range r.Commands {
		for _, word := range command {
			if name, _, isVariable := strings.Cut(word, "="); isVariable {
				names = append(names, name)
			}
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// CheckInputs returns an error unless each file, and each file in a folder, was given to some job.
//
// A path may be NAME=PATH, and must then have been given under that name. Any other is meant to have its own
// name. The folders are the reader's stand-ins for the one in which the jobs ran.
func (r *Receipt) CheckInputs(paths []string, folders ...string) (matches []Match, err error) {
	jobs, names, isNamed := map[use][]string{}, map[string][]string{}, map[int]bool{}
	for _, local := range paths {
		name, rest, named := strings.Cut(local, "=")
		if _, err := os.Stat(local); err == nil || !named {
			named, rest = false, local
		}
		files, err := readFiles(rest)
		if err != nil {
			return nil, err
		}
		for _, f := range files {
			m := Match{Path: f.name, SHA256: hex.EncodeToString(f.digest), Names: ownNames(f.name, folders)}
			if isNamed[len(matches)] = named; named && name == "/dev/stdin" {
				m.Names = []string{standardInput}
			} else if named {
				below, _ := filepath.Rel(rest, f.name)
				m.Names = []string{path.Join(name, filepath.ToSlash(below))}
			}
			matches, names[m.SHA256] = append(matches, m), nil
		}
	}
	doubt := ""
	for _, e := range r.started() {
		if matches == nil {
			break
		}
		files, whole := r.inputs(e)
		if !whole {
			doubt = ", which lacks the inputs that had been dropped when it was issued, or had too many names"
		}
		for name, digest := range files {
			if known, wanted := names[digest]; wanted {
				if jobs[use{digest, name}] == nil {
					names[digest] = append(known, name)
				}
				jobs[use{digest, name}] = append(jobs[use{digest, name}], e.Job)
			}
		}
	}
	for i, m := range matches {
		var uses []string
		for _, name := range slices.Sorted(slices.Values(names[m.SHA256])) {
			if isNamed[i] && name != m.Names[0] {
				continue
			}
			uses = append(uses, fmt.Sprintf("%s, as %s", r.name(jobs[use{m.SHA256, name}]), name))
			matches[i].Jobs = append(matches[i].Jobs, jobs[use{m.SHA256, name}]...)
		}
		if uses == nil && names[m.SHA256] != nil {
			return nil, fmt.Errorf("no job had %s as %s, but one had it as %s", m.Path, m.Names[0], slices.Min(names[m.SHA256]))
		} else if uses == nil {
			return nil, fmt.Errorf("%s, whose SHA-256 is %s, is not an input of any job in the receipt%s", m.Path, m.SHA256, doubt)
		}
		matches[i].Is = "an input of " + strings.Join(uses, ", and of ")
	}
	return matches, nil
}

// ownNames returns what a job would call a file of the reader's. One in these folders has only its name from there, or a lab
// could move it out of the model's sight to another of its names. Any other has its whole path, or that from the current directory.
func ownNames(local string, folders []string) (names []string) {
	for _, whole := range hostpath.Names(local) {
		own := namesFrom(folders, whole)
		if own == nil {
			own = append(namesFrom(hostpath.Names("."), whole), filepath.ToSlash(whole))
		}
		names = append(names, own...)
	}
	return names
}

// namesFrom returns the names of a path from each of some folders that holds it.
func namesFrom(folders []string, whole string) (names []string) {
	for _, folder := range folders {
		if below, err := filepath.Rel(folder, whole); err == nil && filepath.IsLocal(below) {
			names = append(names, filepath.ToSlash(below))
		}
	}
	return names
}

// Folders returns those of the reader's that stand for the one in which the jobs ran: any in
// which one of the reader's executables has the name that the jobs had for it.
func (r *Receipt) Folders(programs []Match) (folders []string) {
	for _, m := range programs {
		for _, listing := range r.Executables {
			for name, digest := range listing.files() {
				for _, whole := range hostpath.Names(m.Path) {
					if folder, found := strings.CutSuffix(filepath.ToSlash(whole), "/"+name); found && digest == m.SHA256 {
						folders = append(folders, filepath.FromSlash(folder))
					}
				}
			}
		}
	}
	slices.Sort(folders)
	return slices.Compact(folders)
}

// readFiles reads a file, or all the files under a folder. It follows links, as a submission does.
func readFiles(local string) (files []outputFile, err error) {
	if _, err := os.Stat(local); err != nil { // which also ends a loop of links
		return nil, err
	}
	inside, err := os.ReadDir(local)
	if err != nil {
		target, _ := filepath.EvalSymlinks(local)
		f, err := readFile(target, local)
		return []outputFile{f}, err
	}
	for _, entry := range inside {
		more, err := readFiles(hostpath.Join(local, entry.Name()))
		if err != nil {
			return nil, err
		}
		files = append(files, more...)
	}
	return files, nil
}
