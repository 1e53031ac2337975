package folder

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// A job may make links, but no input and no output has one. So nobody who unpacks an output can be led outside their folder.

// MaxTargetBytes bounds the target of a symbolic link, as in Linux.
const MaxTargetBytes = 4095

// Symlink makes a symbolic link, in place of any file of that name. The folder never follows one.
func (f *Folder) Symlink(name, target string) error {
	if err := f.make(name, link); err != nil {
		return err
	}
	return f.WriteAt(name, []byte(target), 0)
}

func (e *entry) target() (string, error) {
	if e.contents.Size() == 0 || e.contents.Size() > MaxTargetBytes {
		return "", chunk.ErrMalformed
	}
	target := make([]byte, e.contents.Size())
	_, err := e.contents.ReadAt(target, 0)
	return string(target), err
}

// Symlinks returns the names of those that are not scratch files, in order.
func (f *Folder) Symlinks() (names []string, err error) {
	entries, err := f.own.all()
	for _, e := range entries {
		if e.kind == link && !isScratch(e.name) {
			names = append(names, e.name)
		}
	}
	return names, err
}

// OutputsAt returns the names of the outputs at or below a name, in order.
func (f *Folder) OutputsAt(name string) (names []string, err error) {
	if e, err := f.own.find(name); err != nil || e != nil && e.kind == file {
		return []string{name}, err
	}
	entries, err := f.outputs()
	for _, e := range entries {
		if strings.HasPrefix(e.name, name+"/") {
			names = append(names, e.name)
		}
	}
	return names, err
}

// Copy gives a second name the contents, time and id of a file, in place of any file of that name. It copies no chunk.
func (f *Folder) Copy(from, to string) error {
	e, mount, err := f.lookUpFile(from)
	if err != nil {
		return err
	}
	ref, err := e.contents.Save(true)
	if err := cmp.Or(err, f.mayMake(to, file)); err != nil {
		return err
	}
	second := f.takeAs(to, e, mount)
	second.contents = chunk.Open(f.store, ref)
	return f.put(to, second)
}

// Link is [Folder.Copy] for a hard link. The file must have an id. It cannot be changed for as long as it has both names.
func (f *Folder) Link(from, to string) error {
	if err := f.relabel(from, 0, true, func(e *entry) { e.wasLinked = true }); err != nil {
		return err
	}
	return f.Copy(from, to)
}

// Names returns how many names a file has.
func (f *Folder) Names(name string) (uint64, error) {
	names, err := f.namesOf(name)
	return uint64(len(names)), err
}

func (f *Folder) namesOf(name string) (names []string, _ error) {
	e, _, err := f.lookUp(name)
	if err != nil || !e.wasLinked {
		return []string{name}, err
	}
	entries, err := f.own.all()
	for _, other := range entries {
		if other.wasLinked && other.id == e.id {
			names = append(names, other.name)
		}
	}
	return names, err
}

// ForEachName gives a new mode or time to a file under all its names.
func (f *Folder) ForEachName(name string, change func(name string) error) error {
	if e, _, err := f.lookUp(name); err == nil && e.left.Mount == outdated {
		return e.mayUse()
	}
	names, err := f.namesOf(name)
	for i := 0; i < len(names) && err == nil; i++ {
		err = change(names[i])
	}
	return err
}

// NameWithID returns the first name but one that a file with this id has, or "" if there is none.
func (f *Folder) NameWithID(id uint64, but string) (string, error) {
	entries, err := f.own.all()
	for _, e := range entries {
		if e.id == id && e.name != but {
			return e.name, err
		}
	}
	return "", err
}

// outdated stands for the mount of the [leftover] of an inherited name, once the job has changed its file under another. From is that file's id.
const outdated = unknown - 1

// outdatedMark names the scratch file that says that the file with this id has had such a name. To count the links of any other need not go through all files.
func outdatedMark(id uint64) string { return "/outdated/" + strconv.FormatUint(id, 16) }

// AsLinked returns how many names a program is told that a file has, which counts the [outdated] ones. For one of those it also returns the file's id.
func (f *Folder) AsLinked(name string) (names, id uint64, err error) {
	e, _, err := f.lookUp(name)
	if err != nil {
		return 0, 0, err
	} else if e.left.Mount == outdated {
		id = e.left.From
	}
	own := cmp.Or(id, e.id)
	if mark, err := f.own.find(outdatedMark(own)); mark == nil {
		names, namesErr := f.Names(name)
		return names, 0, cmp.Or(err, namesErr)
	}
	entries, err := f.own.all()
	for _, other := range entries {
		if other.id == own || other.left == (leftover{Mount: outdated, From: own}) {
			names++
		}
	}
	return names, id, err
}

// ErrOutdated is the error of a job that uses such a name, or ends with it. It may remove or replace it.
func ErrOutdated(name string) error {
	return fmt.Errorf("it changed the file to which an earlier night had made the hard link %.100q, and a job has two files for those: make a copy or a symbolic link instead", name)
}

// upToDate returns the entry that has the size, time and mode of an [outdated] one.
func (f *Folder) upToDate(e *entry) (*entry, error) {
	name, err := f.NameWithID(e.left.From, e.name)
	if name == "" || err != nil {
		return nil, cmp.Or(err, ErrOutdated(e.name))
	}
	return f.own.find(name)
}

// Rejoin makes one file with this id of some inherited names. It leaves out those whose contents are not the others'.
func (f *Folder) Rejoin(names []string, id uint64) (err error) {
	var alike []*entry
	var size uint64
	var contents *chunk.Ref
	for _, name := range names {
		e, err := f.own.find(name)
		if err != nil {
			return err
		} else if e == nil || !e.isInherited() || len(alike) > 0 && e.contents.Size() != size {
			continue
		}
		if ref, _ := e.contents.Save(false); e.kind == inherited && e.left.Mount != unknown { // it has no changes, so that cannot fail
			if contents = cmp.Or(contents, &ref); *contents != ref {
				continue
			}
		}
		alike, size = append(alike, e), e.contents.Size()
	}
	for i := 0; i < len(alike) && len(alike) > 1 && err == nil; i++ {
		err = f.relabel(alike[i].name, id, false, func(e *entry) { e.id, e.wasLinked = id, true })
	}
	return err
}

// checkOneName comes before a change to a file. It returns an error, which is no refusal, if that would have to show under
// another name that the job has made. The other names that it has only inherited become [outdated].
func (f *Folder) checkOneName(name string) error {
	e, _, err := f.lookUp(name)
	if err != nil || !e.wasLinked {
		return err
	}
	entries, err := f.own.all()
	for _, other := range entries {
		switch {
		case err != nil || !other.wasLinked || other.id != e.id || other.name == name:
		case !other.isInherited():
			err = fmt.Errorf("it changed %.100q, to which it had made a hard link, and a job has two files for those: make a copy or a symbolic link instead", name)
		default:
			err = cmp.Or(f.put(outdatedMark(e.id), f.newEntry(outdatedMark(e.id), file)), f.relabel(other.name, 0, false, func(other *entry) {
				other.kind, other.left, other.id, other.wasLinked = lacking, leftover{Mount: outdated, From: e.id}, 0, false
			}))
		}
	}
	return err
}

// mayRewrite comes before a change to an entry's contents. The caller then stores the entry, or another in its place.
func (f *Folder) mayRewrite(e *entry) (err error) {
	if e.left.Mount == outdated {
		return e.mayUse()
	} else if e.wasLinked {
		err = f.checkOneName(e.name)
		e.wasLinked = false
	}
	return err
}
