package home

import (
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"regexp"
	"slices"

	securejoin "github.com/cyphar/filepath-securejoin"

	"github.com/twinstep/twinstep/internal/storage/hostpath"
)

// An image takes the place of the lab's installed software, and not of its data. A job that was told that the lab's /mnt/wind is
// missing would run on its defaults, and one that wrote there would lose a result unnoticed. So where the image has nothing, the
// lab's machine shows through, with all the guards of a job that has no image. Only what the lab has named there may travel.

// A View says at which paths a job with an image has the lab's machine. Each list is in order.
type View struct {
	// Bound are those whose files may travel, whatever the image has there.
	Bound []string
	// Beside are the lab's other paths that the image lacks. Shared are the image's directories in which those have been looked for.
	Beside, Shared []string
	// Emptied are the directories among those in which the lab's installed software keeps its packages and settings.
	Emptied []string
}

var (
	// systemPlaces are the image's alone, even if it has nothing there.
	systemPlaces = regexp.MustCompile(`^/(bin|boot|dev|etc|lib(32|64|x32)?|nix|proc|run|sbin|snap|sys|usr|var/(cache|lock|log|run))$`)
	// installedParts are so too, in a directory that has a "bin" in the image. Two installations do not mix.
	installedParts = regexp.MustCompile(`^(s?bin|lib(32|64|x32|exec)?|include|share|etc|man|conda-meta|pyvenv\.cfg)$`)
	libraryPaths   = regexp.MustCompile(`^(/usr|/usr/local|/opt/[^/]+)?/lib(64)?(/|$)|/(site|dist)-packages(/|$)|\.so(\.[\d.]+)?$`)
)

const localZone, zoneDirectory = "/etc/localtime", "/usr/share/zoneinfo"

// removableDisks is where Fedora and its likes mount them. They hold data, though they are in one of the system's places.
const removableDisks = "/run/media"

// stateOfPrograms has a directory for each installed program, and may have some with data. One that the image has too is all the image's.
const stateOfPrograms = "/var/lib"

// layOut makes the view of an image.
func (root *Root) layOut(folder string, included []string) {
	root.Bound = append([]string{folder, scratchDirectory, "/dev"}, hostpath.Names(localZone)...)
	if !root.reaches(zoneDirectory) {
		included = append(slices.Clip(included), zoneDirectory)
	}
	for _, given := range included {
		if names := hostpath.Names(given); !root.Supplies(names[0]) && exists(names[0]) {
			root.Bound = append(root.Bound, names...)
		}
	}
	slices.Sort(root.Bound)
	root.findBeside("/")
	if exists(removableDisks) && !isAtOrBelow(root.Bound, removableDisks) {
		root.Beside = append(root.Beside, removableDisks)
	}
	for _, dir := range slices.Concat(hostpath.Names("."), Homes()) { // which may be in a place of the system's, or in one that cannot be listed
		var first string
		for ; !systemPlaces.MatchString(dir) && !root.reaches(dir); dir = path.Dir(dir) {
			first = dir
		}
		if first != "" && root.isDirectory(dir) {
			root.Beside = append(root.Beside, first)
		}
	}
	slices.Sort(root.Beside)
	slices.Sort(root.Shared)
	for _, dir := range Homes() {
		ofR, _ := filepath.Glob(dir + "/R/x86_64-*")
		for _, name := range append(ofR, dir+"/.cache", dir+"/.config", dir+"/.local/bin", dir+"/.local/lib", dir+"/.local/lib64", dir+"/.local/etc", dir+"/.local/share/fonts") {
			if info, err := os.Lstat(name); err == nil && info.IsDir() && root.IsUnnamed(name) && !root.IsAboveBound(name) {
				root.Emptied = append(root.Emptied, name)
				slices.Sort(root.Emptied)
			}
		}
	}
}

func exists(name string) bool {
	_, err := os.Lstat(name)
	return err == nil || hidesNames(err)
}

// reaches reports whether a path leads to anything in the image alone.
func (root Root) reaches(name string) bool {
	end, err := securejoin.SecureJoin(root.Dir, name)
	return name == "/" || err == nil && exists(end)
}

// Supplies reports whether an included path means the image's own file. A job can load one of the image's libraries only if a
// trial has, or if it is included, and the lab's build of that library would not belong with the others.
func (root Root) Supplies(name string) bool {
	return root.IsImage && root.Has(name) && root.reaches(name) && (!exists(name) || libraryPaths.MatchString(name))
}

// findBeside goes through a directory that the image and the lab both have. One that is empty in the image is there to be mounted on.
func (root *Root) findBeside(dir string) {
	root.Shared = append(root.Shared, dir)
	inside, _ := os.ReadDir(dir)
	isInstallation := dir != "/" && exists(root.Dir+dir+"/bin")
	for _, entry := range inside {
		name := path.Join(dir, entry.Name())
		if systemPlaces.MatchString(name) || isInstallation && installedParts.MatchString(entry.Name()) || isAtOrBelow(root.Bound, name) {
			continue
		} else if !exists(root.Dir + name) {
			root.Beside = append(root.Beside, name)
		}
		if !root.isDirectory(name) {
			continue
		}
		if images, _ := os.ReadDir(root.Dir + name); len(images) == 0 && name != "/var" {
			root.Beside = append(root.Beside, name)
		} else if info, err := os.Stat(name); err == nil && info.IsDir() && dir != stateOfPrograms {
			root.findBeside(name)
		}
	}
}

// isAtOrBelow takes paths that are in order.
func isAtOrBelow(tops []string, name string) bool {
	for ; ; name = path.Dir(name) {
		if _, found := slices.BinarySearch(tops, name); found || name == path.Dir(name) {
			return found
		}
	}
}

// IsUnnamed reports whether a path is the lab's though a job has an image, and may not travel.
func (v View) IsUnnamed(name string) bool {
	return isAtOrBelow(v.Beside, name) && !isAtOrBelow(v.Bound, name) && !isAtOrBelow(v.Emptied, name)
}

// IsAboveBound reports whether a path is bound, or is on the way to one that is.
func (v View) IsAboveBound(name string) bool {
	return slices.ContainsFunc(v.Bound, func(bound string) bool { return Within(name, bound) })
}

// HostPath returns where the lab's machine has what a job finds at a path, which has no link before its last element.
func (root Root) HostPath(name string) string {
	if !root.IsImage || isAtOrBelow(root.Bound, name) || root.IsUnnamed(name) {
		return name
	}
	return path.Join(root.Dir, name)
}

// leadsToBound reports whether a job has a directory at a path of the image, whatever that has there.
func (root Root) leadsToBound(name string) bool {
	return root.HostPath(name) != name && (root.IsAboveBound(name) || slices.Contains(root.Emptied, name) || name == path.Dir(removableDisks) && root.IsUnnamed(removableDisks))
}

// noteBeside fills in [Tree.BesideImage] and [Tree.SharedWithImage].
func (r *Recorder) noteBeside() {
	r.BesideImage, r.SharedWithImage = nil, nil
	for _, dir := range r.Shared {
		r.SharedWithImage = append(r.SharedWithImage, checksum(dir))
	}
	slices.Sort(r.SharedWithImage)
	homes := Homes()
	for _, name := range r.Beside {
		if !r.Hides(name) {
			r.BesideImage = append(r.BesideImage, checksum(name))
		}
		if r.isLackingInListing(name, homes) {
			r.BesideImage = append(r.BesideImage, checksum(path.Dir(name)+"/"))
		}
		if name == removableDisks { // the image may lack the way to it
			r.BesideImage = append(r.BesideImage, checksum(path.Dir(name)))
		}
	}
	slices.Sort(r.BesideImage)
	r.BesideImage = slices.Compact(r.BesideImage)
}

// isLackingInListing takes one of [View.Beside], and reports whether nobody may list its directory without it.
func (r *Recorder) isLackingInListing(name string, homes []string) bool {
	dir := path.Dir(name)
	return !Within(dir, r.Folder) && !slices.Contains(homes, dir) && !exists(r.Root.Dir+name) && !r.Hides(name) && !r.IsAboveBound(name)
}

// BelongsInListing reports whether a path is the lab's beside an image, and nobody may list its directory without it.
func (r *Recorder) BelongsInListing(name string) bool {
	_, isBeside := slices.BinarySearch(r.Beside, name)
	return isBeside && r.isLackingInListing(name, Homes())
}

// UnnamedBesideImage returns the lab's files that a trial in an image has read, and the directories that it has listed, unless they are
// named. A link in an included directory names its target. It also returns the lab's data that such a link cannot reach, for the image.
func (r *Recorder) UnnamedBesideImage(included []string) (unnamed []string) {
	var named []string
	for _, given := range included {
		named = append(named, hostpath.Names(given)...)
	}
	for known := -1; known < len(named); {
		known = len(named)
		tops := slices.Sorted(slices.Values(named))
		for link, end := range r.links {
			if isAtOrBelow(tops, link) && !isAtOrBelow(tops, end) {
				named = append(named, end)
			}
		}
	}
	slices.Sort(named)
	homes := Homes() // whose own names are guarded by [Recorder.UnnamedAtHome]
	for name, e := range r.Entries {
		if (e.Sent || len(e.Names) > 0 && !slices.Contains(homes, name)) && r.IsUnnamed(name) && !isAtOrBelow(named, name) {
			unnamed = append(unnamed, name)
		}
	}
	for _, name := range r.Beside { // a listing of a directory that the image has too has lacked these
		if e := r.Entries[path.Dir(name)]; e != nil && e.Names != nil && r.isLackingInListing(name, homes) && !isAtOrBelow(named, name) {
			unnamed = append(unnamed, name)
		}
	}
	for _, end := range r.links {
		if r.HostPath(end) != end && !r.Hides(end) && !libraryPaths.MatchString(end) && !r.Root.reaches(end) {
			if info, err := os.Stat(end); err == nil && !IsMadeUp(end) && (info.IsDir() || info.Mode()&0o111 == 0) {
				unnamed = append(unnamed, end)
			}
		}
	}
	slices.Sort(unnamed)
	return slices.Compact(unnamed)
}

// readDir lists a directory as a job has it.
func (r *Recorder) readDir(name string) (inside []fs.DirEntry, err error) {
	host := r.HostPath(name)
	if !r.Root.leadsToBound(name) {
		return os.ReadDir(host)
	} else if r.Root.isDirectory(name) {
		inside, err = os.ReadDir(host)
	}
	for _, bound := range r.Root.Bound {
		for ; bound != "/"; bound = path.Dir(bound) {
			if info, missing := os.Lstat(bound); missing == nil && path.Dir(bound) == name {
				inside = append(slices.DeleteFunc(inside, func(e fs.DirEntry) bool { return e.Name() == info.Name() }), fs.FileInfoToDirEntry(info))
			}
		}
	}
	return inside, err
}

// isDirectory reports whether an image has one at a path, with no link on the way. This machine would follow that out of the image.
func (root Root) isDirectory(name string) bool {
	info, err := os.Lstat(path.Join(root.Dir, name))
	return err == nil && info.IsDir() && (name == "/" || root.isDirectory(path.Dir(name)))
}

// lstat describes what a job has at a path, whose parent is a directory to the job.
func (root Root) lstat(name string) (fs.FileInfo, error) {
	switch host, dir := root.HostPath(name), path.Dir(name); {
	case root.leadsToBound(name) && !root.isDirectory(name):
		return os.Lstat(root.Dir)
	case host != name && root.leadsToBound(dir) && !root.isDirectory(dir):
		return nil, fs.ErrNotExist
	default:
		return os.Lstat(host)
	}
}
