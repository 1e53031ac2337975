package kernel

import (
	"testing"
)

// These tests are of files that outlive a name, or that are reached in two ways.

func TestMovedDirectoriesKeepTheirTimes(t *testing.T) {
	k, dirs := capturedKernel(t, labTree), []string{"", "/day9", "/day10", "/day10/empty"}
	for _, dir := range dirs {
		must(call(k, "mkdir", at(k, "work"+dir), 0o755))
	}
	writeFile(k, "work/day9/restart", "nine")
	before := map[string]stat{}
	for _, dir := range dirs {
		before[dir] = statOf(t, k, "stat", at(k, "work"+dir))
	}
	onTwoPaths(t, k, "rename", "work", "archive")
	for dir, want := range before {
		if got := statOf(t, k, "stat", at(k, "archive"+dir)); got.Modified != want.Modified || dir != "" && got.Changed != want.Changed {
			t.Errorf("archive%s is %+v, and was %+v", dir, got, want)
		}
	}
}
