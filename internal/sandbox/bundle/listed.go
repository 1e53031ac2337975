package bundle

import (
	"bytes"
	"encoding/json"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"
)

// A homeTree has some fields of a tree of package home.
type homeTree struct {
	Folder  string
	Given   []uint32
	Entries map[string]struct {
		Kind  int
		Sent  bool
		Names map[string]int
	}
}

// treeOf reads only a build's manifest, so that a client need not link the jail. The tree is empty if there is none.
func treeOf(build []byte) homeTree {
	var manifest struct{ Home homeTree }
	if lines := bytes.SplitN(build, []byte("\n"), 3); !IsExecutable(build) || len(lines) < 3 || json.Unmarshal(lines[1], &manifest) != nil {
		return homeTree{}
	}
	return manifest.Home
}

// WasGiven reports whether only the trial had a file with such a name, in which each * stands for the same text.
func WasGiven(build []byte, pattern string) bool {
	tree := treeOf(build)
	before, _, _ := strings.Cut(pattern, "*")
	for abs := range tree.Entries { // the tree has only a checksum of such a file, but an entry for the first element that the lab lacks
		rest, ok := strings.CutPrefix(abs, tree.Folder+"/"+before)
		for end := 1; ok && end <= len(rest) && rest[end-1] != '/'; end++ {
			name := path.Join(tree.Folder, strings.ReplaceAll(pattern, "*", rest[:end]))
			if _, found := slices.BinarySearch(tree.Given, uint32(xxh3.HashString(name))); found {
				return true
			}
		}
	}
	return false
}

// Glob returns the names in a job's folder that an executable's build has, and that a job would find by such a pattern.
// read are the files that a trial has read at or below those.
func Glob(build []byte, pattern string) (names, read []string) {
	const missing = 1 // the kind of an entry, as in package home
	beforeStar, _, _ := strings.Cut(pattern, "*")
	tree := treeOf(build)
	if tree.Entries[path.Join(tree.Folder, path.Dir(beforeStar))].Names == nil { // a job that lists that directory fails
		return nil, nil
	}
	consider := func(abs string) {
		name, inFolder := strings.CutPrefix(abs, tree.Folder+"/")
		if matches, _ := path.Match(pattern, name); matches && inFolder {
			names = append(names, name)
		}
	}
	for abs, e := range tree.Entries {
		if e.Kind != missing {
			consider(abs)
		}
		for inside := range e.Names {
			consider(path.Join(abs, inside))
		}
	}
	slices.Sort(names)
	for abs, e := range tree.Entries {
		name, inFolder := strings.CutPrefix(abs, tree.Folder+"/")
		for above := name; inFolder && e.Sent && above != "." && above != "/"; above = path.Dir(above) {
			if _, matches := slices.BinarySearch(names, above); matches {
				read = append(read, name)
			}
		}
	}
	slices.Sort(read)
	return slices.Compact(names), read
}
