package main

import (
	"strings"
	"testing"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/testbed/local"
)

func TestAClusterGrowsFromOneNodeToFiveAndOutlivesItsFirst(t *testing.T) {
	s := newSite(t, 1)
	s.run("alone", blobSide)
	for _, name := range []string{"three", "five"} {
		s.submit(&s.witness, "while-growing-to-"+name, 20, blobSide)
		addresses, err := local.FreeAddresses(2)
		s.must(err)
		for range 2 { // as after an interruption
			s.twinstep("cluster", "grow", "config", strings.Join(addresses, ","))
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
