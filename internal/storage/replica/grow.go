package replica

import (
	"fmt"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// A cluster grows when every node is started with the longer list of peers. Raft
// never changes its members while it runs. The vote gate does the work instead:
//
//   - A node marks its disk with the new size before it answers anyone, and a disk
//     never serves a smaller cluster again.
//   - Nodes that disagree on the size refuse each other.
//
// So when a node has the reports of all the others, the smaller cluster has stopped
// for good, and the floor covers all that it committed. The new nodes are then like
// any others that start on an empty disk. A crash at any point only repeats a start.

// grow marks a disk from a smaller cluster.
func (r *Replica) grow(id store.Identity) {
	r.cfg.Log.Info("the cluster grows", "from", id.Nodes, "to", len(r.cfg.Peers))
	last := r.disk.Log.Last()
	id.GrewFrom, id.GrewAt, id.Nodes = writtenBy(id, last), last, len(r.cfg.Peers)
	r.disk.Log.SetIdentity(id)
}

// writtenBy returns the size that the cluster had when it wrote a log's last entry.
func writtenBy(id store.Identity, last store.Position) int {
	if id.GrewFrom > 0 && id.GrewAt == last {
		return id.GrewFrom
	}
	return id.Nodes
}

// answerOtherSize refuses a node that counts another number of peers. If that one
// leads, the cluster has grown, and this node is an old copy of a machine. Alone it
// would pass for a whole cluster, so it stops.
func (r *Replica) answerOtherSize(q *request) (report, error) {
	if q.Report {
		return report{OtherSize: true}, nil
	}
	if q.Append != nil && q.Nodes > len(r.cfg.Peers) && q.History == r.disk.Log.Identity().History {
		r.fail(fmt.Errorf("the cluster has grown to %d nodes, and this node's configuration lists %d: give it the new one", q.Nodes, len(r.cfg.Peers)))
	}
	return report{}, fmt.Errorf("%w: this node is one of %d, not of %d", errRefused, len(r.cfg.Peers), q.Nodes)
}
