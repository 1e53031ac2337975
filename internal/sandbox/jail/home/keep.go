package home

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

const maxKeepPatterns, maxKeepPatternBytes = 64, 256

// Keep has patterns for the files that are a job's outputs. If it has none, all are.
// Each of the Needed must match a file of every job, so that a slip in one cannot throw a night's files away.
type Keep struct {
	Needed   []string `json:"needed,omitzero"`
	Optional []string `json:"optional,omitzero"`
}

// KeepsAll reports whether it has no pattern.
func (k Keep) KeepsAll() bool { return len(k.Needed)+len(k.Optional) == 0 }

// Check returns an error unless each pattern could match an output.
func (k Keep) Check() error {
	if len(k.Needed)+len(k.Optional) > maxKeepPatterns {
		return fmt.Errorf("there are over %d patterns", maxKeepPatterns)
	}
	for _, pattern := range slices.Concat(k.Needed, k.Optional) {
		if _, err := path.Match(pattern, ""); err != nil || len(pattern) > maxKeepPatternBytes || strings.Contains(pattern, "**") || strings.ContainsAny(pattern, "{}!") || strings.Contains(pattern, "[:") {
			return fmt.Errorf("%.80q is no pattern of *, ?, [a-z] and [^a-z]: one like '*.nc' matches at any depth", pattern)
		} else if name := path.Clean(pattern); path.IsAbs(name) || name == "." || strings.HasPrefix(name+"/", "../") {
			return fmt.Errorf("%.80q is no name inside the job's folder, such as 'out/*.nc'", pattern)
		}
	}
	return nil
}

// fits reports whether a pattern matches a file or a directory above it. One with no slash does so at any depth.
func fits(pattern, name string) bool {
	atAnyDepth := !strings.Contains(strings.TrimSuffix(pattern, "/"), "/")
	pattern = path.Clean(pattern)
	depth, parts := strings.Count(pattern, "/")+1, strings.Split(name, "/")
	if !atAnyDepth {
		parts = []string{strings.Join(parts[:min(depth, len(parts))], "/")}
	}
	return slices.ContainsFunc(parts, func(part string) bool {
		matches, _ := path.Match(pattern, part)
		return matches
	})
}

// Keeps reports whether a file that a job has written is an output. What it has printed always is.
func (k Keep) Keeps(name string) bool {
	fitsName := func(pattern string) bool { return fits(pattern, name) }
	return k.KeepsAll() || name == "stdout" || name == "stderr" || slices.ContainsFunc(k.Needed, fitsName) || slices.ContainsFunc(k.Optional, fitsName)
}

// Unmatched returns a needed pattern that fits none of these files, or "".
func (k Keep) Unmatched(names []string) string {
	for _, pattern := range k.Needed {
		if !slices.ContainsFunc(names, func(name string) bool { return fits(pattern, name) }) {
			return pattern
		}
	}
	return ""
}
