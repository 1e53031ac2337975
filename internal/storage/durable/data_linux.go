package durable

import (
	"os"
	"syscall"
)

// SyncData makes a file's bytes and size durable, but perhaps not its times. If the file
// was only written over, that spares the file system a commit of its journal.
func SyncData(f *os.File) error {
	for {
		switch err := syscall.Fdatasync(int(f.Fd())); err {
		case nil:
			return nil
		case syscall.EINTR:
		default:
			return &os.PathError{Op: "sync", Path: f.Name(), Err: err}
		}
	}
}
