package receipt

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// maxSearchBytes bounds the hashing in a search for stray files to about a second.
const maxSearchBytes = 128 << 20

// CheckOutput returns an error unless the file or folder at path is an output that was accepted: that of one
// job, one file of it, or a folder with the output of each job under its name.
//
// The names in the path count wherever they mean something to the receipt. Otherwise two jobs' outputs
// could change places, and each would pass for the other. A file that has been renamed is found by its digest, unless it is empty.
//
// Every file must be a regular one. A link or a named pipe can give the accepted bytes to
// this check, and other bytes to the program that reads it next.
func (r *Receipt) CheckOutput(path string) (Match, error) {
	info, err := os.Stat(path)
	if err != nil {
		return Match{}, err
	}
	whole, err := hostpath.Abs(path)
	if err != nil {
		return Match{}, err
	}
	whole, jobs := filepath.ToSlash(whole), r.started()
	if !info.IsDir() {
		return r.checkOneFile(path, whole, jobs)
	}
	for _, e := range jobs {
		if r.OneJob || strings.HasSuffix(whole, "/"+e.Job) && !looksLikeAllOutputs(path, e, jobs) {
			return Match{Path: path, Is: e.describe(), Jobs: []string{e.Job}, Resembles: anotherJobAmong(namesBelow(path), e, jobs)}, e.checkOutput(path)
		}
	}
	return r.checkBatchFolder(path, jobs)
}

// looksLikeAllOutputs reports whether a folder that is named after a job holds something that is named after another.
// A lab could call a job "outputs", and have it write a forged output for each of the others.
func looksLikeAllOutputs(dir string, e Entry, jobs []Entry) bool {
	names := namesIn(dir)
	return slices.ContainsFunc(jobs, func(other Entry) bool {
		return names[strings.ToLower(other.Job)] && !alike(e.Job, other.Job, len(jobs))
	})
}

// namesIn returns those of a directory, in lower case.
func namesIn(dir string) map[string]bool {
	inside, _ := os.ReadDir(dir)
	names := map[string]bool{}
	for _, entry := range inside {
		names[strings.ToLower(entry.Name())] = true
	}
	return names
}

// namesBelow is [namesIn] at every depth, since the forged folders may as well lie in 2026/members.
func namesBelow(dir string) map[string]bool {
	names := map[string]bool{}
	fs.WalkDir(os.DirFS(dir), ".", func(name string, _ fs.DirEntry, _ error) error {
		names[strings.ToLower(path.Base(name))] = true
		return nil
	})
	return names
}

func anotherJobAmong(names map[string]bool, e Entry, jobs []Entry) string {
	for _, other := range jobs {
		if other.Job != e.Job && names[strings.ToLower(other.Job)] {
			return other.Job
		}
	}
	return ""
}

// alike reports whether a job is numbered in the same series as another, in a batch of this size. The job 7 may well
// write a directory 1, so that is a match, though one that resembles the job 1. A job "run" has no reason to write run1.
func alike(job, other string, size int) bool {
	isNumbered := len(job) <= len(other)+len(strconv.Itoa(size))-1
	return isNumbered && numbers.ReplaceAllString(job, "0") == numbers.ReplaceAllString(other, "0")
}

var numbers = regexp.MustCompile(`[0-9]+`)

func (e Entry) describe() string {
	return fmt.Sprintf("the output of %s/%s that was accepted at %s", e.Batch, e.Job, e.Time)
}

// A candidate is a file in a job's folder, or else has no name, and is the job's whole output.
type candidate struct {
	Entry
	name, digest string
}

// likeness says how well a path names a candidate: by its job and name, else by its job, else by its name.
func (c candidate) likeness(whole string, inFolderOf map[string]bool) (score int) {
	const byName, byJob, byBoth = 1, 2, 4
	if strings.HasSuffix(whole, "/"+path.Join(c.Job, c.name)) {
		return byBoth
	}
	if inFolderOf[c.Job] {
		score += byJob
	}
	if strings.HasSuffix(whole, "/"+c.name) {
		score += byName
	}
	return score
}

// foldersAround returns the names that a path gives to the job's folder in which a file may lie: that of its
// directory, and those further up from which the way down is a directory in some job's output.
func (r *Receipt) foldersAround(whole string, jobs []Entry) map[string]bool {
	dir := path.Dir(whole)
	names := map[string]bool{path.Base(dir): true}
	for _, e := range jobs {
		for name := range r.outputs(e).files() {
			for inside := path.Dir(name); inside != "." && inside != "/"; inside = path.Dir(inside) {
				if above, found := strings.CutSuffix(dir, "/"+inside); found {
					names[path.Base(above)] = true
				}
			}
		}
	}
	return names
}

// checkOneFile requires a file to be one of the outputs that its whole path names best.
func (r *Receipt) checkOneFile(local, whole string, jobs []Entry) (Match, error) {
	f, err := readFile(local, filepath.Base(local))
	if err != nil {
		return Match{}, err
	}
	var likeliest []candidate
	best, doubt, inFolderOf := 0, "", r.foldersAround(whole, jobs)
	consider := func(c candidate) {
		if score := c.likeness(whole, inFolderOf); score > best {
			best, likeliest = score, []candidate{c}
		} else if score == best {
			likeliest = append(likeliest, c)
		}
	}
	// Nor may one job's file pass for that of a job whose name comes later in the path.
	named := map[string]bool{}
	for _, e := range jobs {
		named[strings.ToLower(e.Job)] = true
	}
	posesAsAnother := func(e Entry, name string) bool {
		first, _, _ := strings.Cut(name, "/")
		return named[strings.ToLower(first)] && !alike(e.Job, first, len(jobs)) && strings.HasSuffix(whole, "/"+name)
	}
	for _, e := range jobs {
		listing, output := r.outputs(e), e.Subject[0].Digest
		if listing == nil || inFolderOf[e.Job] && path.Base(whole) != e.Job { // so that a job with no files counts too
			consider(candidate{e, "", hex.EncodeToString(output.SHA256)})
		}
		if listing == nil && output.DirHash != nil {
			doubt = "; the receipt does not list the files of outputs that had been dropped or had too many names, so check the whole folder"
		}
		for name, digest := range listing.files() {
			if !posesAsAnother(e, name) {
				consider(candidate{e, name, digest})
			}
		}
	}
	match := Match{Path: local, SHA256: hex.EncodeToString(f.digest)}
	// Any file that has failed to arrive is like any empty output, so only its name can say which it is.
	isEmpty := [sha256.Size]byte(f.digest) == sha256.Sum256(nil)
	for _, c := range likeliest {
		if isEmpty && !strings.HasSuffix(whole, "/"+path.Base(cmp.Or(c.name, c.Job))) {
			continue
		}
		if c.digest == match.SHA256 && c.Objection() == nil {
			if match.Is, match.Jobs = c.describe(), []string{c.Job}; c.name != "" {
				match.Is = fmt.Sprintf("the file %s in %s", c.name, match.Is)
			}
			names := map[string]bool{}
			for name := c.name; name != "." && name != ""; name = path.Dir(name) {
				if strings.HasSuffix(whole, "/"+path.Base(name)+c.name[len(name):]) {
					names[strings.ToLower(path.Base(name))] = true
				}
			}
			match.Resembles = anotherJobAmong(names, c.Entry, jobs)
			return match, nil
		}
	}
	if isEmpty {
		doubt += "; it is empty"
	}
	switch {
	case likeliest == nil || likeliest[0].Job != likeliest[len(likeliest)-1].Job:
		return Match{}, fmt.Errorf("%s, whose SHA-256 is %x, is not an accepted output of any job in the receipt%s", local, f.digest, doubt)
	case likeliest[0].Objection() != nil:
		return Match{}, fmt.Errorf("%s is not vouched for: %w", local, likeliest[0].Objection())
	}
	return Match{}, fmt.Errorf("%s is not the output of %s/%s: its SHA-256 is %x%s", local, likeliest[0].Batch, likeliest[0].Job, f.digest, doubt)
}

// checkBatchFolder requires the output of each accepted job, and nothing else that a reader could take for one.
func (r *Receipt) checkBatchFolder(dir string, jobs []Entry) (Match, error) {
	inside, err := os.ReadDir(dir)
	if err != nil {
		return Match{}, err
	}
	others := map[string]bool{}
	for _, entry := range inside {
		switch {
		case strings.HasPrefix(entry.Name(), ".") && !slices.ContainsFunc(jobs, func(e Entry) bool { return e.Job == entry.Name() }):
		case entry.Type() == fs.ModeSymlink:
			return Match{}, fmt.Errorf("%q in %s is a link, and not an output", entry.Name(), dir)
		default:
			others[entry.Name()] = true
		}
	}
	var names []string
	for _, e := range jobs {
		if e.Objection() != nil {
			continue
		}
		if !others[e.Job] {
			return Match{}, fmt.Errorf("%s lacks the output of %s/%s, and cannot be taken for the output of one job", dir, e.Batch, e.Job)
		}
		if err := e.checkOutput(hostpath.Join(dir, e.Job)); err != nil {
			return Match{}, err
		}
		names = append(names, e.Job)
		delete(others, e.Job)
	}
	if len(others) > 0 {
		return Match{}, fmt.Errorf("%s has every accepted output of %s, but it also holds %.200s; if those are from another batch, give --output for each job", dir, r.Batch, strings.Join(slices.Sorted(maps.Keys(others)), ", "))
	}
	return Match{Path: dir, Is: "a folder with the accepted output of " + r.name(names)}, nil
}

// checkOutput returns an error unless the file or folder at path is the whole output of one job.
func (e Entry) checkOutput(path string) error {
	if err := e.Objection(); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	accepted, kind, check := e.Subject[0].Digest.SHA256, "file", checkFile
	if len(accepted) == 0 {
		accepted, kind, check = e.Subject[0].Digest.DirHash, "folder", checkFolder
	}
	if info.IsDir() != (kind == "folder") {
		return fmt.Errorf("the output of %s/%s is a %s, and %s is not", e.Batch, e.Job, kind, path)
	}
	if err := check(path, accepted); err != nil {
		return fmt.Errorf("%s is not the output of %s/%s: %w", path, e.Batch, e.Job, err)
	}
	return nil
}

// An outputFile is a regular file that has been read.
type outputFile struct {
	name     string // in its folder
	digest   []byte
	modified time.Time
}

func readFile(path, name string) (outputFile, error) {
	info, err := os.Lstat(path)
	switch {
	case err != nil:
		return outputFile{}, err
	case info.Mode()&fs.ModeSymlink != 0:
		return outputFile{}, fmt.Errorf("%q is a link, and not a regular file", name)
	case !info.Mode().IsRegular():
		return outputFile{}, fmt.Errorf("%q is a pipe or a device, and not a regular file", name)
	}
	f, err := os.Open(path)
	if err != nil {
		return outputFile{}, err
	}
	defer f.Close()
	hash := sha256.New()
	_, err = io.Copy(hash, f)
	return outputFile{name, hash.Sum(nil), info.ModTime()}, err
}

func checkFile(path string, accepted []byte) error {
	f, err := readFile(path, filepath.Base(path))
	if err == nil && !bytes.Equal(f.digest, accepted) {
		err = fmt.Errorf("its digest is %x, not %x", f.digest, accepted)
	}
	return err
}

func checkFolder(dir string, accepted []byte) error {
	var files []outputFile
	err := fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		if strings.Contains(name, "\n") { // it could pass for two lines of the listing
			return fmt.Errorf("the name %q has a line break", name)
		}
		f, err := readFile(hostpath.Join(dir, name), name)
		files = append(files, f)
		return err
	})
	if err != nil {
		return err
	}
	slices.SortFunc(files, func(a, b outputFile) int { return strings.Compare(a.name, b.name) })
	found, _ := digestWithout(files, nil)
	if bytes.Equal(found, accepted) {
		return nil
	}
	if strays := findStrays(files, accepted); strays != nil {
		return fmt.Errorf("the accepted files are all there, but it also holds %q", strays)
	}
	return fmt.Errorf("its digest is %x, not %x: a file has been changed, renamed, removed or added", found, accepted)
}

// digestWithout returns the digest and the size of what sha256sum would print for the files, less some.
func digestWithout(files []outputFile, leftOut []string) (digest []byte, size int) {
	skip := make(map[string]bool, len(leftOut))
	for _, name := range leftOut {
		skip[name] = true
	}
	hash := sha256.New()
	for _, f := range files {
		if !skip[f.name] {
			n, _ := fmt.Fprintf(hash, "%x  %s\n", f.digest, f.name)
			size += n
		}
	}
	return hash.Sum(nil), size
}

// findStrays returns the files without which a folder would be the accepted one, or nil.
// A receipt may have only the digest of the listing, so this guesses: any one file, or
// the files that were written last. The digest confirms a guess.
func findStrays(files []outputFile, accepted []byte) []string {
	var newest []string
	searchedBytes := 0
	for _, f := range slices.SortedFunc(slices.Values(files), func(a, b outputFile) int { return b.modified.Compare(a.modified) }) {
		newest = append(newest, f.name)
		for _, guess := range [][]string{{f.name}, newest} {
			digest, size := digestWithout(files, guess)
			if bytes.Equal(digest, accepted) {
				return slices.Sorted(slices.Values(guess))
			}
			if searchedBytes += size; searchedBytes > maxSearchBytes {
				return nil
			}
		}
	}
	return nil
}
