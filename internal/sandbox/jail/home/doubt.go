package home

import (
	"fmt"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
	"time"
)

// Every file has its own time, as after cp -p. But a lab that puts a member's file in the place of its own may mean a plain cp,
// which makes that file the newest. Only the lab knows which: the older file may be a namelist that must beat a cache, or a cache that
// must lose to a namelist. So a job fails if it learns that a replacing file is no newer than another of the lab's, unless a trial has
// shown that the program does the same whichever of the two is newer. A trial is of one job, so that counts only if nothing but
// libraries can have asked for the times: see asks.go.

// A Role is what a file with a time is to the lab.
type Role uint8

// The roles. A file of the lab's is one even if it travels with the job.
const (
	Labs      Role = iota + 1
	Added          // it is given at a path where the lab has no file, or is an earlier output
	Replacing      // it is given in the place of another file, or of one that the tree knows nothing of
)

// A Look is a job's question about a file whose time it has not set itself.
type Look struct {
	Path []byte
	Time int64
	Role Role
	// Mount is the bit of the input that the file is part of, or zero.
	Mount uint64
}

// TimeTrials is what the program's trials have shown about its use of times.
type TimeTrials struct {
	// Given and Labs have, in order, the checksums of the paths whose order in time made no difference. Paths that differ only in their digits count as one.
	Given []uint32 `json:"given,omitzero"`
	Labs  []uint32 `json:"labs,omitzero"`
	// Heeded says that the program heeds some times. Decisive says that it compares those of given files with the lab's.
	Heeded   bool `json:"heeded,omitzero"`
	Decisive bool `json:"decisive,omitzero"`
	// Asks says that the lab's own code can ask for a time. Any job may then compare two, whatever a trial did.
	Asks bool `json:"asks,omitzero"`
	// Stamps has, in order, a checksum of the path, size and time of each file in the folder that has no entry.
	Stamps []uint32 `json:"stamps,omitzero"`
}

var digits = regexp.MustCompile(`[0-9]+`)

func (l Look) checksum() uint32 { return checksum(digits.ReplaceAllString(string(l.Path), "0")) }

// Clear records that it made no difference whether a file that had this role was the newer or the older.
func (t *TimeTrials) Clear(l Look) {
	list := &t.Given
	if l.Role == Labs {
		list = &t.Labs
	}
	if at, found := slices.BinarySearch(*list, l.checksum()); !found {
		*list = slices.Insert(*list, at, l.checksum())
	}
}

// IsClear reports whether [TimeTrials.Clear] was told of the file, and no trial has found otherwise since.
func (t *TimeTrials) IsClear(l Look) bool {
	list := t.Given
	if l.Role == Labs {
		list = t.Labs
	}
	_, found := slices.BinarySearch(list, l.checksum())
	return found && !t.Decisive && !t.Asks
}

// MayBeData reports whether one of the lab's files could be a cache, or what a cache is made from.
func (t *Tree) MayBeData(name string) bool {
	e := t.Entries[name]
	return e.Kind == File && !e.Library && path.Ext(name) != ".pyc" && (Within(t.Folder, name) && Package(name) == "" || IsLabsOwn(name))
}

// MayBeCompared is [Tree.MayBeData] for a directory. Python asks for the times of those too, so they count only if the lab's code may.
func (t *Tree) MayBeCompared(dir string) bool {
	return t.Times.Asks && dir != t.Folder && Within(t.Folder, dir) && Package(dir+"/") == ""
}

// MaxLooks bounds what [Tree.Remember] keeps: four for the lab's machine, and for each input.
const MaxLooks = 4 * 65

// Remember adds a look to a job's earlier ones, or returns why the job must fail. Of those that are alike it keeps only the
// oldest replacing file, and the newest of the lab's.
func (t *Tree) Remember(earlier []Look, l Look) ([]Look, error) {
	if ext := path.Ext(string(l.Path)); l.Role == Added || l.Role == Labs && ext == ".py" && !t.Times.Asks || ext == ".pyc" { // Python asks for the time of every module
		return earlier, nil
	}
	isClear, alike := t.Times.IsClear(l), -1
	for i, other := range earlier {
		given, labs, otherIsClear := l, other, t.Times.IsClear(other)
		if l.Role == Labs {
			given, labs = other, l
		}
		switch {
		case other.Mount == l.Mount: // one copy would bring both, so they keep their order
			if other.Role == l.Role && otherIsClear == isClear {
				alike = i
			}
		case other.Role == l.Role, isClear && otherIsClear:
		case given.Time/int64(time.Second) <= labs.Time/int64(time.Second): // many programs compare whole seconds
			return earlier, t.doubt(given, labs)
		}
	}
	switch {
	case alike < 0:
		return append(earlier, l), nil
	case l.Role == Labs && l.Time > earlier[alike].Time, l.Role == Replacing && l.Time < earlier[alike].Time:
		earlier[alike] = l
	}
	return earlier, nil
}

func (t *Tree) doubt(given, labs Look) error {
	short := func(l Look) string { return strings.TrimPrefix(string(l.Path), t.Folder+"/") }
	why := "and it heeds such times"
	if t.Times.Asks && !t.Times.Decisive {
		why = "and its own code can compare such times"
	} else if !t.Times.Decisive {
		why = "and it asked for both times, " + UnaskedWords
	}
	return fmt.Errorf("its %.100q takes the place of the lab's, but is no newer than %.100q, %s: touch the given file if it should count as new, or else --hide the one that it replaces",
		short(given), short(labs), why)
}

// Scratch returns a recorder that knows what this one does, and whose further answers are not kept here.
func (r *Recorder) Scratch() *Recorder {
	tree, copied := *r.Tree, *r
	copied.Tree, tree.recorder, tree.Entries, tree.Refused = &tree, &copied, map[string]*Entry{}, slices.Clone(r.Refused)
	copied.OldOutputs, copied.opened, copied.links = map[string]bool{}, map[string]bool{}, maps.Clone(r.links)
	for name, e := range r.Entries {
		tree.Entries[name] = new(*e)
	}
	return &copied
}
