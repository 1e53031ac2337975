package kernel

import (
	"bytes"
	"cmp"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A program also sees what its trial found on the lab's machine. Those files lie
// beneath the job's own. They are part of the program, so they are in no state. A job that changes one, in its
// folder or in /tmp, first gets a copy of its own, and a mark among its scratch files then hides the original.

// isScratchTop reports whether a path is /tmp or /dev/shm, unless that is the job's folder.
func (fs *fileSystem) isScratchTop(abs string) bool {
	return home.IsScratchTop(abs) && abs != fs.Home.Folder
}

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

// checkExecutable fails a job that was given another executable in the place of its program's, which is the one that runs.
func (fs *fileSystem) checkExecutable() error {
	paths := []string{fs.Home.Executable}
	if command := fs.Home.Args[0]; strings.Contains(command, "/") {
		if !path.IsAbs(command) {
			command = fs.Home.Folder + "/" + command
		}
		if abs, err := home.Follow(command, followLink, fs.entry); err == nil {
			paths = append(paths, abs)
		}
	}
	for _, abs := range slices.Compact(paths) {
		name, inFolder := fs.folderName(abs)
		if !inFolder {
			continue
		}
		info, err := fs.Files.Stat(name)
		if _, refused := err.(folder.Error); err != nil && !refused {
			return err
		} else if err == nil && info.Given && !fs.Home.IsExecutable(info) {
			return failure("it was given another %.100q than its program's, and a job cannot bring its own executable: make a program, or an exec, of each build", name)
		}
	}
	return fs.checkScripts()
}

// checkScripts does the same for a script. The job's own runs, but with the interpreter and the options of the lab's #! line.
func (fs *fileSystem) checkScripts() error {
	for _, script := range fs.Home.Args[1:] {
		if !strings.Contains(script, "/") {
			continue
		} else if !path.IsAbs(script) {
			script = fs.Home.Folder + "/" + script
		}
		abs, err := home.Follow(script, followLink, fs.entry)
		name, inFolder := fs.folderName(abs)
		if err != nil || !inFolder {
			continue
		}
		info, err := fs.Files.Stat(name)
		if _, refused := err.(folder.Error); err != nil && !refused {
			return err
		} else if err != nil || info.Dir {
			continue
		}
		line := fs.Home.ScriptLine(script)
		if line == nil {
			continue
		}
		given := make([]byte, len(line))
		if _, err := fs.Files.ReadAt(name, given, 0); err != nil {
			return err
		} else if !bytes.Equal(given, line) {
			return failure("it was given a %.100q with another #! line than its program's: name the interpreter in the command, or make a program of each script", name)
		}
	}
	return nil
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
	var previous string
	return home.Follow(name, last, func(abs string) (*home.Entry, error) {
		left := previous
		if previous = abs; abs != left && abs == path.Dir(left) && path.Dir(fs.labsDirectory(left)) != abs {
			name, _ := fs.folderName(left)
			return nil, failure(`it left %.100q by "..", but was given files there, and the lab's is a link: give it the path that the link leads to`, name)
		}
		return fs.entry(abs)
	})
}

// orFree is for a path that the program is about to create or remove, or is making sure is free. A job names its
// scratch files as it likes, so in /tmp a name is free unless the lab's machine is known to have it.
func (fs *fileSystem) orFree(abs string, err error) error {
	if _, unasked := err.(home.Unasked); unasked && fs.isScratchTop(path.Dir(abs)) && !fs.Home.IsUnsent(abs) {
		return noSuchFile
	}
	return err
}

// makeParents gives the job's folder the directories above a path, which only the lab's machine may have had.
func (fs *fileSystem) makeParents(abs string) error {
	dir := path.Dir(abs)
	if e, err := fs.own(dir); e != nil || err != nil {
		return err
	}
	name, changeable := fs.folderName(dir)
	if !changeable {
		return nil
	}
	if err := fs.makeParents(dir); err != nil {
		return err
	}
	isReadOnly := fs.isReadOnly(dir)
	err := fs.Files.Mkdir(name)
	if e := fs.Home.At(dir); e != nil && err == nil {
		err = fs.Files.SetTime(name, e.Time)
	}
	if isReadOnly && err == nil {
		err = fs.Files.SetStatus(name, folder.Status{Mode: hasMode | readOnlyDirectoryMode})
	}
	return err
}

// What becomes of the contents of a captured file that the job takes over.
type contents uint8

const (
	discarded contents = iota
	removed
	edited
	moved
)

// takeOver makes a path the job's own, before the job creates, changes or removes what is there.
func (fs *fileSystem) takeOver(abs string, fate contents) error {
	name, _ := fs.folderName(abs)
	own, err := fs.own(abs)
	if err = cmp.Or(err, fs.displaceStream(name)); err != nil {
		return err
	}
	e, err := fs.captured(abs)
	_, unasked := err.(home.Unasked)
	switch replaced := unasked && (own != nil || fate < edited && fs.Home.IsReplaceable(abs)); {
	case replaced && home.Within(fs.Home.Folder, abs): // the lab has such a file
		fs.Asked.AddMissing(fs.Home.NameOf(abs)) // it has found no directory there
		return cmp.Or(fs.makeParents(abs), fs.mark(hidingMark(abs), abs, 0))
	case replaced || err == nil && e.Kind == home.Missing:
		return fs.makeParents(abs)
	case err != nil:
		return err
	}
	if err := cmp.Or(fs.makeParents(abs), fs.mark(hidingMark(abs), abs, storedTime(e.Time))); err != nil || own != nil {
		return err
	}
	switch {
	case e.Kind == home.Directory:
		return cmp.Or(fs.Files.Mkdir(name), fs.Files.SetTime(name, e.Time))
	case e.Kind == home.Forbidden || e.Unreadable && fate != removed:
		return failure("it changed %.100q, which the lab itself may not read", abs)
	case (fate == discarded || fate == edited) && fs.Home.OtherName(abs) != "":
		return failure("it changed %.100q, which is also %.100q by a hard link, and a job has two files for those: make one a copy", abs, fs.Home.OtherName(abs))
	case e.Kind == home.Link && fate >= edited:
		return cmp.Or(fs.Files.Symlink(name, e.Target), fs.Files.SetTime(name, e.Time))
	}
	if fate == removed && slices.ContainsFunc(fs.opened.Files, func(f *openFile) bool { return f.isCaptured(abs) }) {
		fate = moved // it can still be read
	}
	if fate == moved { // under its new name, nothing says whose time it has
		fs.timeOf(&openFile{Kind: library, Name: []byte(abs)}, true)
	}
	fs.moveMappings(abs, name)
	var status folder.Status
	if mode := fs.permissionsOf(&openFile{Kind: library, Name: []byte(abs)}); mode != usualFileMode || len(fs.Modes) > 0 {
		status.Mode = hasMode | mode
	}
	if err = fs.Files.Create(name); fate < edited {
		fs.Home.Replace(abs)
	} else if err == nil {
		err = fs.copyCaptured(name, 0)
	}
	if err != nil {
		return err
	}
	for _, f := range fs.opened.Files {
		if f.isCaptured(abs) {
			f.Kind, f.Name = regular, []byte(name)
		}
	}
	return cmp.Or(fs.Files.SetTime(name, e.Time), fs.Files.SetStatus(name, status))
}

// copyCaptured gives a file of the job's the contents of the lab's, from an offset on.
func (fs *fileSystem) copyCaptured(name string, offset uint64) error {
	for piece := make([]byte, chunk.MaxBytes); ; offset += chunk.MaxBytes {
		n, err := fs.Home.ReadAt(fs.pathOf(name), piece, offset)
		if err = cmp.Or(err, fs.Files.WriteAt(name, piece[:n], offset)); err != nil || n < len(piece) {
			return err
		}
	}
}

func (f *openFile) isCaptured(abs string) bool {
	return f != nil && f.Kind == library && string(f.Name) == abs
}

// mayWrite prepares an open file to be changed from this offset on.
//
// Fortran replaces a file by writing over it from its start, and only then cuts it short. The old contents do not matter
// then, and need not have been sent. So the job's copy starts empty, and gets the rest only if [fileSystem.needTail] finds that it must.
func (fs *fileSystem) mayWrite(f *openFile, offset uint64) error {
	if f.Kind != library {
		return fs.needTail(string(f.Name), offset)
	}
	abs := string(f.Name)
	if err := fs.mayChange(abs); err != nil {
		return wroteOutside(abs)
	}
	if e := fs.Home.At(abs); offset == 0 && !e.Sent {
		f.HomeSize = min(e.Size, maxOffset)
		return fs.takeOver(abs, discarded)
	}
	return fs.takeOver(abs, edited)
}

// unfinished returns the open file that is being written over, and still lacks the tail of the lab's, or nil.
func (ft *fileTable) unfinished(name string) *openFile {
	if i := slices.IndexFunc(ft.Files, func(f *openFile) bool { return f.is(name) && f.HomeSize > 0 }); i >= 0 {
		return ft.Files[i]
	}
	return nil
}

// needTail makes sure that a file of the job's is whole up to an offset.
func (fs *fileSystem) needTail(name string, end uint64) error {
	f := fs.opened.unfinished(name)
	if f == nil {
		return nil
	}
	info, err := fs.Files.Stat(name)
	if err != nil || min(end, f.HomeSize) <= info.Size {
		return err
	}
	f.HomeSize = 0
	return fs.copyCaptured(name, info.Size)
}

// dropTail is for a file that has been cut short.
func (ft *fileTable) dropTail(name string) {
	if f := ft.unfinished(name); f != nil {
		f.HomeSize = 0
	}
}

// needTails is for the exit.
func (fs *fileSystem) needTails() (err error) {
	for _, f := range fs.opened.Files {
		if f != nil && f.HomeSize > 0 {
			err = cmp.Or(err, fs.needTail(string(f.Name), maxOffset))
		}
	}
	return err
}

// mayChange returns nil for a path in the job's folder, and for a scratch file. A directory that the lab has in /tmp may be
// meant for results, and what a job writes there is lost. So it may do that only where the lab has allowed that.
func (fs *fileSystem) mayChange(abs string) error {
	_, canHold := fs.folderName(abs)
	dir := fs.Home.At(path.Dir(abs))
	isLabs := dir != nil && dir.Kind == home.Directory && !home.IsScratchTop(path.Dir(abs)) && !home.Within(fs.Home.Folder, abs)
	switch {
	case isRemoved(abs):
		return unanswered("chmod or utime, for the directory %.100q", asInProc(abs))
	case fs.Files == nil || home.IsMadeUp(abs):
		return denied
	case !canHold && (fs.Home.MayLose(abs) || fs.Home.Refuse(abs)):
		return denied
	case !canHold, isLabs && !fs.Home.Refuse(path.Dir(abs)):
		return wroteOutside(abs)
	case isLabs:
		fs.Home.Refuse(abs) // so that the warning names the file too
	}
	return nil
}

func wroteOutside(abs string) error {
	return failure("it wrote to %.100q, which is outside its folder and would be lost: have it write its outputs in its own folder", abs)
}

// LeftInScratch returns the paths that the job has at the top of /tmp and /dev/shm.
func (j *Job) LeftInScratch() (names []string) {
	for _, dir := range []string{scratchDirectory, home.SharedMemory} {
		inside, _ := j.Files.List(dir)
		for _, name := range inside {
			names = append(names, path.Join(dir, name))
		}
	}
	return names
}

// checkScratch is for the exit. What a job leaves in a scratch directory is lost, and it may be a result.
// So it may leave data there only if the trial did, and the lab has been warned.
func (fs *fileSystem) checkScratch(status uint8) error {
	if status != 0 || fs.Files == nil || fs.Home.Began == 0 {
		return nil
	}
	name, err := fs.Files.FirstWithData(fs.Home.MayLeaveScratch, scratchDirectory, home.SharedMemory)
	if name == "" {
		return err
	}
	return failure("it left %.100q behind, %s, and that file would be lost: have it write its outputs in its own folder, and remove its scratch files", name, home.UnaskedWords)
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
	if home.Within(fs.Home.Folder, abs) {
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
