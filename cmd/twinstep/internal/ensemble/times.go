package ensemble

import (
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A job can learn the time of each directory and link that it passes through, and nobody knows whether it has asked. So all of those count
// that are in the folder, or in what --file gives. One elsewhere counts only if a trial has asked, since it is often just the way to a file,
// and changes with other people's work.

// extendTimes adds to a [basis] the times that the next batch can learn.
func (e *execution) extendTimes() {
	r, b := e.Recorder, &e.memo.Basis
	if b.Times == nil {
		b.Times = map[string]int64{}
	}
	note := func(path string, changed int64) {
		if _, known := b.Times[path]; !known && !e.changesWithEachRun(path) {
			b.Times[path] = changed
		}
	}
	for path, entry := range r.Entries {
		if home.HasOwnTime(path, entry) {
			note(path, entry.Time)
		}
	}
	for local := range b.Files {
		seen := map[string]bool{}
		for name := range e.read[local] {
			for dir := name; dir != "." && !seen[path.Dir(dir)]; {
				dir = path.Dir(dir)
				seen[dir] = true
				real := resolved(local + "/" + dir)
				if info, err := os.Lstat(real); err == nil {
					note(real, info.ModTime().UnixNano())
				}
			}
		}
	}
}

// otherTimes returns the directories and links whose times are no longer as a basis says.
func (e *execution) otherTimes(b basis) []string {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(b.Times)), func(path string) bool {
		info, err := os.Lstat(path)
		return err == nil && info.ModTime().UnixNano() == b.Times[path] || e.changesWithEachRun(path)
	})
}

// changesWithEachRun reports whether a path is a directory to which this command, its log, another exec or a mere login gives a new time.
func (e *execution) changesWithEachRun(path string) bool {
	if e.isOurs(path) || home.Within(path, e.Recorder.Folder) || home.IsScratchTop(path) || path == resolved(os.Getenv("HOME")) {
		return true
	}
	if info, err := os.Lstat(path); err != nil || !info.IsDir() {
		return false
	}
	return len(e.namesIn(path, func(inside string) bool { return isBookkeeping(filepath.Base(inside)) || isLog(inside) })) > 0
}
