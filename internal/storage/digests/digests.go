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
	"strings"
	"sync"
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
	file, err := os.Open(path)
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
func OfFolder(dir string) (Files, error) {
	files := Files{}
	return files, filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || entry.IsDir():
			return err
		case path == dir || !entry.Type().IsRegular():
			return fmt.Errorf("%s cannot be part of an output", path)
		}
		name, _ := filepath.Rel(dir, path)
		files[filepath.ToSlash(name)], err = OfFile(path)
		return err
	})
}

// A Stamp is a digest of the names, sizes, modes and times at or below a path. It stays the same if that path is renamed.
type Stamp [sha256.Size]byte

// StampOf reads no file.
func StampOf(path string) (stamp Stamp) {
	hash := sha256.New()
	filepath.Walk(path, func(name string, info fs.FileInfo, err error) error {
		if err == nil && !info.IsDir() {
			fmt.Fprintln(hash, strings.TrimPrefix(name, path), info.Size(), uint32(info.Mode()), info.ModTime().UnixNano())
		}
		return nil
	})
	hash.Sum(stamp[:0])
	return stamp
}
