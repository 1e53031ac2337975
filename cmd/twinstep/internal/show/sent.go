package show

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/dustin/go-humanize"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/terminal"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// Sent returns the lines that tell a lab what workers will be sent, given the size of each file.
// Unless all is set, the files of installed software are counted by directory, so that the lab's own stand out.
func Sent(files map[string]uint64, tree *home.Tree, all bool) []string {
	type group struct {
		paths []string
		bytes uint64
	}
	groups, total := map[string]group{}, uint64(0)
	for name, size := range files {
		key := name
		if dir := home.Package(name); dir != "" && !all {
			key = dir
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
		case len(g.paths) <= mostNamed:
			what += "{" + strings.ReplaceAll(strings.Join(g.paths, ","), key, "") + "}"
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
