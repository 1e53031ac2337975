package pack

import (
	"archive/tar"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/twinstep/twinstep/program/chunk"
	"github.com/twinstep/twinstep/program/folder"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// An Archive writes a pack of files. The pack is a plain tar archive, so anything can
// unpack it. After the archive's end come the chunks that make a [folder.Mount]
// of the files, and the index points into the archive for their contents.
type Archive struct {
	pack    *Writer
	tar     *tar.Writer
	piece   []byte
	trees   chunk.Map
	files   map[string]chunk.Ref
	listing *Listing
}

// NewArchive returns an archive that has no files yet.
func NewArchive(disk Disk) *Archive {
	w := NewWriter(disk)
	return &Archive{w, tar.NewWriter(w), make([]byte, chunk.MaxBytes), chunk.Map{}, map[string]chunk.Ref{}, NewListing()}
}

// Add adds a file. Files must come in the order of their names.
func (a *Archive) Add(name string, size uint64, from io.Reader) error {
	if err := a.tar.WriteHeader(&tar.Header{Name: name, Size: int64(size), Mode: 0o644}); err != nil {
		return err
	}
	var leaves []chunk.Digest
	whole := sha256.New()
	for left := size; left > 0; {
		piece := a.piece[:min(left, chunk.MaxBytes)]
		if _, err := io.ReadFull(from, piece); err != nil {
			return fmt.Errorf("reading %s: %w", name, err)
		}
		d := chunk.Sum(piece)
		a.pack.places[d] = place{a.pack.size, uint32(len(piece))}
		if _, err := a.tar.Write(piece); err != nil {
			return err
		}
		whole.Write(piece)
		leaves, left = append(leaves, d), left-uint64(len(piece))
	}
	a.files[name] = chunk.Ref{Size: size, Root: chunk.Join(a.trees, leaves)}
	return a.listing.Add(name, size, whole.Sum(nil))
}

// Finish names the pack, and describes its files.
func (a *Archive) Finish() (*pb.Content, *pb.Files, error) {
	root, err := folder.Build(a.trees, a.files)
	if err = errors.Join(err, a.tar.Close()); err != nil {
		return nil, nil, err
	}
	for _, d := range sorted(a.trees) {
		if err := a.pack.Put(d, a.trees[d]); err != nil {
			return nil, nil, err
		}
	}
	c, err := a.pack.Finish()
	return c, &pb.Files{Root: root[:], Sha256: a.listing.Sum(), Count: a.listing.count, Size: a.listing.size}, err
}

// Output makes a pack of the files that a job has written.
func Output(disk Disk, f *folder.Folder) (*pb.Content, *pb.Files, error) {
	a := NewArchive(disk)
	if err := f.EachOutput(a.Add); err != nil {
		return nil, nil, err
	}
	return a.Finish()
}

// A Listing is what sha256sum prints for some files, sorted by name.
type Listing struct {
	hash  hash.Hash
	last  string
	count uint32
	size  uint64
}

// NewListing returns the listing of no files.
func NewListing() *Listing { return &Listing{hash: sha256.New()} }

// Add adds a line. It refuses a name that is out of order, or unsafe to use.
func (l *Listing) Add(name string, size uint64, digest []byte) error {
	if !folder.ValidName(name) || name <= l.last {
		return fmt.Errorf("%q is not a name that a file can have here", name)
	}
	fmt.Fprintf(l.hash, "%x  %s\n", digest, name)
	l.last, l.count, l.size = name, l.count+1, l.size+size
	return nil
}

// Sum returns the SHA-256 of the listing.
func (l *Listing) Sum() []byte { return l.hash.Sum(nil) }

// Unpack calls save for each file in a pack of files, and then checks that they
// were the files with this listing. The names that it passes on are valid.
func Unpack(pack io.Reader, listingSum []byte, save func(name string, contents io.Reader) error) error {
	in, listing := tar.NewReader(pack), NewListing()
	for {
		header, err := in.Next()
		switch {
		case err == io.EOF && string(listing.Sum()) == string(listingSum):
			return nil
		case err == io.EOF:
			return errors.New("the files are not those that were accepted")
		case err != nil:
			return err
		case !folder.ValidName(header.Name):
			return fmt.Errorf("%q is not a name that a file can have", header.Name)
		}
		whole := sha256.New()
		if err := save(header.Name, io.TeeReader(in, whole)); err != nil {
			return err
		}
		if err := listing.Add(header.Name, uint64(header.Size), whole.Sum(nil)); err != nil {
			return err
		}
	}
}
