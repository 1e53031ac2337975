package bundle

import (
	"bytes"
	"encoding/json"
	"path"
	"slices"
	"strings"
)

// Glob returns the names in a job's folder that an executable's build has, and that a job would find by such a pattern.
// read are the files that a trial has read at or below those.
// It reads only the build's manifest, so that a client need not link the jail.
func Glob(build []byte, pattern string) (names, read []string) {
	const missing = 1 // the kind of an entry, as in package home
	var manifest struct {
		Home struct {
			Folder  string
			Entries map[string]struct {
				Kind  int
				Sent  bool
				Names map[string]int
			}
		}
	}
	if lines := bytes.SplitN(build, []byte("\n"), 3); !IsExecutable(build) || len(lines) < 3 || json.Unmarshal(lines[1], &manifest) != nil {
		return nil, nil
	}
	beforeStar, _, _ := strings.Cut(pattern, "*")
	tree := manifest.Home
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
