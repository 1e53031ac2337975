package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/rollback"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

func newIdleSite(t *testing.T, nodes int) *site {
	t.Parallel()
	return startSite(t, nodes)
}

func (s *site) allNodes() string { return "1,2,3,4,5"[:2*len(s.Coordinators)-1] }

func (s *site) clientOf(token string) *client.Client {
	c, err := client.New(token)
	s.must(err)
	s.t.Cleanup(c.Close)
	return c
}

// awaitStop has a caller try to write until a node stops, for a reason that has this text.
func (s *site) awaitStop(c *client.Client, why string) {
	s.t.Helper()
	defer func(was time.Duration) { c.Timeout = was }(c.Timeout)
	c.Timeout = time.Second
	err := s.Until(s.t.Context(), "a node to stop", func() (bool, error) { return s.write(c) == nil, nil })
	if err == nil || !strings.Contains(err.Error(), "exit status 2") || !strings.Contains(err.Error(), why) {
		s.t.Fatalf("the write ended with %v", err)
	}
}

// restore starts the nodes on a backup, and returns the token that was printed.
func (s *site) restore(backup string, onNewMachines bool) (operator string) {
	s.t.Helper()
	if s.onEveryNode((*local.Process).Wipe); onNewMachines {
		s.must(s.loseNotes())
	}
	output := s.twinstep("restore", backup, "--replace", "--data", s.Coordinators[0].Disk())
	s.startEveryNode()
	return regexp.MustCompile(`twinstep1_\w+`).FindString(output)
}

func (s *site) expectRefused(token, why string) {
	s.t.Helper()
	if output, err := s.try("verdicts", "--token", token); err == nil || !strings.Contains(output, why) {
		s.t.Errorf("a token that should be refused gets: %s", output)
	}
}

// The rehearsal has all that once made it pass for the cluster: its address, its user, its bucket and a copy of its notes.
func TestARehearsalAtTheRealAddressAffectsNoCallerWorkerNodeOrObject(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node, bucket := s.Coordinators[0], s.giveBucket()
	s.must(node.Start())
	s.run("monday", blobSide)
	east, west := s.joinToken("east"), s.joinToken("west")
	reader, err := s.Client.CreateToken(t.Context(), pb.Role_ROLE_READER, "anna", 0)
	s.must(err)
	s.twinstep("backup", "backup.tar")
	s.awaitBucketNotes(bucket, 1, "Index") // the leader's
	node.Kill()
	objects, notes := bucket.allKeys(), bucket.note()

	data, address := filepath.Join(s.dir, "trial", "data"), s.configuredNodes()[0]
	s.twinstep("restore", "backup.tar", "--rehearse", "--data", data, "--nodes", address, "--config", filepath.Join("config", "node-1.conf"))
	if output, _ := s.try("coordinator", "--config", filepath.Join("config", "node-1.conf"), "--data", data); !strings.Contains(output, "is a rehearsal's") {
		t.Fatalf("a real node on the rehearsal's directory says: %s", output)
	}
	realNotes, _ := filepath.Glob(filepath.Join(s.dir, "config", "*.note"))
	s.must(os.Link(realNotes[0], filepath.Join(data+"-config", filepath.Base(realNotes[0]))))
	rehearsal := local.Command("twinstep", filepath.Dir(data), "", "coordinator", "--config", filepath.Join(data+"-config", "node-1.conf"))
	t.Cleanup(rehearsal.Kill)
	admin, err := os.ReadFile(filepath.Join(data+"-config", "admin.token"))
	s.must(err, rehearsal.Start())
	trial := func(args ...string) string {
		return s.twinstep(append(args, "--token", strings.TrimSpace(string(admin)))...)
	}
	trial("results", "monday", "--out", "outputs")
	trial("token", "revoke", "--owner", "east")
	trial("drop", "monday")
	if workers := trial("workers"); strings.Count(workers, "offline") != 2 {
		t.Errorf("a real worker attends the rehearsal:\n%s", workers)
	}
	if s.write(s.stranger()) == nil {
		t.Error("the rehearsal confirmed the write of a real caller")
	}
	rehearser := s.clientOf(string(admin))
	for _, text := range []string{s.Token, west, reader} { // not even if its holder trusts the rehearsal's CA
		token, err := identity.ParseToken(text)
		s.must(err)
		token.Pin = rehearser.Pin()
		s.expectRefused(token.String(), "refused the token")
	}
	s.must(s.write(rehearser))
	rehearsal.Kill()

	isReal := func(key string) bool { return strings.HasPrefix(key, s.Client.Pin().String()) }
	if now := slices.DeleteFunc(bucket.allKeys(), func(key string) bool { return !isReal(key) }); !slices.Equal(now, objects) || !strings.Contains(bucket.note(), notes) {
		t.Errorf("the real objects were %v, and are %v", objects, now)
	}
	holder := s.stranger()
	holder.KeepMark(rehearser.Mark())
	s.must(node.Start(), s.write(holder))
	s.run("tuesday", smallSide)
	s.checkPromises()
	s.restore("backup.tar", true)
	s.expectRevoked(east, false)
}

func TestARestoreThatFindsNoListOfRevocationsEndsEveryTokenUntilTheOwnersAreReadmitted(t *testing.T) {
	long.Test(t)
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			s := newSite(t, nodes)
			east := s.joinToken("east")
			reader, err := s.Client.CreateToken(t.Context(), pb.Role_ROLE_READER, "anna", 0)
			s.must(err)
			s.run("monday", smallSide)
			s.twinstep("backup", "backup.tar")
			s.must(s.Client.RevokeOwnerTokens(t.Context(), "east")) // through the API, so the user who restores has no list either
			admin := s.Token
			for range 2 { // the machines of the first restore know no more than it did
				s.Token = s.restore("backup.tar", s.Token == admin)
				s.expectRefused(east, "owner readmit")
				s.expectRevoked(reader, true)
				s.expectRevoked(admin, true)
			}
			if saved, _ := os.ReadFile(filepath.Join(s.Coordinators[0].Disk(), rollback.OperatorFile)); strings.TrimSpace(string(saved)) != s.Token {
				t.Error("the node has another token than was printed")
			}
			s.Client = s.clientOf(s.Token)
			if output, err := s.try("owner", "readmit", "north", "nobody"); err == nil || !strings.Contains(output, "nobody") {
				t.Errorf("an unknown owner gets: %s", output)
			}
			if workers := s.twinstep("workers"); strings.Count(workers, "offline") != 2 {
				t.Errorf("a worker attends before its owner is readmitted:\n%s", workers)
			}

			s.twinstep("owner", "readmit", "north", "south")
			s.expectRefused(east, "owner readmit")
			s.run("tuesday", smallSide) // on workers that nobody has touched
			s.twinstep("token", "revoke", "--owner", "east")
			s.twinstep("owner", "readmit", "--all")
			s.expectRevoked(east, true)
			s.expectRevoked(reader, true)
			s.checkPromises()
		})
	}
}

func TestTheListOfAMachineThatIsOlderThanTheBackupKeepsNoToken(t *testing.T) {
	s := newIdleSite(t, 1)
	east, keys, image := s.joinToken("east"), filepath.Join(s.dir, "config"), filepath.Join(s.dir, "image")
	s.must(os.CopyFS(image, os.DirFS(keys)), s.write(s.Client))
	s.twinstep("backup", "backup.tar")
	s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"), s.Coordinators[0].Wipe(), os.RemoveAll(keys), os.Rename(image, keys))
	s.restore("backup.tar", false)
	s.expectRefused(east, "owner readmit")
}

func TestThePrintedTokenOpensNothingIfTheListHasSurvived(t *testing.T) {
	long.Test(t)
	s := newIdleSite(t, 1)
	s.twinstep("backup", "backup.tar")
	s.expectRefused(s.restore("backup.tar", false), "does not know")
	s.twinstep("backup", "unused.tar")
	s.expectRefused(s.restore("unused.tar", false), "does not know")
	s.twinstep("token")
	if _, err := os.Stat(filepath.Join(s.Coordinators[0].Disk(), rollback.OperatorFile)); err == nil {
		t.Error("its file is left")
	}
}

func TestARestoreHeedsTheOperatorsOwnListIfTheMachinesHaveMissedARevocation(t *testing.T) {
	long.Test(t)
	s := newIdleSite(t, 3)
	east, west := s.joinToken("east"), s.joinToken("west")
	s.twinstep("backup", "backup.tar")
	s.twinstep("token", "revoke", "--owner", "east")
	successor := strings.TrimSpace(s.twinstep("token", "create", "--role", "operator", "--name", "next"))
	for token, err := range s.Client.Tokens(t.Context()) {
		if s.must(err); token.Holder == "admin" {
			s.twinstep("token", "revoke", token.Id) // with that very token
		}
	}
	s.onEveryNode((*local.Process).Wipe)
	lists, _ := filepath.Glob(filepath.Join(s.dir, "config", "*"+rollback.ListSuffix))
	for _, path := range lists {
		s.must(os.Remove(path))
	}
	s.restore("backup.tar", false)
	s.twinstep("token", "--token", successor)
	s.expectRevoked(west, false)
	s.expectRevoked(east, true)
	s.expectRevoked(s.Token, true)

	own := filepath.Join(s.dir, "twinstep", s.Client.Pin().String()+rollback.ListSuffix)
	list, err := os.ReadFile(own)
	s.must(err, os.WriteFile(own, []byte(strings.Replace(string(list), s.Client.Pin().String(), strings.Repeat("0", 64), 1)), 0o600))
	if output, _ := s.try("restore", "backup.tar", "--replace", "--data", "other"); !strings.Contains(output, "of another cluster") {
		t.Errorf("another cluster's list was not refused: %s", output)
	}
}

func TestARevocationReachesABucketThatReplacesNothingAndAFailedWriteIsTold(t *testing.T) {
	long.Test(t)
	s := newIdleSite(t, 1)
	bucket := s.giveBucket()
	bucket.keepsOld.Store(true)
	s.startEveryNode()
	tokens := map[string]string{"east": s.joinToken("east"), "west": s.joinToken("west"), "far": s.joinToken("far")}
	s.twinstep("backup", "backup.tar")
	s.awaitBucketNotes(bucket, 1, "Index") // the leader's, which it then has to replace
	awaitLists := func(count int) {
		s.must(s.Until(t.Context(), "the bucket to have the list", func() (bool, error) { return len(bucket.keys()) >= count, nil }))
	}
	s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"))
	awaitLists(1)
	s.awaitStatus("cannot copy its notes") // which it can store only once

	bucket.refusesPuts.Store(true)
	if output, err := s.try("token", "revoke", "--owner", "west", "--timeout", "3s"); err == nil || !strings.Contains(output, "the bucket has not taken the revocation") {
		t.Errorf("it says only: %s", output)
	}
	bucket.refusesPuts.Store(false)
	awaitLists(2)
	s.must(os.RemoveAll(filepath.Join(s.dir, "twinstep")))
	s.restore("backup.tar", true)
	for owner, token := range tokens {
		s.expectRevoked(token, owner != "far")
	}
}

func TestOfTwoRestoresOfOneBackupTheLaterGoesOnOnlyIfItKnowsOfTheEarlierOrTheOperatorChoosesIt(t *testing.T) {
	long.Test(t)
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			s := newIdleSite(t, nodes)
			s.must(s.write(s.Client))
			s.twinstep("backup", "backup.tar")
			holderOf := func(token, milestone string) *client.Client {
				c := s.clientOf(token)
				c.KeepMark(milestone)
				return c
			}
			var milestones []string
			for range 2 { // on the same machines
				milestones = append(milestones, s.Client.Mark())
				s.restore("backup.tar", false)
				s.must(s.write(s.Client))
			}
			for _, earlier := range milestones {
				s.must(s.write(holderOf(s.Token, earlier)))
			}
			s.onEveryNode((*local.Process).CopyDisk)

			operator := s.restore("backup.tar", true)
			s.must(s.write(holderOf(operator, milestones[0]))) // of its ancestor
			s.awaitStop(holderOf(operator, s.Client.Mark()), "another ledger")
			s.startEveryNode("--lost", s.allNodes())
			chosen := holderOf(operator, s.Client.Mark())
			s.must(s.write(chosen))
			s.startEveryNode()
			s.must(s.write(holderOf(operator, s.Client.Mark())))

			// The operator may still choose the other, and then the first choice stops.
			swap := func(node *local.Process) error {
				node.Kill()
				old := filepath.Join(filepath.Dir(node.Disk()), "old")
				return errors.Join(os.Rename(old, old+"~"), os.Rename(node.Disk(), old), os.Rename(old+"~", node.Disk()))
			}
			s.onEveryNode(swap)
			s.must(s.loseNotes())
			s.startEveryNode()
			s.awaitStop(holderOf(s.Token, chosen.Mark()), "another ledger")
			s.startEveryNode("--lost", s.allNodes())
			again := holderOf(s.Token, chosen.Mark())
			s.must(s.write(again))
			s.onEveryNode(swap)
			s.must(s.loseNotes())
			s.startEveryNode()
			s.awaitStop(holderOf(operator, again.Mark()), "another ledger")
		})
	}
}

func TestAWriteThatWasConfirmedOnEmptyDisksIsNotDroppedInSilence(t *testing.T) {
	long.Test(t)
	s := newIdleSite(t, 1)
	node, misled := s.Coordinators[0], s.stranger()
	s.must(s.write(s.Client), node.CopyDisk(), node.Wipe(), s.loseNotes(), node.Start(), s.write(misled), node.RollBack(), s.loseNotes(), node.Start())
	s.awaitStop(misled, "another ledger")
	s.startEveryNode("--lost", "1")
	s.must(s.write(misled), s.write(s.Client))
}

func TestOldImagesBesideOneIdleWorkerConfirmNothing(t *testing.T) {
	long.Test(t)
	for _, nodes := range []int{1, 3} {
		for _, image := range []string{"with the worker", "before the worker", "before a restore", "before the cluster"} {
			t.Run(fmt.Sprint(nodes, " ", image), func(t *testing.T) {
				if image != "before a restore" { // there the worker saves its milestone at once
					long.Test(t)
				}
				s := newIdleSite(t, nodes)
				s.onEveryNode(func(node *local.Process) error {
					return s.Reconfigure(node, func(c *config.Config) { c.StartWaitMs = time.Minute.Milliseconds() }) // longer than a busy machine can delay the worker
				})
				s.must(s.write(s.Client))
				var worker *local.Process
				if image != "before the worker" {
					worker = s.hire("north", "")
					s.twinstep("backup", "backup.tar")
				}
				s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
				s.onEveryNode((*local.Process).CopyDisk)
				switch image {
				case "before the worker":
					s.startEveryNode("--lost", s.allNodes()) // which waits for nobody
					worker = s.hire("north", "")
				case "before a restore":
					s.restore("backup.tar", false)
				default:
					s.startEveryNode() // it serves as soon as its one worker is back, long before the minute is over
				}
				s.Client.Timeout = 30 * time.Second
				s.must(s.write(s.Client))
				// The worker saves a milestone only when its stream ends, or after ten seconds.
				s.must(s.Until(t.Context(), "the worker to hold the milestone", func() (bool, error) {
					held, _ := os.ReadFile(filepath.Join(worker.Disk(), "mark"))
					return strings.HasPrefix(string(held), s.Client.Mark()[:strings.LastIndex(s.Client.Mark(), ".")+1]), nil
				}))
				s.onEveryNode((*local.Process).RollBack)
				if image == "before the cluster" {
					s.onEveryNode(func(node *local.Process) error {
						return errors.Join(node.Wipe(), s.Reconfigure(node, func(c *config.Config) { c.FoundBy = c.FoundBy.Add(-time.Hour) }))
					})
				}
				s.must(s.loseNotes())
				worker.Kill() // so that the user comes first
				s.startEveryNode()
				first := s.stranger()
				s.must(s.Until(t.Context(), "the nodes to wait", func() (bool, error) {
					status := first.Nodes(t.Context())[0].Status
					if status.GetState() > pb.NodeState_NODE_STATE_RECOVERING {
						return false, errors.New("a node serves before the worker has been heard")
					}
					return strings.Contains(status.GetWaitingBecause(), "for the workers"), nil
				}))
				s.must(worker.Start())
				s.awaitStop(first, "lacks what the cluster has confirmed")
			})
		}
	}
}

func TestAColdStartServesAfterFiveSecondsThoughAWorkerStaysAway(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.onEveryNode(func(node *local.Process) error {
		return s.Reconfigure(node, func(c *config.Config) { c.StartWaitMs = 0 })
	})
	s.south.Kill()
	s.startEveryNode()
	s.awaitStatus("for the workers")
	s.must(s.write(s.Client))
	s.healthy()

	// One node that restarts beside others that serve waits for nobody.
	s.must(s.Reconfigure(s.Coordinators[0], func(c *config.Config) { c.StartWaitMs = time.Hour.Milliseconds() }), s.Coordinators[0].Restart())
	s.healthy()
}

// The leader's note never reaches this bucket, as in the seconds after a write.
func TestTheBucketShowsAtOnceThatOldImagesLackARevocation(t *testing.T) {
	long.Test(t)
	for _, nodes := range []int{1, 3} {
		t.Run(fmt.Sprint(nodes), func(t *testing.T) {
			s := newIdleSite(t, nodes)
			east, bucket := s.joinToken("east"), s.giveBucket()
			bucket.keepsOld.Store(true)
			s.startEveryNode()
			s.awaitBucketNotes(bucket, 1, "Index") // the leader's
			s.onEveryNode(func(node *local.Process) error { node.Kill(); return node.CopyDisk() })
			s.startEveryNode()
			s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"))
			s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
			s.onEveryNode((*local.Process).RollBack)
			s.must(s.loseNotes())
			s.startEveryNode()
			s.awaitStop(s.stranger(), "old cop")

			s.startEveryNode("--lost", s.allNodes())
			s.expectRevoked(east, true)
			s.startEveryNode()
			s.must(s.write(s.stranger()))
		})
	}
}

func TestATokenThatARestoredClusterRevokedStaysRevokedInAnotherRestoreOfThatBackup(t *testing.T) {
	long.Test(t)
	for _, left := range []string{"machine", "bucket", "operator's list"} {
		t.Run(left, func(t *testing.T) {
			s := newIdleSite(t, 1)
			var bucket *agedBucket
			if left == "bucket" {
				bucket = s.giveBucket()
				s.startEveryNode()
			}
			east, west := s.joinToken("east"), s.joinToken("west")
			s.twinstep("backup", "backup.tar")
			if bucket != nil {
				s.awaitBucketNotes(bucket, 1, "History")
			}
			s.restore("backup.tar", false)
			s.twinstep("token", "revoke", "--owner", "east")
			if bucket != nil { // a revocation waits for a slow one only briefly
				s.must(s.Until(t.Context(), "the bucket to have a list", func() (bool, error) { return len(bucket.keys()) > 0, nil }))
			}
			s.Coordinators[0].Kill()
			gone := []string{filepath.Join(s.dir, "twinstep")}
			if left == "operator's list" {
				gone, _ = filepath.Glob(filepath.Join(s.dir, "config", "*.revoked"))
			}
			for _, path := range gone {
				s.must(os.RemoveAll(path))
			}
			s.restore("backup.tar", left == "bucket")
			s.expectRevoked(east, true)
			s.expectRevoked(west, false)
		})
	}
}
