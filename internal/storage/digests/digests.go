// Package digests describes files on this machine by their contents.
package digests

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
)

// Files has the SHA-256, in hex, of each of some files, by their names with slashes.
type Files map[string]string

// Listing returns the digest of what sha256sum prints for the files, which is how an output is known.
func (f Files) Listing() string {
	hash := sha256.New()
	for _, name := range slices.Sorted(maps.Keys(f)) {
		fmt.Fprintf(hash, "%s  %s\n", f[name], name)
	}
	return hex.EncodeToString(hash.Sum(nil))
}

// RemainIn reports whether a folder has some of these files, and nothing else under any of their names.
func (f Files) RemainIn(dir string) (some bool) {
	for name, want := range f {
		if got, err := OfFile(filepath.Join(dir, name)); err == nil && got == want {
			some = true
		} else if !errors.Is(err, fs.ErrNotExist) {
			return false
		}
	}
	return some
}

const bufferBytes = 32 << 10

// To make a buffer takes longer than to read a small file.
var buffers = sync.Pool{New: func() any { return new([bufferBytes]byte) }}

// OfFile returns the digest of a regular file. It follows links.
func OfFile(path string) (string, error) {
	if info, err := os.Stat(path); err == nil && !info.Mode().IsRegular() { // a pipe might never end
		return "", fmt.Errorf("%s is not a regular file", path)
	}
	return ofRegular(path)
}

func ofRegular(path string) (string, error) {
	file, err := os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0) // which spares Go four calls to set and clear that flag
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := sha256.New()
	buffer := buffers.Get().(*[bufferBytes]byte)
	defer buffers.Put(buffer)
	_, err = io.CopyBuffer(hash, struct{ io.Reader }{file}, buffer[:]) // a bare file would bring its own
	return hex.EncodeToString(hash.Sum(nil)), err
}

// OfFolder returns the files below a directory. It fails if that holds what no output does, such as a link.
func OfFolder(dir string) (Files, error) { return SurveyOf(dir).Files() }

// A Survey is all that is at or below a path, but for the directories and the contents of the files.
type Survey struct {
	entries []entry
	err     error
}

type entry struct {
	path, name string
	fs.FileInfo
}

// SurveyOf reads no file, and follows no link.
func SurveyOf(path string) (s Survey) {
	s.err = filepath.Walk(path, func(below string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			name, _ := filepath.Rel(path, below)
			s.entries = append(s.entries, entry{below, filepath.ToSlash(name), info})
		}
		return err
	})
	return s
}

// A Stamp is a digest of names, sizes, modes and times. It stays the same if the path that was surveyed is renamed.
type Stamp [sha256.Size]byte

// Stamp tells two surveys apart.
func (s Survey) Stamp() Stamp {
	var text []byte
	for _, e := range s.entries {
		text = fmt.Appendln(text, e.name, e.Size(), uint32(e.Mode()), e.ModTime().UnixNano())
	}
	return sha256.Sum256(text)
}

// IsFile reports whether the path is a regular file that has this size and digest.
func (s Survey) IsFile(size uint64, digest []byte) bool {
	if len(s.entries) != 1 || s.entries[0].name != "." || uint64(s.entries[0].Size()) != size {
		return false
	}
	got, err := s.entries[0].digest()
	return err == nil && got == hex.EncodeToString(digest)
}

// Files is [OfFolder].
func (s Survey) Files() (files Files, err error) {
	files, err = Files{}, s.err
	for _, e := range s.entries {
		if err != nil {
			break
		} else if e.name == "." {
			return files, fmt.Errorf("%s cannot be part of an output", e.path)
		}
		files[e.name], err = e.digest()
	}
	return files, err
}

var ofNothing = fmt.Sprintf("%x", sha256.Sum256(nil))

func (e entry) digest() (string, error) {
	switch {
	case !e.Mode().IsRegular():
		return "", fmt.Errorf("%s cannot be part of an output", e.path)
	case e.Size() == 0: // as most jobs' standard error is
		return ofNothing, nil
	}
	return ofRegular(e.path)
}
