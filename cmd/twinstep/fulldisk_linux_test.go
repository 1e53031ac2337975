package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator"
	"github.com/twinstep/twinstep/internal/drill/local"
)

// onSmallDisk runs a node until it stops, and then again with more room.
const onSmallDisk = `
mount -t tmpfs -o size=3m none disk || exit
twinstep coordinator --config config/node-1.conf --data disk
echo "exit status $?"
mount -o remount,size=1g disk
exec twinstep coordinator --config config/node-1.conf --data disk`

func TestAFullDiskStopsTheNodeWhichSaysWhyAndLosesNothingConfirmed(t *testing.T) {
	dir := t.TempDir()
	if err := exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "none", dir).Run(); err != nil {
		t.Skipf("this user cannot mount a small disk: %v", err)
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	addresses, err := local.FreeAddresses(1)
	must(err)
	must(coordinator.Init(filepath.Join(dir, "config"), addresses))
	must(os.Mkdir(filepath.Join(dir, "disk"), 0o700))
	log, err := os.Create(filepath.Join(dir, "log"))
	must(err)
	defer log.Close()
	logged := func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
	node := exec.Command("unshare", "-rm", "sh", "-c", onSmallDisk)
	node.Dir, node.Stdout, node.Stderr, node.SysProcAttr = dir, log, log, &syscall.SysProcAttr{Setpgid: true}
	must(node.Start())
	defer node.Wait()
	defer syscall.Kill(-node.Process.Pid, syscall.SIGKILL)

	token, err := os.ReadFile(filepath.Join(dir, "config", "admin.token"))
	must(err)
	c, err := client.New(string(token))
	must(err)
	defer c.Close()
	jobs := make([]client.Job, 2000)
	for i := range jobs {
		jobs[i] = client.Job{Name: fmt.Sprint("j", i), Program: "ocean", Steps: 1, Input: fmt.Appendf(nil, "nx=4 ny=4 seed=%d wind=100", i)}
	}
	const maxBatches = 100
	confirmed := 0
	for ; confirmed < maxBatches && !strings.Contains(logged(), "exit status"); confirmed++ {
		if _, err := c.Submit(t.Context(), fmt.Sprint("b", confirmed), jobs, nil); err != nil {
			t.Fatalf("%v\n%s", err, logged())
		}
	}

	if !regexp.MustCompile(`twinstep: .*disk full.*no space left on device\nexit status 1\n`).MatchString(logged()) || confirmed < 2 {
		t.Errorf("after %d batches, the log is:\n%s", confirmed, logged())
	}
	for i := range confirmed {
		if b, err := c.Batch(t.Context(), fmt.Sprint("b", i)); err != nil || int(b.Jobs) != len(jobs) {
			t.Errorf("batch %d was confirmed, and now is %v, %v", i, b, err)
		}
	}
}
