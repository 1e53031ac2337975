package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// openDatabase must run under [Disk.Guard], since it never returns if a write fails.
//
// pebble.Open starts compactions before its last writes. If one of those returned an error,
// as on a full disk, Open would free the caches that the compactions use, and they would panic.
func (d *Disk) openDatabase(name string, options *pebble.Options) (*pebble.DB, error) {
	fs := &openingFS{FS: options.FS, disk: d}
	defer fs.opened.Store(true)
	options.FS = fs
	return pebble.Open(fs.PathJoin(d.dir, name), options)
}

// An openingFS halts at a write that fails before its database has opened.
type openingFS struct {
	vfs.FS
	disk   *Disk
	opened atomic.Bool
}

func (fs *openingFS) check(err error) error {
	if err != nil && !fs.opened.Load() {
		fs.disk.halt(readFailure(err))
	}
	return err
}

func (fs *openingFS) watch(file vfs.File, err error) (vfs.File, error) {
	if fs.check(err) != nil || fs.opened.Load() {
		return file, err
	}
	return openingFile{file, fs}, nil
}

func (fs *openingFS) Unwrap() vfs.FS { return fs.FS }

func (fs *openingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.watch(fs.FS.Create(name, category))
}

func (fs *openingFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.watch(fs.FS.ReuseForWrite(from, to, category))
}

func (fs *openingFS) OpenDir(name string) (vfs.File, error) { return fs.watch(fs.FS.OpenDir(name)) }

func (fs *openingFS) Rename(from, to string) error { return fs.check(fs.FS.Rename(from, to)) }

type openingFile struct {
	vfs.File
	fs *openingFS
}

func (f openingFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.fs.check(err)
}

func (f openingFile) Sync() error  { return f.fs.check(f.File.Sync()) }
func (f openingFile) Close() error { return f.fs.check(f.File.Close()) }
