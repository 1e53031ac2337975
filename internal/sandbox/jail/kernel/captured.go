package kernel

import (
	"cmp"
	"maps"
	"path"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A program also sees what its trial found on the lab's machine. Those files lie
// beneath the job's own. They are part of the program, so they are in no state. This file finds and reads them, and takeover.go changes them.

// own returns what the job's folder has at a path, or nil.
func (fs *fileSystem) own(abs string) (*home.Entry, error) {
	name, ok := fs.folderName(abs)
	if !ok {
		return nil, nil
	}
	switch info, err := fs.Files.Stat(fs.ownName(name)); {
	case err == folder.ErrNotExist || err == folder.ErrBadName:
		return nil, nil
	case err != nil:
		return nil, err
	case info.Dir:
		return &home.Entry{Kind: home.Directory}, nil
	case info.Target != "":
		return &home.Entry{Kind: home.Link, Target: info.Target}, nil
	}
	return &home.Entry{Kind: home.File}, nil
}

// captured returns what the lab's machine has at a path, unless the job has hidden that.
func (fs *fileSystem) captured(abs string) (*home.Entry, error) {
	if home.IsMadeUp(abs) {
		return &home.Entry{Kind: home.Missing}, nil
	}
	e, err := fs.Home.Find(abs)
	_, unasked := err.(home.Unasked)
	if unasked && fs.experiment == image.HostProcessor {
		return &home.Entry{Kind: home.Missing}, nil // the dynamic linker looks for libraries that are made for that processor
	}
	if name := fs.Home.NameOf(abs); err == nil && e.Kind == home.Missing && (!path.IsAbs(name) || fs.Home.IsAtKnownTop(abs)) || unasked && fs.isScratchTop(path.Dir(abs)) {
		fs.Asked.AddMissing(name) // elsewhere, only an entry of the tree says that a name is missing
	}
	if _, changeable := fs.folderName(abs); !changeable || !unasked && (err != nil || e.Kind == home.Missing) {
		return e, err
	}
	if _, statErr := fs.Files.Stat(hidingMark(abs)); statErr != folder.ErrNotExist {
		return &home.Entry{Kind: home.Missing}, statErr
	}
	return e, err
}

// entry returns what the program sees at a path.
func (fs *fileSystem) entry(abs string) (*home.Entry, error) {
	if e, err := fs.own(abs); e != nil || err != nil {
		return e, err
	}
	if theirs := fs.behindLink(abs); theirs != abs {
		return &home.Entry{Kind: home.Link, Target: theirs}, nil
	}
	if ours := fs.ownFileFor(abs); ours != abs {
		return &home.Entry{Kind: home.Link, Target: ours}, nil
	}
	e, err := fs.captured(abs)
	if err != nil {
		return e, err
	}
	return e, fs.checkTwins(abs, e)
}

// A job that is given input/data has a directory called input, though the lab's may be a link to another disk.
// It must still find the rest of what the lab has there.

// labsDirectory returns where the lab's link leads, if the job has a directory in its place. Otherwise it returns the path.
func (fs *fileSystem) labsDirectory(abs string) string {
	if own, _ := fs.own(abs); own == nil || abs == fs.Home.Folder || !home.Within(fs.Home.Folder, abs) {
		return abs
	}
	theirs, err := home.Follow(abs, followLink, fs.captured)
	if unknown, unasked := err.(home.Unasked); unasked {
		return string(unknown)
	} else if err != nil {
		return abs
	}
	return theirs
}

// behindLink returns the lab's own path for one in such a directory, unless the job has that, or the lab is known not to.
func (fs *fileSystem) behindLink(abs string) string {
	dir := fs.labsDirectory(path.Dir(abs))
	if dir == path.Dir(abs) {
		return abs
	}
	theirs := path.Join(dir, path.Base(abs))
	own, _ := fs.own(abs)
	if fs.wasGiven(abs) { // the lab's does not come back if the job removes it
		return abs
	}
	if written, _ := fs.own(theirs); own == nil && written != nil {
		return theirs
	}
	if e, err := fs.captured(theirs); own != nil || fs.Home.At(dir) != nil && err == nil && e.Kind == home.Missing {
		return abs
	}
	return theirs
}

// follow is [home.Follow] on what the program sees. It fails a job that leaves such a directory by "..", if that leads elsewhere at home.
func (fs *fileSystem) follow(name string, last bool) (string, error) {
	return fs.followFrom(name, name, last)
}

// followFrom is for a path of which the program has spelled only the rest. It need not be able to search the directories before that.
func (fs *fileSystem) followFrom(name, rest string, last bool) (string, error) {
	previous, hasBegun := "", false
	maySearch := func(dir, left string) bool {
		hasBegun = hasBegun || len(left) <= len(rest)
		return !hasBegun || fs.permits(directoryAt(dir), toExecute)
	}
	return home.FollowIf(name, last, func(abs string) (*home.Entry, error) {
		left := previous
		if previous = abs; abs != left && abs == path.Dir(left) && path.Dir(fs.labsDirectory(left)) != abs {
			name, _ := fs.folderName(left)
			return nil, failure(`it left %.100q by "..", but was given files there, and the lab's is a link: give it the path that the link leads to`, name)
		}
		return fs.entry(abs)
	}, maySearch)
}

// readCaptured reads from a library, or another file that is part of the program.
func (p *Process) readCaptured(name string, to []byte, offset uint64) (uint64, error) {
	if o := p.mm.image.Libraries[name]; o != nil {
		return uint64(o.Read(to, offset)), nil
	}
	n, err := p.fs.Home.ReadAt(name, to, offset)
	if name == home.UsersFile && err == nil && offset >= p.fs.Home.At(name).Size { // a search for the jail's one user ends before this
		return 0, failure("it looked up a user of the lab's machine, as for ~NAME, and the jail has none of those: write the path out, or else --hide /etc/passwd")
	}
	return uint64(n), err
}

// contentsOf returns the names in a directory, in order, and what each is.
func (fs *fileSystem) contentsOf(abs string) (names []string, kinds map[string]home.Kind, err error) {
	if kinds = fs.systemDirectory(abs); len(kinds) > 0 {
		return slices.Sorted(maps.Keys(kinds)), kinds, nil
	}
	abs = cmp.Or(fs.outerTwin(abs), abs)
	own, err := fs.own(abs)
	if err != nil {
		return nil, nil, err
	}
	if own == nil && home.IsMadeUp(abs) {
		return nil, nil, unanswered("getdents64 on %.100q", abs)
	}
	dir := fs.labsDirectory(abs)
	if dir != abs && fs.Home.At(dir) == nil {
		return nil, nil, home.Unasked(dir)
	}
	captured, err := fs.Home.List(dir)
	if err != nil {
		return nil, nil, err
	}
	if home.Within(fs.Home.Folder, abs) || fs.Home.IsSharedWithImage(abs) {
		fs.Asked.AddListed(fs.Home.NameOf(abs))
	}
	maps.Copy(kinds, captured)
	if own != nil { // or else it has hidden nothing here
		for _, name := range slices.Sorted(maps.Keys(kinds)) {
			if _, err := fs.Files.Stat(hidingMark(path.Join(dir, name))); err == nil || dir != abs && fs.wasGiven(path.Join(abs, name)) {
				delete(kinds, name)
			} else if err != folder.ErrNotExist {
				return nil, nil, err
			}
		}
		if theirs, _ := fs.folderName(dir); dir != abs {
			written, err := fs.Files.List(theirs)
			if _, refused := err.(folder.Error); err != nil && !refused {
				return nil, nil, err
			}
			for _, name := range written {
				if e, _ := fs.own(path.Join(dir, name)); e != nil && !fs.isStream(path.Join(theirs, name)) {
					kinds[name] = e.Kind
				}
			}
		}
		dir, _ := fs.folderName(abs)
		if fs.Home.MayHide(abs) {
			if names, err = fs.Files.ListWithRemoved(dir); err != nil || !fs.Home.HasOnly(abs, names) {
				return nil, nil, cmp.Or[error](err, home.Unasked(abs+"/"))
			}
		}
		if names, err = fs.Files.List(dir); err != nil {
			return nil, nil, err
		}
	}
	for _, name := range names {
		if e, err := fs.own(path.Join(abs, name)); err != nil {
			return nil, nil, err
		} else if e != nil && !(abs == fs.Home.Folder && (slices.Contains(fs.NamesAtHome, name) || fs.isUnlisted(name))) {
			kinds[name] = e.Kind
		}
	}
	return slices.Sorted(maps.Keys(kinds)), kinds, fs.checkListedTwins(abs, kinds)
}

// answerForHome turns what the tree has said into an answer for the program, or its failure.
func answerForHome(err error) error {
	switch err := err.(type) {
	case home.Unasked:
		return failure("%v", err)
	case home.Obstacle:
		return map[home.Kind]errno{home.Missing: noSuchFile, home.Forbidden: denied, home.File: notDirectory, home.Link: tooManyLinks}[home.Kind(err)]
	}
	return err
}
