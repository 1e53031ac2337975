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
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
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

func TestACopyOfTheLoneNodeConfirmsNothingToThoseWhoKnowThatTheClusterHasGrown(t *testing.T) {
	long.Test(t)
	s := newSite(t, 1)
	s.run("alone", smallSide)
	first, config := s.Coordinators[0], filepath.Join(s.dir, "config", "node-1.conf")
	first.Kill()
	image := filepath.Join(s.dir, "image")
	oldConfig, err := os.ReadFile(config)
	s.must(err, os.CopyFS(image, os.DirFS(first.Disk())))

	addresses, err := local.FreeAddresses(2)
	s.must(err)
	nodes := append(s.configuredNodes(), addresses...)
	s.twinstep("cluster", "nodes", "config", strings.Join(nodes, ","))
	s.must(first.Start(), s.AddCoordinator().Start(), s.AddCoordinator().Start())
	s.healthy()
	s.run("grown", smallSide)
	refreshed, err := client.New(s.twinstep("token", "refresh"))
	s.must(err)
	defer refreshed.Close()

	// The first machine is put back as it was, and hears nothing of the others.
	s.Coordinators[1].Kill()
	s.Coordinators[2].Kill()
	s.must(first.Wipe(), os.CopyFS(first.Disk(), os.DirFS(image)), os.WriteFile(config, oldConfig, 0o600), first.Start())
	s.must(s.Until(t.Context(), "the copy to serve", func() (bool, error) {
		_, err := refreshed.Batch(t.Context(), "alone")
		return err == nil, nil
	}))

	const refusal = "the cluster has grown to 3 nodes"
	for name, c := range map[string]*client.Client{"a refreshed token": refreshed, "a client that has used the grown cluster": s.Client} {
		c.Timeout = time.Second
		if _, err := c.CreateToken(t.Context(), pb.Role_ROLE_JOIN, "east", 0); err == nil || !strings.Contains(err.Error(), refusal) {
			t.Errorf("with %s: %v", name, err)
		}
	}
	if output, err := s.try("owner", "add", "east", "--timeout", "1s"); err == nil || !strings.Contains(output, refusal) {
		t.Errorf("with the first token, on the command line: %s", output)
	}
	for w, err := range refreshed.Workers(t.Context()) {
		if s.must(err); w.Slots > 0 {
			t.Errorf("%s works for the copy", w.Worker.Name)
		}
	}
}
