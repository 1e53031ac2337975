package main

import (
	"bufio"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/outputs"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// stranger returns the operator's client on a machine that has never called the cluster.
func (s *site) stranger() *client.Client {
	c, err := client.New(s.Token)
	s.must(err)
	s.t.Cleanup(func() { c.Close() })
	return c
}

func (s *site) write(c *client.Client) error {
	_, err := c.CreateToken(s.t.Context(), pb.Role_ROLE_READER, "anna", 0)
	return err
}

func (s *site) joinToken(owner string) string {
	token, err := s.Client.AddOwner(s.t.Context(), client.Owner{Name: owner, Slots: new(uint32(32))})
	s.must(err)
	return token
}

// awaitBehind waits until the first node has stopped, for a reason that has this text.
func (s *site) awaitBehind(why string) {
	s.t.Helper()
	err := s.Until(s.t.Context(), "the node to stop", func() (bool, error) { return false, nil })
	if said := err.Error(); !strings.Contains(said, "exit status 2") || !strings.Contains(said, why) {
		s.t.Fatal(err)
	}
	s.Coordinators[0].Kill()
}

// rolledBack returns a lone node that has confirmed two batches, and is down with a disk that has only the first.
func rolledBack(t *testing.T) *site {
	s := newSite(t, 1)
	s.run("monday", smallSide)
	s.must(s.Coordinators[0].CopyDisk())
	s.run("tuesday", smallSide)
	s.twinstep("status")
	s.north.Kill()
	s.south.Kill()
	s.must(s.Coordinators[0].RollBack())
	return s
}

func TestALoneNodeOnAnOldDiskStopsWhenAClientShowsItThat(t *testing.T) {
	long.Test(t)
	s := rolledBack(t)
	node := s.Coordinators[0]
	s.must(s.loseNotes(), node.Start())
	if s.write(s.Client) == nil {
		t.Fatal("it confirmed a write")
	}
	s.awaitBehind("it is an old copy")
	s.must(node.Start()) // nobody has to show it again
	s.awaitBehind("it is an old copy")

	// The command line remembers over its runs. More writes do not hide that others are gone.
	s.must(node.RollBack(), s.loseNotes(), node.Start())
	for c, i := s.stranger(), 0; i < 3; i++ {
		s.must(s.write(c))
	}
	if output, err := s.try("owner", "add", "east", "--slots", "1"); err == nil {
		t.Fatal(output)
	}
	s.awaitBehind("it is an old copy")

	s.must(node.Start("--lost", "1"), s.write(s.Client), node.Restart())
	s.twinstep("owner", "add", "east", "--slots", "1")
}

func TestAWorkerStopsALoneNodeOnAnEmptyDiskAndGoesOnWithTheRightOne(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("monday", smallSide)
	node := s.Coordinators[0]
	s.must(node.CopyDisk(), node.Wipe())
	s.north.Kill()
	s.must(s.south.Restart(), s.loseNotes(), node.Start()) // so the worker reads its mark from its disk
	s.awaitBehind("began on empty disks")
	s.must(node.RollBack(), s.loseNotes(), node.Start(), s.north.Start())
	s.run("tuesday", smallSide)
	s.checkPromises()
}

func TestOnlyTrueProofOfALossStopsALoneNode(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("monday", smallSide)
	s.north.Kill()
	s.south.Kill()
	node, own := s.Coordinators[0], s.Client.Mark()
	s.must(node.Restart())
	otherCluster := startSite(t, 1)
	s.must(otherCluster.write(otherCluster.Client))

	series, rest, _ := strings.Cut(own, ".")
	_, signed, _ := strings.Cut(rest, ".")
	marks := []string{own, otherCluster.Client.Mark(), series + ".999999." + signed, "a.1.b"}
	for i := range len(signed) {
		marks = append(marks, series+".1."+signed[:i]+"A"+signed[i+1:])
	}
	for _, mark := range marks {
		c := s.stranger()
		c.KeepMark(mark)
		_, err := c.Batch(t.Context(), "monday")
		c.Close()
		s.must(err)
	}
	s.must(s.Check())
}

func TestThreeNodesThatAllHaveOldOrEmptyDisksConfirmNothingUntilTheOperatorDecides(t *testing.T) {
	long.Test(t)
	for disks, spoil := range map[string]func(*local.Process) error{"old": (*local.Process).RollBack, "empty": (*local.Process).Wipe} {
		t.Run(disks, func(t *testing.T) {
			s := newSite(t, 3)
			s.run("monday", smallSide)
			for _, node := range s.Coordinators {
				s.must(node.CopyDisk())
			}
			s.run("tuesday", smallSide)
			s.north.Kill()
			s.south.Kill()
			for _, node := range s.Coordinators {
				s.must(spoil(node))
			}
			s.must(s.loseNotes())
			for _, node := range s.Coordinators {
				s.must(node.Start())
			}
			s.healthy()
			s.Client.Timeout = time.Second
			err := s.Until(t.Context(), "a node to stop", func() (bool, error) { return s.write(s.Client) == nil, nil })
			if err == nil || !strings.Contains(err.Error(), "exit status 2") || !strings.Contains(err.Error(), "it and the others") {
				t.Fatalf("the write ended with %v", err)
			}

			for _, node := range s.Coordinators {
				node.Kill()
			}
			for _, node := range s.Coordinators {
				s.must(node.Start("--lost", "1,2,3"))
			}
			holder := s.stranger()
			holder.KeepMark(s.Client.Mark())
			s.must(s.write(holder), s.Check())
		})
	}
}

func TestAnOldImageOfTheWholeMachineConfirmsNoWriteOfANewCaller(t *testing.T) {
	long.Test(t)
	s := rolledBack(t)
	s.useDefaultWait()
	s.must(s.loseNotes(), s.Coordinators[0].Start())
	s.expectClosed("for the workers")
}

func TestAnOldImageOfTheWholeMachineBringsNoRevokedTokenBack(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.north.Kill()
	s.south.Kill()
	token, node := s.joinToken("east"), s.Coordinators[0]
	s.must(node.CopyDisk())
	s.startEveryNode()
	s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"))
	node.Kill()
	s.useDefaultWait()
	s.must(node.RollBack(), s.loseNotes(), node.Start())
	s.expectRefused(token, "every machine may be an old image")
}

func TestNoOutputIsSavedAfterARestoreEvenIfTheNodeIsSlow(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node := s.Coordinators[0]
	s.must(os.WriteFile(filepath.Join(s.dir, "jobs"), []byte(`{"name":"a","program":"ocean","steps":5,"input":"nx=4 ny=4 seed=1 wind=100"}`), 0o600))
	s.twinstep("submit", "jobs", "--batch", "mon", "--wait")
	s.twinstep("backup", "backup.tar")
	s.twinstep("submit", "jobs", "--batch", "tue", "--wait")
	s.twinstep("checkpoint")
	s.must(node.Wipe())
	s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
	s.must(node.Start())
	for _, args := range [][]string{{"results", "mon"}, {"job", "mon", "a"}} {
		s.twinstep("token")
		thawed := make(chan error)
		go func() { thawed <- node.Pause(3 * time.Second) }() // longer than the check before a command
		output, err := s.try(append(args, "--out", args[0])...)
		s.must(<-thawed)
		if _, absent := os.Stat(filepath.Join(s.dir, args[0])); absent == nil || err == nil || !strings.Contains(output, "rewritten") {
			t.Errorf("%s has saved an output, or not said why not (%v): %s", args[0], err, output)
		}
	}
}

func TestNoOutputIsSavedAfterARestoreWhileTheFolderWasAwaited(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node := s.Coordinators[0]
	s.must(os.WriteFile(filepath.Join(s.dir, "jobs"), []byte(`{"name":"a","program":"ocean","steps":5,"input":"nx=4 ny=4 seed=1 wind=100"}`), 0o600))
	s.twinstep("submit", "jobs", "--batch", "mon", "--wait")
	s.twinstep("backup", "backup.tar")
	s.twinstep("submit", "jobs", "--batch", "tue", "--wait")
	s.twinstep("checkpoint")
	unlock, err := outputs.LockFolder(filepath.Join(s.dir, "out"))
	s.must(err)
	results := s.command("results", "mon", "--out", "out")
	said, err := results.StderrPipe()
	s.must(err, results.Start())
	lines := bufio.NewScanner(said)
	for lines.Scan() && !strings.Contains(lines.Text(), "Waiting for") {
	}
	s.must(node.Wipe())
	s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
	s.must(node.Start())
	s.twinstep("token")
	unlock()
	output, _ := io.ReadAll(said)
	err = results.Wait()
	if _, absent := os.Stat(filepath.Join(s.dir, "out", "a")); absent == nil || err == nil || !strings.Contains(string(output), "rewritten") {
		t.Errorf("it has saved an output, or not said why not (%v): %s", err, output)
	}
}

func TestANodeOfThreeThatAMarkHasStoppedStopsAgainUntilTheOperatorDecides(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.north.Kill()
	s.south.Kill()
	s.must(s.write(s.Client))
	s.startEveryNode()
	s.healthy() // so every disk has all that is in any copy
	s.onEveryNode((*local.Process).CopyDisk)
	s.must(s.write(s.Client))
	s.onEveryNode((*local.Process).RollBack)
	s.must(s.loseNotes())
	s.startEveryNode()
	s.healthy()
	s.Client.Timeout = time.Second
	stopped := func(what string, c *client.Client) {
		err := s.Until(t.Context(), what, func() (bool, error) { return c != nil && s.write(c) == nil, nil })
		if err == nil || !strings.Contains(err.Error(), "it and the others") {
			t.Fatalf("it ended with %v", err)
		}
	}
	stopped("a node to stop", s.Client)
	s.startEveryNode()
	stopped("a node to stop with no caller", nil)

	s.startEveryNode("--lost", "1,2,3")
	s.must(s.write(s.stranger()))
	s.startEveryNode()
	s.healthy()
}

func TestOneOverrideIsEnoughForImagesFromBeforeAnEarlierOne(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.north.Kill()
	s.south.Kill()
	s.must(s.write(s.Client))
	s.startEveryNode()
	s.healthy() // so every disk has all that is in any copy
	s.onEveryNode((*local.Process).CopyDisk)
	s.startEveryNode("--lost", "1,2,3")
	s.must(s.write(s.Client))
	s.onEveryNode((*local.Process).RollBack)
	s.must(s.loseNotes())
	s.startEveryNode()
	s.healthy()
	patience := s.Client.Timeout
	s.Client.Timeout = time.Second
	err := s.Until(t.Context(), "a node to stop", func() (bool, error) { return s.write(s.Client) == nil, nil })
	if err == nil || !strings.Contains(err.Error(), "it and the others") {
		t.Fatalf("it ended with %v", err)
	}
	s.Client.Timeout = patience
	s.startEveryNode("--lost", "1,2,3")
	s.must(s.write(s.Client))
}
