package main

import (
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/testbed/known"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

// useDefaultWait undoes the setting with which most tests restart.
func (s *site) useDefaultWait() {
	s.onEveryNode(func(node *local.Process) error {
		return s.Reconfigure(node, func(c *config.Config) { c.StartWaitMs = 0 })
	})
}

// takeImages stops the nodes, and returns what puts their disks, notes and configurations back.
func (s *site) takeImages() (putBack func()) {
	keys, image, nodes := filepath.Join(s.dir, "config"), s.t.TempDir(), s.Coordinators
	s.onEveryNode(func(node *local.Process) error { node.Kill(); return node.CopyDisk() })
	s.must(os.CopyFS(image, os.DirFS(keys)))
	return func() {
		s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
		for _, node := range nodes {
			s.must(node.RollBack())
		}
		s.must(os.RemoveAll(keys), os.CopyFS(keys, os.DirFS(image)))
	}
}

// expectClosed tries a write for longer than the nodes give their workers.
func (s *site) expectClosed(why string) {
	s.t.Helper()
	c := s.stranger()
	if c.Timeout = 7 * time.Second; s.write(c) == nil {
		s.t.Fatal("a write was confirmed on a ledger that may be old")
	}
	s.must(s.Until(s.t.Context(), "the node to say why", func() (bool, error) {
		return strings.Contains(c.Nodes(s.t.Context())[0].Status.GetWaitingBecause(), why), nil
	}))
}

func TestCopiesOfEveryMachineServeOnlyOnceTheFleetOrTheOperatorIsHeard(t *testing.T) {
	long.Test(t)
	for _, witness := range []string{"worker", "worker on a new disk", "operator", "--lost"} {
		t.Run(witness, func(t *testing.T) {
			s := newSite(t, 3)
			s.useDefaultWait()
			s.north.Kill()
			s.south.Kill()
			s.takeImages()()
			s.startEveryNode()
			s.expectClosed("for the workers")
			switch witness {
			case "worker":
				s.must(s.north.Start())
			case "worker on a new disk":
				s.must(s.north.Wipe(), s.north.Start())
			case "operator":
				s.healthy()
			default:
				s.startEveryNode()
				s.expectClosed("for the workers") // a restart is no cure
				s.startEveryNode("--lost", s.allNodes())
			}
			s.must(s.write(s.stranger()))
		})
	}
}

func TestProcessesThatRestartOnTheirOwnMachinesNeedNoWitnessAndNoBucket(t *testing.T) {
	if long.Test(t); runtime.GOOS != "linux" {
		t.Skip("only Linux has seals")
	}
	s := newIdleSite(t, 3)
	east := s.joinToken("east")
	s.healthy()
	s.useDefaultWait()
	s.giveBucket().down.Store(true)
	s.startEveryNode()
	s.twinstep("verdicts", "--token", east)
}

func TestTheBucketShowsAtOnceThatOldImagesLackAnyWrite(t *testing.T) {
	long.Test(t)
	for name, nodes := range map[string]int{"one": 1, "three": 3, "grown": 1} {
		t.Run(name, func(t *testing.T) {
			s, bucket := idleSiteWithBackup(t, nodes)
			s.awaitBucketNote(bucket)
			bucket.keepsOld.Store(true) // so the leader's note stays as in the seconds after a write
			putBack := s.takeImages()
			if s.startEveryNode(); name == "grown" {
				addresses, err := local.FreeAddresses(2)
				s.must(err)
				s.growOnto(addresses)
			}
			s.must(s.write(s.stranger()))
			putBack()
			for _, node := range s.Coordinators[:nodes] {
				s.must(node.Start())
			}
			s.awaitStop(s.stranger(), "lacks what the cluster has confirmed")
		})
	}
}

func TestAMajorityThatMissedARestoreConfirmsNoWriteIfThereIsABucket(t *testing.T) {
	long.Test(t)
	for name, call := range map[string][]string{"used": {"owner", "add", "east", "--slots", "1"}, "unused": {"status"}} {
		t.Run(name, func(t *testing.T) {
			s, _ := idleSiteWithBackup(t, 3)
			s.restoreBeside(false)
			token := "--token-file=" + filepath.Join("new", "admin.token")
			if output, err := s.try(append(call, token)...); err != nil {
				t.Fatal(output)
			}
			s.awaitStop(s.stranger(), "another ledger")
			s.twinstep("owner", "add", "west", "--slots", "1", token)
		})
	}
}

func TestARestoreThatWasTakenBackConfirmsNothingOnceTheOldLedgerHas(t *testing.T) {
	long.Test(t)
	s, bucket := idleSiteWithBackup(t, 1)
	takeBack := s.restoreAside("backup.tar")
	s.awaitBucketNotes(bucket, 1, `"Claim"`) // until then its first start is not over, and its next would be a restore like any other
	putBack := s.takeImages()
	takeBack()
	s.startEveryNode()
	s.must(s.write(s.stranger()))
	putBack()
	s.startEveryNode()
	s.awaitStop(s.stranger(), "was taken back")
}

func TestKnownBugAWorkerThatIsAsOldAsTheImagesLetsThemServeIfThereIsNoBucket(t *testing.T) {
	known.Failing(t, "b2-known-1", "a write was confirmed on a ledger that may be old")
	s := newSite(t, 1)
	s.useDefaultWait()
	s.north.Kill()
	s.south.Kill()
	putBack := s.takeImages()
	s.startEveryNode()
	s.must(s.write(s.Client))
	putBack()
	s.startEveryNode()
	s.must(s.north.Start())
	s.expectClosed("")
}

func TestKnownBugEmptyMachinesFoundASecondLedgerOnTheFirstDayIfThereIsNoBucket(t *testing.T) {
	known.Failing(t, "b2-known-2", "a write was confirmed on a ledger that may be old")
	s := newIdleSite(t, 1)
	s.useDefaultWait()
	s.must(s.write(s.Client), s.Coordinators[0].Wipe(), s.loseNotes())
	s.startEveryNode()
	s.expectClosed("")
}

func TestEmptyMachinesServeNobodyUntilTheyHaveReadTheBucket(t *testing.T) {
	long.Test(t)
	s, bucket := idleSiteWithBackup(t, 1)
	s.must(s.Coordinators[0].Wipe(), s.loseNotes())
	bucket.down.Store(true)
	s.startEveryNode()
	s.expectClosed("for the bucket")
	bucket.down.Store(false)
	s.awaitStop(s.stranger(), "began on empty disks")
}

func TestKnownBugOldImagesLackOutcomesThatWereReadWhileTheBucketWasDown(t *testing.T) {
	known.Failing(t, "b2-known-1", "a write was confirmed on a ledger that may be old")
	s, bucket := idleSiteWithBackup(t, 1)
	b := s.submit(&s.witness, "monday", 1, smallSide)
	putBack := s.takeImages()
	bucket.refusesPuts.Store(true)
	s.startEveryNode()
	s.must(s.north.Start(), s.south.Start())
	s.await(b)
	s.north.Kill()
	s.south.Kill()
	putBack()
	bucket.refusesPuts.Store(false)
	s.startEveryNode()
	s.expectClosed("")
}
