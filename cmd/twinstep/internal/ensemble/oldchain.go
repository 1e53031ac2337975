package ensemble

import (
	"fmt"
	"maps"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/show"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/storage/digests"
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
	isRead := map[string]bool{}
	for _, local := range e.Recorder.Sent() {
		isRead[local] = true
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
			if known[name] || e.Recorder.Hides(local) || tried.isGiven(folder.Item{Kind: folder.File, Name: name}, nil) {
				continue
			}
			known[name] = true // a still older one does not count
			if isRead[local] && isOverwritten(local, filepath.Join(filepath.Dir(dir), memoName), later.Folders[tried.Name].Files[name]) {
				return cli.Exit(fmt.Errorf("the job %s reads your %s, but has since written its own, which is in %s, and an earlier release of twinstep has not handed that on", tried.Name, name, dir), cli.ExitBadInput,
					fmt.Sprintf("To go on with each member's own, copy it to its folder in %s. To use yours, `touch` it.", e.after.dir))
			}
			for on := name; on != "." && (on == name || !known[on]); on = path.Dir(on) { // a lookup ends at a missing directory
				if e.hasMissed(filepath.Join(e.Recorder.Folder, on)) {
					return cli.Exit(fmt.Errorf("the job %s looks for %s, which is in %s, and an earlier release of twinstep has not noted whether a later night removed it", tried.Name, on, dir), cli.ExitBadInput,
						fmt.Sprintf("If it is still to be there, copy each member's own to its folder in %s. If not, add `--hide-if-there %s` for this night.", e.after.dir, show.ShellWord(on)))
				}
			}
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

// isOverwritten reports whether a night's file with this digest differs from the lab's, and is the later one. Only the memo has a true time.
func isOverwritten(local, memoPath, digest string) bool {
	labs, err := os.Stat(local)
	theirs, savedErr := os.Stat(memoPath)
	if err != nil || savedErr != nil || labs.ModTime().After(theirs.ModTime()) {
		return false
	}
	ours, err := digests.OfFile(local)
	return err == nil && ours != digest
}
