package show

import (
	"cmp"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// The group of the system's software sorts first, so that the lab's own files come last.
const system, settings = "/", "/etc/"

var (
	ofSystem = regexp.MustCompile(`^(/usr)?/(s?bin|lib|lib64|libexec)/|^/usr/share/`)
	numbers  = regexp.MustCompile(`[0-9]+`)
	packages = regexp.MustCompile(`^.*/(site|dist)-packages/`)
)

// groupOf returns the directory under which a file is counted, or "" if it is named. A lab may have installed its own
// packages in an environment, so each of those is named.
func groupOf(name string) string {
	switch {
	case ofSystem.MatchString(name):
		return system
	case strings.HasPrefix(name, settings):
		return settings
	}
	return cmp.Or(packages.FindString(name), home.Package(name))
}

// patternOf is the same for files that differ only in their numbers. So one that does not belong among them is still named.
func patternOf(name string) string { return numbers.ReplaceAllString(name, "*") }

// Sent returns the lines that tell a lab what workers will be sent, given the size of each file.
// Unless all is set, the files of installed software are only counted, so that the lab's own stand out.
func Sent(files map[string]uint64, tree *home.Tree, all bool) []string {
	type group struct {
		paths []string
		bytes uint64
	}
	groups, total := map[string]group{}, uint64(0)
	alike := map[string]int{}
	for name := range files {
		alike[patternOf(name)]++
	}
	for name, size := range files {
		const mostAlike = 20
		key := name
		if dir := groupOf(name); dir != "" && !all {
			key = dir
		} else if pattern := patternOf(name); alike[pattern] > mostAlike && !all {
			key = pattern
		}
		groups[key], total = group{append(groups[key].paths, name), groups[key].bytes + size}, total+size
	}
	lines := []string{fmt.Sprintf("Workers will be sent %s (%s), and their owners can read them:", terminal.Count(len(files), "file"), humanize.IBytes(total))}
	for _, key := range slices.Sorted(maps.Keys(groups)) {
		const mostNamed = 4
		g, what := groups[key], key
		slices.Sort(g.paths)
		switch {
		case len(g.paths) == 1:
			what = g.paths[0]
		case key == system:
			what = fmt.Sprintf("%d files of the system's software", len(g.paths))
		case packages.FindString(key) == key:
			var names []string
			for _, path := range g.paths {
				name, _, _ := strings.Cut(path[len(key):], "/")
				names = append(names, name)
			}
			what += fmt.Sprintf("{%s} (%d files)", strings.Join(slices.Compact(names), ","), len(g.paths))
		case len(g.paths) <= mostNamed && strings.HasSuffix(key, "/") || key == settings:
			for i := range g.paths {
				g.paths[i] = g.paths[i][len(key):]
			}
			what += "{" + strings.Join(g.paths, ",") + "}"
		case !strings.HasSuffix(key, "/"):
			what = fmt.Sprintf("%s, and %d more with other numbers", g.paths[0], len(g.paths)-1)
		default:
			what += fmt.Sprintf(" (%d files)", len(g.paths))
		}
		lines = append(lines, fmt.Sprintf("  %9s  %s", humanize.IBytes(g.bytes), what))
	}
	var listed []string
	for name, e := range tree.Entries {
		if e.Names != nil && (all || home.Package(name+"/") == "") {
			listed = append(listed, name)
		}
	}
	if slices.Sort(listed); len(listed) > 0 {
		lines = append(lines, "They will also see the names of the files in "+strings.Join(listed, ", ")+".")
	}
	if len(tree.Variables) > 0 {
		lines = append(lines, "They will also see these variables: "+strings.Join(tree.Variables, " "))
	}
	return lines
}
