//go:build !linux

package outside

import (
	"errors"
	"os"
	"os/exec"
	"time"
)

func holdForks() (release func()) { return func() {} }

func makePipe(*os.Root, string) {}

// OnlineCores returns zero, for a number that is not known.
func OnlineCores() int { return 0 }

// CoresOfGroup needs Linux.
func CoresOfGroup() []int { return nil }

// ForbidsPrograms reports whether a directory is on a file system that is mounted noexec.
func ForbidsPrograms(string) bool { return false }

// CannotConfine says why a job cannot be kept from the lab's files here.
func CannotConfine() error { return errors.ErrUnsupported }

// runKept is never reached here, since there is no jail to compare with.
func (Job) runKept(*exec.Cmd, []string, string) (time.Duration, error) {
	return 0, errors.ErrUnsupported
}

// Keep needs Linux.
func Keep([]string) error { return errors.ErrUnsupported }
