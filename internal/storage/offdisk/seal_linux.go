package offdisk

import (
	"errors"
	"fmt"
	"os"
	"syscall"
)

// sealOf returns "" if it cannot tell. No program can set a ctime, so a copy of the stamp has another, even one that is written over it.
func sealOf(path string) string {
	var note, stamp syscall.Stat_t
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if errors.Join(err, syscall.Stat(path+noteSuffix, &note), syscall.Stat(path+stampSuffix, &stamp)) != nil {
		return ""
	}
	return fmt.Sprintf("%s%d %d\n", boot, note.Ino, stamp.Ctim.Nano())
}
