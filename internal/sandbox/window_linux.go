package sandbox

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// newWindow returns memory that a child can map from the file, and what frees it. They are nil if the system refuses.
func newWindow() (_ *os.File, window []byte, free func()) {
	fd, err := unix.MemfdCreate("twinstep-window", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, nil, nil
	}
	file := os.NewFile(uintptr(fd), "the window")
	if err = file.Truncate(bufferBytes); err == nil {
		window, err = unix.Mmap(fd, 0, bufferBytes, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	}
	if err != nil {
		file.Close()
		return nil, nil, nil
	}
	return file, window, func() { unix.Munmap(window) }
}

// mapWindow is the child's end. It closes the file, so no program that takes the child over can cut the parent's memory short.
func mapWindow() ([]byte, error) {
	const fd = 3
	window, err := unix.Mmap(fd, 0, bufferBytes, unix.PROT_READ, unix.MAP_SHARED)
	return window, errors.Join(err, unix.Close(fd))
}
