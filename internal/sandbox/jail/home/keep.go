package home

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

const maxKeepPatterns, maxKeepPatternBytes = 64, 256

// Keep has patterns for the files that are a job's outputs. If it is empty, all are.
type Keep []string

// Check returns an error unless each pattern could match an output.
func (k Keep) Check() error {
	if len(k) > maxKeepPatterns {
		return fmt.Errorf("there are over %d patterns", maxKeepPatterns)
	}
	for _, pattern := range k {
		if _, err := path.Match(pattern, ""); err != nil || len(pattern) > maxKeepPatternBytes || strings.Contains(pattern, "**") || strings.ContainsAny(pattern, "{}") {
			return fmt.Errorf("%.80q is no pattern of *, ? and [...]: one like '*.nc' matches at any depth", pattern)
		} else if name := path.Clean(pattern); path.IsAbs(name) || name == "." || strings.HasPrefix(name+"/", "../") {
			return fmt.Errorf("%.80q is no name inside the job's folder, such as 'out/*.nc'", pattern)
		}
	}
	return nil
}

// Matches reports whether a pattern fits a file or a directory above it. As in .gitignore, one with no slash fits at any depth.
func (k Keep) Matches(name string) bool {
	return slices.ContainsFunc(k, func(pattern string) bool {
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
	})
}

// Keeps reports whether a file that a job has written is an output. What it has printed always is.
func (k Keep) Keeps(name string) bool {
	return len(k) == 0 || name == "stdout" || name == "stderr" || k.Matches(name)
}
