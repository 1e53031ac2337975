//go:build unix

package saved

import (
	"os"
	"syscall"
)

// noFollow keeps a link in a shared folder from opening another file to everybody.
const noFollow = syscall.O_NOFOLLOW

// share lets all who may write in a folder use its record. Only the record's owner can, so a failure is no error.
func share(record *os.File, dir string) {
	folder, err := os.Stat(dir)
	if err != nil || folder.Mode()&0o020 == 0 {
		return
	}
	info, err := record.Stat()
	if err != nil {
		return
	}
	if folder.Mode()&0o002 != 0 {
		record.Chmod(info.Mode() | 0o066)
	} else if record.Chown(-1, int(folder.Sys().(*syscall.Stat_t).Gid)) == nil {
		record.Chmod(info.Mode() | 0o060)
	}
}
