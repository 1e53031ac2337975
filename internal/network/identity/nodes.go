package identity

import (
	"net"
	"slices"
	"strings"
)

// NodesHeader is on every response of a node, and lists the addresses that the
// cluster has now. A token lists those that it had when the token was made.
// A node that knows its list to be out of date sends none.
const NodesHeader = "Twinstep-Nodes"

// KnownNodesHeader is on a write, and on a worker's stream. It lists the addresses that the
// caller knows the cluster to have, so that a node from before the cluster grew can refuse it.
const KnownNodesHeader = "Twinstep-Known-Nodes"

// BelievedNodesHeader lists the addresses that the caller dials, so that a node with older files does not take one of them back.
// Without it, the [KnownNodesHeader] stands in.
const BelievedNodesHeader = "Twinstep-Believed-Nodes"

// Follow returns the addresses that a caller should believe, once the node that it reached at from has told it some.
// The caller then stays away from all others, since an address that the cluster has left may be a rehearsal's.
//
// A list that lacks most of the believed addresses may be that rehearsal's own. One that lacks from came through a tunnel,
// which the caller must keep. And a cluster never shrinks.
func Follow(believed []string, from string, told []string) []string {
	kept := slices.DeleteFunc(slices.Clone(believed), func(address string) bool { return !slices.Contains(told, address) })
	if len(kept) > len(believed)/2 && slices.Contains(told, from) && len(told) >= len(believed) {
		return told
	}
	return believed
}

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
