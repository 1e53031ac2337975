package leader

import (
	"sync"
	"time"
)

// Workers pick a node at random and stay. After a restart or a rush that leaves
// one node with most of them, and with most of the work and the memory. So the
// leader tells each node the fair share, and one far above it lets some go.

// shares is the leader's count of each node's workers.
type shares struct {
	mu     sync.Mutex
	byNode map[uint32]share
}

type share struct {
	workers uint32
	at      time.Time
}

// note records a node's count, nil if it takes no workers, and returns the mean.
func (s *shares) note(node uint32, workers *uint32, now time.Time) uint32 {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byNode == nil {
		s.byNode = map[uint32]share{}
	}
	delete(s.byNode, node)
	if workers != nil {
		s.byNode[node] = share{*workers, now}
	}
	var sum, nodes uint32
	for _, sh := range s.byNode {
		if now.Sub(sh.at) < relayTimeout {
			sum, nodes = sum+sh.workers, nodes+1
		}
	}
	return sum / max(nodes, 1)
}

// Surplus returns how many workers a node should let go at one relay: few, since
// each costs a handshake, and none in a fleet too small for it to matter.
func Surplus(workers, fairShare int) int {
	const tolerated, mostAtOnce = 100, 50
	if fairShare == 0 {
		return 0 // the leader has no count yet
	}
	return max(0, min((workers-fairShare-fairShare/8-tolerated)/8, mostAtOnce))
}

// After a failover, one node may take its new workers sooner than another. To send those on would add to the rush.
const lastingSurplus = time.Minute

// A balancer lets a node's workers go only once its surplus has lasted.
type balancer struct{ since time.Time }

func (b *balancer) leaving(surplus int, now time.Time) int {
	if surplus == 0 || b.since.IsZero() {
		b.since = now
	}
	if now.Sub(b.since) < lastingSurplus {
		return 0
	}
	return surplus
}
