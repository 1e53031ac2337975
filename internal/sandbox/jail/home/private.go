package home

import (
	"maps"
	"os"
	"os/user"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// To a job, the lab's home is a directory like any other outside its folder: each answer is a fact that the trial recorded, or fails the job.
// But libraries read files there that the lab has never thought of, and every worker would get those. So they travel only if they are named.

// Homes returns the real paths of the lab's home directory. HOME and the list of users may give two.
func Homes() (dirs []string) {
	given := []string{os.Getenv("HOME")}
	if u, err := user.Current(); err == nil {
		given = append(given, u.HomeDir)
	}
	for _, dir := range given {
		if real, err := filepath.EvalSymlinks(dir); err == nil && path.IsAbs(real) && real != "/" && !slices.Contains(dirs, real) {
			dirs = append(dirs, real)
		}
	}
	return dirs
}

// movedFromHome returns the directories that the lab uses in place of ~/.config and its likes. They are as private, wherever they are.
func movedFromHome() (dirs []string) {
	for _, name := range []string{"XDG_CONFIG_HOME", "XDG_DATA_HOME", "XDG_CACHE_HOME"} {
		if real, err := filepath.EvalSymlinks(os.Getenv(name)); err == nil && path.IsAbs(real) && real != "/" {
			dirs = append(dirs, real)
		}
	}
	return dirs
}

// fontList is Matplotlib's list of the installed fonts, which every plot reads. It counts as installed software.
var fontList = regexp.MustCompile(`/matplotlib/fontlist-v[\d.]+\.json$`)

// UnnamedAtHome returns the files in the lab's home that the trial has read, and the directories that it has listed, unless they are named.
// A job has these arguments, and the lab has named these variables and included these paths.
//
// Many labs keep all their work in their home. So a name at the top of it counts as named, with all that is below, if the command
// has anything there: its folder, its code, an argument, the value of a named variable, or the target of a link from one of those.
func (r *Recorder) UnnamedAtHome(args, variables, included []string) (unnamed []string) {
	moved := movedFromHome()
	for link, end := range r.links {
		if slices.Contains(Homes(), path.Dir(link)) && strings.HasPrefix(path.Base(link), ".") {
			moved = append(moved, end)
		}
	}
	homes, open := append(Homes(), moved...), []string(nil)
	for _, name := range included {
		open = append(open, hostpath.Names(name)...)
	}
	for _, v := range variables {
		if dir, ok := strings.CutPrefix(v, "HOME="); ok {
			open = slices.Concat(open, hostpath.Names(dir), moved)
		}
	}
	isGuarded := func(name string) bool {
		isIn := func(dir string) bool { return Within(dir, name) }
		isPrivate := func(dir string) bool { // in a home that is part of the folder, only the names with a dot are
			return isIn(dir) && (!isIn(r.Folder) || Within(r.Folder, dir) && strings.HasPrefix(name, dir+"/."))
		}
		return slices.ContainsFunc(homes, isPrivate) && !slices.ContainsFunc(open, isIn) && Package(name+"/") == "" && !r.Root.Has(name) && !fontList.MatchString(name)
	}
	openAround := func(name string) {
		for _, dir := range homes {
			if below, ok := strings.CutPrefix(name, dir+"/"); ok {
				if project := path.Join(dir, projectOf(below)); !slices.Contains(open, project) {
					open = append(open, project)
				}
			}
		}
	}
	openAround(r.Folder)
	for _, word := range slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Args, args, variables)))) {
		for _, part := range append(strings.FieldsFunc(word, func(c rune) bool { return c == '=' || c == ':' }), word) {
			for _, name := range hostpath.Names(part) {
				openAround(name)
			}
		}
	}
	for name, e := range r.Entries {
		if e.Library || r.Programs[name] != nil {
			openAround(name)
		}
	}
	for known := 0; known < len(open); {
		known = len(open)
		for link, end := range r.links {
			if isGuarded(link) {
				continue
			} else if openAround(end); slices.Contains(moved, end) && !slices.Contains(open, end) {
				open = append(open, end)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(r.Entries)) {
		if e := r.Entries[name]; (e.Sent || e.Names != nil) && isGuarded(name) {
			unnamed = append(unnamed, name)
		}
	}
	return unnamed
}

// projectOf returns the first name of a path in the home. In the directories that all software shares, it goes on to the name of one program's.
func projectOf(below string) string {
	names := strings.Split(below, "/")
	depth := 1 + map[string]int{".cache": 1, ".config": 1, ".local": 2}[names[0]]
	return path.Join(names[:min(depth, len(names))]...)
}
