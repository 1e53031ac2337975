// Package quota makes the writers that share a disk ask one [Budget] first.
//
// A node's ledger shares its disk with blobs, temporary packs and the traces of trusted replays. A node that
// cannot write its ledger stops, so none of the others may ever fill the disk, even for a moment.
package quota

import (
	"io"
	"io/fs"
	"os"
)

// A Budget lets so many bytes be written, or says why not. They count as used until done is called.
// A nil Budget has no limit.
type Budget func(bytes int) (done func(), err error)

// A File is one whose writes ask its budget. A refusal looks like any other failure of the disk.
type File struct {
	*os.File
	Budget Budget
}

func (f File) spend(bytes int, write func() (int, error)) (int, error) {
	if f.Budget != nil {
		done, err := f.Budget(bytes)
		if err != nil {
			return 0, &fs.PathError{Op: "write", Path: f.Name(), Err: err}
		}
		defer done()
	}
	return write()
}

func (f File) Write(p []byte) (int, error) {
	return f.spend(len(p), func() (int, error) { return f.File.Write(p) })
}

func (f File) WriteAt(p []byte, offset int64) (int, error) {
	return f.spend(len(p), func() (int, error) { return f.File.WriteAt(p, offset) })
}

// WriteString and ReadFrom hide those of [os.File], which package io would otherwise choose.
func (f File) WriteString(s string) (int, error)   { return f.Write([]byte(s)) }
func (f File) ReadFrom(r io.Reader) (int64, error) { return io.Copy(struct{ io.Writer }{f}, r) }
