package home

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"

	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// Hides reports whether the program is to find nothing at a path.
func (r *Recorder) Hides(name string) bool {
	return slices.ContainsFunc(r.Hidden, func(hidden string) bool { return Within(hidden, name) }) ||
		len(r.HiddenNames) > 0 && slices.ContainsFunc(r.reachOfFolder(), func(dir string) bool {
			for above := r.Folder; above != dir && Within(dir, above); above = path.Dir(above) {
				if Within(above, name) { // no glob hides the way to the folder
					dir = above
					break
				}
			}
			below, isBelow := strings.CutPrefix(name, strings.TrimSuffix(dir, "/")+"/")
			return isBelow && below != "" && slices.ContainsFunc(r.HiddenNames, func(glob string) bool { return fits(glob, below) })
		})
}

// reachOfFolder returns the folder, and all that its links have been seen to lead to.
func (r *Recorder) reachOfFolder() []string {
	dirs := []string{r.Folder}
	for i := 0; i < len(dirs); i++ {
		for link, end := range r.links {
			if Within(dirs[i], link) && r.Entries[end].isDirectory() && !slices.Contains(dirs, end) {
				dirs = append(dirs, end)
			}
		}
	}
	return dirs
}

func (e *Entry) isDirectory() bool { return e != nil && e.Kind == Directory }

// Glob returns the paths at which a job finds those files of an image that a pattern names, and the ends of those that are links.
// The pattern may be a path of the job's, or the lab's path to the unpacked image and on into it.
func (root Root) Glob(pattern string) (names []string) {
	if !root.IsImage {
		return nil
	}
	spellings := hostpath.Names(pattern)
	pattern = spellings[0]
	if i := slices.IndexFunc(spellings, func(s string) bool { return strings.HasPrefix(s, root.Dir+"/") }); i >= 0 {
		pattern = strings.TrimPrefix(spellings[i], root.Dir)
	}
	// A link leads to the image's own files, even if it begins with a slash.
	follow := func(name string) string {
		end, _ := securejoin.SecureJoin(root.Dir, name)
		return path.Join("/", strings.TrimPrefix(end, root.Dir))
	}
	names = []string{"/"}
	for part := range strings.SplitSeq(strings.Trim(pattern, "/"), "/") {
		var found []string
		for _, dir := range names {
			dir = follow(dir)
			inside, _ := os.ReadDir(path.Join(root.Dir, dir))
			for _, entry := range inside {
				if matches, _ := filepath.Match(part, entry.Name()); matches || part == entry.Name() {
					found = append(found, path.Join(dir, entry.Name()))
				}
			}
		}
		names = found
	}
	for _, name := range names {
		names = append(names, follow(name))
	}
	return slices.DeleteFunc(names, func(name string) bool { return !root.Has(name) || root.leadsToBound(name) })
}
