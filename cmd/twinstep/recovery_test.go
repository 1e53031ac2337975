package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/cmd/twinstep/internal/cli"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
	"github.com/twinstep/twinstep/internal/testbed/promise"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A site is some coordinators and two honest workers, as real processes, and a
// lab whose record is held against the promises when the test ends.
type site struct {
	*local.Cluster
	t            *testing.T
	dir          string
	north, south *local.Process
	witness      promise.Witness
	seeds        int
}

// Outputs of the larger size are blobs.
const smallSide, blobSide = 4, 64

func newSite(t *testing.T, nodes int) *site {
	t.Parallel()
	s := startSite(t, nodes)
	s.north, s.south = s.hire("north", ""), s.hire("south", "")
	return s
}

// startSite has no workers.
func startSite(t *testing.T, nodes int, edits ...func(*config.Config)) *site {
	s := &site{t: t, dir: t.TempDir()}
	var err error
	edits = append(edits, func(c *config.Config) { c.StartWaitMs = 1 }) // most tests restart without their workers
	s.Cluster, err = local.Start(t.Context(), "twinstep", s.dir, nodes, edits...)
	s.must(err)
	t.Cleanup(s.Stop)
	return s
}

func (s *site) must(errs ...error) {
	s.t.Helper()
	for _, err := range errs {
		if err != nil {
			s.t.Fatal(err)
		}
	}
}

func (s *site) hire(name, misbehave string) *local.Process {
	s.t.Helper()
	p, err := s.AddWorker(s.t.Context(), local.Worker{Name: name, Owner: name, Misbehave: misbehave})
	s.must(err, s.Enrolled(s.t.Context()))
	return p
}

func (s *site) replays(allow bool) { s.must(s.AllowReplays(s.t.Context(), allow)) }

// try runs a command as the operator, and returns all that it printed.
func (s *site) try(args ...string) (string, error) {
	output, err := s.command(args...).CombinedOutput()
	return string(output), err
}

func (s *site) command(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(s.t.Context(), "twinstep", args...)
	cmd.Dir, cmd.Env = s.dir, append(os.Environ(), cli.TokenVariable+"="+s.Token, "XDG_STATE_HOME="+s.dir)
	return cmd
}

// twinstep is try for a command that must succeed.
func (s *site) twinstep(args ...string) string {
	s.t.Helper()
	output, err := s.try(args...)
	if err != nil {
		s.t.Fatalf("twinstep %v: %v\n%s", args, err, output)
	}
	return output
}

func (s *site) submit(w *promise.Witness, name string, jobs, side int) *promise.Batch {
	s.t.Helper()
	var sent []promise.Job
	for i := range jobs {
		s.seeds++
		sent = append(sent, promise.Job{Name: fmt.Sprint("j", i), Steps: 100, Input: fmt.Sprintf("nx=%d ny=%[1]d seed=%d wind=100", side, s.seeds)})
	}
	b, err := w.Submit(s.t.Context(), s.Client, name, sent)
	s.must(err)
	return b
}

// run takes a new batch to its end, and looks at it.
func (s *site) run(name string, side int) {
	s.t.Helper()
	b := s.submit(&s.witness, name, 4, side)
	s.await(b)
	s.must(s.witness.Look(s.t.Context(), s.Client, b))
}

func (s *site) await(b *promise.Batch) {
	s.t.Helper()
	s.must(s.Until(s.t.Context(), b.Name+" to end", func() (bool, error) {
		now, err := s.Client.Batch(s.t.Context(), b.Name)
		return err == nil && client.Ended(now) == now.Jobs && now.OpenDisputes == 0, err
	}))
}

// committed waits until every job of b has a commitment, and returns their attempts.
func (s *site) committed(b *promise.Batch) (attempts []uint64) {
	s.t.Helper()
	for _, job := range b.Jobs {
		s.must(s.Until(s.t.Context(), "a commitment", func() (bool, error) {
			story, err := s.Client.Job(s.t.Context(), b.Name, job.Name)
			for _, a := range story.GetJob().GetAttempts() {
				if a.State == pb.AttemptState_ATTEMPT_STATE_COMMITTED {
					attempts = append(attempts, a.Id)
					return true, nil
				}
			}
			return false, err
		}))
	}
	return attempts
}

func (s *site) healthy() {
	s.t.Helper()
	_, err := s.Healthy(s.t.Context())
	s.must(err)
}

func (s *site) awaitStatus(text string) {
	s.t.Helper()
	s.must(s.Until(s.t.Context(), "cluster status to say "+text, func() (bool, error) {
		return strings.Contains(s.twinstep("cluster", "status"), text), nil
	}))
}

func (s *site) checkPromises() {
	s.t.Helper()
	for _, b := range s.witness.Record().Batches {
		s.await(b)
		s.must(s.witness.Collect(s.t.Context(), s.Client, b))
	}
	for _, w := range s.Workers() {
		misdeeds, err := w.Misdeeds()
		s.must(err)
		for _, m := range misdeeds {
			s.witness.Confess(w.Name, m)
		}
	}
	s.must(promise.Check(s.t.Context(), s.witness.Record()), s.Check())
}

func TestARestoreBringsBackEveryResultBlobAndPieceOfEvidence(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	liar := s.hire("liar", "lie")
	s.south.Kill() // so that the liar is in the first pair
	s.replays(false)
	caught := s.submit(&s.witness, "caught", 1, blobSide)
	s.must(s.Until(t.Context(), "a verdict", func() (bool, error) {
		err := s.witness.Look(t.Context(), s.Client, caught)
		return len(caught.Last().Verdicts) > 0, err
	}))
	liar.Kill()
	s.replays(true)
	s.must(s.south.Start())
	s.await(caught)
	s.run("large", blobSide)
	s.run("small", smallSide)
	if output := s.twinstep("backup", "backup.tar"); !strings.Contains(output, "Saved and checked") || strings.Contains(output, "Warning") {
		t.Error(output)
	}

	for _, node := range s.Coordinators {
		s.must(node.Wipe())
	}
	s.twinstep("restore", "backup.tar", "--replace", "--data", s.Coordinators[1].Disk())
	for _, node := range s.Coordinators {
		s.must(node.Start())
	}
	s.healthy()
	s.must(s.Coordinators[1].Wipe()) // the others must have it all by now
	s.run("after", blobSide)
	s.checkPromises()
}

func TestARestoredClusterFreesWhatIsDropped(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("large", blobSide)
	s.twinstep("backup", "backup.tar") // which has its own pin on the blobs in it
	node := s.Coordinators[0]
	s.must(node.Wipe())
	s.twinstep("restore", "backup.tar", "--replace", "--data", node.Disk())
	digest := s.witness.Record().Batches[0].Last().Results[0].SHA256
	path := filepath.Join(node.Disk(), "blobs", digest[:2], digest)
	s.must(os.Chtimes(path, time.Time{}, time.Now().Add(-24*time.Hour)), node.Start())
	s.twinstep("drop", "large")
	s.must(s.Until(t.Context(), "the output to be deleted", func() (bool, error) {
		_, err := os.Stat(path)
		return err != nil, nil
	}))
}

func TestAttemptsThatARestoreNumbersAgainBlameNobody(t *testing.T) {
	long.Test(t)
	for _, restarted := range []bool{false, true} {
		t.Run(fmt.Sprint("worker restarted: ", restarted), func(t *testing.T) {
			// North alone runs halves of jobs, and must keep their traces.
			s := newSite(t, 3)
			s.south.Kill()
			open := s.submit(&s.witness, "open", 3, smallSide)
			s.committed(open)
			s.twinstep("backup", "backup.tar")

			// It frees traces that the backup counts on, and gains others.
			s.must(s.south.Start())
			s.await(open)
			s.south.Kill()
			lingering := s.committed(s.submit(new(promise.Witness), "forgotten", 8, smallSide))
			if restarted {
				s.north.Kill()
			}

			for _, node := range s.Coordinators {
				s.must(node.Wipe())
			}
			s.twinstep("restore", "backup.tar", "--replace", "--data", s.Coordinators[0].Disk())
			for _, node := range s.Coordinators {
				s.must(node.Start())
			}
			other := s.submit(&s.witness, "other", 24, smallSide)
			if restarted {
				s.must(s.north.Start())
			}
			if reused := s.committed(other); !slices.ContainsFunc(reused, func(id uint64) bool { return slices.Contains(lingering, id) }) {
				t.Fatalf("none of the attempts %v was among %v, so this shows nothing", lingering, reused)
			}
			s.must(s.south.Start())
			s.checkPromises()
		})
	}
}

func TestADeadMachineIsReplacedAtItsAddressOrAnother(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.run("before", blobSide)
	s.must(s.Coordinators[0].Wipe())
	s.run("without-1", smallSide)
	s.must(s.Coordinators[0].Start())
	s.healthy()

	s.must(s.Coordinators[2].Wipe())
	addresses, err := local.FreeAddresses(1)
	s.must(err)
	s.twinstep("cluster", "nodes", "config", strings.Join(append(s.configuredNodes()[:2], addresses[0]), ","))
	token, err := os.ReadFile(filepath.Join(s.dir, "config", "admin.token"))
	s.must(err)
	oldClient := s.Client
	defer oldClient.Close()
	s.Token = string(token)
	s.Client, err = client.New(s.Token)
	s.must(err, s.Coordinators[2].Start())
	for i, node := range s.Coordinators[:2] {
		s.must(node.Restart(), s.Until(t.Context(), node.Name+" to catch up", func() (bool, error) {
			state := s.Client.Nodes(t.Context())[i].Status.GetState()
			return state == pb.NodeState_NODE_STATE_FOLLOWER || state == pb.NodeState_NODE_STATE_LEADER, nil
		}))
	}
	s.healthy()

	// Now there is no majority without the new machine. Old tokens, the
	// workers' included, reach only node 2.
	s.must(s.Coordinators[0].Wipe())
	s.Client.Close()
	s.Client = oldClient
	s.run("after", blobSide)
	s.checkPromises()
}

func TestARestartWaitsForADeadNodeUntilItIsDeclaredLost(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.run("before", blobSide)
	s.healthy()
	s.must(s.Coordinators[2].Wipe())
	s.run("without-3", blobSide)
	s.must(s.Coordinators[1].Restart())
	s.awaitStatus("waiting for node 3: they may hold writes")

	s.Coordinators[1].Kill()
	s.must(s.Coordinators[1].Start("--lost", "3"))
	s.run("after", smallSide)
	s.must(s.Coordinators[2].Start())
	s.healthy()
	s.checkPromises()
}

func TestALostMajorityIsRebuiltFromTheSurvivorOnlyOnTheOperatorsWord(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.run("before", blobSide)
	// A node that has caught up after a restart is sure to hold every blob.
	s.must(s.Coordinators[2].Restart())
	s.healthy()

	lost := s.Coordinators[:2]
	s.must(lost[0].Wipe(), lost[1].Wipe(), lost[0].Start(), lost[1].Start())
	s.awaitStatus("waiting for node 1 and node 2: a majority have lost their disks")

	for _, node := range s.Coordinators {
		node.Kill()
	}
	for _, node := range s.Coordinators {
		s.must(node.Start("--lost", "1,2"))
	}
	s.healthy()
	s.run("after", blobSide)
	s.checkPromises()
}

func TestABackupThatLacksABlobFailsAndSavesTheRestBesideTheEarlierOne(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("large", blobSide)
	s.twinstep("backup", "backup.tar")
	s.north.Kill() // so that nobody computes the output again
	s.south.Kill()
	s.Coordinators[0].Kill()
	look := s.witness.Record().Batches[0].Last()
	digest := look.Results[0].SHA256
	s.must(os.Remove(filepath.Join(s.Coordinators[0].Disk(), "blobs", digest[:2], digest)), s.Coordinators[0].Start())
	if output, err := s.try("backup", "backup.tar"); err == nil || !strings.Contains(output, "no node has 1 of its 4 blobs") {
		t.Error(output, err)
	}

	if output := s.twinstep("restore", "backup.tar", "--replace", "--data", "earlier"); !strings.Contains(output, "and 4 blobs") {
		t.Error(output)
	}
	rest, _ := filepath.Glob(filepath.Join(s.dir, "backup.tar.incomplete-*"))
	if len(rest) != 1 {
		t.Fatalf("the rest was saved as %v", rest)
	}
	if output := s.twinstep("restore", rest[0], "--replace", "--data", "rest"); !strings.Contains(output, "lacks 1 blob") || !strings.Contains(output, "and 3 blobs") {
		t.Error(output)
	}
}

func TestANodeWithTheOldFilesTeachesNobodyARetiredAddress(t *testing.T) {
	long.Test(t)
	s := newSite(t, 3)
	s.healthy()
	s.must(s.Coordinators[2].Wipe())
	addresses, err := local.FreeAddresses(1)
	s.must(err)
	nodes := append(s.configuredNodes()[:2], addresses[0])
	s.twinstep("cluster", "nodes", "config", strings.Join(nodes, ","))
	token, err := os.ReadFile(filepath.Join(s.dir, "config", "admin.token"))
	s.must(err, s.Coordinators[2].Start())
	s.Token = string(token)
	// It leaves the new node out, so that only the others answer. They hear of the move when that node first calls.
	s.must(s.Until(t.Context(), "the old list to be withheld", func() (bool, error) {
		for _, address := range nodes[:2] {
			c, err := client.New(at(s, s.Token, address))
			s.must(err)
			err = s.write(c)
			if c.Close(); err != nil || len(c.Addresses()) > 1 {
				return false, nil
			}
		}
		return true, nil
	}))
	s.Coordinators[2].Kill()
	c := s.stranger()
	if s.must(s.write(c)); !slices.Equal(c.Addresses(), nodes) {
		t.Errorf("a new token has learnt %v, and the nodes are %v", c.Addresses(), nodes)
	}
}

func TestABackupAfterARestoreReplacesOnlyTheFilesThatTheLedgerHasBeenThrough(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.north.Kill()
	s.south.Kill()
	node := s.Coordinators[0]
	restore := func(file string) {
		s.must(node.Wipe())
		s.twinstep("restore", file, "--replace", "--data", node.Disk())
		s.must(node.Start())
	}
	backUp := func(files ...string) {
		for _, file := range files {
			s.twinstep("backup", file)
		}
	}
	s.must(s.write(s.stranger()))
	backUp("monday.tar", "copy.tar", "second-copy.tar")
	s.must(s.write(s.stranger()))
	backUp("latest.tar")

	restore("monday.tar")
	backUp("unchanged.tar")
	restore("monday.tar")
	for range 3 { // in the end it has more commands than the file, but others
		if output, err := s.try("backup", "latest.tar"); err == nil || !strings.Contains(output, "it has replaced nothing") {
			t.Fatalf("the only copy of a write is gone: %s", output)
		}
		s.must(s.write(s.stranger()))
	}
	backUp("unchanged.tar", "copy.tar")
	restore("copy.tar")
	backUp("copy.tar", "second-copy.tar")
}

func TestABackupAfterAStartWithLostReplacesOnlyTheFilesThatTheLedgerHasBeenThrough(t *testing.T) {
	s := newIdleSite(t, 1)
	node := s.Coordinators[0]
	s.must(s.write(s.Client))
	s.twinstep("backup", "sunday.tar")
	s.must(node.CopyDisk(), s.write(s.Client))
	s.twinstep("backup", "monday.tar")
	s.must(node.RollBack(), node.Start("--lost", "1"), s.write(s.Client))
	expectKept := func() {
		t.Helper()
		if output, err := s.try("backup", "monday.tar"); err == nil || !strings.Contains(output, "it has replaced nothing") {
			t.Fatalf("the only copy of a write is gone: %s", output)
		}
	}
	expectKept()
	s.twinstep("backup", "sunday.tar")
	s.restore("sunday.tar", false)
	expectKept()
}
