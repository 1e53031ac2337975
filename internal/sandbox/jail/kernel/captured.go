package kernel

import (
	"cmp"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/sandbox/jail/home"
	"github.com/twinstep/twinstep/internal/sandbox/jail/image"
)

// A program that was added with its command also sees what its trial found on the lab's machine. Those files lie
// beneath the job's own. They are part of the program, so they are in no state. A job that changes one, in its
// folder or in /tmp, first gets a copy of its own, and a mark among its scratch files then hides the original.

func hidingMark(abs string) string { return fmt.Sprintf("/hidden/%x", xxh3.HashString128(abs).Bytes()) }

// jobDirectory is the path of the job's folder.
func (k *Kernel) jobDirectory() string {
	if k.Home != nil {
		return k.Home.Folder
	}
	return usualJobDirectory
}

// isScratchTop reports whether a path is /tmp, unless that is the job's folder.
func (k *Kernel) isScratchTop(abs string) bool {
	return abs == scratchDirectory && abs != k.jobDirectory()
}

// own returns what the job's folder has at a path, or nil.
func (k *Kernel) own(abs string) (*home.Entry, error) {
	name, ok := k.folderName(abs)
	if !ok {
		return nil, nil
	}
	switch info, err := k.Files.Stat(name); {
	case err == folder.ErrNotExist || err == folder.ErrBadName:
		return nil, nil
	case err != nil:
		return nil, err
	case info.Dir:
		return &home.Entry{Kind: home.Directory}, nil
	}
	return &home.Entry{Kind: home.File}, nil
}

// captured returns what the lab's machine has at a path, unless the job has hidden that.
func (k *Kernel) captured(abs string) (*home.Entry, error) {
	if k.Home == nil || home.IsMadeUp(abs) {
		return &home.Entry{Kind: home.Missing}, nil
	}
	e, err := k.Home.Find(abs)
	_, unasked := err.(home.Unasked)
	if unasked && k.image.Experiment == image.HostProcessor {
		return &home.Entry{Kind: home.Missing}, nil // the dynamic linker looks for libraries that are made for that processor
	}
	if _, changeable := k.folderName(abs); !changeable || !unasked && (err != nil || e.Kind == home.Missing) {
		return e, err
	}
	if _, statErr := k.Files.Stat(hidingMark(abs)); statErr != folder.ErrNotExist {
		return &home.Entry{Kind: home.Missing}, statErr
	}
	return e, err
}

// entry returns what the program sees at a path.
func (k *Kernel) entry(abs string) (*home.Entry, error) {
	if e, err := k.own(abs); e != nil || err != nil {
		return e, err
	}
	return k.captured(abs)
}

// ask is [home.Tree.Ask], unless the job has a file of its own at the path.
func (k *Kernel) ask(abs string, q home.Question) error {
	if k.Home == nil {
		return nil
	}
	if e, err := k.own(abs); e != nil || err != nil {
		return err
	}
	return k.Home.Ask(abs, q)
}

// orFree is for a path that the program is about to create or remove, or is making sure is free. A job names its
// scratch files as it likes, so in /tmp a name is free unless the lab's machine is known to have it.
func (k *Kernel) orFree(abs string, err error) error {
	if _, unasked := err.(home.Unasked); unasked && k.isScratchTop(path.Dir(abs)) && !k.Home.IsUnsent(abs) {
		return noSuchFile
	}
	return err
}

// makeParents gives the job's folder the directories above a path, which only the lab's machine may have had.
func (k *Kernel) makeParents(abs string) error {
	dir := path.Dir(abs)
	if e, err := k.own(dir); e != nil || err != nil || k.Home == nil {
		return err
	}
	name, changeable := k.folderName(dir)
	if !changeable {
		return nil
	}
	if err := k.makeParents(dir); err != nil {
		return err
	}
	return k.Files.Mkdir(name)
}

// What becomes of the contents of a captured file that the job takes over.
type contents uint8

const (
	discarded contents = iota
	removed
	edited // they are kept, unless the trial shows the file to be an old output
	moved
)

// takeOver makes a path the job's own, before the job creates, changes or removes what is there.
func (k *Kernel) takeOver(abs string, fate contents) error {
	name, _ := k.folderName(abs)
	own, err := k.own(abs)
	if err != nil {
		return err
	}
	e, err := k.captured(abs)
	_, unasked := err.(home.Unasked)
	switch replaced := unasked && (own != nil || fate < edited); {
	case replaced && home.Within(k.Home.Folder, abs): // the lab has such a file
		return cmp.Or(k.makeParents(abs), k.Files.Create(hidingMark(abs)))
	case replaced || err == nil && e.Kind == home.Missing:
		return k.makeParents(abs)
	case err != nil:
		return err
	}
	k.noteChange(abs, !home.Within(k.Home.Folder, abs))
	if err := cmp.Or(k.makeParents(abs), k.Files.Create(hidingMark(abs))); err != nil || own != nil {
		return err
	}
	switch {
	case e.Kind == home.Directory:
		return k.Files.Mkdir(name)
	case e.Kind == home.Forbidden:
		return failure("it changed %.100q, which the lab itself may not read", abs)
	case e.Kind == home.Link && fate == moved:
		return unanswered("rename of the link %.100q", abs)
	}
	if fate == removed && slices.ContainsFunc(k.Open, func(f *openFile) bool { return f.isCaptured(abs) }) {
		fate = moved // it can still be read
	}
	k.moveMappings(abs, name)
	var data []byte
	if oldOutput := fate != moved && k.Home.Overwrite(abs); !oldOutput && fate >= edited {
		if data, err = k.Home.Read(abs); err != nil {
			return err
		}
	}
	for _, f := range k.Open {
		if f.isCaptured(abs) {
			f.Kind, f.Name = regular, []byte(name)
		}
	}
	return cmp.Or(k.Files.Create(name), k.Files.WriteAt(name, data, 0))
}

func (f *openFile) isCaptured(abs string) bool {
	return f != nil && f.Kind == library && string(f.Name) == abs
}

// mayWrite prepares an open file to be changed.
func (k *Kernel) mayWrite(f *openFile) error {
	if f.Kind != library {
		return nil
	}
	if _, changeable := k.folderName(string(f.Name)); !changeable || k.Home == nil {
		k.noteChange(string(f.Name), true)
		return wroteOutside(string(f.Name))
	}
	return k.takeOver(string(f.Name), edited)
}

func wroteOutside(abs string) error {
	return failure("it wrote to %.100q, and a job may write only in its own folder and in /tmp", abs)
}

// noteChange records a change, or an attempt at one, that would reach beyond the job's folder on the lab's machine.
func (k *Kernel) noteChange(abs string, beyond bool) {
	const mostNoted = 16
	if beyond && len(k.Beyond) < mostNoted && !slices.Contains(k.Beyond, abs) {
		k.Beyond = append(k.Beyond, abs)
	}
}

// follow is [home.Follow]. It notes whether the way has left the job's folder and the directories above
// it, or has taken a link back to the top. A copy of the folder does not hold such a way in.
func (k *Kernel) follow(name string, last bool) (string, error) {
	k.detoured = false
	return home.Follow(name, last, func(abs string) (*home.Entry, error) {
		e, err := k.entry(abs)
		k.detoured = k.detoured || !k.leadsIn(abs) || err == nil && path.IsAbs(e.Target) && !strings.HasPrefix(e.Target, k.Home.Folder+"/")
		return e, err
	})
}

// leadsIn reports whether a path is in the job's folder, or above it.
func (k *Kernel) leadsIn(abs string) bool {
	return home.Within(k.jobDirectory(), abs) || home.Within(abs, k.jobDirectory())
}

// noteWholePath records how the program has reached the path that was resolved last. A directory that
// it holds open may have been reached from the top.
func (k *Kernel) noteWholePath(from, addr uint64, abs string) {
	if given, _ := k.text(addr); k.leadsIn(abs) {
		k.UsedWholePath = k.UsedWholePath || path.IsAbs(given) || uint32(from) != workingDirectory
		k.UsedDetour = k.UsedDetour || k.detoured
	}
}

// readCaptured reads from a library, or another file that is part of the program.
func (k *Kernel) readCaptured(name string, to []byte, offset uint64) (uint64, error) {
	if o := k.image.Libraries[name]; o != nil {
		return uint64(o.Read(to, offset)), nil
	}
	data, err := k.Home.Read(name)
	return uint64(copy(to, data[min(offset, uint64(len(data))):])), err
}

// capturedEntry returns nil unless the name is that of a file that is part of the program.
func (k *Kernel) capturedEntry(name string) *home.Entry {
	if k.Home != nil {
		return k.Home.Entries[name]
	}
	if o := k.image.Libraries[name]; o != nil {
		return &home.Entry{Kind: home.File, Size: uint64(len(o.File))}
	}
	return nil
}

// contentsOf returns the names in a directory, in order, and what each is.
func (k *Kernel) contentsOf(abs string) (names []string, kinds map[string]home.Kind, err error) {
	if err := k.checkOldName(); err != nil {
		return nil, nil, err
	}
	if kinds = systemDirectory(abs); len(kinds) > 0 {
		return slices.Sorted(maps.Keys(kinds)), kinds, nil
	}
	own, err := k.own(abs)
	if err != nil {
		return nil, nil, err
	}
	if own == nil && (k.Home == nil || home.IsMadeUp(abs)) {
		return nil, nil, unanswered("getdents64 on %.100q", abs)
	}
	if k.Home != nil && !k.isScratchTop(abs) { // which starts empty, whatever other programs have left in the lab's
		captured, err := k.Home.List(abs)
		if err != nil {
			return nil, nil, err
		}
		maps.Copy(kinds, captured)
	}
	if own != nil { // or else it has hidden nothing here
		for _, name := range slices.Sorted(maps.Keys(kinds)) {
			if _, err := k.Files.Stat(hidingMark(path.Join(abs, name))); err == nil {
				delete(kinds, name)
			} else if err != folder.ErrNotExist {
				return nil, nil, err
			}
		}
		dir, _ := k.folderName(abs)
		if names, err = k.Files.List(dir); err != nil {
			return nil, nil, err
		}
	}
	for _, name := range names {
		if e, err := k.own(path.Join(abs, name)); err != nil {
			return nil, nil, err
		} else if e != nil {
			kinds[name] = e.Kind
		}
	}
	return slices.Sorted(maps.Keys(kinds)), kinds, nil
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
