package home

import (
	"cmp"
	"slices"
)

// A LinkedDirectory is a link in the lab's folder, and the directory that it leads to.
type LinkedDirectory struct{ Name, Target string }

// LinkedDirectories returns those of which both ends have an entry, in order. It never returns nil.
func (t *Tree) LinkedDirectories() []LinkedDirectory {
	known := func(name string) (*Entry, error) { return cmp.Or(t.Entries[name], missing), nil }
	links := []LinkedDirectory{}
	for name, e := range t.Entries {
		if e.Kind != Link || !Within(t.Folder, name) {
			continue
		}
		if target, err := Follow(name, true, known); err == nil && t.Entries[target] != nil && t.Entries[target].Kind == Directory {
			links = append(links, LinkedDirectory{name, target})
		}
	}
	slices.SortFunc(links, func(a, b LinkedDirectory) int { return cmp.Compare(a.Name, b.Name) })
	return links
}
