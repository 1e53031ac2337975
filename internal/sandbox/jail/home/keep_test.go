package home

import "testing"

func TestAPatternKeepsWhatGitignoreWouldMatch(t *testing.T) {
	for pattern, names := range map[string]map[string]bool{
		"*.nc":     {"a.nc": true, "out/a.nc": true, "a.nc/part": true, "a.nc4": false, "stdout": true},
		"./*.nc":   {"a.nc": true, "out/a.nc": false},
		"out/*.nc": {"out/a.nc": true, "out/deep/a.nc": false, "more/out/a.nc": false, "out": false},
		"out/":     {"out/deep/a": true, "output": false},
	} {
		for name, want := range names {
			if k := (Keep{Needed: []string{pattern}}); k.Check() != nil || k.Keeps(name) != want {
				t.Errorf("%s keeps %s: %v, %v", pattern, name, !want, k.Check())
			}
		}
	}
	for _, pattern := range []string{"", "[", "/tmp/*", "../x", "**/a", "[!a].nc", "!x", "*.{nc,txt}"} {
		if (Keep{Needed: []string{pattern}}).Check() == nil {
			t.Errorf("%q is taken", pattern)
		}
	}
}
