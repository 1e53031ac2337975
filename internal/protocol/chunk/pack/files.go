package pack

import (
	"archive/tar"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Catalogue makes a pack of files out of any bytes that contain them, by adding a
// tail. The tail has the chunks that make a [folder.Mount] of the files, and an index
// that points back at their contents.
type Catalogue struct {
	places map[chunk.Digest]place
	trees  chunk.Map
	files  map[string]chunk.Ref
	dirs   []string
	times  map[string]int64

	executable map[string]bool
}

// NewCatalogue returns a catalogue that has no files yet.
func NewCatalogue() *Catalogue {
	return &Catalogue{places: map[chunk.Digest]place{}, trees: chunk.Map{}, files: map[string]chunk.Ref{}, times: map[string]int64{}, executable: map[string]bool{}}
}

// AddFile reads a file whose contents start at this offset in the pack.
func (c *Catalogue) AddFile(name string, size, offset uint64, contents io.Reader) (err error) {
	if c.files[name], err = c.Add(size, offset, contents); err != nil {
		return fmt.Errorf("reading %s: %w", name, err)
	}
	return nil
}

// Add is [Catalogue.AddFile] for contents that have no name in the pack.
func (c *Catalogue) Add(size, offset uint64, contents io.Reader) (chunk.Ref, error) {
	piece := make([]byte, min(size, chunk.MaxBytes))
	return c.addLeaves(size, offset, func(_ uint64, size int) (chunk.Digest, error) {
		_, err := io.ReadFull(contents, piece[:size])
		return chunk.Sum(piece[:size]), err
	})
}

// addLeaves asks next for the digest of each piece of some contents, in order.
func (c *Catalogue) addLeaves(size, offset uint64, next func(at uint64, size int) (chunk.Digest, error)) (chunk.Ref, error) {
	var leaves []chunk.Digest
	for at := uint64(0); at < size; at += chunk.MaxBytes {
		n := int(min(size-at, chunk.MaxBytes))
		d, err := next(at, n)
		if err != nil {
			return chunk.Ref{}, err
		}
		c.places[d], leaves = place{int64(offset + at), uint32(n)}, append(leaves, d)
	}
	return chunk.Ref{Size: size, Root: chunk.Join(c.trees, leaves)}, nil
}

// copyFile is [Catalogue.AddFile] for one that is in chunks already, and that it writes to out.
func (c *Catalogue) copyFile(name string, offset uint64, contents chunk.Reader, recipe *Recipe, out io.Writer) (err error) {
	c.files[name], err = c.addLeaves(uint64(contents.Size()), offset, func(at uint64, size int) (chunk.Digest, error) {
		d, data, err := contents.Leaf(at)
		if err != nil {
			return d, fmt.Errorf("reading %s: %w", name, err)
		}
		stored := min(len(data), size)
		if recipe.expect(d, stored, size-stored); len(data) != size { // the pack has whole pieces, and so another chunk
			data = append(data[:stored:stored], make([]byte, size-stored)...)
			d = chunk.Sum(data)
		}
		_, err = out.Write(data)
		return d, err
	})
	return err
}

// AddDir adds a directory, which is needed only if it is empty.
func (c *Catalogue) AddDir(name string) { c.dirs = append(c.dirs, name) }

// SetTime says when a file or a directory was last changed.
func (c *Catalogue) SetTime(name string, changed time.Time) { c.times[name] = changed.UnixNano() }

// SetExecutable is for a file that has been added.
func (c *Catalogue) SetExecutable(name string) { c.executable[name] = true }

// Tail returns the bytes that end the pack from this offset on, and the root of its files.
func (c *Catalogue) Tail(offset uint64) (tail, root []byte, err error) {
	top, err := folder.BuildWithTimes(c.trees, c.files, c.dirs, c.times, slices.Collect(maps.Keys(c.executable))...)
	if err != nil {
		return nil, nil, err
	}
	for _, d := range sorted(c.trees) {
		c.places[d] = place{int64(offset) + int64(len(tail)), uint32(len(c.trees[d]))}
		tail = append(tail, c.trees[d]...)
	}
	return appendIndex(tail, c.places), top[:], nil
}

// ErrFileAtTop refuses a mount of one file under the name ".".
var ErrFileAtTop = errors.New(`the name "." merges a directory into the job's folder, and a file needs a name of its own`)

// CheckMount returns an error unless a pack has what the mount takes from it.
func CheckMount(disk Disk, m *pb.Mount) error {
	r, err := Open(disk, m.Pack)
	if err != nil {
		return err
	}
	info, err := folder.New(NewStack(chunk.Map{}, r), []folder.Mount{{Name: ".", Root: chunk.Digest(m.Root), From: "."}}, 0).Stat(m.From)
	if err == nil && m.Name == "." && !info.Dir { // the job would get nothing
		return ErrFileAtTop
	}
	return err
}

// BeginsWith reports whether a mount takes a plain file from its pack, and that begins with some bytes.
func BeginsWith(disk Disk, m *pb.Mount, start []byte) (bool, error) {
	r, err := Open(disk, m.Pack)
	if err != nil {
		return false, err
	}
	files := folder.New(NewStack(chunk.Map{}, r), []folder.Mount{{Name: ".", Root: chunk.Digest(m.Root), From: "."}}, 0)
	if info, err := files.Stat(m.From); err != nil || info.Dir || info.Target != "" {
		return false, err
	}
	got := make([]byte, len(start))
	n, err := files.ReadAt(m.From, got, 0)
	return err == nil && bytes.Equal(got[:n], start), err
}

// WithoutTimes is [folder.WithoutTimes] for a mount's pack.
func WithoutTimes(disk Disk, m *pb.Mount, passOver func(name string) bool) ([]byte, error) {
	r, err := Open(disk, m.Pack)
	if err != nil {
		return nil, err
	}
	return folder.WithoutTimes(NewStack(chunk.Map{}, r), chunk.Digest(m.Root), passOver)
}

// Executables is [folder.Executables] for a pack.
func Executables(disk Disk, c *pb.Content, root []byte) (map[string]bool, error) {
	r, err := Open(disk, c)
	if err != nil {
		return nil, err
	}
	return folder.Executables(NewStack(chunk.Map{}, r), chunk.Digest(root))
}

// CheckWhole reads all the files of a mount's pack, and returns an error unless it can.
func CheckWhole(disk Disk, m *pb.Mount) error { return EachFile(disk, m.Pack, m.Root, folder.Read) }

// Newest returns the latest time that the files of an uploaded pack have in it, in nanoseconds since 1970.
func Newest(disk Disk, m *pb.Mount) (int64, error) {
	r, err := Open(disk, m.Pack)
	if err != nil {
		return 0, err
	}
	return folder.New(NewStack(chunk.Map{}, r), []folder.Mount{{Name: ".", From: ".", Root: chunk.Digest(m.Root)}}, 0).NewestInput()
}

// EachFile visits the files that a pack has under a root, in the order of their names.
func EachFile(disk Disk, c *pb.Content, root []byte, visit folder.Visitor) error {
	r, err := Open(disk, c)
	if err != nil {
		return err
	}
	return folder.EachInput(NewStack(chunk.Map{}, r), chunk.Digest(root), c.Size, visit)
}

// Output makes a pack of the files that a job has written. It is also a plain tar
// archive, so anything can unpack it, and a later job can mount it as it is.
func Output(disk Disk, f *folder.Folder) (*pb.Content, *pb.Files, error) {
	return OutputWith(disk, f, nil)
}

// OutputWith is [Output] with more chunks, which follow the archive. It fills in the recipe, unless that is nil.
func OutputWith(disk Disk, f *folder.Folder, recipe *Recipe, more ...func(into chunk.Store) error) (*pb.Content, *pb.Files, error) {
	labels, err := f.Labels()
	if err != nil {
		return nil, nil, err
	}
	c, files, err := archive(disk, f.EachOutput, labels, recipe, more...)
	if err != nil {
		return nil, nil, err
	}
	files.MountsRead = f.MountsRead()
	return c, files, nil
}

// archive packs the files that each visits, which must come in the order of their names, each as a [chunk.Reader].
func archive(disk Disk, each func(folder.Visitor) error, labels map[string]folder.Label, recipe *Recipe, more ...func(into chunk.Store) error) (*pb.Content, *pb.Files, error) {
	w, catalogue, listed := NewWriter(disk), NewCatalogue(), newListing()
	w.recipe = recipe
	out := tar.NewWriter(w)
	err := each(func(name string, size uint64, contents io.Reader) error {
		header := headerOf(name, size, labels[name])
		if catalogue.SetTime(name, time.Unix(0, int64(labels[name].Rank))); labels[name].Executable {
			catalogue.SetExecutable(name)
		}
		if err := out.WriteHeader(header); err != nil {
			return err
		}
		whole := sha256.New()
		if err := catalogue.copyFile(name, uint64(w.size), contents.(chunk.Reader), recipe, io.MultiWriter(out, whole)); err != nil {
			return err
		}
		return listed.add(name, size, whole.Sum(nil))
	})
	if err != nil {
		return nil, nil, err
	}
	if err := out.Close(); err != nil {
		return nil, nil, err
	}
	w.places = catalogue.places // so it leaves out the chunks of the files
	for _, put := range more {
		if err := put(w); err != nil {
			return nil, nil, err
		}
	}
	tail, root, err := catalogue.Tail(uint64(w.size))
	if err != nil {
		return nil, nil, err
	}
	c, err := w.endWith(tail)
	return c, &pb.Files{Root: root, Sha256: listed.hash.Sum(nil), Count: listed.count, Size: listed.size}, err
}

func headerOf(name string, size uint64, l folder.Label) *tar.Header {
	h := &tar.Header{Name: name, Size: int64(size), Mode: 0o644, ModTime: time.Unix(0, int64(l.Rank))}
	if l.Executable {
		h.Mode = folder.Executable
	}
	return h
}

func labelIn(h *tar.Header) folder.Label {
	l := folder.Label{Executable: h.Mode == folder.Executable}
	if rank := h.ModTime.Truncate(time.Second).UnixNano(); folder.IsRank(rank) {
		l.Rank = time.Duration(rank)
	}
	return l
}

// A listing is what sha256sum prints for some files, sorted by name.
type listing struct {
	hash  hash.Hash
	last  string
	count uint32
	size  uint64
}

func newListing() *listing { return &listing{hash: sha256.New()} }

func (l *listing) add(name string, size uint64, digest []byte) error {
	if name <= l.last {
		return fmt.Errorf("the file %q is out of order", name)
	}
	fmt.Fprintf(l.hash, "%x  %s\n", digest, name)
	l.last, l.count, l.size = name, l.count+1, l.size+size
	return nil
}

// ErrOtherFiles means that an output does not hold the files that were accepted.
var ErrOtherFiles = errors.New("the files are not those that were accepted")

// Unpack calls save for each file in an output, and then checks that they were the
// files described. save must read all of a file. It is given only valid names.
func Unpack(output io.Reader, files *pb.Files, save func(name string, contents io.Reader) error) error {
	return UnpackWithLabels(output, files, map[string]folder.Label{}, save)
}

// UnpackWithLabels also fills in each file's label, before it saves that file.
func UnpackWithLabels(output io.Reader, files *pb.Files, labels map[string]folder.Label, save func(name string, contents io.Reader) error) error {
	in, listed := tar.NewReader(output), newListing()
	for {
		header, err := in.Next()
		switch {
		case err == io.EOF && string(listed.hash.Sum(nil)) == string(files.GetSha256()):
			return nil
		case err == io.EOF || err == io.ErrUnexpectedEOF || errors.Is(err, tar.ErrHeader):
			return ErrOtherFiles
		case err != nil:
			return err
		case !folder.ValidName(header.Name) || uint64(header.Size) > files.GetSize()-listed.size:
			return ErrOtherFiles
		}
		labels[header.Name] = labelIn(header)
		whole := sha256.New()
		if err := save(header.Name, io.TeeReader(in, whole)); err != nil {
			return err
		}
		if listed.add(header.Name, uint64(header.Size), whole.Sum(nil)) != nil {
			return ErrOtherFiles
		}
	}
}
