package folder

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
)

// Build stores the names of some files and directories, and of the directories
// above them. It returns the root for a [Mount].
func Build(store chunk.Store, files map[string]chunk.Ref, dirs []string) (root chunk.Digest, err error) {
	return BuildWithTimes(store, files, dirs, nil)
}

// BuildWithTimes also stores when some of them were last changed, in nanoseconds since 1970, and which files are executable.
func BuildWithTimes(store chunk.Store, files map[string]chunk.Ref, dirs []string, times map[string]int64, executable ...string) (root chunk.Digest, err error) {
	entries := map[string]*entry{}
	for name, ref := range files {
		entries[name] = &entry{name: name, kind: file, contents: chunk.Open(store, ref)}
		dirs = append(dirs, path.Dir(name))
	}
	for _, name := range executable {
		entries[name].status.Mode = Executable
	}
	// A stranger's names can have hundreds of directories each, so the limit is checked on the way.
	for _, dir := range dirs {
		for ; dir != "."; dir = path.Dir(dir) {
			if _, taken := files[dir]; taken || dir == "/" {
				return root, fmt.Errorf("%s cannot be a directory", dir)
			}
			if entries[dir] != nil {
				break // and so are those above it
			}
			entries[dir] = &entry{name: dir, kind: directory, contents: chunk.Open(store, chunk.Ref{})}
		}
		if len(entries) > MaxEntries {
			return root, fmt.Errorf("there are more than %d files and directories, which is the limit", MaxEntries)
		}
	}
	x := openIndex(store, empty)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		entries[name].time = times[name]
		if err := x.set(name, entries[name]); err != nil {
			return root, err
		}
	}
	err = x.save(x.root, true)
	return x.root.digest, err
}

// WithoutTimes returns a digest of the names, contents and modes that [BuildWithTimes] has stored.
// It leaves out each file whose last name passOver chooses. That may be nil.
func WithoutTimes(store chunk.Store, root chunk.Digest, passOver func(name string) bool) ([]byte, error) {
	entries, err := openIndex(store, root).all()
	hash := sha256.New()
	for _, e := range entries {
		if passOver != nil && e.kind == file && passOver(path.Base(e.name)) {
			continue
		}
		ref, _ := e.contents.Save(false) // an input has no changes, so this cannot fail
		if hash.Write(ref.Append(fmt.Appendf(nil, "%q %d ", e.name, e.kind))); e.status.Mode == Executable {
			hash.Write([]byte("executable"))
		}
	}
	return hash.Sum(nil), err
}

// Executables returns the names of the files that [BuildWithTimes] has stored as executable.
func Executables(store chunk.Store, root chunk.Digest) (names map[string]bool, err error) {
	entries, err := openIndex(store, root).all()
	names = map[string]bool{}
	for _, e := range entries {
		if e.kind == file && e.statusIn(1).Mode == Executable {
			names[e.name] = true
		}
	}
	return names, err
}

// A Visitor is shown one file.
type Visitor func(name string, size uint64, contents io.Reader) error

// Read is the [Visitor] that only reads a file, and so gets all its chunks.
func Read(_ string, _ uint64, contents io.Reader) error {
	_, err := io.Copy(io.Discard, contents)
	return err
}

// EachOutput visits the job's outputs, in the order of their names.
func (f *Folder) EachOutput(visit Visitor) error { return f.own.eachFile(f.maxBytes, false, visit) }

// ReadOwn gets every chunk that the folder's state names, with those of its scratch files.
func (f *Folder) ReadOwn() error { return f.own.eachFile(f.maxBytes, true, Read) }

func (f *Folder) outputs() ([]*entry, error) {
	entries, err := f.own.all()
	return slices.DeleteFunc(slices.Clone(entries), func(e *entry) bool { return e.kind != file || isScratch(e.name) }), err
}

// DescribeOutputs returns a digest of their names and contents, and their times in the order of their names. It reads none of them.
func (f *Folder) DescribeOutputs() (digest, order []byte, err error) {
	entries, err := f.outputs()
	hash := sha256.New()
	for _, e := range entries {
		ref, _ := e.contents.Save(false) // this stores nothing, so it cannot fail
		hash.Write(ref.Append(fmt.Appendf(nil, "%q ", e.name)))
		order = binary.AppendUvarint(order, uint64(e.time))
	}
	return hash.Sum(nil), order, err
}

// Reorder gives the outputs times that have an order from [Folder.DescribeOutputs], which may be hostile.
func (f *Folder) Reorder(order []byte) error {
	entries, err := f.outputs()
	for i := 0; i < len(entries) && err == nil; i++ {
		changed, n := binary.Uvarint(order)
		order, err = order[max(n, 0):], f.relabel(entries[i].name, changed, true, func(e *entry) { e.time = int64(changed) })
	}
	return err
}

// A Label is what an output's pack says of a file, besides its name and contents.
type Label struct {
	// Rank numbers the files in seconds from 1, in the order in which they were last changed, for a job that goes on from its
	// newest restart file. It is zero for a file with no time. The times themselves are not real.
	Rank       time.Duration
	Executable bool
}

// Labels returns those of the job's outputs.
func (f *Folder) Labels() (map[string]Label, error) {
	entries, err := f.outputs()
	ranks := map[int64]time.Duration{}
	for _, e := range entries {
		ranks[e.time] = 0
	}
	delete(ranks, 0)
	for i, changed := range slices.Sorted(maps.Keys(ranks)) {
		ranks[changed] = time.Duration(i+1) * time.Second
	}
	labels := map[string]Label{}
	for _, e := range entries {
		labels[e.name] = Label{ranks[e.time], e.status.Mode&ownerExecutes != 0}
	}
	return labels, err
}

// IsRank reports whether the time of an input, in nanoseconds since 1970, stands for the rank of a [Label].
func IsRank(changed int64) bool { return changed > 0 && changed <= MaxEntries*int64(time.Second) }

// A real time in the first hours of 1970 would pass for a rank, or for none. An input has it this far earlier.
const earlyOffset = -1 << 62

// StoredTime returns the time that an input has for a real one.
func StoredTime(changed time.Time) int64 {
	n := Nanoseconds(changed)
	if n == 0 || IsRank(n) {
		return n + earlyOffset
	}
	return n
}

// RealTime is the reverse of [StoredTime], in nanoseconds since 1970.
func RealTime(stored int64) int64 {
	if n := stored - earlyOffset; n == 0 || IsRank(n) {
		return n
	}
	return stored
}

// EachInput visits the files that [Build] stored, unless they have more than maxBytes.
//
// A receipt says that a job was given the files that this visits. So it refuses an index that Build would not make,
// and in which a job would find something else under one of those names. That also keeps a small index from listing one name without end.
func EachInput(store chunk.Store, root chunk.Digest, maxBytes uint64, visit Visitor) error {
	x := openIndex(store, root)
	entries, err := x.all()
	if err != nil {
		return err
	}
	for _, e := range entries {
		found, _ := x.find(e.name) // every bucket is loaded, so this cannot fail
		dir := path.Dir(e.name)
		if parent, _ := x.find(dir); found != e || e.kind == removed || dir != "." && (parent == nil || parent.kind != directory) {
			return fmt.Errorf("%w: its record of %.80q makes no sense", chunk.ErrMalformed, e.name)
		}
	}
	return x.eachFile(maxBytes, false, visit)
}

// EachGiven is [EachInput] for the files that a mount gives to a job, by the job's names for them.
func (m Mount) EachGiven(store chunk.Store, maxBytes uint64, visit func(name string, size uint64, changed time.Time, isExecutable bool, contents io.Reader) error) error {
	whole := New(store, []Mount{{Name: ".", From: ".", Root: m.Root, Time: m.Time}}, 0)
	return EachInput(store, m.Root, maxBytes, func(theirs string, size uint64, contents io.Reader) error {
		name, isGiven := rebase(theirs, m.From, m.Name)
		if !isGiven {
			return nil
		}
		info, err := whole.Stat(theirs)
		if err != nil {
			return err
		}
		return visit(name, size, time.Unix(0, info.Time), info.Status.Mode == Executable, contents)
	})
}

// eachFile counts the sizes itself, since a hostile state can say anything of them.
func (x *index) eachFile(maxBytes uint64, everything bool, visit Visitor) error {
	entries, err := x.all()
	if err != nil {
		return err
	}
	for _, e := range entries {
		size := e.contents.Size()
		if e.isInherited() || !everything && (e.kind != file || isScratch(e.name)) {
			continue
		}
		if size > maxBytes {
			return fmt.Errorf("%w: its files are too large", chunk.ErrMalformed)
		}
		maxBytes -= size
		if err := visit(e.name, size, e.contents.Reader()); err != nil {
			return err
		}
	}
	return nil
}
