package kernel

import (
	"cmp"

	"github.com/zeebo/xxh3"
)

// Fortran and HDF5 tell by the device and the inode whether two files are the same. So all files are on one device, and
// each keeps its inode for life. One that the job finds has an odd number, which follows from the path at which it was
// found. One that the job makes has the next even number. The folder stores a number only where the path does not give it.

func inodeAt(abs string) uint64 { return xxh3.HashString(abs)>>1 | 1 }

// inodeOf takes a name in the job's folder, or a path.
func (fs *fileSystem) inodeOf(name string) uint64 {
	if inode, _, ok := wasDirectory(name); ok {
		return inode
	}
	abs := fs.pathOf(name)
	if inFolder, ok := fs.folderName(abs); ok && !fs.isStream(inFolder) || fs.Files != nil && isUnlinked(name) {
		info, _ := fs.Files.Stat(inFolder)
		if e := fs.Home.At(abs); info.ID == 0 && !info.Given && e != nil && e.Inode != 0 { // it has other names
			return e.Inode<<1 | 1
		}
		return cmp.Or(info.ID, inodeAt(abs))
	}
	return inodeAt(abs)
}

// register is for a file or a directory that the program has made.
func (fs *fileSystem) register(name string) error {
	fs.Made++
	return cmp.Or(fs.Files.SetID(name, 2*fs.Made), fs.touchParent(fs.pathOf(name)))
}
