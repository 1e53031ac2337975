// Package folder holds a job's files: the inputs that it was given, and on top of
// them whatever it has written. It is made of chunks, so its state is a few bytes,
// and each operation takes only the chunks of the part of the file that it touches.
//
// Names are clean paths from the top of the folder, which is ".". A name that
// starts with a slash is a scratch file: it needs no parent, and is never an
// output. Every other file that the job has made or changed is an output.
package folder

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"maps"
	"path"
	"slices"
	"strings"

	"github.com/zeebo/xxh3"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// An Error is a refusal that a file system would give too, so the program should be
// told of it. After any other error the folder is of no more use.
type Error string

func (e Error) Error() string { return string(e) }

// The refusals.
const (
	ErrNotExist Error = "no such file or directory"
	ErrExist    Error = "the name is taken"
	ErrIsDir    Error = "it is a directory"
	ErrNotDir   Error = "it is not a directory"
	ErrNotEmpty Error = "the directory is not empty"
	ErrBadName  Error = "the name is not allowed"
)

const (
	// MaxEntries bounds the files and directories that a job makes, and those of one input.
	MaxEntries = 1 << 16

	// MaxMounts bounds the inputs of a job. Its state has one bit for each.
	MaxMounts = 64

	// AsGiven before the name of an input is a second name for it, which still holds once the job has another file under the first.
	AsGiven = "/given/"

	// StateBytes is the size of what [Folder.Save] returns.
	StateBytes = len(chunk.Digest{}) + 4*8

	// Written bytes wait in memory until there are this many.
	maxHeldBytes = 32 << 20
)

// A Mount gives a job an input: a file or a directory out of some files that
// [Build] has stored.
type Mount struct {
	Name string       // what the job calls it; "." merges a directory into the top
	Root chunk.Digest // of the stored files
	From string       // what they call it; "." is all of them
	Time int64        // of those that were stored with none; ranks count from it
	// Origin is [OriginOf] the path that the submitter read them from, or zero.
	Origin uint32
}

// OriginOf returns the checksum of an absolute path with no link in it.
func OriginOf(path string) uint32 { return crc32.ChecksumIEEE([]byte(path)) }

// ReadFrom returns [OriginOf] the path at which the submitter read a given file.
func (i Info) ReadFrom() uint32 {
	if i.Below == "." {
		return i.Origin
	}
	return crc32.Update(i.Origin, crc32.IEEETable, []byte("/"+i.Below))
}

// A Folder is the files of one instance. It is not safe for concurrent use.
type Folder struct {
	// Clock, if set, is asked for the time of each change.
	Clock func() int64

	store    chunk.Store
	mounts   []mounted // the one that takes precedence first
	maxBytes uint64

	own         *index
	usedBytes   uint64 // by the files in own
	entries     uint64
	fingerprint uint64 // of all changes so far
	read        uint64 // the bits of the mounts whose contents the job has used
	heldBytes   int    // at least those that wait in memory
}

type mounted struct {
	Mount
	*index
	bit uint64
}

// dated returns e with a time, if it has none or only a rank. Other mounts may share the index, so it leaves that alone.
func (m mounted) dated(e *entry) *entry {
	if e == nil || m.Time == 0 || e.time != 0 && !IsRank(e.time) {
		return e
	}
	later := *e
	later.time += m.Time
	return &later
}

// New returns a folder that holds only the mounts. Where they overlap, the last one
// counts. The files that the job writes may have maxBytes in all.
func New(store chunk.Store, mounts []Mount, maxBytes uint64) *Folder {
	f := &Folder{store: store, maxBytes: min(maxBytes, chunk.MaxArrayBytes), own: openOwnIndex(store, empty)}
	indexes, loadedBytes := map[chunk.Digest]*index{}, new(int)
	for i, m := range slices.Backward(mounts) {
		if indexes[m.Root] == nil {
			indexes[m.Root] = openIndex(store, m.Root)
			indexes[m.Root].loadedBytes = loadedBytes
		}
		f.mounts = append(f.mounts, mounted{m, indexes[m.Root], 1 << i})
	}
	return f
}

func (f *Folder) newEntry(name string, k kind) *entry {
	return &entry{name: name, kind: k, contents: chunk.Open(f.store, chunk.Ref{})}
}

// input returns what the mounts have under a name, or nil, and the bit of the mount that has it.
func (f *Folder) input(name string) (e *entry, mount uint64, err error) {
	if given, ok := strings.CutPrefix(name, AsGiven); ok {
		name = given
	}
	if isScratch(name) {
		return nil, 0, nil
	}
	for _, m := range f.mounts {
		theirs, inside := rebase(name, m.Name, m.From)
		if _, above := rebase(m.Name, name, "."); inside && theirs == "." || above && !inside {
			return f.newEntry(name, directory), m.bit, nil
		}
		if inside {
			if e, err := m.find(theirs); e != nil || err != nil {
				return m.dated(e), m.bit, err
			}
		}
	}
	return nil, 0, nil
}

// lookUp returns the entry that the job sees under a name, and the bit of the mount that
// it is from. That is zero if the entry is the job's own.
func (f *Folder) lookUp(name string) (e *entry, mount uint64, err error) {
	if name == "." {
		return f.newEntry(name, directory), 0, nil
	}
	if !usableName(name) {
		return nil, 0, ErrBadName
	}
	if e, err = f.own.find(name); e == nil && err == nil {
		e, mount, err = f.input(name)
	}
	if err == nil && (e == nil || e.kind == removed) {
		err = ErrNotExist
	}
	return e, mount, err
}

func (f *Folder) lookUpFile(name string) (e *entry, mount uint64, err error) {
	if e, mount, err = f.lookUp(name); err == nil && e.kind == directory {
		err = ErrIsDir
	} else if err == nil {
		err = e.mayUse()
	}
	return e, mount, err
}

// Info describes a file or a directory.
type Info struct {
	Size uint64
	Dir  bool
	// Target is that of a symbolic link.
	Target string
	// Time is that of its last change. What the job was Given, and has not changed, may have none.
	Time  int64
	Given bool
	// ID is zero unless [Folder.SetID] has set it.
	ID     uint64
	Status Status
	Dates  Dates
	// Contents and Mount, which is the bit of its input, are set for a file that the job was given.
	Mount    uint64
	Contents chunk.Ref
	// IsOutput says that it was given as part of an earlier job's output.
	IsOutput bool
	// Origin is that of its input, and Below its name within that. It is "." for an input that is one file.
	Origin uint32
	Below  string
}

// Stat describes what has this name.
func (f *Folder) Stat(name string) (Info, error) {
	e, mount, err := f.lookUp(name)
	if err != nil {
		return Info{}, err
	}
	info := Info{Size: e.contents.Size(), Dir: e.kind == directory, Time: e.time, Given: mount != 0 || name == ".", ID: e.id, Status: e.statusIn(mount), Dates: e.dates, Mount: mount}
	if mount != 0 {
		info.Contents, _ = e.contents.Save(false) // an input has no changes, so this cannot fail
		m := f.mounts[slices.IndexFunc(f.mounts, func(m mounted) bool { return m.bit == mount })]
		name = strings.TrimPrefix(name, AsGiven)
		info.IsOutput, info.Origin = m.isOutput(name), m.Origin
		info.Below, _ = rebase(name, m.Name, ".")
	}
	if e.kind == link {
		info.Target, err = e.target()
	} else if e.left.Mount == outdated {
		if e, err = f.upToDate(e); err == nil {
			info.Size, info.Time, info.Status, info.Dates = e.contents.Size(), e.time, e.status, e.dates
		}
	}
	return info, err
}

// isOutput reports whether a mount has stored an input with a rank for its time.
func (m mounted) isOutput(name string) bool {
	theirs, inside := rebase(name, m.Name, m.From)
	if !inside || theirs == "." {
		return false
	}
	e, _ := m.find(theirs) // it has just been found
	return e != nil && IsRank(e.time)
}

// NewestInput returns the latest time in the packs that the job was given, or zero.
func (f *Folder) NewestInput() (newest int64, err error) {
	for _, m := range f.mounts {
		entries, err := m.all()
		if err != nil {
			return 0, err
		}
		for _, e := range entries {
			newest = max(newest, m.dated(e).time)
		}
	}
	return newest, nil
}

// List returns the last elements of the names in a directory, sorted. It is the one
// operation that reads the names of all files.
func (f *Folder) List(dir string) ([]string, error) {
	return f.list(dir, false)
}

// ListWithRemoved also returns the names of the inputs that the job has removed.
func (f *Folder) ListWithRemoved(dir string) ([]string, error) { return f.list(dir, true) }

func (f *Folder) list(dir string, withRemoved bool) ([]string, error) {
	if err := f.isDir(dir); err != nil {
		return nil, err
	}
	inside := map[string]bool{}
	consider := func(name string) {
		if below, ok := rebase(name, dir, "."); ok && below != "." {
			first, _, _ := strings.Cut(below, "/")
			inside[join(dir, first)] = true
		}
	}
	for _, m := range append([]mounted{{Mount: Mount{Name: ".", From: "."}, index: f.own}}, f.mounts...) {
		entries, err := m.all()
		if err != nil {
			return nil, err
		}
		consider(m.Name)
		for _, e := range entries {
			if name, ok := rebase(e.name, m.From, m.Name); ok && isScratch(e.name) == isScratch(dir) {
				consider(name)
			}
		}
	}
	var names []string
	for _, name := range slices.Sorted(maps.Keys(inside)) {
		if _, _, err := f.lookUp(name); err == nil || withRemoved && err == ErrNotExist {
			names = append(names, path.Base(name))
		} else if _, refused := errors.AsType[Error](err); !refused {
			return nil, err
		}
	}
	return names, nil
}

// FirstWithData returns the first of the job's own files below these directories that is neither empty nor spared, or "".
func (f *Folder) FirstWithData(spared func(name string) bool, dirs ...string) (string, error) {
	entries, err := f.own.all()
	for _, e := range entries {
		if e.kind == file && e.contents.Size() > 0 && slices.ContainsFunc(dirs, func(dir string) bool { return strings.HasPrefix(e.name, dir+"/") }) && !spared(e.name) {
			return e.name, nil
		}
	}
	return "", err
}

func (f *Folder) isDir(name string) error {
	info, err := f.Stat(name)
	if err == nil && !info.Dir {
		return ErrNotDir
	}
	return err
}

// ReadAt reads from a file. It returns less than all of p only at the file's end, which is no error.
func (f *Folder) ReadAt(name string, p []byte, offset uint64) (int, error) {
	e, mount, err := f.lookUpFile(name)
	if err != nil {
		return 0, err
	}
	if left := e.left; mount == 0 && max(offset, left.From) < min(offset+uint64(len(p)), left.To) {
		if mount = left.Mount; mount == unknown {
			return 0, ErrDropped(name)
		}
	} else if e.kind == inherited && left.Mount != unknown {
		mount = left.Mount
	}
	if f.read |= mount; offset >= e.contents.Size() {
		return 0, nil
	}
	n, err := e.contents.ReadAt(p, int64(offset))
	if err == io.EOF {
		err = nil
	}
	return n, err
}

// MountsRead has bit i set if the job has read a file of mount i, under any name, or has added to
// the end of its only file. To look a file up, to move it or to write over it does not count.
func (f *Folder) MountsRead() uint64 { return f.read }

// HasMountAt reports whether the job was given an input under this very name.
func (f *Folder) HasMountAt(name string) bool {
	return slices.ContainsFunc(f.mounts, func(m mounted) bool { return m.Name == name })
}

// UsedBytes is the size of the files that the job has written.
func (f *Folder) UsedBytes() uint64 { return f.usedBytes }

// Fingerprint is a cheap hash of all the changes that have been made.
func (f *Folder) Fingerprint() uint64 { return f.fingerprint }

// Save returns the folder's state. If keep is set, it also puts every chunk that
// has changed in the store.
func (f *Folder) Save(keep bool) ([]byte, error) {
	if err := f.own.save(f.own.root, keep); err != nil {
		return nil, err
	}
	if keep {
		f.heldBytes = 0
	}
	state := slices.Clone(f.own.root.digest[:])
	for _, n := range []uint64{f.usedBytes, f.entries, f.fingerprint, f.read} {
		state = binary.LittleEndian.AppendUint64(state, n)
	}
	return state, nil
}

// Restore sets the folder's state, which may be hostile. It reads no chunk.
func (f *Folder) Restore(state []byte) error {
	if len(state) != StateBytes {
		return fmt.Errorf("a folder's state has %d bytes, not %d", StateBytes, len(state))
	}
	f.own, f.heldBytes = openOwnIndex(f.store, chunk.Digest(state)), 0
	for i, n := range []*uint64{&f.usedBytes, &f.entries, &f.fingerprint, &f.read} {
		*n = binary.LittleEndian.Uint64(state[len(empty)+8*i:])
	}
	return nil
}

// note adds a change to the fingerprint.
func (f *Folder) note(name string, n uint64, data []byte) {
	f.fingerprint = xxh3.HashSeed(data, xxh3.HashStringSeed(name, f.fingerprint+n))
}

// Contents returns the reference to what a file holds at present.
func (f *Folder) Contents(name string) (chunk.Ref, error) {
	e, _, err := f.lookUp(name)
	if err == nil {
		err = e.mayUse()
	}
	if err != nil {
		return chunk.Ref{}, err
	}
	return e.contents.Save(false)
}
