package receipt

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"iter"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/statement"
)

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

// A Match says what a file of the reader's is to a receipt's jobs.
type Match struct {
	Path   string `json:"path"`
	SHA256 string `json:"sha256,omitempty"` // of a file, but not of a folder
	Is     string `json:"is"`
	// name is what the reader means a job to call a file. runnable says that its mode lets it be run.
	name      string
	runnable  bool
	changedNs int64
	// isBare says that the reader has given only its path, and no name.
	isBare bool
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
		return !slices.ContainsFunc(e.Signers(), func(c statement.Signer) bool { return strings.HasSuffix(line, "  "+c.Platform) })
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
