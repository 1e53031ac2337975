package inputfiles

import (
	"fmt"
	"io"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
	"github.com/twinstep/twinstep/internal/storage/spool"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Disk is the disk of a job that runs on the lab's own machine, with no cluster.
type Disk struct {
	*spool.Spool
	packs map[string]*Pack // by digest
}

// NewDisk returns a disk that has no inputs yet. It must be closed.
func NewDisk() *Disk { return &Disk{spool.New("", nil), map[string]*Pack{}} }

// Mount adds a file or a directory to the disk. See [Pack.Mount].
func (d *Disk) Mount(name, local string) (*pb.Mount, error) {
	p, err := OfPath(local)
	if err != nil {
		return nil, err
	}
	d.packs[string(p.Content.Sha256)] = p
	m := p.Mount(name)
	if m.Name != "." && !folder.ValidName(m.Name) {
		return nil, fmt.Errorf("%q cannot be the name of an input", m.Name)
	}
	return m, nil
}

// Open returns the bytes of a pack.
func (d *Disk) Open(c *pb.Content) (io.ReaderAt, error) {
	if p := d.packs[string(c.Sha256)]; p != nil {
		return p, nil
	}
	return d.Spool.Open(c)
}
