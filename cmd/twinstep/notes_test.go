package main

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// loseNotes makes the nodes' machines new ones, or as old as their disks.
func (s *site) loseNotes() error {
	paths, err := filepath.Glob(filepath.Join(s.dir, "config", "node-?.*.*"))
	for _, path := range paths {
		err = errors.Join(err, os.Remove(path))
	}
	return err
}

func (s *site) onEveryNode(do func(*local.Process) error) {
	s.t.Helper()
	for _, node := range s.Coordinators {
		s.must(do(node))
	}
}

// startEveryNode stops any that runs first.
func (s *site) startEveryNode(flags ...string) {
	s.t.Helper()
	s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
	s.onEveryNode(func(node *local.Process) error { return node.Start(flags...) })
}

// awaitRefusal waits until every node waits for a reason that has this text, and fails if one serves instead.
func (s *site) awaitRefusal(why string) {
	s.t.Helper()
	c := s.stranger()
	s.must(s.Until(s.t.Context(), "the nodes to refuse their disks", func() (bool, error) {
		all := true
		for _, node := range c.Nodes(s.t.Context()) {
			if node.Status.GetState() == pb.NodeState_NODE_STATE_LEADER {
				return false, errors.New("a node serves from the wrong disk")
			}
			all = all && strings.Contains(node.Status.String(), why)
		}
		return all, nil
	}))
}

func TestNodesThatAllHaveOldOrEmptyDisksServeNobodyUntilTheOperatorDecides(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct {
		nodes int
		spoil func(*local.Process) error
		why   string
	}{
		"one old": {1, (*local.Process).RollBack, "the disks are old"}, "one empty": {1, (*local.Process).Wipe, "every disk is empty"},
		"three old": {3, (*local.Process).RollBack, "the disks are old"}, "three empty": {3, (*local.Process).Wipe, "every disk is empty"},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, c.nodes)
			s.north.Kill()
			s.south.Kill()
			s.must(s.write(s.Client))
			s.startEveryNode()
			s.healthy() // so every disk has all that is in any copy
			s.onEveryNode((*local.Process).CopyDisk)
			s.must(s.write(s.Client))
			s.onEveryNode(func(node *local.Process) error {
				node.Kill()
				return os.Rename(node.Disk(), node.Disk()+"-right")
			})
			s.onEveryNode(c.spoil)
			s.startEveryNode()
			s.awaitRefusal(c.why)

			rightDisks := func(node *local.Process) error {
				return errors.Join(node.Wipe(), os.CopyFS(node.Disk(), os.DirFS(node.Disk()+"-right")))
			}
			s.onEveryNode(rightDisks)
			s.startEveryNode()
			s.must(s.write(s.Client))

			s.onEveryNode(c.spoil)
			s.startEveryNode("--lost", "1,2,3"[:2*c.nodes-1])
			s.must(s.write(s.Client))
			s.startEveryNode()
			s.must(s.write(s.Client))

			// The disks that were given up now lack a write themselves.
			s.onEveryNode(rightDisks)
			s.startEveryNode()
			s.awaitRefusal("the disks are old")
		})
	}
}

func TestEmptyDisksOnNewMachinesFoundNoClusterWhoseFilesAreOld(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.north.Kill()
	s.south.Kill()
	s.onEveryNode((*local.Process).Wipe)
	s.must(s.loseNotes())
	s.onEveryNode(func(node *local.Process) error {
		return s.Reconfigure(node, func(c *config.Config) { c.FoundBy = c.FoundBy.Add(-25 * time.Hour) })
	})
	s.startEveryNode()
	s.awaitRefusal("every disk is empty")
	s.startEveryNode("--lost", "1,2,3")
	s.healthy()
	s.must(s.Coordinators[0].Wipe(), s.loseNotes())
	s.startEveryNode()
	s.healthy()
}

func TestACopyFromBeforeTheClusterGrewServesNobodyOnTheSameMachine(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.north.Kill()
	s.south.Kill()
	first, file := s.Coordinators[0], filepath.Join(s.dir, "config", "node-1.conf")
	first.Kill()
	oldConfig, err := os.ReadFile(file)
	s.must(err, first.CopyDisk())
	addresses, err := local.FreeAddresses(2)
	s.must(err)
	s.growOnto(addresses)
	s.healthy()
	s.must(s.Until(t.Context(), "the first node to note the grown cluster", func() (bool, error) {
		paths, _ := filepath.Glob(filepath.Join(s.dir, "config", "node-1.*.note"))
		text, err := os.ReadFile(strings.Join(paths, ""))
		return strings.Contains(string(text), `"Nodes":3`), err
	}))
	s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
	s.must(first.RollBack(), os.WriteFile(file, oldConfig, 0o600), first.Start())
	s.awaitRefusal("the disks are old")
}

func TestTheDisksFromBeforeARestoreServeOnlyUntilTheRestoredClusterHasChanged(t *testing.T) {
	long.Test(t)
	for _, nodes := range []int{1, 3} {
		t.Run(strconv.Itoa(nodes), func(t *testing.T) {
			s := newSite(t, nodes)
			s.north.Kill()
			s.south.Kill()
			s.twinstep("backup", "backup.tar")
			for _, writes := range []bool{false, true} {
				s.onEveryNode(func(node *local.Process) error { node.Kill(); return nil })
				s.onEveryNode((*local.Process).CopyDisk)
				s.onEveryNode((*local.Process).Wipe)
				s.twinstep("restore", "backup.tar", "--replace", "--data", s.Coordinators[0].Disk())
				for range 2 {
					s.startEveryNode()
					s.healthy()
					s.twinstep("status")
				}
				if writes {
					s.must(s.write(s.stranger()))
				}
				s.onEveryNode((*local.Process).RollBack)
				if s.startEveryNode(); writes {
					s.awaitRefusal("the disks are old")
				} else {
					s.healthy()
				}
			}
		})
	}
}

// The tokens are revoked through the API, so the user who restores has no note of it.
func TestATokenStaysRevokedThroughARestoreIfAnyMachineOrTheBucketIsLeft(t *testing.T) {
	long.Test(t)
	for _, left := range []string{"machines", "bucket"} {
		t.Run(left, func(t *testing.T) {
			s := newSite(t, 3)
			bucket := s.newBucket()
			if left == "bucket" {
				s.onEveryNode(func(node *local.Process) error { return s.Reconfigure(node, bucket.use) })
				s.startEveryNode()
			}
			east, west := s.joinToken("east"), s.joinToken("west")
			s.twinstep("backup", "backup.tar")
			restored := s.Coordinators[2]
			s.healthy()
			restored.Kill() // so it never hears of the revocation
			s.must(s.Client.RevokeOwnerTokens(t.Context(), "east"))
			if left == "bucket" { // a revocation waits for a slow one only briefly
				s.must(s.Until(t.Context(), "the bucket to have a list", func() (bool, error) { return len(bucket.keys()) > 0, nil }))
			}
			if s.onEveryNode((*local.Process).Wipe); left == "bucket" {
				s.must(s.loseNotes())
			}
			s.twinstep("restore", "backup.tar", "--replace", "--data", restored.Disk())
			for range 2 {
				s.startEveryNode()
				if output, _ := s.try("verdicts", "--token", east); !strings.Contains(output, "has been revoked") {
					t.Errorf("the token is not revoked: %s", output)
				}
				s.twinstep("verdicts", "--token", west)
			}
		})
	}
}

func TestATokenStaysRevokedWhenItsRevocationIsGivenUpWithADisk(t *testing.T) {
	s := newSite(t, 1)
	east, node := s.joinToken("east"), s.Coordinators[0]
	s.must(node.CopyDisk(), s.Client.RevokeOwnerTokens(t.Context(), "east"), node.RollBack(), node.Start("--lost", "1"))
	if output, _ := s.try("verdicts", "--token", east); !strings.Contains(output, "has been revoked") {
		t.Errorf("the token is not revoked: %s", output)
	}
}

// growOnto rewrites the files of a lone node for three, and starts those.
func (s *site) growOnto(more []string) {
	s.twinstep("cluster", "nodes", "config", strings.Join(slices.Concat(s.configuredNodes(), more), ","))
	s.must(s.Coordinators[0].Restart(), s.AddCoordinator().Start(), s.AddCoordinator().Start())
}

func TestAMarkFromBeforeTheGrowthStopsAClusterThatGrewFromTheWrongDisk(t *testing.T) {
	long.Test(t)
	for name, c := range map[string]struct{ empty, givenUp bool }{"old": {}, "empty": {empty: true}, "old, given up": {givenUp: true}, "empty, given up": {true, true}} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, 1)
			s.north.Kill()
			s.south.Kill()
			node, stranger := s.Coordinators[0], s.stranger()
			s.must(node.CopyDisk(), s.write(s.Client), node.RollBack(), s.loseNotes())
			if c.empty {
				s.must(node.Wipe())
			}
			if c.givenUp {
				s.must(node.Start("--lost", "1"), s.write(stranger))
			}
			addresses, err := local.FreeAddresses(2)
			s.must(err)
			mark := s.Client.Mark()
			s.growOnto(addresses)
			s.healthy()
			holder := s.stranger()
			if holder.KeepMark(mark); c.givenUp {
				s.must(s.write(holder), s.write(stranger), s.Check())
				return
			}
			holder.Timeout = time.Second
			err = s.Until(t.Context(), "a node to stop", func() (bool, error) { return s.write(holder) == nil, nil })
			if err == nil || !strings.Contains(err.Error(), "it and the others") {
				t.Fatalf("the write ended with %v", err)
			}
		})
	}
}

func TestARestoreDoesNotRevokeAVolunteerWhoHasANewInvitation(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	node, home := s.Coordinators[0], filepath.Join(s.dir, "attic")
	own := filepath.Join(home, "data", "owner.token")
	for _, first := range []bool{true, false} {
		invitation := strings.TrimSpace(s.twinstep("owner", "invite", "home", "--slots", "2"))
		volunteer := local.Command("twinstep", home, invitation[strings.LastIndex(invitation, "\n")+1:], "worker", "--name", "attic", "--slots", "1")
		t.Cleanup(volunteer.Kill)
		s.must(volunteer.Start())
		s.must(s.Until(t.Context(), "the volunteer to join", func() (bool, error) {
			_, err := s.try("verdicts", "--token-file", own)
			return err == nil, volunteer.Crash()
		}))
		volunteer.Kill()
		for token, err := range s.Client.Tokens(t.Context()) {
			if s.must(err); first && token.Role == pb.Role_ROLE_INVITATION {
				s.twinstep("token", "revoke", token.Id)
			}
		}
	}
	s.twinstep("backup", "backup.tar")
	s.must(node.Wipe())
	s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
	s.must(node.Start())
	s.twinstep("verdicts", "--token-file", own)
}

// at returns a token with another address.
func at(s *site, text, address string) string {
	token, err := identity.ParseToken(text)
	s.must(err)
	token.Nodes = []string{address}
	return token.String()
}

func TestNodesThatAllNameEachOtherAsLostWaitForTheNewestDisk(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.north.Kill()
	s.south.Kill()
	first, last := s.Coordinators[:2], s.Coordinators[2]
	s.must(s.write(s.Client))
	s.startEveryNode()
	s.healthy()
	for _, node := range first {
		node.Kill()
		s.must(node.CopyDisk())
	}
	s.startEveryNode()
	east := s.joinToken("east")
	s.startEveryNode()
	s.healthy() // so the last node's disk has the token
	last.Kill()
	for _, node := range first {
		s.must(node.RollBack())
	}
	for _, node := range first {
		s.must(node.Start("--lost", "1,2,3"))
	}
	c := s.stranger()
	s.must(s.Until(t.Context(), "both nodes to wait for the last", func() (bool, error) {
		waiting := 0
		for _, node := range c.Nodes(t.Context()) {
			if node.Status.GetState() == pb.NodeState_NODE_STATE_LEADER {
				return false, errors.New("they have gone on without the newest disk")
			}
			if strings.Contains(node.Status.GetWaitingBecause(), "may be the newest") {
				waiting++
			}
		}
		return waiting == 2, nil
	}))
	s.must(last.Start("--lost", "1,2,3"))
	s.healthy()
	s.twinstep("verdicts", "--token", east)
}

// withStateHome restarts a lone node with a state folder of its own.
func (s *site) withStateHome(folder string) *local.Process {
	if _, err := exec.LookPath("env"); err != nil {
		s.t.Skip(err)
	}
	s.north.Kill()
	s.south.Kill()
	old := s.Coordinators[0]
	node := local.Command("env", filepath.Dir(old.Disk()), "", "XDG_STATE_HOME="+folder, "twinstep", "coordinator", "--config", filepath.Join(s.dir, "config", "node-1.conf"))
	old.Kill()
	s.Coordinators[0] = node
	s.must(node.Start(), s.write(s.Client))
	return node
}

func TestANodeServesAndGoesOnNotingWhenItsConfigurationIsMovedAway(t *testing.T) {
	s := newSite(t, 1)
	node, keys := s.withStateHome(filepath.Join(s.dir, "home")), filepath.Join(s.dir, "config")
	s.must(node.CopyDisk(), os.Rename(keys, keys+"-safe"), s.write(s.Client))
	s.must(node.RollBack(), os.Rename(keys+"-safe", keys), node.Start())
	s.awaitRefusal("the disks are old")
}

func TestANodeThatCannotWriteItsNotesSaysSo(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	file, loop := filepath.Join(s.dir, "file"), filepath.Join(s.dir, "loop")
	s.must(os.WriteFile(file, nil, 0o600))
	s.withStateHome(file)
	notes, err := filepath.Glob(filepath.Join(s.dir, "config", "*.note"))
	s.must(err, os.Symlink(notes[0], loop), os.Rename(loop, notes[0]))
	c := s.stranger()
	c.Timeout = time.Second
	s.must(s.Until(t.Context(), "the node to say that it cannot note", func() (bool, error) {
		return s.write(c) != nil && strings.Contains(s.Client.Nodes(t.Context())[0].Status.GetOutage(), "notes"), nil
	}))
}

// The service names its folder in a variable, which a start by hand lacks.
func TestAStartByHandWithLostChangesTheNotesOfTheService(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.north.Kill()
	s.south.Kill()
	node := s.Coordinators[0]
	node.Kill()
	s.must(s.loseNotes(), os.Mkdir(node.Disk()+"-notes", 0o700), node.Start(), s.write(s.Client), node.Wipe())

	byHand := filepath.Join(t.TempDir(), "node.conf")
	text, err := os.ReadFile(filepath.Join(s.dir, "config", "node-1.conf"))
	s.must(err, os.WriteFile(byHand, text, 0o600), node.Start("--config", byHand, "--lost", "1"), s.write(s.stranger()))
	s.startEveryNode()
	s.must(s.write(s.stranger()))
}
