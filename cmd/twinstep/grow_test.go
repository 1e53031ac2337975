package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/testbed/local"
	"github.com/twinstep/twinstep/internal/testbed/long"
)

func (s *site) configuredNodes() []string {
	cfg, err := config.Load(filepath.Join(s.dir, "config", "node-1.conf"))
	s.must(err)
	return cfg.Nodes
}

func TestAClusterGrowsFromOneNodeToFiveAndOutlivesItsFirst(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("alone", blobSide)
	for _, name := range []string{"three", "five"} {
		s.submit(&s.witness, "while-growing-to-"+name, 20, blobSide)
		addresses, err := local.FreeAddresses(2)
		s.must(err)
		nodes := append(s.configuredNodes(), addresses...)
		for range 2 { // as after an interruption
			s.twinstep("cluster", "nodes", "config", strings.Join(nodes, ","))
		}
		old := s.Coordinators
		s.must(s.AddCoordinator().Start(), s.AddCoordinator().Start())
		for _, node := range old {
			s.must(node.Restart())
		}
		s.healthy() // by the first token, which names only node 1
		s.run(name, blobSide)
	}

	// The workers keep their first tokens. One must remember the new nodes over a restart.
	s.Client.Close()
	var err error
	s.Client, err = client.New(s.twinstep("token", "refresh"))
	s.must(err, s.Coordinators[0].Wipe(), s.Coordinators[1].Wipe(), s.north.Restart())
	s.run("without-1-and-2", blobSide)
	s.checkPromises()
}

// grown returns a cluster that has grown to three nodes and is down, a token that lists those, and a function
// that starts the first machine as it was before. That hears nothing of the others.
func grown(t *testing.T) (s *site, refreshed string, startCopy func()) {
	s = newSite(t, 1)
	s.run("alone", smallSide)
	first, config := s.Coordinators[0], filepath.Join(s.dir, "config", "node-1.conf")
	first.Kill()
	oldConfig, err := os.ReadFile(config)
	s.must(err, first.CopyDisk())

	addresses, err := local.FreeAddresses(2)
	s.must(err)
	nodes := append(s.configuredNodes(), addresses...)
	s.twinstep("cluster", "nodes", "config", strings.Join(nodes, ","))
	s.must(first.Start(), s.AddCoordinator().Start(), s.AddCoordinator().Start())
	s.healthy()
	s.run("grown", smallSide)
	refreshed = s.twinstep("token", "refresh")
	for _, p := range append(s.Workers(), s.Coordinators...) {
		p.Kill()
	}
	return s, refreshed, func() {
		s.must(first.RollBack(), os.WriteFile(config, oldConfig, 0o600), s.loseNotes(), first.Start())
		_, err := s.stranger().Batch(t.Context(), "alone")
		s.must(err)
	}
}

func TestACopyOfTheLoneNodeConfirmsNothingToThoseWhoKnowThatTheClusterHasGrown(t *testing.T) {
	long.Test(t)
	s, token, startCopy := grown(t)
	refreshed, err := client.New(token)
	s.must(err)
	defer refreshed.Close()
	startCopy()
	refreshed.Timeout = time.Second
	const refusal = "the cluster has grown to 3 nodes"
	if err := s.write(refreshed); err == nil || !strings.Contains(err.Error(), refusal) {
		t.Errorf("with a refreshed token: %v", err)
	}
	if output, err := s.try("owner", "add", "east", "--slots", "1", "--timeout", "1s"); err == nil || !strings.Contains(output, refusal) {
		t.Errorf("with the first token, on the command line: %s", output)
	}

	// Those who have used the grown cluster can prove it, so the copy stops for everybody.
	const proof = "a copy from before the cluster grew"
	if s.Client.Timeout = time.Second; s.write(s.Client) == nil {
		t.Error("it confirmed a write of a client that has used the grown cluster")
	}
	s.awaitBehind(proof)
	startCopy()
	s.must(s.north.Start())
	s.awaitBehind(proof)
}

func TestACopyOfTheLoneNodeConfirmsNoWriteOfACallerWhoNeverSawTheGrownCluster(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("alone", smallSide)
	s.useDefaultWait()
	putBack := s.takeImages()
	addresses, err := local.FreeAddresses(2)
	s.must(err)
	s.growOnto(addresses)
	s.run("grown", smallSide)
	s.north.Kill()
	s.south.Kill()
	putBack()
	s.must(s.Coordinators[0].Start())
	s.expectClosed("for the workers")
}
