package cli

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/twinstep/twinstep/client"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/storage/durable"
)

// Each user remembers the addresses of each cluster in a file. So a token from before
// the cluster grew reaches the new nodes too, and never writes to an old copy of the first.
// A token may also lead through a tunnel, so there is a file for each list of addresses that a token came with.

func nodesFile(token identity.Token) string {
	return StateFile(token.Pin, fmt.Sprintf(".%.8x.nodes", sha256.Sum256([]byte(identity.FormatNodes(token.Nodes)))))
}

func rememberedNodes(token identity.Token) []string {
	text, _ := os.ReadFile(nodesFile(token))
	// A token that shares no address with a cluster of its size goes through a tunnel.
	nodes := identity.ParseNodes(string(text))
	if len(nodes) > len(token.Nodes) || slices.ContainsFunc(nodes, func(node string) bool { return slices.Contains(token.Nodes, node) }) {
		return nodes
	}
	return nil
}

// withRememberedNodes returns the token with the remembered addresses, unless those are fewer than its own.
func withRememberedNodes(text string) string {
	token, err := identity.ParseToken(text)
	if err != nil {
		return text // for the client to refuse
	}
	if nodes := rememberedNodes(token); len(nodes) >= len(token.Nodes) {
		token.Nodes = nodes
	}
	return token.String()
}

// rememberNodes saves what a client knows of the addresses. If it cannot, the token still works.
func rememberNodes(c *client.Client, text string) {
	token, _ := identity.ParseToken(text) // as the client has
	path, nodes, before := nodesFile(token), c.Addresses(), rememberedNodes(token)
	if path == "" || len(nodes) < max(2, len(before)) || slices.Equal(nodes, before) {
		return
	}
	if os.MkdirAll(filepath.Dir(path), 0o700) == nil {
		_ = durable.Replace(path, []byte(identity.FormatNodes(nodes)), 0o666)
	}
}
