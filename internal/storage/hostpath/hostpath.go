// Package hostpath handles the paths that a user gives, so that they mean what they mean to the system.
//
// Package filepath removes "x/.." as text. If x is a link, that names another file. And its Abs starts
// from $PWD, which holds a link whenever the shell has entered a folder through one.
package hostpath

import (
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
)

const separator = string(filepath.Separator)

// Clean is like [filepath.Clean], but follows the links before each "..". If those lead nowhere, it changes nothing.
func Clean(path string) string {
	if !strings.Contains(path, "..") || runtime.GOOS == "windows" { // which itself removes ".." as text
		return filepath.Clean(path)
	}
	elements := strings.Split(path, separator)
	for i, element := range slices.Backward(elements) {
		if element == ".." {
			dir, err := filepath.EvalSymlinks(strings.Join(elements[:i+1], separator))
			if err != nil {
				return path
			}
			return filepath.Join(dir, filepath.Join(elements[i+1:]...))
		}
	}
	return filepath.Clean(path)
}

// Join returns the path of a name in a directory.
func Join(dir, name string) string {
	if dir == "" {
		return Clean(name)
	}
	return Clean(dir + separator + name)
}

// Abs is like [filepath.Abs]. It keeps the links that come after the last "..".
func Abs(path string) (string, error) {
	if runtime.GOOS == "windows" {
		return filepath.Abs(path)
	}
	if filepath.IsAbs(path) {
		return Clean(path), nil
	}
	dir, err := os.Getwd()
	return Join(dir, path), err
}

// Names returns each absolute path under which a file is met on the way to it: the one given, and one more for
// every link that is followed. The last has no link in it. The file need not exist.
func Names(path string) []string {
	const maxLinks = 40 // as in Linux
	path, _ = Abs(path)
	names := []string{path}
	for len(names) <= maxLinks {
		next, found := followFirstLink(names[len(names)-1])
		if !found {
			break
		}
		names = append(names, next)
	}
	return names
}

func followFirstLink(path string) (string, bool) {
	for end := 1; end <= len(path); end++ {
		if end < len(path) && !os.IsPathSeparator(path[end]) {
			continue
		}
		if target, err := os.Readlink(path[:end]); err == nil && filepath.IsAbs(target) {
			return Clean(target + path[end:]), true
		} else if err == nil {
			return Join(filepath.Dir(path[:end]), target+path[end:]), true
		}
	}
	return "", false
}

// IsLog reports whether this process is printing to a file.
func IsLog(file os.FileInfo) bool {
	return slices.ContainsFunc([]*os.File{os.Stdout, os.Stderr}, func(f *os.File) bool {
		ours, err := f.Stat()
		return err == nil && os.SameFile(file, ours)
	})
}
