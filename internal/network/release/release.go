// Package release lets a worker follow its cluster to a new version of twinstep.
//
// A release is a binary and a signed note about it. The nodes only carry those. The key that signs them is the
// operator's own, and a machine's owner has typed its public half. So whoever takes over the nodes, and their CA,
// can run nothing on a follower but a release that the operator has signed, that has not expired, and that is no older
// than what the owner installed. See journal/following.md.
package release

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/semver"
	"golang.org/x/mod/sumdb/note"
)

const (
	// PathPrefix is where a node serves each [FileName], and its note.
	PathPrefix = "/release/"
	// NoteSuffix makes the name of a binary's note.
	NoteSuffix = ".signed"
	// Platform is this machine's.
	Platform = runtime.GOOS + "-" + runtime.GOARCH
	// MaxNoteBytes is more than any note has.
	MaxNoteBytes = 4 << 10

	// Workers that are installed today must read the notes of every later version, so this format can only gain fields.
	heading = "twinstep release 1\n"
)

// FileName returns that of a platform's binary.
func FileName(platform string) string { return "twinstep-" + platform }

// A Release describes one binary.
type Release struct {
	Platform string `json:"platform"`
	Version  string `json:"version"`
	// Rules is the version that a worker and its nodes must share.
	Rules   string    `json:"rules"`
	Size    int64     `json:"size"`
	SHA256  string    `json:"sha256"`
	Expires time.Time `json:"expires"`
}

// Sign returns the note for a binary. It sets the size and the digest itself.
func (r Release) Sign(binary []byte, signer note.Signer) ([]byte, error) {
	r.Size, r.SHA256 = int64(len(binary)), fmt.Sprintf("%x", sha256.Sum256(binary))
	text, err := json.Marshal(r)
	if err != nil {
		return nil, err
	}
	return note.Sign(&note.Note{Text: heading + string(text) + "\n"}, signer)
}

// A Follower decides which releases may run on this machine.
type Follower struct {
	Key note.Verifier
	// Installed is the version that the owner put there.
	Installed string
	// InstalledRules is that version's [Release.Rules]. It also orders builds from a source archive, which have no version.
	InstalledRules string
}

// Open returns the release in a note, if it may run here, and has the rules that the cluster asks for.
func (f Follower) Open(signed []byte, rules string, now time.Time) (r Release, err error) {
	n, err := note.Open(signed, note.VerifierList(f.Key))
	if err != nil {
		return r, fmt.Errorf("the release is not signed with the key that this worker follows: %w", err)
	}
	switch text, ok := strings.CutPrefix(n.Text, heading); {
	case !ok || json.Unmarshal([]byte(text), &r) != nil:
		err = errors.New("what is signed is no release")
	case r.Platform != Platform:
		err = fmt.Errorf("the release is for %s, and this is %s", r.Platform, Platform)
	case r.Rules != rules:
		err = fmt.Errorf("the release %s is not of the cluster's present version", r.Version)
	case !now.Before(r.Expires):
		err = fmt.Errorf("the release's signature expired on %s, by this machine's clock", r.Expires.Format(time.DateOnly))
	case semver.Compare(r.Version, f.Installed) < 0:
		err = fmt.Errorf("the release %s is older than the installed %s", r.Version, f.Installed)
	case slices.Compare(numbersOf(r.Rules), numbersOf(f.InstalledRules)) < 0:
		err = fmt.Errorf("the release has the rules %s, which are older than the installed %s", r.Rules, f.InstalledRules)
	}
	return r, err
}

func numbersOf(rules string) []int {
	var commitment, jail int
	fmt.Sscanf(rules, "%d.%d", &commitment, &jail)
	return []int{commitment, jail}
}

// IsAt reports whether a file is the release's binary.
func (r Release) IsAt(path string) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	return r.copy(io.Discard, file) == nil
}

// Install puts the binary at path, unless the bytes are others. A crash may leave anything there, so call [Release.IsAt] before each use.
func (r Release) Install(path string, from io.Reader) error {
	partial := filepath.Join(filepath.Dir(path), "partial-"+filepath.Base(path))
	file, err := os.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o700)
	if err != nil {
		return err
	}
	defer os.Remove(partial)
	if err := errors.Join(r.copy(file, from), file.Close()); err != nil {
		return err
	}
	return os.Rename(partial, path)
}

func (r Release) copy(to io.Writer, from io.Reader) error {
	hash := sha256.New()
	if _, err := io.Copy(io.MultiWriter(to, hash), io.LimitReader(from, r.Size+1)); err != nil {
		return err
	}
	if hex.EncodeToString(hash.Sum(nil)) != r.SHA256 {
		return errors.New("the binary is not the one that was signed")
	}
	return nil
}
