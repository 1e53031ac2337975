package memdisk

import (
	"errors"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADiskCanBeCopiedWhileItsFilesAreLockedLinkedAndReused(t *testing.T) {
	const rounds = 20_000
	d := New()
	var copier sync.WaitGroup
	defer copier.Wait()
	copier.Go(func() {
		for range rounds {
			d.CrashClone(vfs.CrashCloneCfg{})
		}
	})
	for range rounds {
		lock, errLock := d.Lock("a")
		errLink := d.Link("a", "b")
		file, errReuse := d.ReuseForWrite("b", "c", vfs.WriteCategoryUnspecified)
		if err := errors.Join(errLock, errLink, errReuse); err != nil {
			t.Fatal(err)
		}
		lock.Close()
		file.Close()
	}
}
