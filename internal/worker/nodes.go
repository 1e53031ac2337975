package worker

import (
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/twinstep/twinstep/internal/network/identity"
)

// An addressBook is where a worker looks for its cluster: at the token's addresses,
// and at those that a node last told it of. So it follows a cluster that grows or moves.
type addressBook struct {
	path string
	// The saved list starts with the cluster's pin, since a directory can change clusters.
	pin string

	told  string
	token []string
	// Each worker has its own order, so a dead node's workers spread over the rest.
	nodes []string
}

func loadAddressBook(cfg Config) *addressBook {
	b := &addressBook{path: filepath.Join(cfg.Dir, "nodes"), token: cfg.Token.Nodes, pin: cfg.Token.Pin.String() + " "}
	saved, _ := os.ReadFile(b.path)
	if told, ok := strings.CutPrefix(string(saved), b.pin); ok {
		b.told = told
	}
	b.merge()
	return b
}

// learn takes the value of an [identity.NodesHeader].
func (b *addressBook) learn(told string) {
	if told != b.told && told != "" {
		b.told = told
		b.merge()
		os.WriteFile(b.path, []byte(b.pin+told), 0o600) // if it is lost, the token's addresses remain
	}
}

func (b *addressBook) merge() {
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.token, identity.ParseNodes(b.told)))))
	if !slices.Equal(nodes, slices.Sorted(slices.Values(b.nodes))) {
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		b.nodes = nodes
	}
}
