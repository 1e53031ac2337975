package receipt

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"
)

// maxSearchBytes bounds the hashing in a search for stray files to about a second.
const maxSearchBytes = 128 << 20

// CheckOutput returns an error unless the file or folder at path is the output that was accepted.
//
// Every file must be a regular one. A link or a named pipe can give the accepted bytes to
// this check, and other bytes to the program that reads it next.
func (r *Receipt) CheckOutput(path string) error {
	if err := r.Objection(); err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	accepted, kind, check := r.Subject[0].Digest.SHA256, "file", checkFile
	if len(accepted) == 0 {
		accepted, kind, check = r.Subject[0].Digest.DirHash, "folder", checkFolder
	}
	if info.IsDir() != (kind == "folder") {
		return fmt.Errorf("the output of %s/%s is a %s, and %s is not", r.Batch, r.Job, kind, path)
	}
	if err := check(path, accepted); err != nil {
		return fmt.Errorf("%s is not the output of %s/%s: %w", path, r.Batch, r.Job, err)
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
		f, err := readFile(filepath.Join(dir, name), name)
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
// A receipt has only the digest of the listing, so this guesses: any one file, or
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
