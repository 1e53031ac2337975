package ensemble

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// refuseForgotten follows a trial of the first night after an upgrade. The output of an earlier release does not say whether
// its job has kept or removed the files of older nights. If the trial has looked for one of those, only the lab can tell.
func (e *execution) refuseForgotten(tried Member) error {
	if len(tried.taken) > 0 {
		return nil
	}
	known := map[string]bool{}
	for _, i := range tried.start {
		known[i.Name] = true
	}
	seen := map[string]bool{}
	for later := e.after.last; later != nil && later.Night.Began == 0; {
		var dir string
		if dir, later = goneOnFrom(later, tried.Name); later == nil || seen[dir] {
			break
		}
		seen[dir] = true
		for _, name := range slices.Sorted(maps.Keys(later.Folders[tried.Name].Files)) {
			local := filepath.Join(e.Recorder.Folder, name)
			if known[name] || !e.hasMissed(local) || e.Recorder.Hides(local) || tried.isGiven(folder.Item{Kind: folder.File, Name: name}, nil) {
				continue
			}
			return cli.Exit(fmt.Errorf("the job %s looks for %s, which is in %s, and an earlier release of twinstep has not noted whether a later night removed it", tried.Name, name, dir), cli.ExitBadInput,
				fmt.Sprintf("If it is still to be there, give each member its own with `--file %s=PATTERN`, or copy it to its folder in %s. If not, add `--hide-if-there %[1]s` for this night.", show.ShellWord(name), e.after.dir))
		}
	}
	return nil
}

// goneOnFrom returns the whole output that a memo's member was given, and the memo of that night.
func goneOnFrom(m *memo, member string) (dir string, before *memo) {
	for _, given := range slices.Sorted(maps.Keys(m.Manifest.Files)) {
		if filepath.Base(given) != member {
			continue
		} else if before = readMemo(filepath.Dir(given)); before != nil {
			return given, before
		}
	}
	return "", nil
}

// hasMissed reports whether a trial has looked in vain at a path of the folder.
func (e *execution) hasMissed(local string) bool {
	entry := e.Recorder.Entries[local]
	return entry != nil && entry.Kind == home.Missing && !slices.Contains(e.Recorder.Emptied, local)
}
