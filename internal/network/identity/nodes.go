package identity

import (
	"net"
	"strings"
)

// NodesHeader is on every response of a node, and lists the addresses that the
// cluster has now. A token lists those that it had when the token was made.
// A node that knows its list to be out of date sends none.
const NodesHeader = "Twinstep-Nodes"

// KnownNodesHeader is on a write, and on a worker's stream. It lists the addresses that the
// caller knows the cluster to have, so that a node from before the cluster grew can refuse it.
const KnownNodesHeader = "Twinstep-Known-Nodes"

// FormatNodes returns the value of a [NodesHeader].
func FormatNodes(nodes []string) string { return strings.Join(nodes, ",") }

// ParseNodes is the inverse of [FormatNodes]. It returns nil for what it cannot read.
func ParseNodes(text string) []string {
	nodes := strings.Split(text, ",")
	for _, node := range nodes {
		if _, _, err := net.SplitHostPort(node); err != nil {
			return nil
		}
	}
	return nodes
}
