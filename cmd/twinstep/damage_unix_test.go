//go:build unix

package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// damageLog kills a node, and flips a bit in a table of its Raft log. The restart
// before that is what makes Pebble write the table.
func (s *site) damageLog(node *local.Process) {
	s.t.Helper()
	s.must(node.Restart())
	s.healthy()
	node.Kill()
	tables, _ := filepath.Glob(filepath.Join(node.Disk(), "ledger", "log", "*.sst"))
	if len(tables) == 0 {
		s.t.Fatal("the log has no table")
	}
	for _, table := range tables {
		data, err := os.ReadFile(table)
		s.must(err)
		data[10] ^= 1
		s.must(os.WriteFile(table, data, 0o600))
	}
}

func TestANodeWithAFlippedBitRebuildsItselfWithNobodyRestartingIt(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.run("before", blobSide)
	for _, node := range s.Coordinators {
		s.damageLog(node)
		s.must(node.Start())
		s.healthy()
		log, err := os.ReadFile(filepath.Join(node.Disk(), "..", "stderr"))
		if s.must(err); !strings.Contains(string(log), "has been rebuilt") {
			t.Fatalf("%s was not rebuilt:\n%s", node.Name, log)
		}
	}
	s.run("after", smallSide)
	s.checkPromises()
}

func TestASingleNodeWithAFlippedBitStopsAndSaysWhatToDo(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("before", smallSide)
	s.damageLog(s.Coordinators[0])
	for range 2 {
		output, err := exec.CommandContext(t.Context(), "twinstep", "coordinator",
			"--config", filepath.Join(s.dir, "config", "node-1.conf"), "--data", s.Coordinators[0].Disk()).CombinedOutput()
		if exit, ok := errors.AsType[*exec.ExitError](err); !ok || exit.ExitCode() != 2 || !strings.Contains(string(output), "restore a backup") {
			t.Fatalf("%v: %s", err, output)
		}
	}
}
