package main

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/known"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// withVolume restarts a lone node with its notes in DIR-notes. It returns what takes that folder away, and brings it back.
func (s *site) withVolume() (node *local.Process, unmount, mount func() error) {
	s.north.Kill()
	s.south.Kill()
	node = s.Coordinators[0]
	volume := node.Disk() + "-notes"
	node.Kill()
	s.must(s.loseNotes(), os.Mkdir(volume, 0o700), node.Start(), s.write(s.Client))
	return node, func() error { node.Kill(); return os.Rename(volume, volume+"-away") }, func() error { node.Kill(); return os.Rename(volume+"-away", volume) }
}

// stampAhead makes files look as if an earlier build had written them, under a fast clock.
func (s *site) stampAhead(pattern string) {
	paths, _ := filepath.Glob(pattern)
	if paths == nil {
		s.t.Fatalf("nothing matches %s", pattern)
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		body, _, _ := strings.Cut(string(text), "\nwritten ")
		s.must(err, os.WriteFile(path, []byte(strings.TrimSpace(body)+"\nwritten 2200-01-01T00:00:00.000000000Z"), 0o600))
	}
}

func (s *site) expectRevoked(token string, want bool) {
	s.t.Helper()
	if output, err := s.try("verdicts", "--token", token); strings.Contains(output, "has been revoked") != want || !want && err != nil {
		s.t.Errorf("a token that should be revoked (%v) gets: %s", want, output)
	}
}

func TestANoteFromAFastClockDoesNotHideOneThatWasWrittenWhileItsFolderWasAway(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node, unmount, mount := s.withVolume()
	s.must(unmount(), node.CopyDisk(), node.Start(), s.write(s.Client), mount())
	s.stampAhead(node.Disk() + "-notes/*/*.note")
	s.must(node.RollBack(), node.Start())
	s.awaitRefusal("the disks are old")
}

func TestANoteFromBeforeARestoreDoesNotStopTheRestoredDiskWhenItsFolderReturns(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node, unmount, mount := s.withVolume()
	s.must(unmount(), node.Start(), s.write(s.Client))
	s.twinstep("backup", "backup.tar")
	node.Kill()
	s.must(node.CopyDisk(), node.Wipe())
	s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
	s.must(node.Start(), s.write(s.stranger()), mount())
	s.stampAhead(node.Disk() + "-notes/*/*.note")
	s.must(node.Start(), s.write(s.stranger()), node.RollBack(), node.Start())
	s.awaitRefusal("the disks are old")
}

func TestTheListsOfRevokedTokensInAllFoldersAreJoinedAndCopiedToEach(t *testing.T) {
	long.Test(t)
	for _, left := range []string{"both", "volume", "new volume", "configuration"} {
		t.Run(left, func(t *testing.T) {
			s := newSite(t, 1)
			node, unmount, mount := s.withVolume()
			east, west := s.joinToken("east"), s.joinToken("west")
			s.twinstep("backup", "backup.tar")
			s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"), unmount(), node.Start(), s.Client.RevokeOwnerTokens(t.Context(), "west"), mount())
			switch left {
			case "both", "configuration":
				s.stampAhead(node.Disk() + "-notes/*/*.revoked")
			case "new volume":
				s.must(os.RemoveAll(filepath.Join(node.Disk()+"-notes", "twinstep")))
			}
			if left != "both" {
				s.must(node.Start(), s.write(s.Client))
			}
			switch s.must(node.Wipe()); left {
			case "volume", "new volume":
				s.must(s.loseNotes())
			case "configuration":
				s.must(unmount())
			}
			s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
			s.must(node.Start())
			s.expectRevoked(east, true)
			s.expectRevoked(west, true)
		})
	}
}

// awaitBucketNote waits until the bucket's note covers all that the leader has applied.
func (s *site) awaitBucketNote(b *agedBucket) {
	var applied uint64
	for _, node := range s.Client.Nodes(s.t.Context()) {
		applied = max(applied, node.Status.GetApplied())
	}
	s.must(s.Until(s.t.Context(), "the bucket to have the note", func() (bool, error) {
		for _, key := range b.allKeys() {
			if object, err := b.backend.GetObject("lab", key, nil); err == nil && isNote(key) {
				var note struct{ Committed struct{ Index uint64 } }
				signed, err := io.ReadAll(object.Contents)
				err = errors.Join(err, json.Unmarshal(signed[sha256.Size:], &note))
				return note.Committed.Index >= applied, err
			}
		}
		return false, nil
	}))
}

func TestTheBucketShowsThatWholeMachinesAreOldImagesOrNew(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		nodes int
		spoil func(*local.Process) error
		why   string
	}{
		"one old": {1, (*local.Process).RollBack, "the disks are old"}, "three old": {3, (*local.Process).RollBack, "the disks are old"},
		"three empty": {3, (*local.Process).Wipe, "every disk is empty"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, c.nodes)
			s.north.Kill()
			s.south.Kill()
			s.must(s.write(s.Client))
			s.startEveryNode()
			s.healthy() // so every disk has all that is in any copy
			bucket := s.giveBucket()
			s.onEveryNode((*local.Process).CopyDisk)
			s.startEveryNode()
			s.must(s.write(s.Client))
			s.awaitBucketNote(bucket)
			s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
			s.onEveryNode(c.spoil)
			s.must(s.loseNotes())
			s.startEveryNode()
			s.awaitRefusal(c.why)

			bucket.keepsOld.Store(true) // so the old note stays
			s.startEveryNode("--lost", "1,2,3"[:2*c.nodes-1])
			s.must(s.write(s.stranger()))
			s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
			s.must(s.loseNotes())
			s.startEveryNode()
			s.must(s.write(s.stranger()))
		})
	}
}

func TestALoneNodeThatIsRestoredAtANewAddressKeepsTheListInItsStateFolder(t *testing.T) {
	s := newSite(t, 1)
	home, east := filepath.Join(s.dir, "home"), s.joinToken("east")
	s.twinstep("backup", "backup.tar")
	node, keys := s.withStateHome(home), filepath.Join(s.dir, "config")
	s.must(os.Rename(keys, keys+"-safe"), s.Client.RevokeOwnerTokens(t.Context(), "east"), node.Wipe(), os.Rename(keys+"-safe", keys), s.loseNotes())
	addresses, err := local.FreeAddresses(1)
	s.must(err)
	s.twinstep("cluster", "nodes", "config", addresses[0])
	s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
	s.must(node.Start())
	s.expectRevoked(at(s, east, addresses[0]), true)
}

// restoreBeside restores a cluster of three while its first two nodes run on. The third keeps its address if inReach is set.
func (s *site) restoreBeside(inReach bool) *site {
	s.north.Kill()
	s.south.Kill()
	s.twinstep("backup", "backup.tar")
	s.healthy()
	addresses, err := local.FreeAddresses(3)
	s.must(err, os.CopyFS(filepath.Join(s.dir, "new"), os.DirFS(filepath.Join(s.dir, "config"))))
	old := s.configuredNodes()
	s.Coordinators[2].Kill()
	s.twinstep("cluster", "nodes", "new", strings.Join([]string{addresses[0], old[1], old[2]}, ","))
	s.twinstep("cluster", "nodes", "new", strings.Join([]string{addresses[0], addresses[1], old[2]}, ","))
	if !inReach {
		s.twinstep("cluster", "nodes", "new", strings.Join(addresses, ","))
	}
	for _, name := range []string{"node-3", "node-1", "node-2"} {
		node := local.Command("twinstep", filepath.Join(s.dir, "new", name), "", "coordinator", "--config", filepath.Join(s.dir, "new", name+".conf"))
		if s.t.Cleanup(node.Kill); name == "node-3" {
			s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
		}
		s.must(node.Start())
	}
	return s
}

func TestKnownBugAMajorityThatReachesNoRestoredNodeConfirmsAWriteIfThereIsNoBucket(t *testing.T) {
	known.Failing(t, "operator3-12", "it confirmed a write")
	s := newSite(t, 3).restoreBeside(false)
	s.twinstep("owner", "add", "east", "--slots", "1", "--token-file", filepath.Join("new", "admin.token"))
	if s.write(s.stranger()) == nil {
		t.Error("it confirmed a write that the restored cluster will never have")
	}
}

func TestAMajorityThatMissedARestoreStopsWhenItReachesTheRestoredNode(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3).restoreBeside(true)
	err := s.Until(t.Context(), "an old node to stop", func() (bool, error) { return false, nil })
	if !strings.Contains(err.Error(), "another ledger") {
		t.Fatal(err)
	}
	s.twinstep("status", "--token-file", filepath.Join("new", "admin.token"))
}

func TestATokenThatIsMadeAfterAGrowthListsEveryNode(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	addresses, err := local.FreeAddresses(2)
	s.must(err)
	c := s.stranger()
	s.growOnto(addresses)
	text, err := c.CreateToken(t.Context(), pb.Role_ROLE_READER, "anna", 0)
	s.must(err)
	if token, err := identity.ParseToken(text); len(token.Nodes) != 3 {
		t.Errorf("it lists %v, %v", token.Nodes, err)
	}
}

func TestALimitOfNoWorkersIsRefused(t *testing.T) {
	if output, err := newSite(t, 1).try("owner", "add", "east", "--slots", "1", "--workers", "0"); err == nil || !strings.Contains(output, "at least 1") {
		t.Errorf("it says %s", output)
	}
}

// restoreAside moves every disk to a folder, and starts the nodes on a backup. It returns what takes that back.
func (s *site) restoreAside(backup string) (takeBack func()) {
	s.onEveryNode(func(node *local.Process) error { node.Kill(); return os.Rename(node.Disk(), node.Disk()+".aside") })
	s.twinstep("restore", backup, "--replace", "--data", s.Coordinators[0].Disk())
	s.startEveryNode()
	s.healthy()
	return func() {
		s.onEveryNode(func(node *local.Process) error {
			node.Kill()
			return errors.Join(os.RemoveAll(node.Disk()), os.Rename(node.Disk()+".aside", node.Disk()))
		})
	}
}

// awaitBucketNotes waits until the bucket has so many notes with this text.
func (s *site) awaitBucketNotes(b *agedBucket, count int, text string) {
	s.must(s.Until(s.t.Context(), "the bucket to have the notes", func() (bool, error) {
		found := 0
		for _, key := range b.allKeys() {
			if object, err := b.backend.GetObject("lab", key, nil); err == nil && isNote(key) {
				if signed, _ := io.ReadAll(object.Contents); strings.Contains(string(signed), text) {
					found++
				}
			}
		}
		return found >= count, nil
	}))
}

// awaitBucketMilestone waits until the bucket has the cluster's latest.
func (s *site) awaitBucketMilestone(b *agedBucket) {
	s.must(s.Until(s.t.Context(), "the bucket to have the milestone", func() (bool, error) {
		c := s.stranger()
		defer c.Close()
		for _, err := range c.Tokens(s.t.Context()) {
			s.must(err)
		}
		return strings.Contains(b.note(), c.Mark()[:strings.LastIndex(c.Mark(), ".")+1]), nil
	}))
}

// idleSiteWithBackup has no worker, and has stored its note in a bucket.
func idleSiteWithBackup(t *testing.T, nodes int) (*site, *agedBucket) {
	s := newSite(t, nodes)
	s.north.Kill()
	s.south.Kill()
	bucket := s.giveBucket()
	s.startEveryNode()
	s.must(s.write(s.Client))
	s.twinstep("backup", "backup.tar")
	s.healthy()
	s.awaitBucketNotes(bucket, 1, "History")
	return s, bucket
}

func TestARestoreCanBeTakenBackWhateverHistoriesTheBucketHasSeen(t *testing.T) {
	long.Test(t)
	s, bucket := idleSiteWithBackup(t, 3)
	for restores := 1; restores <= 2; restores++ {
		takeBack := s.restoreAside("backup.tar")
		s.awaitBucketNotes(bucket, 1+restores, "History")
		takeBack()
		s.startEveryNode()
		s.healthy()
	}
}

func TestTheBucketShowsThatMachinesAreImagesFromBeforeARestore(t *testing.T) {
	long.Test(t)
	for _, lost := range []string{"1", "1,2,3"} {
		t.Run(lost, func(t *testing.T) {
			s, bucket := idleSiteWithBackup(t, len(lost)/2+1)
			takeBack := s.restoreAside("backup.tar")
			s.must(s.write(s.stranger()))
			s.awaitBucketMilestone(bucket)
			s.startEveryNode() // the restored disks are not refused
			s.healthy()
			takeBack()
			s.must(s.loseNotes())
			s.startEveryNode()
			s.awaitStop(s.stranger(), "from before a restore")

			s.startEveryNode("--lost", lost)
			s.healthy()
			s.must(s.write(s.stranger()))
			s.awaitBucketMilestone(bucket)
			s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
			s.must(s.loseNotes())
			s.startEveryNode()
			s.must(s.write(s.stranger()))
		})
	}
}

func TestAnImageFromBeforeARestoreStopsForACallerWhoHasSeenTheRestoredCluster(t *testing.T) {
	long.Test(t)
	showAnImageTheMarkOfARestore(t, false)
}

func TestARestartDoesNotTakeTheProofOfARestoreOutOfTheNextMark(t *testing.T) {
	long.Test(t)
	showAnImageTheMarkOfARestore(t, true)
}

func showAnImageTheMarkOfARestore(t *testing.T, restart bool) {
	for _, lost := range []string{"1", "1,2,3"} {
		t.Run(lost, func(t *testing.T) {
			s := newSite(t, len(lost)/2+1)
			s.north.Kill()
			s.south.Kill()
			s.must(s.write(s.Client))
			s.twinstep("backup", "backup.tar")
			s.healthy()

			// A restore in which nothing is written can be taken back.
			takeBack, c := s.restoreAside("backup.tar"), s.stranger()
			for _, err := range c.Tokens(t.Context()) {
				s.must(err)
			}
			takeBack()
			s.startEveryNode()
			s.must(s.write(c))
			s.healthy()

			takeBack = s.restoreAside("backup.tar")
			s.must(s.write(c))
			if restart {
				s.startEveryNode()
				for _, err := range c.Tokens(t.Context()) {
					s.must(err)
				}
			}
			takeBack()
			s.must(s.loseNotes())
			s.startEveryNode()
			s.healthy()
			c.Timeout = time.Second
			err := s.Until(t.Context(), "a node to stop", func() (bool, error) { return s.write(c) == nil, nil })
			if err == nil || !strings.Contains(err.Error(), "from before a restore") {
				t.Fatalf("a write on a disk that lacks the caller's last one ended with %v", err)
			}

			s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
			s.startEveryNode("--lost", lost)
			holder := s.stranger()
			holder.KeepMark(c.Mark())
			s.must(s.write(holder), s.Check())
		})
	}
}

func TestAnImageFromBeforeARestoreServesNoNewCaller(t *testing.T) {
	long.Test(t)
	imageFromBeforeARestore(t).expectClosed("for the workers")
}

// imageFromBeforeARestore returns a site that has started on one. Its workers are off, and never saw the restore.
func imageFromBeforeARestore(t *testing.T) *site {
	s := newSite(t, 1)
	s.north.Kill()
	s.south.Kill()
	s.must(s.write(s.Client))
	s.twinstep("backup", "backup.tar")
	takeBack := s.restoreAside("backup.tar")
	s.must(s.write(s.stranger()))
	takeBack()
	s.must(s.loseNotes())
	s.useDefaultWait()
	s.startEveryNode()
	return s
}

// The restored cluster has the address of node 3, but does not run that node.
func TestAMajorityThatReachesNoRestoredNodeLearnsOfTheRestoreFromTheBucket(t *testing.T) {
	long.Test(t)
	s, _ := idleSiteWithBackup(t, 3)
	addresses, err := local.FreeAddresses(2)
	s.must(err, os.CopyFS(filepath.Join(s.dir, "new"), os.DirFS(filepath.Join(s.dir, "config"))))
	old := s.configuredNodes()
	s.Coordinators[2].Kill()
	s.twinstep("cluster", "nodes", "new", strings.Join([]string{addresses[0], old[1], old[2]}, ","))
	s.twinstep("cluster", "nodes", "new", strings.Join([]string{addresses[0], addresses[1], old[2]}, ","))
	for _, name := range []string{"node-1", "node-2"} {
		node := local.Command("twinstep", filepath.Join(s.dir, "new", name), "", "coordinator", "--config", filepath.Join(s.dir, "new", name+".conf"))
		if t.Cleanup(node.Kill); name == "node-1" {
			s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
		}
		s.must(node.Start("--lost", "3"))
	}
	s.twinstep("owner", "add", "east", "--slots", "1", "--token-file", filepath.Join("new", "admin.token"))
	// It may read the bucket before that write, when the restored ledger has only left its claim there, or after it.
	err = s.Until(t.Context(), "an old node to stop", func() (bool, error) { return false, nil })
	if !strings.Contains(err.Error(), "from before a restore") && !strings.Contains(err.Error(), "another node has been restored from a backup") {
		t.Fatal(err)
	}
	for _, node := range s.Coordinators[:2] { // a claim does not hold at the next start, but the write's proof must
		node.Kill()
	}
	s.must(s.Coordinators[0].Start("--lost", "3"), s.Coordinators[1].Start("--lost", "3"))
	if err := s.Until(t.Context(), "it to stop again", func() (bool, error) { return false, nil }); !strings.Contains(err.Error(), "from before a restore") {
		t.Fatal(err)
	}
	s.twinstep("owner", "add", "west", "--slots", "1", "--token-file", filepath.Join("new", "admin.token"))
}

func TestABucketThatWasDownAtTheStartShowsLaterThatTheMachinesAreOldImages(t *testing.T) {
	long.Test(t)
	for _, lost := range []string{"1", "1,2,3"} {
		t.Run(lost, func(t *testing.T) {
			s := newSite(t, len(lost)/2+1)
			s.north.Kill()
			s.south.Kill()
			s.must(s.write(s.Client))
			s.startEveryNode()
			s.healthy() // so every disk has all that is in any copy
			bucket := s.giveBucket()
			s.onEveryNode((*local.Process).CopyDisk)
			s.startEveryNode()
			s.must(s.write(s.Client))
			s.awaitBucketNote(bucket)
			startWithoutBucket := func(flags ...string) {
				bucket.down.Store(true)
				s.startEveryNode(flags...)
				if flags == nil {
					s.expectClosed("for the bucket")
				} else {
					s.twinstep("status")
				}
				bucket.down.Store(false)
			}
			kill := func(node *local.Process) error { node.Kill(); return nil }
			s.onEveryNode(kill)
			s.onEveryNode((*local.Process).RollBack)
			s.must(s.loseNotes())
			startWithoutBucket()
			if err := s.Until(t.Context(), "a node to stop", func() (bool, error) { return false, nil }); !strings.Contains(err.Error(), "old cop") {
				t.Fatal(err)
			}

			s.onEveryNode(kill)
			before := bucket.note()
			startWithoutBucket("--lost", lost)
			s.must(s.Until(t.Context(), "a new note", func() (bool, error) { return bucket.note() != before, nil }))
			s.must(s.write(s.stranger()))
		})
	}
}

func (b *agedBucket) note() (text string) {
	for _, key := range b.allKeys() {
		if object, err := b.backend.GetObject("lab", key, nil); err == nil && isNote(key) {
			signed, _ := io.ReadAll(object.Contents)
			text += string(signed)
		}
	}
	return text
}
