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
// It leaves out those that it has heard the cluster leave, until it is restarted.
type addressBook struct {
	path string
	// The saved list starts with the cluster's pin, since a directory can change clusters.
	pin string

	told string
	// At first the token's addresses. See [identity.Follow].
	believed []string
	// Each worker has its own order, so a dead node's workers spread over the rest.
	nodes []string
}

func loadAddressBook(cfg Config) *addressBook {
	b := &addressBook{path: filepath.Join(cfg.Dir, "nodes"), believed: cfg.Token.Nodes, pin: cfg.Token.Pin.String() + " "}
	saved, _ := os.ReadFile(b.path)
	if told, ok := strings.CutPrefix(string(saved), b.pin); ok {
		b.told = told
	}
	b.merge()
	return b
}

// learn takes the value of an [identity.NodesHeader], from the node at an address.
func (b *addressBook) learn(from, told string) {
	if believed := identity.Follow(b.believed, from, identity.ParseNodes(told)); !slices.Equal(believed, b.believed) {
		b.believed = believed
		b.merge()
	}
	if told != b.told && told != "" {
		b.told = told
		b.merge()
		os.WriteFile(b.path, []byte(b.pin+told), 0o600) // if it is lost, the token's addresses remain
	}
}

func (b *addressBook) merge() {
	nodes := slices.Compact(slices.Sorted(slices.Values(slices.Concat(b.believed, identity.ParseNodes(b.told)))))
	if !slices.Equal(nodes, slices.Sorted(slices.Values(b.nodes))) {
		rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
		b.nodes = nodes
	}
}
