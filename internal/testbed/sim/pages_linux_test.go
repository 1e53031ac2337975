package sim

import (
	"fmt"
	"os"
	"strings"

	"golang.org/x/sys/unix"
)

// A large night reads gigabytes at random, so it runs faster in huge pages. See journal/quick-simulator.md.
func init() {
	useHugePages = func() {
		mappings, _ := os.ReadFile("/proc/self/maps")
		for line := range strings.Lines(string(mappings)) {
			var from, to uintptr
			if _, err := fmt.Sscanf(line, "%x-%x rw-p", &from, &to); err == nil {
				unix.Syscall(unix.SYS_MADVISE, from, to-from, unix.MADV_COLLAPSE)
			}
		}
	}
}
