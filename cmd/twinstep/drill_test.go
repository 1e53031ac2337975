//go:build linux

package main

import (
	"bufio"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestAnInterruptedDrillFailsAndLeavesNothing(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	cmd := exec.CommandContext(t.Context(), "twinstep", "drill", "load", "--workers", "4", "--jobs", "100", "--history", "100000000")
	cmd.Env = append(os.Environ(), "TMPDIR="+dir)
	output, err := cmd.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), "connected"); {
	}
	if running := processesIn(dir); len(running) != 4 {
		t.Errorf("want 3 coordinators and a host, got %q", running)
	}
	cmd.Process.Signal(syscall.SIGINT)
	if cmd.Wait() == nil {
		t.Error("it claimed success")
	}
	requireNothingLeft(t, dir)
}
