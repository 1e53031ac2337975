package local

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"time"
)

// startTied starts a child that dies with this thread. In a group of its own, it
// does not hear the terminal's Ctrl-C, and so waits for its parent to end it.
func startTied(cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd.Start()
}

// freeze stops or continues a process. A stop takes hold thread by thread, and
// one in the middle of a write finishes it first, so this waits for them all.
func freeze(p *os.Process, frozen bool) error {
	if !frozen {
		return p.Signal(syscall.SIGCONT)
	}
	for began := time.Now(); time.Since(began) < maxWait(); time.Sleep(time.Millisecond) {
		if err := p.Signal(syscall.SIGSTOP); err != nil || stopped(p.Pid) {
			return err
		}
	}
	return fmt.Errorf("it did not stop within %v", maxWait())
}

func stopped(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/stat", pid))
	for _, thread := range threads {
		// The state follows the command's name, which is in brackets.
		stat, err := os.ReadFile(thread)
		if err == nil && !bytes.HasPrefix(stat[bytes.LastIndexByte(stat, ')')+1:], []byte(" T")) {
			return false
		}
	}
	return true
}
