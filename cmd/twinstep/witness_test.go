package main

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/testbed/known"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// removeNotes takes a pattern of the files beside the configurations.
func (s *site) removeNotes(pattern string) {
	paths, err := filepath.Glob(filepath.Join(s.dir, "config", pattern))
	s.must(err)
	for _, path := range paths {
		s.must(os.Remove(path))
	}
}

func TestANewMachineDoesNotSpeakForAnImageAndANodeThatLagged(t *testing.T) {
	long.Test(t)
	s := newIdleSite(t, 3)
	s.useDefaultWait()
	image, replaced, laggard := s.Coordinators[0], s.Coordinators[1], s.Coordinators[2]
	s.must(s.write(s.Client), image.CopyDisk())
	s.startEveryNode()
	s.must(s.write(s.Client))
	s.healthy()
	laggard.Kill()
	s.must(s.write(s.Client), replaced.Wipe())
	image.Kill()
	s.must(image.RollBack())
	s.removeNotes("node-[12].*.*")
	for range 2 { // at the second start, the new machine's disk is a used one
		s.startEveryNode()
		s.expectClosed("an operator")
	}
}

func TestAnOperatorOpensARestoredClusterThatBootsBeforeItsFirstWrite(t *testing.T) {
	long.Test(t)
	s := newIdleSite(t, 1)
	s.must(s.write(s.Client))
	s.twinstep("backup", "backup.tar")
	s.restoreAside("backup.tar")
	s.twinstep("token")
	s.Coordinators[0].Kill()
	s.removeNotes("*.seal")
	s.useDefaultWait()
	s.startEveryNode()
	s.must(s.write(s.stranger()))
}

func TestAWaitThatEndsByItselfDoesNotAdviseGivingUpData(t *testing.T) {
	long.Test(t)
	s := newIdleSite(t, 1)
	s.must(s.write(s.Client), s.Reconfigure(s.Coordinators[0], func(c *config.Config) { c.StartWaitMs = 3_600_000 }))
	s.startEveryNode()
	var why string
	s.must(s.Until(t.Context(), "the node to say why it waits", func() (bool, error) {
		why = s.Client.Nodes(t.Context())[0].Status.GetWaitingBecause()
		return strings.Contains(why, "for the workers"), nil
	}))
	if strings.Contains(why, "--lost") {
		t.Error(why)
	}
}

func TestKnownBugAWorkerFromBeforeARestoreLetsAnImageServeIfThereIsNoBucket(t *testing.T) {
	known.Failing(t, "b2-known-1", "a write was confirmed on a ledger that may be old")
	s := imageFromBeforeARestore(t)
	s.must(s.north.Start())
	s.expectClosed("")
}

// loseThoseWhoRevoked leaves one machine of three, and a bucket that is down. Only that knows that the token is revoked.
func loseThoseWhoRevoked(t *testing.T) (s *site, east string, mendBucket func()) {
	s, bucket := idleSiteWithBackup(t, 3)
	east = s.joinToken("east")
	s.must(s.Coordinators[2].Restart())
	s.healthy()
	s.Coordinators[2].Kill()
	s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"), s.Coordinators[0].Wipe(), s.Coordinators[1].Wipe(), s.loseNotes())
	bucket.down.Store(true)
	return s, east, func() { bucket.down.Store(false) }
}

func TestALostMajorityWaitsForTheRevocationsInTheBucket(t *testing.T) {
	long.Test(t)
	s, east, mendBucket := loseThoseWhoRevoked(t)
	for _, flags := range [][]string{{"--lost", "1,2"}, nil} {
		s.startEveryNode(flags...)
		s.must(s.Until(t.Context(), "every node to wait for the bucket", func() (bool, error) {
			for _, node := range s.stranger().Nodes(t.Context()) {
				if !strings.Contains(node.Status.GetWaitingBecause(), "revoked tokens") {
					return false, nil
				}
			}
			return true, nil
		}))
		if output, err := s.try("verdicts", "--token", east, "--timeout", "1s"); err == nil {
			t.Fatalf("the revoked token gets %q", output)
		}
	}
	mendBucket()
	s.must(s.write(s.stranger()))
	s.expectRefused(east, "refused the token")
}

func TestGivingUpTheBucketTooEndsEveryToken(t *testing.T) {
	long.Test(t)
	s, east, _ := loseThoseWhoRevoked(t)
	s.startEveryNode("--lost", "1,2,3")
	s.must(s.Until(t.Context(), "the nodes to give up on the bucket", func() (bool, error) {
		output, err := s.try("verdicts", "--token", east, "--timeout", "1s")
		return err == nil || strings.Contains(output, "refused the token"), nil
	}))
	s.expectRefused(east, "refused the token")
}

func TestALostMajorityEndsEveryTokenOnceUnlessMostMachinesAreLeft(t *testing.T) {
	long.Test(t)
	for name, goneNotes := range map[string]string{"one new machine": "node-1.*.*", "two new machines": "node-[12].*.*"} {
		t.Run(name, func(t *testing.T) {
			s := newIdleSite(t, 3)
			east, west := s.joinToken("east"), s.joinToken("west")
			s.must(s.Coordinators[2].Restart())
			s.healthy()
			s.Coordinators[2].Kill()
			s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"), s.Coordinators[0].Wipe(), s.Coordinators[1].Wipe())
			s.removeNotes(goneNotes)
			first := s.Coordinators[1:] // a lost node that does not answer counts as a new machine
			s.must(first[0].Start("--lost", "1,2"), first[1].Start("--lost", "1,2"))
			if name == "one new machine" {
				s.must(s.Until(t.Context(), "both to serve", func() (bool, error) {
					return !slices.ContainsFunc(s.Client.Nodes(t.Context())[1:], func(n client.Node) bool {
						return n.Status.GetState() != pb.NodeState_NODE_STATE_FOLLOWER && n.Status.GetState() != pb.NodeState_NODE_STATE_LEADER
					}), nil
				}))
				s.expectRevoked(east, true)
				s.expectRevoked(west, false)
				return
			}
			s.expectRefused(east, "refused the token")
			s.expectRefused(west, "refused the token")
			tokens := map[string]bool{}
			s.must(s.Until(t.Context(), "both to have the new operator's token", func() (bool, error) {
				for _, node := range first {
					text, err := os.ReadFile(filepath.Join(node.Disk(), "operator.token"))
					if err != nil {
						return false, nil
					}
					tokens[string(text)] = true
				}
				return true, nil
			}))
			if len(tokens) != 1 {
				t.Errorf("the nodes have made %d tokens", len(tokens))
			}
			s.twinstep("owner", "readmit", "west", "--token-file", filepath.Join(first[0].Disk(), "operator.token"))
			s.startEveryNode()
			s.expectRevoked(west, false)
			s.expectRefused(east, "refused the token")
		})
	}
}

func TestKnownBugOldDisksWithoutTheirNotesForgetARevocationIfThereIsNoBucket(t *testing.T) {
	known.Failing(t, "b2-known-34", "a token that should be refused gets")
	s := newIdleSite(t, 1)
	node, east := s.Coordinators[0], s.joinToken("east")
	s.must(node.CopyDisk(), s.Client.RevokeOwnerTokens(t.Context(), "east"), node.RollBack(), s.loseNotes())
	s.startEveryNode("--lost", "1")
	s.expectRefused(east, "refused the token")
}

func TestAfterALostMajorityWorkersWaitForTheRevocationsInTheBucket(t *testing.T) {
	long.Test(t)
	s, bucket := idleSiteWithBackup(t, 3)
	s.Coordinators[2].Kill()
	s.must(s.Client.RevokeOwnerTokens(t.Context(), "north"), s.Coordinators[0].Wipe(), s.Coordinators[1].Wipe(), s.loseNotes())
	bucket.down.Store(true)
	s.startEveryNode("--lost", "1,2")
	connections := func(w *local.Process) int { return strings.Count(w.Log(1<<20), "connected to the cluster") }
	revokedBefore, soundBefore := connections(s.north), connections(s.south)
	s.must(s.Until(t.Context(), "every node to wait for the bucket", func() (bool, error) {
		return !slices.ContainsFunc(s.stranger().Nodes(t.Context()), func(n client.Node) bool {
			return !strings.Contains(n.Status.GetWaitingBecause(), "revoked tokens")
		}), nil
	}))
	s.must(s.north.Start(), s.south.Start())
	s.must(s.Until(t.Context(), "the revoked owner's worker to be answered", func() (bool, error) {
		return connections(s.north) > revokedBefore || strings.Contains(s.north.Log(1<<20), "may list revoked tokens"), nil
	}))
	bucket.down.Store(false)
	// Until would take the exit of a worker that is refused for a crash.
	for began := time.Now(); s.north.Crash() == nil && connections(s.north) == revokedBefore; time.Sleep(25 * time.Millisecond) {
		if time.Since(began) > local.Patience(2*time.Minute) {
			t.Fatal("the revoked owner's worker is never refused:", s.north.Log(1<<10))
		}
	}
	if s.north.Kill(); connections(s.north) > revokedBefore {
		t.Error("the revoked owner's worker has connected")
	}
	s.must(s.Until(t.Context(), "the other worker to connect", func() (bool, error) { return connections(s.south) > soundBefore, nil }))
}

func TestANodeThatReturnsLateEndsNoTokenAgain(t *testing.T) {
	long.Test(t)
	s := newIdleSite(t, 3)
	west, survivor := s.joinToken("west"), s.Coordinators[2]
	s.must(survivor.Restart())
	s.healthy()
	survivor.Kill()
	s.must(s.Coordinators[0].Wipe(), s.Coordinators[1].Wipe(), s.loseNotes())
	s.startEveryNode("--lost", "1,2")
	s.expectRefused(west, "refused the token")
	operator := filepath.Join(survivor.Disk(), "operator.token")
	s.must(s.Until(t.Context(), "the new operator's token", func() (bool, error) { _, err := os.Stat(operator); return err == nil, nil }))
	s.twinstep("owner", "readmit", "west", "--token-file", operator)
	survivor.Kill()
	s.must(os.WriteFile(filepath.Join(survivor.Disk(), "lists-lost"), []byte("1"), 0o600)) // as if it had died before it was ready
	s.startEveryNode("--lost", "1,2,3")
	s.must(s.Until(t.Context(), "the node to settle its loss", func() (bool, error) {
		_, err := os.Stat(filepath.Join(survivor.Disk(), "lists-lost"))
		return err != nil, nil
	}))
	s.expectRevoked(west, false)
}
