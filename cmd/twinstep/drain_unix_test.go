//go:build unix

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func TestOnSIGTERMAWorkerFinishesItsRunGivesBackTheRestAndExits(t *testing.T) {
	long.Test(t)
	t.Parallel()
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, dir := t.Context(), t.TempDir()
	cluster, err := local.Start(ctx, "twinstep", dir, 1, func(c *config.Config) { c.ProgressTimeoutMs = 600_000 })
	must(err)
	defer cluster.Stop()
	c := cluster.Client
	must(cluster.AllowReplays(ctx, false))
	token, err := c.AddOwner(ctx, client.Owner{Name: "leaver", Slots: new(uint32(32))})
	must(err)
	leaver := exec.CommandContext(ctx, "twinstep", "worker", "--name", "leaver", "--slots", "1", "--token", token,
		"--data", filepath.Join(dir, "leaver"), "--misbehave", "slow:factor=10", "--memory", "1GB", "--disk", "1GB", "--grace", "0")
	must(leaver.Start())

	jobs := make([]client.Job, 3)
	for i := range jobs {
		jobs[i] = client.Job{Name: fmt.Sprint("j", i), Program: "ocean", Steps: 60_000, Input: fmt.Appendf(nil, "nx=16 ny=16 seed=%d wind=100", i)}
	}
	_, err = c.Submit(ctx, "night", jobs, nil)
	must(err)
	must(cluster.Until(ctx, "a run to begin", func() (bool, error) {
		traces, _ := os.ReadDir(filepath.Join(dir, "leaver", "traces"))
		return len(traces) > 0, nil
	}))
	must(leaver.Process.Signal(syscall.SIGTERM))
	_, err = cluster.AddWorker(ctx, local.Worker{Name: "north", Owner: "north", Slots: 3})
	must(err)
	must(leaver.Wait())

	_, err = cluster.AddWorker(ctx, local.Worker{Name: "south", Owner: "south", Slots: 3})
	must(err)
	b, err := c.Wait(ctx, "night")
	must(err)
	vouched := 0
	for r, err := range c.Results(ctx, "night") {
		must(err)
		if slices.Contains(r.Result.Owners, "leaver") {
			vouched++
		}
	}
	if b.Accepted != b.Jobs || vouched == 0 || vouched == len(jobs) {
		t.Errorf("it vouched for %d jobs of %v", vouched, b)
	}
}
