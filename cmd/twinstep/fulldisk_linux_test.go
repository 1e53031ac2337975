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

	"github.com/twinstep/twinstep/internal/sandbox/jail/jailtest"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/promise"
)

// onSmallDisk runs node 1 with the directory $1 on a disk of $2, until it stops,
// and then again with more room.
const onSmallDisk = `
mkdir -p "$1" && mount -t tmpfs -o size="$2" none "$1" || exit
twinstep coordinator --config config/node-1.conf --data disk
echo "exit status $?"
mount -o remount,size=1g "$1"
exec twinstep coordinator --config config/node-1.conf --data disk`

var stoppedForRoom = regexp.MustCompile(`(?m)^twinstep: node 1 has stopped: [^\\]*disk (is )?full[^\\]*no space left on device\nexit status 1$`)

// shrinkDisk moves node 1 to a small disk, and returns what it has logged since.
func (s *site) shrinkDisk(dir, size string) (logged func() string) {
	if err := exec.Command("unshare", "-rm", "mount", "-t", "tmpfs", "none", s.dir).Run(); err != nil {
		jailtest.Require(s.t, fmt.Errorf("this user cannot mount a small disk: %w", err))
	}
	s.Coordinators[0].Kill()
	log, err := os.Create(filepath.Join(s.dir, "log"))
	s.must(err)
	defer log.Close()
	node := exec.Command("unshare", "-rm", "sh", "-c", onSmallDisk, "sh", dir, size)
	node.Dir, node.Stdout, node.Stderr, node.SysProcAttr = s.dir, log, log, &syscall.SysProcAttr{Setpgid: true}
	s.must(node.Start())
	s.t.Cleanup(func() {
		syscall.Kill(-node.Process.Pid, syscall.SIGKILL)
		node.Wait()
	})
	s.healthy()
	return func() string {
		text, _ := os.ReadFile(log.Name())
		return string(text)
	}
}

func TestAFullDiskStopsTheNodeWhichSaysWhyAndLosesNothingConfirmed(t *testing.T) {
	s := newSite(t, 1)
	s.north.Kill()
	s.south.Kill()
	s.Client.Close()
	s.Client = s.stranger() // or it would show the node that its new disk is empty
	s.Coordinators[0].Kill()
	s.must(s.loseNotes()) // and so would these
	logged := s.shrinkDisk("disk", "3m")

	const maxBatches, jobs = 100, 2000
	confirmed := 0
	for ; confirmed < maxBatches && !strings.Contains(logged(), "exit status"); confirmed++ {
		s.submit(new(promise.Witness), fmt.Sprint("b", confirmed), jobs, smallSide)
	}
	if !stoppedForRoom.MatchString(logged()) || confirmed < 2 {
		t.Errorf("after %d batches, the log is:\n%s", confirmed, logged())
	}
	for i := range confirmed {
		if b, err := s.Client.Batch(t.Context(), fmt.Sprint("b", i)); err != nil || b.Jobs != jobs {
			t.Errorf("batch %d was confirmed, and now is %v, %v", i, b, err)
		}
	}
}

// The log's files are made ahead of need, so it can go on long after blobs cannot.
func TestANodeWithRoomForItsLogButNotForBlobsStopsToo(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	logged := s.shrinkDisk("disk/blobs", "4k")
	s.run("large", blobSide)
	s.must(s.Until(t.Context(), "node 1 to stop", func() (bool, error) { return stoppedForRoom.MatchString(logged()), nil }))
	s.healthy()
	s.checkPromises()
}
