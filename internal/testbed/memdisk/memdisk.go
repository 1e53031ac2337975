// Package memdisk has a disk in memory, which a test may copy at any moment as a crash would leave it.
package memdisk

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A Disk is Pebble's, without its deadlock. Lock, Link and ReuseForWrite there take a read lock twice,
// so a CrashClone that begins between the two waits for ever.
type Disk struct {
	*vfs.MemFS
	copying sync.Mutex
}

// New returns an empty disk.
func New() *Disk { return &Disk{MemFS: vfs.NewCrashableMem()} }

func (d *Disk) CrashClone(config vfs.CrashCloneCfg) *Disk {
	d.copying.Lock()
	defer d.copying.Unlock()
	return &Disk{MemFS: d.MemFS.CrashClone(config)}
}

func (d *Disk) Lock(name string) (io.Closer, error) {
	d.copying.Lock()
	defer d.copying.Unlock()
	return d.MemFS.Lock(name)
}

func (d *Disk) Link(from, to string) error {
	d.copying.Lock()
	defer d.copying.Unlock()
	return d.MemFS.Link(from, to)
}

func (d *Disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	d.copying.Lock()
	defer d.copying.Unlock()
	return d.MemFS.ReuseForWrite(from, to, category)
}
