package replica

import (
	"fmt"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// Moves has a number for each node, which rises when its address changes.
type Moves [store.MaxNodes]int64

// CheckSize returns an error unless a cluster can have so many nodes.
func CheckSize(nodes int) error {
	if nodes < 1 || nodes > store.MaxNodes || nodes%2 == 0 {
		return fmt.Errorf("a cluster has 1, 3, 5 or 7 nodes, not %d", nodes)
	}
	return nil
}

// EveryNode lists the nodes of a cluster as --lost takes them.
func EveryNode(nodes int) string { return "1,2,3,4,5,6,7"[:2*nodes-1] }
