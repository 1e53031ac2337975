package pack

import (
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/chunk"
	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/protocol/content"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Gathering makes one pack that gives a job the same files, with the same times, as many mounts of outputs would.
type Gathering struct {
	w         *Writer
	catalogue *Catalogue
}

// NewGathering returns one that has no files yet.
func NewGathering(disk Disk) *Gathering { return &Gathering{NewWriter(disk), NewCatalogue()} }

// A Part is what one mount adds to a gathering.
type Part struct {
	mount    folder.Mount
	chunks   chunk.Store
	maxBytes uint64
	// LeavesOut, unless it is nil, says which of its files are not to be added.
	LeavesOut func(name string) bool
}

// ReadPart reads a mount's files into memory, as far as they fit in so many bytes. The disk must stay open for the rest.
func ReadPart(disk Disk, m *pb.Mount, aheadBytes uint64) (Part, error) {
	if err := CheckMount(disk, m); err != nil {
		return Part{}, err
	}
	r, err := Open(disk, m.Pack)
	if err != nil {
		return Part{}, err
	}
	ahead := chunk.Map{}
	p := Part{mount: folder.Mount{Name: m.Name, From: m.From, Root: chunk.Digest(m.Root), Time: m.ChangedNs}, chunks: NewStack(ahead, r), maxBytes: m.Pack.Size}
	return p, p.mount.EachGiven(NewStack(ahead, Recorder{r, ahead}), p.maxBytes, func(name string, size uint64, _ time.Time, _ bool, contents io.Reader) error {
		if size > aheadBytes {
			return nil
		}
		aheadBytes -= size
		return folder.Read(name, size, contents)
	})
}

// ErrTooMuch means that the parts are more than one input may hold.
var ErrTooMuch = fmt.Errorf("they have more than %d GiB, or %d files and directories", maxGatheredBytes>>30, folder.MaxEntries)

const maxGatheredBytes = content.MaxPackBytes - 1<<30 // the rest is for the tail

// Add copies a part's files. They replace earlier ones of the same names.
func (g *Gathering) Add(p Part) error {
	return p.mount.EachGiven(p.chunks, p.maxBytes, func(name string, size uint64, changed time.Time, isExecutable bool, contents io.Reader) error {
		if p.LeavesOut != nil && p.LeavesOut(name) {
			return nil
		} else if uint64(g.w.size)+size > maxGatheredBytes || len(g.catalogue.files) >= folder.MaxEntries {
			return ErrTooMuch
		} else if !folder.ValidName(name) {
			return fmt.Errorf("%.80q: %w", name, folder.ErrBadName)
		}
		g.catalogue.SetTime(name, changed)
		if delete(g.catalogue.executable, name); isExecutable {
			g.catalogue.SetExecutable(name)
		}
		return g.catalogue.AddFile(name, size, uint64(g.w.size), io.TeeReader(contents, g.w))
	})
}

// ErrNames means that the parts' names make no folder.
var ErrNames = errors.New("their names do not fit into one input")

// Finish returns the mount of all the files. Its pack is always a blob, which the disk can open.
func (g *Gathering) Finish() (*pb.Mount, error) {
	if _, err := g.w.Write(make([]byte, max(content.MaxInlineBytes-g.w.size, 0))); err != nil {
		return nil, err
	}
	tail, root, err := g.catalogue.Tail(uint64(g.w.size))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNames, err)
	}
	c, err := g.w.endWith(tail)
	return &pb.Mount{Name: ".", From: ".", Pack: c, Root: root}, err
}
