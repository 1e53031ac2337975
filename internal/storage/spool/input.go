package spool

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"io"
	"os"
	"path"
	"path/filepath"
	"sort"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/chunk/pack"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/hostpath"
	"github.com/twinstep/twinstep/internal/storage/piece"
	"github.com/twinstep/twinstep/internal/storage/secret"
	"github.com/twinstep/twinstep/internal/storage/workspace"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A single file is packed under this name, so that it is the same pack whatever jobs call it.
const singleName = "file"

// An Input is the pack of one of the lab's files, or of all the files under one directory. It is an
// [io.ReaderAt] that copies nothing: it gives the files end to end, read from where they lie, and then a tail.
type Input struct {
	Content *pb.Content
	Pieces  piece.List

	root  []byte
	name  string // what a job calls it, unless it says otherwise
	from  string
	parts []part
	size  int64
	// The time of a single file is not in its pack, which is then the same for every copy of the file.
	changedNs int64
	origin    uint32
}

// A part is a file, or else some bytes.
type part struct {
	end  int64
	path string
	data []byte
}

type packer struct {
	Input
	catalogue    *pack.Catalogue
	hash, cutter io.Writer
	unread       []func() error // files are read only once all have been found, and are not too large
	progress     func(readBytes, foundBytes int64)
	entries      int
	without      os.FileInfo // or nil
}

func build(name, from string, addFiles func(*packer) error) (*Input, error) {
	hash, cutter := sha256.New(), piece.ByContent()
	p := &packer{Input: Input{name: name, from: from}, catalogue: pack.NewCatalogue(), hash: hash, cutter: cutter, progress: func(int64, int64) {}}
	if err := addFiles(p); err != nil {
		return nil, err
	}
	const tailShare = 64 // far more than the tail takes
	if most := int64(content.MaxPackBytes - content.MaxPackBytes/tailShare); p.size > most {
		return nil, fmt.Errorf("one item of a job's files has %.1f GiB, and may have %d: split it into several", float64(p.size)/(1<<30), most>>30)
	}
	p.progress(0, p.size)
	for _, read := range p.unread {
		if err := read(); err != nil {
			return nil, err
		}
	}
	tail, root, err := p.catalogue.Tail(uint64(p.size))
	if err != nil {
		return nil, err
	}
	io.MultiWriter(hash, cutter).Write(tail)
	p.Pieces = cutter.List()
	p.append(part{data: tail}, int64(len(tail)))
	p.root, p.Content = root, &pb.Content{Sha256: hash.Sum(nil), Size: uint64(p.size)}
	if !content.IsBlob(p.Content) {
		p.Content.Inline = make([]byte, p.size)
		_, err = p.ReadAt(p.Content.Inline, 0)
	}
	done := p.Input // without the catalogue
	return &done, err
}

// InputOfBytes returns the pack of one file with these contents.
func InputOfBytes(data []byte) (*Input, error) {
	return build("", singleName, func(p *packer) error {
		p.append(part{data: data}, int64(len(data)))
		return p.read(singleName, "a file of the job", 0, p.size, bytes.NewReader(data))
	})
}

// InputOfPath returns the pack of a file or a directory. It follows symbolic links.
func InputOfPath(local string) (*Input, error) { return InputWithout(local, "") }

// InputWithout is [InputOfPath] that leaves out the directory at another path, if that is inside.
func InputWithout(local, without string) (*Input, error) {
	return InputWithProgress(local, without, func(int64, int64) {})
}

// InputWithProgress is [InputWithout] that tells progress of the bytes that it has found, and of each count that it has read.
func InputWithProgress(local, without string, progress func(readBytes, foundBytes int64)) (*Input, error) {
	if info, err := os.Stat(local); err == nil && info.IsDir() {
		return build(".", ".", func(p *packer) error {
			p.without, _ = os.Stat(without)
			p.origin, p.progress = originOf(local), progress
			return p.addPath(".", local)
		})
	}
	return build(filepath.Base(local), singleName, func(p *packer) error {
		p.origin, p.progress = originOf(local), progress
		return p.addPath(singleName, local)
	})
}

func originOf(local string) uint32 {
	names := hostpath.Names(local)
	return folder.OriginOf(names[len(names)-1])
}

func (p *Input) append(next part, size int64) {
	p.size += size
	next.end = p.size
	p.parts = append(p.parts, next)
}

// read takes in the file that lies at an offset of the pack. People know it as shown.
func (p *packer) read(name, shown string, offset, size int64, contents io.ReaderAt) error {
	copyTo := func(w io.Writer) func(io.Reader) error {
		return func(r io.Reader) error {
			_, err := io.Copy(w, io.LimitReader(r, size))
			return err
		}
	}
	return fanOut(io.NewSectionReader(contents, 0, size),
		func(r io.Reader) error { return secret.Refuse(shown, r) },
		func(r io.Reader) error { return p.catalogue.AddFile(name, uint64(size), uint64(offset), r) },
		copyTo(io.MultiWriter(p.hash, progressWriter(p.progress))), copyTo(p.cutter))
}

type progressWriter func(readBytes, foundBytes int64)

func (w progressWriter) Write(p []byte) (int, error) {
	w(int64(len(p)), 0)
	return len(p), nil
}

func (p *packer) addPath(name, local string) error {
	info, err := os.Stat(local)
	if err == nil && name != "." && os.SameFile(info, p.without) {
		return nil
	} else if err == nil && p.from == singleName {
		p.changedNs = folder.StoredTime(info.ModTime())
	} else if err == nil {
		p.catalogue.SetTime(name, time.Unix(0, folder.StoredTime(info.ModTime()))) // a model may go on from its newest restart file
	}
	switch p.entries++; {
	case err != nil:
		return err
	case name != "." && !folder.ValidName(name):
		return fmt.Errorf("a job cannot be given %q: its name is too long, or has a backslash or a control character", local)
	case p.entries > folder.MaxEntries:
		return fmt.Errorf("%s is beyond the %d files that one directory can give a job", local, folder.MaxEntries)
	case info.IsDir():
		return p.addDir(name, local)
	case !info.Mode().IsRegular():
		// A pipe or a device could not be read again to upload it, or might never end.
		return fmt.Errorf("the input %s is not a regular file", local)
	}
	if err := secret.RefusePath(local); err != nil {
		return err
	}
	if info.Mode()&0o100 != 0 {
		p.catalogue.SetExecutable(name)
	}
	offset := p.size
	p.append(part{path: local}, info.Size())
	p.unread = append(p.unread, func() error {
		file, err := os.Open(local)
		if err != nil {
			return err
		}
		defer file.Close()
		return p.read(name, local, offset, info.Size(), file)
	})
	return nil
}

func (p *packer) addDir(name, local string) error {
	inside, err := workspace.ReadInputs(local)
	if err != nil {
		return err
	}
	p.catalogue.AddDir(name)
	for _, entry := range inside {
		if err := p.addPath(path.Join(name, entry.Name()), hostpath.Join(local, entry.Name())); err != nil {
			return err
		}
	}
	return nil
}

// Mount returns the mount that gives a job all of the pack under a name. If that
// is empty, a file keeps its own name, and a directory is merged into the top.
func (p *Input) Mount(name string) *pb.Mount {
	if name == "" {
		name = p.name
	}
	return &pb.Mount{Name: name, Pack: p.Content, Root: p.root, From: p.from, ChangedNs: p.changedNs, Origin: p.origin}
}

// MakeBlob pads a small pack until it is a blob, which is stored once and not with
// every job. The mounts that it has given change with it.
func (p *Input) MakeBlob() {
	data := pack.Pad(p.Content.Inline, content.MaxInlineBytes+1)
	p.Content.Sha256, p.Content.Size, p.Content.Inline = content.Of(data).Sha256, uint64(len(data)), nil
	p.parts, p.size, p.Pieces = []part{{end: int64(len(data)), data: data}}, int64(len(data)), nil
}

// ReadAt implements [io.ReaderAt].
func (p *Input) ReadAt(into []byte, offset int64) (n int, err error) {
	for n < len(into) && err == nil {
		at := offset + int64(n)
		i := sort.Search(len(p.parts), func(i int) bool { return p.parts[i].end > at })
		if i == len(p.parts) {
			return n, io.EOF
		}
		start := int64(0)
		if i > 0 {
			start = p.parts[i-1].end
		}
		var read int
		read, err = p.parts[i].readAt(into[n:][:min(int64(len(into)-n), p.parts[i].end-at)], at-start)
		n += read
	}
	return n, err
}

func (p part) readAt(into []byte, offset int64) (int, error) {
	if p.path == "" {
		return copy(into, p.data[offset:]), nil
	}
	file, err := os.Open(p.path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	n, err := file.ReadAt(into, offset)
	if err == io.EOF {
		err = &os.PathError{Op: "read", Path: p.path, Err: io.ErrUnexpectedEOF}
	}
	return n, err
}
