//go:build !linux

package outside

import (
	"os/exec"
	"time"
)

// runOnOneCore is never reached here, since there is no jail to compare with.
func runOnOneCore(cmd *exec.Cmd, _ time.Duration) error { return cmd.Run() }
