package spool

import (
	"io/fs"
	"maps"
	"os"
	"syscall"

	"github.com/twinstep/twinstep/internal/protocol/chunk/folder"
)

// GiveFarDates is for copies that have their times from [os.Chtimes], which reaches only from 1677 to 2262. It gives them the dates
// that those stand for. If the file system cannot hold one, all keep their times, since those are at least in the right order.
func GiveFarDates(copies map[string]fs.FileInfo) {
	dated := map[string]fs.FileInfo{}
	for path, before := range copies {
		if before == nil || before.Mode().Type() == fs.ModeSymlink {
			continue
		}
		date := folder.Date(folder.Nanoseconds(before.ModTime()))
		if date.Equal(before.ModTime()) {
			continue
		}
		whole := syscall.Timespec{Sec: date.Unix()}
		syscall.UtimesNano(path, []syscall.Timespec{whole, whole})
		after, err := os.Lstat(path)
		if dated[path] = after; err != nil || !after.ModTime().Equal(date) {
			for path := range dated {
				os.Chtimes(path, copies[path].ModTime(), copies[path].ModTime())
			}
			return
		}
	}
	maps.Copy(copies, dated)
}
