// Package offdisk keeps a node's small notes outside its data directory, where they
// outlive a disk that is emptied, left unmounted or put back from a copy.
package offdisk

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/storage/durable"
)

// A disk writes a sector whole or not at all.
const sectorBytes = 512

const noteSuffix = ".note"

// A file's last line says when it was written, since a copy need not keep its time.
const stampFormat = "\nwritten 2006-01-02T15:04:05.000000000Z"

// Notes are one node's files. They are written in one folder, and looked for
// in all, since the node may have been run by another user before.
type Notes struct {
	paths []string // without a suffix
	// One of them that is in memory, or "". It gets copies, since it may outlive a container whose own folders do not.
	spare string

	mu    sync.Mutex
	own   string            // one of them, or "" if no folder can be written
	texts map[string][]byte // by suffix, what was last read or written
	// The latest stamp that was written, or read in a folder that is not written. The next is later, whatever the clock says.
	stamp time.Time
}

// Find takes the first of the folders that can be written and is not in dataDir.
// Those that a reboot would empty, while the data stays, come last.
func Find(folders []string, dataDir, name string) *Notes {
	n := &Notes{texts: map[string][]byte{}}
	var lasting, fleeting []string
	for _, folder := range folders {
		if inMemory(folder) && !inMemory(dataDir) {
			fleeting = append(fleeting, folder)
		} else {
			lasting = append(lasting, folder)
		}
	}
	for _, folder := range slices.Concat(lasting, fleeting) {
		if inside(folder, dataDir) {
			continue
		}
		path := filepath.Join(folder, name)
		if n.paths = append(n.paths, path); n.own == "" && reserve(path+noteSuffix) == nil {
			n.own = path
		} else if n.spare == "" && slices.Contains(fleeting, folder) && reserve(path+noteSuffix) == nil {
			n.spare = path
		}
	}
	return n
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
	return errors.Join(overwrite(path, nil), durable.SyncDir(folder))
}

func overwrite(path string, text []byte) error {
	if len(text) >= sectorBytes {
		return fmt.Errorf("%d bytes do not fit in %s", len(text), path)
	}
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	_, err = fmt.Fprintf(f, "%-*s\n", sectorBytes-1, text)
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

// Read returns what Write was last given, or nil.
func (n *Notes) Read() ([]byte, error) { return n.ReadFile(noteSuffix) }

// Write durably replaces the note, which is short. It costs one fsync.
func (n *Notes) Write(text []byte) error { return n.WriteFile(noteSuffix, text) }

// ReadFile returns the newest file that has this suffix and is not blank, or nil.
func (n *Notes) ReadFile(suffix string) (newest []byte, _ error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	var written time.Time
	found := map[string]bool{}
	for _, path := range n.paths {
		text, err := os.ReadFile(path + suffix)
		if err != nil && path == n.own && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		info, err := os.Stat(path + suffix)
		if err != nil {
			continue
		}
		found[path] = true
		text, at := unstamp(bytes.TrimSpace(text), info.ModTime())
		if len(text) > 0 && path != n.own && path != n.spare && at.After(n.stamp) { // those two will be written over
			n.stamp = at
		}
		if len(text) > 0 && (newest == nil || at.After(written)) {
			newest, written = text, at
		}
	}
	if newest == nil {
		return nil, nil
	}
	n.texts[suffix] = newest
	// The note is soon written again, but another file may not be for months.
	for _, path := range []string{n.own, n.spare} {
		if suffix != noteSuffix && path != "" && !found[path] {
			_ = write(path, suffix, newest, written)
		}
	}
	return newest, nil
}

// unstamp returns a file's text and when it was written. One that is blank or damaged has no stamp.
func unstamp(text []byte, modified time.Time) ([]byte, time.Time) {
	end := max(0, len(text)-len(stampFormat))
	if at, err := time.Parse(stampFormat, string(text[end:])); err == nil {
		return text[:end], at
	}
	return text, modified
}

// WriteFile durably replaces the file that has this suffix. If the folder fails, as when
// the operator has put the configuration away, all the files move to the next one that works.
func (n *Notes) WriteFile(suffix string, text []byte) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.own == "" {
		return nil
	}
	n.texts[suffix] = text
	n.stamp = n.stamp.Add(time.Nanosecond)
	if now := time.Now().Round(0); now.After(n.stamp) { // by the wall clock alone, as the stamps are
		n.stamp = now
	}
	err := write(n.own, suffix, text, n.stamp)
	if n.spare != "" && n.spare != n.own {
		_ = write(n.spare, suffix, text, n.stamp)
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

func (n *Notes) writeAll(path string) error {
	err := reserve(path + noteSuffix)
	for suffix, text := range n.texts {
		if err == nil {
			err = write(path, suffix, text, n.stamp)
		}
	}
	return err
}

func write(path, suffix string, text []byte, at time.Time) error {
	text = at.UTC().AppendFormat(slices.Clone(bytes.TrimSpace(text)), stampFormat)
	if suffix == noteSuffix {
		return overwrite(path+suffix, text)
	}
	return errors.Join(durable.Replace(path+suffix, text, 0o600), durable.SyncDir(filepath.Dir(path)))
}
