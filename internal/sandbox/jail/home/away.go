package home

import (
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// A job's home directory is its folder, but under a second name, as a bind mount would give it. No link leads from one to the
// other, so realpath leaves it as it is. So the jail can see that a path was made from HOME, whichever software made it.
const homeName = "/twinstep-home"

// Away is what a job must know of the lab's own home directory.
type Away struct {
	// Names has, in order, the checksums of the names in it. A job may not use a path that begins with one.
	Names []uint32 `json:"names,omitzero"`
	// Tried has, in order, those of the paths that it may use all the same, since the trial did. Each is missing in the lab's home too,
	// or is one of those that installed software keeps for itself.
	Tried []uint32 `json:"tried,omitzero"`
	// Spared has, in order, those of the names that Names leaves out because the trial has written their likes.
	Spared []uint32 `json:"spared,omitzero"`
	// Unlisted says that the home could not be listed, so it may have any name.
	Unlisted bool `json:"unlisted,omitzero"`
	// Used has, in order, those of the first names that the trial has used there, with a zero for each number.
	Used []uint32 `json:"used,omitzero"`
	// HasGiven says that the trial has looked in its home for something that it was given.
	HasGiven bool `json:"has_given,omitzero"`
}

// Home returns a job's HOME, unless the lab has named its own.
func (t *Tree) Home() string {
	if t.Away != nil {
		return homeName
	}
	return t.Folder
}

// cutHome returns the rest of an absolute path that was made from HOME.
func (t *Tree) cutHome(spelled string) (below string, ok bool) {
	first, below, _ := strings.Cut(strings.TrimLeft(spelled, "/"), "/")
	return below, t.Away != nil && path.IsAbs(spelled) && "/"+first == homeName
}

// InFolder returns a path that was made from HOME by the folder's own name, and any other as it is.
func (t *Tree) InFolder(spelled string) string {
	if below, ok := t.cutHome(spelled); ok {
		return t.Folder + "/" + below
	}
	return spelled
}

// FirstAtHome returns the first name of a path that was made from HOME.
func (t *Tree) FirstAtHome(spelled string) (first string, ok bool) {
	below, ok := t.cutHome(spelled)
	first, _, _ = strings.Cut(path.Clean("./"+below), "/")
	return first, ok
}

// LabsHomeHas is for such a name.
func (t *Tree) LabsHomeHas(name string) bool {
	if r := t.recorder; r != nil {
		_, err := os.Lstat(path.Join(r.otherHome(), name))
		return err == nil && !r.Hides(path.Join(r.otherHome(), name))
	}
	_, isNamed := slices.BinarySearch(t.Away.Names, checksum(name))
	_, isSpared := slices.BinarySearch(t.Away.Spared, checksum(name))
	return isNamed || isSpared
}

// MayFindGivenAtHome is told that the program looks in its home for a first name that it was given. It reports whether the trial did so too, or used a like name there.
func (t *Tree) MayFindGivenAtHome(name string) bool {
	if t.recorder != nil {
		t.Away.HasGiven = true
	}
	_, wasUsed := slices.BinarySearch(t.Away.Used, checksum(digits.ReplaceAllString(name, "0")))
	return t.Away.HasGiven || wasUsed
}

// UsePath is told of each path as the program has spelled it, and whether it is being opened.
func (t *Tree) UsePath(spelled string, opening bool) error {
	below, fromHome := t.cutHome(spelled)
	if !fromHome {
		return nil
	}
	below = path.Clean("./" + below)
	first, _, _ := strings.Cut(below, "/")
	_, isThere := slices.BinarySearch(t.Away.Names, checksum(first))
	_, wasTried := slices.BinarySearch(t.Away.Tried, checksum(below))
	switch {
	case t.recorder != nil:
		t.recorder.askedAtHome[below] = true
	case below == "." && opening && (len(t.Away.Names) > 0 || t.Away.Unlisted): // to list it
		return LeftAtHome("")
	case (isThere || first == ".." || t.Away.Unlisted && first != ".") && !wasTried:
		return LeftAtHome(below)
	}
	return nil
}

// otherHome returns the lab's home directory, or "" if a job has that too.
func (r *Recorder) otherHome() string {
	dir, err := filepath.EvalSymlinks(os.Getenv("HOME"))
	if err != nil || dir == r.Folder || slices.ContainsFunc(r.Variables, func(v string) bool { return strings.HasPrefix(v, "HOME=") }) {
		return ""
	}
	return dir
}

// WatchHome comes before the trial.
func (r *Recorder) WatchHome() {
	if r.otherHome() != "" {
		r.Away, r.askedAtHome = new(Away), map[string]bool{}
	}
}

// noteAway spares a name that is like one which the trial has written, if the trial went there by way of HOME.
func (r *Recorder) noteAway(dir string, isOutput func(name string) bool) {
	if r.Away == nil {
		return
	}
	r.Away = &Away{HasGiven: r.Away.HasGiven}
	asked := map[string]bool{}
	for below := range r.askedAtHome {
		first, _, _ := strings.Cut(below, "/")
		asked[digits.ReplaceAllString(first, "0")] = true
	}
	for name := range asked {
		r.Away.Used = append(r.Away.Used, checksum(name))
	}
	slices.Sort(r.Away.Used)
	inside, err := os.ReadDir(dir)
	r.Away.Unlisted = hidesNames(err)
	for _, entry := range inside {
		switch name := entry.Name(); {
		case r.Hides(path.Join(dir, name)):
		case isOutput(path.Join(r.Folder, name)) && asked[digits.ReplaceAllString(name, "0")]:
			r.Away.Spared = append(r.Away.Spared, checksum(name))
		default:
			r.Away.Names = append(r.Away.Names, checksum(name))
		}
	}
	for below := range r.askedAtHome {
		if info, err := os.Stat(path.Join(dir, below)); err != nil || isSoftwaresOwn(below, info) || r.Hides(path.Join(dir, below)) {
			r.Away.Tried = append(r.Away.Tried, checksum(below))
		}
	}
	slices.Sort(r.Away.Names)
	slices.Sort(r.Away.Spared)
	slices.Sort(r.Away.Tried)
}

// isSoftwaresOwn is true of a cache, and of a directory such as ~/.local, which every Python looks for. It is also true of
// the files about the network that netCDF reads whenever it starts. Any other file may hold settings.
func isSoftwaresOwn(below string, info os.FileInfo) bool {
	return Within(".cache", below) || Within(".aws", below) || below == ".dodsrc" || below == ".daprc" ||
		strings.HasPrefix(below, ".") && (info.IsDir() || info.Size() == 0)
}

// SoughtAtHome returns the lab's home directory, unless a job has that too, and the paths in it at which the trial was rightly told that nothing is.
func (r *Recorder) SoughtAtHome() (dir string, missing []string) {
	dir = r.otherHome()
	for below := range r.askedAtHome {
		if _, err := os.Stat(path.Join(dir, below)); err != nil && !r.Hides(path.Join(dir, below)) {
			missing = append(missing, below)
		}
	}
	return dir, missing
}

// HasAtHome reports whether a trial that began now could no longer be told so.
func (r *Recorder) HasAtHome(below string) bool {
	info, err := os.Stat(path.Join(r.otherHome(), below))
	return err == nil && !isSoftwaresOwn(below, info)
}

// soughtInVain reports whether the trial has looked for something below a name of the lab's home, and the lab has none of that either.
func (r *Recorder) soughtInVain(dir, name string) (sought bool) {
	for below := range r.askedAtHome {
		if Within(name, below) {
			if _, err := os.Stat(path.Join(dir, below)); err == nil {
				return false
			}
			sought = true
		}
	}
	return sought
}

// IsHome reports whether a path, as the program has spelled it, was made from HOME and leads to that directory itself.
func (t *Tree) IsHome(spelled string) bool {
	below, ok := t.cutHome(spelled)
	return ok && path.Clean("./"+below) == "."
}

// usersHome is what /etc/passwd says, so that a program which asks there is treated like one that reads HOME.
func (t *Tree) usersHome() string {
	dir := t.Home()
	for _, v := range t.Variables {
		if named, ok := strings.CutPrefix(v, "HOME="); ok {
			dir = named
		}
	}
	if strings.ContainsAny(dir, ":\n") {
		return "/nonexistent"
	}
	return dir
}

// UsersFile gives a job the name MadeUpUser. If the tree has DoubtsUser, a job that has read that runs again as OtherUser, and must give the same outputs.
const UsersFile, MadeUpUser, OtherUser = "/etc/passwd", "twinstep", "someuser"

// usersName is the lab's own only if it has named that variable.
func (t *Tree) usersName() string {
	for _, v := range slices.Backward(t.Variables) {
		if variable, name, _ := strings.Cut(v, "="); (variable == "USER" || variable == "LOGNAME") && name != "" && !strings.ContainsAny(name, ":\n") {
			return name
		}
	}
	return MadeUpUser
}
