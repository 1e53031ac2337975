package home

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"
)

// Every file has its own time, as after cp -p. But a lab that puts a member's file in the place of its own may mean a plain cp,
// which makes that file the newest. Only the lab knows which: the older file may be a namelist that must beat a cache, or a cache that
// must lose to a namelist. Libraries ask for the time of every file that they open, and no kernel can see whether a program compares two.
//
// So a job that has learned that a replacing file is no newer than one of the lab's is in [Doubt]. It runs a second time, with
// the given files as the newer, and fails unless its outputs are the same. Each job decides that for itself, so no trial can mislead it.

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

// MayBeCompared reports whether something of the lab's could be a cache, or what a cache is made from. Code counts only
// if the job asks by name, which loaders do not. The directories that hold the folder change with every run, and never count.
func (t *Tree) MayBeCompared(name string, byName bool) bool {
	switch e := t.Entries[name]; {
	case e == nil || e.Kind != File && e.Kind != Directory || Within(name, t.Folder) || IsScratchTop(name):
		return false
	case e.Kind == Directory:
		name += "/"
	case !byName && (e.Library || path.Ext(name) == ".pyc"):
		return false
	}
	return Within(t.Folder, name) && Package(name) == "" || IsLabsOwn(name)
}

// Looks have, for the lab's machine and for each input, the oldest replacing file that a job has asked about, and the newest of the lab's.
type Looks []Look

// MaxLooks bounds their number.
const MaxLooks = 2 * 65

// Add keeps a look if it is one of those.
func (all *Looks) Add(l Look) {
	switch i := slices.IndexFunc(*all, func(other Look) bool { return other.Mount == l.Mount && other.Role == l.Role }); {
	case l.Role != Labs && l.Role != Replacing:
	case i < 0:
		*all = append(*all, l)
	case l.Role == Labs && l.Time > (*all)[i].Time, l.Role == Replacing && l.Time < (*all)[i].Time:
		(*all)[i] = l
	}
}

// A Doubt says how a job is to run for the second time.
type Doubt struct {
	// Given and Labs are the paths of two files that change places.
	Given, Labs []byte
	// Later is added to the times of the given files, which so keep their own order.
	Later int64
	// Mount has the bits of the inputs whose files are in doubt.
	Mount uint64
}

// Doubt returns nil if the job would have seen its files in the same order after a plain cp. That would have come just
// before the job, so they move at least that far: a model may take a file for newer only if it is so by a minute, or a day.
func (all Looks) Doubt(epoch int64) *Doubt {
	const second, gap = int64(time.Second), 3 * int64(time.Second) // many programs compare whole seconds
	var d Doubt
	oldest := epoch
	for _, given := range all {
		for _, labs := range all {
			// One copy would bring all the files of an input, so they keep their order.
			if given.Role != Replacing || labs.Role != Labs || given.Mount == labs.Mount || given.Time/second > labs.Time/second {
				continue
			}
			d.Mount, oldest = d.Mount|given.Mount, min(oldest, given.Time)
			if later := (labs.Time/second-given.Time/second)*second + gap; later > d.Later {
				d.Given, d.Labs, d.Later = given.Path, labs.Path, later
			}
		}
	}
	if d.Later == 0 {
		return nil
	}
	d.Later = max(d.Later, (epoch/second-1-oldest/second)*second)
	return &d
}

// TimeOf returns a file's time in the second run. A copy of the lab's own moves only with the one input that is in doubt.
func (d *Doubt) TimeOf(l Look) int64 {
	if l.Role == Added || l.Role == Replacing || l.Role == Labs && l.Mount == d.Mount {
		return l.Time + d.Later
	}
	return l.Time
}

// Explain says what is in doubt, what follows from that, and what the lab can do.
func (t *Tree) Explain(d *Doubt, outcome string) string {
	short := func(name []byte) string { return strings.TrimPrefix(string(name), t.Folder+"/") }
	return fmt.Sprintf("its %.100q takes the place of the lab's, but is no newer than %.100q, %s: touch the given file if it should count as new, or else --hide the one that it replaces",
		short(d.Given), short(d.Labs), outcome)
}
