//go:build unix && !linux

package local

import (
	"os"
	"os/exec"
	"syscall"
	"time"
)

const stopSettlingTime = 100 * time.Millisecond

// startTied can only leave the child in its parent's group, where a hang-up or
// Ctrl-C reaches both.
func startTied(cmd *exec.Cmd) error { return cmd.Start() }

// freeze stops or continues a process.
func freeze(p *os.Process, frozen bool) error {
	if !frozen {
		return p.Signal(syscall.SIGCONT)
	}
	err := p.Signal(syscall.SIGSTOP)
	time.Sleep(stopSettlingTime) // a thread in the middle of a write finishes it first
	return err
}
