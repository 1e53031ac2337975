package main

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/local"
)

func TestEveryThreadOfAWorkerHasALowPriority(t *testing.T) {
	t.Parallel()
	nobody := identity.Token{Nodes: []string{"127.0.0.1:1"}}
	worker := exec.CommandContext(t.Context(), "twinstep", "worker", "--data", t.TempDir(), "--token", nobody.String())
	worker.Env = append(os.Environ(), local.StrictVariable+"=1")
	stderr, _ := worker.StderrPipe()
	if err := worker.Start(); err != nil {
		t.Fatal(err)
	}
	defer worker.Wait()
	defer worker.Process.Kill()
	for lines := bufio.NewScanner(stderr); lines.Scan() && !strings.Contains(lines.Text(), "no coordinator"); {
	}
	threads, err := os.ReadDir(fmt.Sprintf("/proc/%d/task", worker.Process.Pid))
	if len(threads) < 2 {
		t.Fatalf("%d threads: %v", len(threads), err)
	}
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		if priority, err := unix.Getpriority(unix.PRIO_PROCESS, id); err == nil && 20-priority < 10 {
			t.Errorf("thread %d has the nice value %d", id, 20-priority)
		}
	}
}
