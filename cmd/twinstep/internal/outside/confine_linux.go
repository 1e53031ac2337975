package outside

import (
	"errors"
	"fmt"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The run outside is confined with Landlock, which needs no privilege and works in most containers. The kernel
// checks the file that a path leads to, so it does not matter how the program finds its way back to the lab's files.
// It can still read all that the lab can. A [guard] refuses the changes that Landlock cannot, and the network.

// changes are all the ways to make, change or remove a file that Landlock knows.
const changes = unix.LANDLOCK_ACCESS_FS_WRITE_FILE | unix.LANDLOCK_ACCESS_FS_TRUNCATE | unix.LANDLOCK_ACCESS_FS_REFER |
	unix.LANDLOCK_ACCESS_FS_REMOVE_DIR | unix.LANDLOCK_ACCESS_FS_REMOVE_FILE |
	unix.LANDLOCK_ACCESS_FS_MAKE_CHAR | unix.LANDLOCK_ACCESS_FS_MAKE_DIR | unix.LANDLOCK_ACCESS_FS_MAKE_REG | unix.LANDLOCK_ACCESS_FS_MAKE_SOCK |
	unix.LANDLOCK_ACCESS_FS_MAKE_FIFO | unix.LANDLOCK_ACCESS_FS_MAKE_BLOCK | unix.LANDLOCK_ACCESS_FS_MAKE_SYM

// CannotConfine says why a job cannot be kept from the lab's files here, or returns nil.
func CannotConfine() error {
	const firstWithTruncate = 3
	if version, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, 0, 0, unix.LANDLOCK_CREATE_RULESET_VERSION); errno != 0 || version < firstWithTruncate {
		return errors.New("this kernel does not have the Landlock of Linux 6.2")
	}
	return cannotGuard()
}

// confine lets the calling thread, and whatever it starts, write only below these paths and to a few devices. With no paths it does nothing.
func confine(writable []string) error {
	if len(writable) == 0 {
		return nil
	}
	handled := unix.LandlockRulesetAttr{Handled_access_fs: changes}
	rules, _, errno := unix.Syscall(unix.SYS_LANDLOCK_CREATE_RULESET, uintptr(unsafe.Pointer(&handled)), unsafe.Sizeof(handled), 0)
	if errno != 0 {
		return fmt.Errorf("confining it with Landlock: %w", errno)
	}
	defer unix.Close(int(rules))
	// A rule that cannot be added only leaves the program with fewer rights.
	allow := func(access uint64, paths ...string) {
		for _, path := range paths {
			if fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0); err == nil {
				rule := unix.LandlockPathBeneathAttr{Allowed_access: access, Parent_fd: int32(fd)}
				unix.Syscall6(unix.SYS_LANDLOCK_ADD_RULE, rules, unix.LANDLOCK_RULE_PATH_BENEATH, uintptr(unsafe.Pointer(&rule)), 0, 0, 0)
				unix.Close(fd)
			}
		}
	}
	allow(changes, writable...)
	allow(unix.LANDLOCK_ACCESS_FS_WRITE_FILE|unix.LANDLOCK_ACCESS_FS_TRUNCATE, writable...) // a plain file takes no other rule
	allow(unix.LANDLOCK_ACCESS_FS_WRITE_FILE, "/dev/null", "/dev/zero", "/dev/random", "/dev/urandom")
	unix.Prctl(unix.PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0) // without which the next call fails
	if _, _, errno := unix.Syscall(unix.SYS_LANDLOCK_RESTRICT_SELF, rules, 0, 0); errno != 0 {
		return fmt.Errorf("confining it with Landlock: %w", errno)
	}
	return nil
}
