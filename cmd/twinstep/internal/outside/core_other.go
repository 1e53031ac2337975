//go:build !linux

package outside

import (
	"errors"
	"os/exec"
	"time"
)

// runOnOneCore is never reached here, since there is no jail to compare with.
func runOnOneCore(cmd *exec.Cmd, _ []string, _ time.Duration) error { return cmd.Run() }

// CannotConfine says why a job cannot be kept from the lab's files here.
func CannotConfine() error { return errors.ErrUnsupported }
