package main

import (
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/crowd"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestANodeKeepsFilesForItsLedgerAndNamesItsLimit(t *testing.T) {
	long.Test(t)
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	const maxFiles = 200
	ctx, dir := t.Context(), t.TempDir()
	limited, pid := filepath.Join(dir, "limited"), filepath.Join(dir, "pid")
	// A file that this process had opened for writing could still be open in a fork, and then not be run.
	must(exec.Command("sh", "-c", `echo "$1" >"$0" && chmod +x "$0"`, limited,
		fmt.Sprintf("#!/bin/sh\necho $$ >'%s'\nulimit -n %d\nexec twinstep \"$@\"", pid, maxFiles)).Run())
	cluster, err := local.Start(ctx, limited, dir, 1)
	must(err)
	var workers sync.WaitGroup
	t.Cleanup(func() { workers.Wait(); cluster.Stop() })
	workers.Go(func() {
		crowd.Crowd{Members: crowd.Honest("w", maxFiles), Dir: dir, Arrival: 2 * time.Second}.Run(ctx, cluster.Client)
	})
	must(cluster.Until(ctx, "the node to name its limit", func() (bool, error) {
		return strings.Contains(cluster.Coordinators[0].Log(1<<20), "limit on open files"), nil
	}))

	token, err := identity.ParseToken(cluster.Token)
	must(err)
	for range maxFiles {
		stranger, err := net.Dial("tcp", token.Nodes[0])
		must(err)
		defer stranger.Close()
	}
	lab, err := client.New(cluster.Token) // its connection is accepted after all of theirs
	must(err)
	defer lab.Close()
	must(lab.Nodes(ctx)[0].Err)
	number, err := os.ReadFile(pid)
	must(err)
	open, err := os.ReadDir(filepath.Join("/proc", strings.TrimSpace(string(number)), "fd"))
	if must(err); len(open) > maxFiles-10 {
		t.Errorf("the node has %d files open, of %d", len(open), maxFiles)
	}
}
