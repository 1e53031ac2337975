package kernel

import (
	"cmp"
	"path"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
)

// A job that changes one of the lab's files, in its folder or in /tmp, first gets a copy of its own. A mark among its scratch files then hides the original.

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
	}
	if fate == removed && slices.ContainsFunc(fs.opened.Files, func(f *openFile) bool { return f.isCaptured(abs) }) {
		fate = moved // it can still be read
	}
	if e.Kind == home.Link && fate >= edited {
		fs.takeDescriptors(abs, name)
		return cmp.Or(fs.Files.Symlink(name, e.Target), fs.Files.SetTime(name, e.Time))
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
	fs.takeDescriptors(abs, name)
	return cmp.Or(fs.Files.SetTime(name, e.Time), fs.Files.SetStatus(name, status))
}

// takeDescriptors turns those of the lab's file to the job's copy.
func (fs *fileSystem) takeDescriptors(abs, name string) {
	for _, f := range fs.opened.Files {
		if f.isCaptured(abs) {
			f.Kind, f.Name = regular, []byte(name)
		}
	}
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
