package folder

import (
	"cmp"
	"fmt"
	"path"
	"slices"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// put makes e the job's own entry under a name, or deletes that if e is nil.
func (f *Folder) put(name string, e *entry) error {
	old, err := f.own.find(name)
	if err != nil {
		return err
	}
	if old != nil && !old.isInherited() {
		f.usedBytes, f.entries = f.usedBytes-old.contents.Size(), f.entries-1
	}
	if e != nil && !e.isInherited() {
		if f.entries++; f.entries > MaxEntries {
			return fmt.Errorf("it has made more than %d files", MaxEntries)
		}
		if err := f.resize(0, e.contents.Size()); err != nil {
			return err
		}
		f.note(name, uint64(e.kind)+1, nil)
	} else {
		f.note(name, 0, nil)
	}
	return f.own.set(name, e)
}

// resize counts a file's change of size against the limit.
func (f *Folder) resize(from, to uint64) error {
	if f.usedBytes += to - from; to > f.maxBytes || f.usedBytes > f.maxBytes {
		return fmt.Errorf("its files need more than their %d MiB of disk; raise --disk-mib", f.maxBytes>>20)
	}
	return nil
}

// mayMake returns a refusal unless a new file or directory can be given this name.
// Only a file can take the place of another.
func (f *Folder) mayMake(name string, k kind) error {
	switch e, _, err := f.lookUp(name); {
	case err == nil && k == directory:
		return ErrExist
	case err == nil && e.kind == directory:
		return ErrIsDir
	case err != ErrNotExist:
		return err
	case isScratch(name):
		return nil
	}
	return f.isDir(path.Dir(name))
}

func (f *Folder) make(name string, k kind) error {
	if err := f.mayMake(name, k); err != nil {
		return err
	}
	e := f.newEntry(name, k)
	if old, mount, err := f.lookUp(name); err == nil {
		if err := f.mayRewrite(old); err != nil {
			return err
		}
		e.id, e.status, e.dates = old.id, old.statusIn(mount), old.dates // it is the same file, emptied
	}
	f.touch(e)
	return f.put(name, e)
}

func (f *Folder) touch(e *entry) {
	if f.Clock != nil {
		e.time, e.status.Time = f.Clock(), 0
	}
}

// SetTime gives a file or a directory another time. An input then counts as changed.
func (f *Folder) SetTime(name string, time int64) error {
	return f.relabel(name, uint64(time), true, func(e *entry) { e.time, e.status.Time = time, 0 })
}

// SetID gives a file or a directory a number that it keeps when it is changed or renamed. An input then counts as changed.
func (f *Folder) SetID(name string, id uint64) error {
	return f.relabel(name, id, false, func(e *entry) { e.id = id })
}

// A Status is what a job alone can see of one of its files. An output's pack has only whether it is executable.
type Status struct {
	// Time is that of a later change than to the contents, or zero.
	Time int64
	// Mode is zero for the usual one.
	Mode uint32
}

// Executable is the only mode that an input can have. It is the job's own copy, which the job may always change.
const Executable = 0o755

// statusIn leaves out any other that a submitter has given an input.
func (e *entry) statusIn(mount uint64) Status {
	if mount != 0 && e.status != (Status{Mode: Executable}) {
		return Status{}
	}
	return e.status
}

// leftOf returns all that is still an input's of a file that is about to change.
func (f *Folder) leftOf(e *entry, mount uint64) leftover {
	switch {
	case e.kind == inherited:
		if e.contents.Size() == 0 && f.isOneFile(e.left.Mount) {
			f.read |= e.left.Mount
		}
	case e.kind != file:
		return leftover{}
	case mount != 0:
		if e.contents.Size() == 0 && f.isOneFile(mount) { // such as a log with nothing in it yet, of which there is nothing to ignore
			f.read |= mount
		}
		return leftover{mount, 0, e.contents.Size()}
	}
	return e.left
}

// isOneFile reports whether a mount gives the job a single file.
func (f *Folder) isOneFile(mount uint64) bool {
	return slices.ContainsFunc(f.mounts, func(m mounted) bool {
		if m.bit != mount || m.From == "." {
			return false
		}
		e, _ := m.find(m.From)
		return e != nil && e.kind == file
	})
}

// SetStatus is like [Folder.SetID]. A change to the contents clears the time.
func (f *Folder) SetStatus(name string, s Status) error {
	return f.relabel(name, uint64(s.Mode)<<32^uint64(s.Time), false, func(e *entry) { e.status = s })
}

func (f *Folder) relabel(name string, label uint64, makesOutput bool, change func(*entry)) error {
	e, mount, err := f.lookUp(name)
	if err == nil && makesOutput {
		err = e.mayUse()
	}
	if err != nil || name == "." {
		return err
	}
	f.note(name, label, nil)
	if makesOutput || !e.isInherited() {
		e = f.takeAs(name, e, mount)
	}
	change(e)
	return f.put(name, e)
}

// Create makes an empty file, in place of any file of that name.
func (f *Folder) Create(name string) error { return f.make(name, file) }

// Mkdir makes a directory.
func (f *Folder) Mkdir(name string) error { return f.make(name, directory) }

// Remove removes a file or an empty directory.
func (f *Folder) Remove(name string) error {
	e, _, err := f.lookUp(name)
	if err != nil {
		return err
	}
	if e.kind == directory {
		if inside, err := f.List(name); err != nil {
			return err
		} else if len(inside) > 0 || name == "." {
			return ErrNotEmpty
		}
	}
	switch input, _, err := f.input(name); {
	case err != nil:
		return err
	case input != nil:
		return f.put(name, f.newEntry(name, removed))
	}
	return f.put(name, nil)
}

// take returns the contents of a file, for the job to change or move.
func (f *Folder) take(e *entry, mount uint64) *chunk.Array {
	if mount == 0 {
		return e.contents
	}
	ref, _ := e.contents.Save(false) // an input has no changes, so this cannot fail
	return chunk.Open(f.store, ref)
}

// takeAs returns the job's own entry for one that it has found.
func (f *Folder) takeAs(name string, e *entry, mount uint64) *entry {
	k := e.kind
	if k == inherited {
		k = file
	}
	return &entry{name, k, f.take(e, mount), e.time, e.id, e.statusIn(mount), f.leftOf(e, mount), e.wasLinked, e.dates}
}

// Rename moves a file or a link, in place of any file of the new name.
func (f *Folder) Rename(from, to string) error {
	e, mount, err := f.lookUpFile(from)
	if err != nil || from == to {
		return err
	}
	if err := f.mayMake(to, file); err != nil {
		return err
	}
	if err := f.Remove(from); err != nil {
		return err
	}
	return f.put(to, f.takeAs(to, e, mount))
}

// edit applies a change to a file. newSize gives the size that it will then have.
func (f *Folder) edit(name string, newSize func(old uint64) uint64, change func(*entry) error) error {
	e, mount, err := f.lookUpFile(name)
	if err != nil {
		return err
	}
	if mount == 0 && !e.isInherited() {
		err = cmp.Or(f.mayRewrite(e), f.own.set(name, e))
	} else {
		e = &entry{name: name, kind: file, contents: f.take(e, mount), id: e.id, status: e.statusIn(mount), left: f.leftOf(e, mount), dates: e.dates}
		err = cmp.Or(f.checkOneName(name), f.put(name, e))
	}
	if err != nil {
		return err
	}
	if err := f.resize(e.contents.Size(), newSize(e.contents.Size())); err != nil {
		return err
	}
	f.touch(e)
	before := e.contents.HeldBytes()
	if err := change(e); err != nil {
		return err
	}
	if f.heldBytes += e.contents.HeldBytes() - before; f.heldBytes > maxHeldBytes {
		_, err = f.Save(true)
	}
	return err
}

// WriteAt writes all of p to a file, which grows if it must.
func (f *Folder) WriteAt(name string, p []byte, offset uint64) error {
	// A long write goes in parts, so that it is not all held in memory a second time.
	for len(p) > 0 {
		part := p[:min(len(p), maxHeldBytes/4)]
		end := min(offset, chunk.MaxArrayBytes) + uint64(len(part))
		err := f.edit(name, func(old uint64) uint64 { return max(old, end) }, func(e *entry) error {
			f.note(name, offset, part)
			switch left := &e.left; {
			case left.From == 0 && offset >= left.To && left.To > 0 && left.To == e.contents.Size() && f.read&left.Mount == 0 && f.isOneFile(left.Mount):
				f.read |= left.Mount // the lab has picked this very file, such as a log, and the job carries it on
			case left.Mount == unknown && offset > left.From && end < left.To: // neither side may be forgotten
			case offset < left.To && end > left.From:
				left.cutOut(offset, end)
			}
			_, err := e.contents.WriteAt(part, int64(offset))
			return err
		})
		if err != nil {
			return err
		}
		p, offset = p[len(part):], end
	}
	return nil
}

// Truncate cuts a file to a size, or pads it to that size with zeros.
func (f *Folder) Truncate(name string, size uint64) error {
	return f.edit(name, func(uint64) uint64 { return size }, func(e *entry) error {
		f.note(name, size, nil)
		e.left.From, e.left.To = min(e.left.From, size), min(e.left.To, size)
		return e.contents.Truncate(size)
	})
}
