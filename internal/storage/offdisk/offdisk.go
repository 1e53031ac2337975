// Package offdisk keeps a node's small notes outside its data directory, where they
// outlive a disk that is emptied, left unmounted or put back from a copy.
//
// Folders come and go, so a node may find several files of one kind. This package
// never chooses among them. It returns all, and the caller joins what they say.
package offdisk

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/twinstep/twinstep/internal/storage/durable"
)

// A disk writes a sector whole or not at all.
const sectorBytes = 512

const noteSuffix = ".note"

// Earlier builds ended each file with such a line, which is ignored.
const oldStamp = "\nwritten "

// A Node says whose notes are wanted, and where they may be.
type Node struct {
	Name    string
	DataDir string
	Folders []string // its own, the best first
	// Shared comes after those, unless it is "". Earlier releases put a digest of the node's Address in the names there.
	Shared  string
	Address string
}

// Notes are one node's files. They are written in one folder, and looked for
// in all, since the node may have been run by another user before.
type Notes struct {
	// All paths lack their suffix.
	paths  []string // where it may write
	former []string // its own too, but only read
	others []string // that an earlier release wrote at another address
	// One of paths that is in memory, or "". It gets copies, since it may outlive a container whose own folders do not.
	spare string

	mu    sync.Mutex
	own   string              // one of paths, or "" if no folder can be written
	texts map[string][]byte   // by suffix, what was last written
	found map[string][]string // by suffix, the paths that had a file
}

// Find takes the first of the folders that can be written and is not in the data directory.
// Those that a reboot would empty, while the data stays, come last.
func Find(node Node) *Notes {
	n := &Notes{texts: map[string][]byte{}, found: map[string][]string{}}
	var paths, lasting, fleeting []string
	for _, folder := range node.Folders {
		paths = append(paths, filepath.Join(folder, node.Name))
	}
	if node.Shared != "" {
		paths = append(paths, filepath.Join(node.Shared, node.Name))
	}
	for _, path := range paths {
		switch folder := filepath.Dir(path); {
		case inside(folder, node.DataDir):
		case inMemory(folder) && !inMemory(node.DataDir):
			fleeting = append(fleeting, path)
		default:
			lasting = append(lasting, path)
		}
	}
	n.paths = slices.Compact(slices.Concat(lasting, fleeting))
	if node.Shared != "" && !inside(node.Shared, node.DataDir) {
		n.findShared(node)
	}
	for _, path := range n.paths {
		if n.own == "" && reserve(path+noteSuffix) == nil {
			n.own = path
		} else if n.spare == "" && slices.Contains(fleeting, path) && reserve(path+noteSuffix) == nil {
			n.spare = path
		}
	}
	return n
}

// findShared looks for the files of earlier releases. There, those of another address may be from a trial of a restore.
func (n *Notes) findShared(node Node) {
	own := filepath.Join(node.Shared, fmt.Sprintf("%s.%.8x", node.Name, sha256.Sum256([]byte(node.Address))))
	n.former = []string{own}
	entries, _ := os.ReadDir(node.Shared)
	for _, entry := range entries {
		name, isNote := strings.CutSuffix(entry.Name(), noteSuffix)
		if path := filepath.Join(node.Shared, name); isNote && strings.HasPrefix(name, node.Name+".") && path != own {
			n.others = append(n.others, path)
		}
	}
}

// inside goes by what the folders are, since links give them many names.
func inside(folder, dataDir string) bool {
	data, err := os.Stat(dataDir)
	folder, _ = filepath.Abs(folder)
	for ; err == nil; folder = filepath.Dir(folder) {
		if real, err := filepath.EvalSymlinks(folder); err == nil {
			folder = real
		}
		if info, err := os.Stat(folder); err == nil && os.SameFile(info, data) {
			return true
		}
		if folder == filepath.Dir(folder) {
			break
		}
	}
	return false
}

// reserve gives a note its room, so that a disk that fills up later cannot refuse it.
func reserve(path string) error {
	folder := filepath.Dir(path)
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err = errors.Join(err, f.Close()); err != nil || info.Size() > 0 {
		return err
	}
	_ = durable.SyncDir(filepath.Dir(folder)) // in case the folder is new; it need not be ours to read
	return errors.Join(overwrite(path, padded(nil)), durable.SyncDir(folder))
}

// padded makes the first line fill a sector.
func padded(text []byte) []byte {
	first, rest, _ := bytes.Cut(text, []byte("\n"))
	return fmt.Appendf(nil, "%-*s\n%s", sectorBytes-1, first, rest)
}

func overwrite(path string, sector []byte) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = f.Write(sector)
	return errors.Join(err, f.Sync(), f.Close())
}

// Path returns the file that [Notes.Write] writes, or "" if there is none.
func (n *Notes) Path() string {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.own == "" {
		return ""
	}
	return n.own + noteSuffix
}

// Read returns this node's notes from every folder, and those that may be another's.
func (n *Notes) Read() (own, others [][]byte, err error) {
	own, err = n.ReadFiles(noteSuffix)
	return own, readAll(n.others, noteSuffix), err
}

// Write durably replaces the note. If only its first line has changed, and that is short, it costs one fsync.
func (n *Notes) Write(text []byte) error { return n.WriteFile(noteSuffix, text) }

// ReadFiles returns each of this node's files that has this suffix and is not blank.
func (n *Notes) ReadFiles(suffix string) (texts [][]byte, _ error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.found[suffix] = nil
	for _, path := range n.paths {
		text, err := read(path + suffix)
		if err != nil && path == n.own && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		if text != nil {
			texts, n.found[suffix] = append(texts, text), append(n.found[suffix], path)
		}
	}
	return append(texts, readAll(n.former, suffix)...), nil
}

func readAll(paths []string, suffix string) (texts [][]byte) {
	for _, path := range paths {
		if text, _ := read(path + suffix); text != nil {
			texts = append(texts, text)
		}
	}
	return texts
}

// read returns nil for a blank file.
func read(path string) ([]byte, error) {
	text, err := os.ReadFile(path)
	if text, _, _ = bytes.Cut(text, []byte(oldStamp)); len(bytes.TrimSpace(text)) == 0 {
		return nil, err
	}
	return bytes.TrimRight(text, " \n"), err
}

// WriteFile durably replaces the file that has this suffix. The text must cover all that was read. If the folder fails, as when
// the operator has put the configuration away, all the files move to the next one that works.
func (n *Notes) WriteFile(suffix string, text []byte) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.own == "" {
		return nil
	}
	n.texts[suffix] = text
	err := n.mendFiles(n.own)
	if err == nil {
		err = write(n.own, suffix, text)
	}
	for _, path := range n.paths {
		// A note is written too often to keep its old copies up to date.
		if path != n.own && (path == n.spare || suffix != noteSuffix && slices.Contains(n.found[suffix], path)) && n.mendFiles(path) == nil {
			_ = write(path, suffix, text)
		}
	}
	if err == nil {
		return nil
	}
	next := slices.Index(n.paths, n.own) + 1
	for _, path := range slices.Concat(n.paths[next:], n.paths[:next]) {
		if n.writeAll(path) == nil {
			n.own = path
			return nil
		}
	}
	return err
}

// mendFiles puts back the files that somebody has removed or changed. It comes before the note,
// since a reader takes the files beside a note to be as new as that.
func (n *Notes) mendFiles(path string) (err error) {
	for suffix, text := range n.texts {
		if suffix == noteSuffix {
			continue
		}
		if found, _ := os.ReadFile(path + suffix); !bytes.Equal(found, text) {
			err = errors.Join(err, write(path, suffix, text))
		}
	}
	return err
}

func (n *Notes) writeAll(path string) error {
	err := errors.Join(reserve(path+noteSuffix), n.mendFiles(path))
	for suffix, text := range n.texts {
		if err == nil {
			err = write(path, suffix, text)
		}
	}
	return err
}

func write(stem, suffix string, text []byte) error {
	path := stem + suffix
	old, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if suffix == noteSuffix {
		if text = padded(text); len(old) == len(text) && bytes.Equal(old[sectorBytes:], text[sectorBytes:]) {
			return overwrite(path, text[:sectorBytes])
		}
		if sealed(stem) { // the seal names the file that is about to be replaced
			defer seal(stem)
		}
	} else if bytes.Equal(old, text) {
		return durable.SyncDir(filepath.Dir(path)) // which may have failed before
	}
	return errors.Join(durable.Replace(path, text, 0o600), durable.SyncDir(filepath.Dir(path)))
}
