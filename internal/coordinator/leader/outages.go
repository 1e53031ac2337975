package leader

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// outages is what each node last told the leader that it cannot do.
type outages struct {
	mu     sync.Mutex
	byNode map[uint32]nodeOutage
}

type nodeOutage struct {
	reason  string
	batches []uint32
	at      time.Time
}

func (o *outages) note(req *ledgerpb.RelayRequest) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byNode == nil {
		o.byNode = map[uint32]nodeOutage{}
	}
	if delete(o.byNode, req.Node); req.Outage != "" {
		o.byNode[req.Node] = nodeOutage{fmt.Sprintf("node %d %s", req.Node, req.Outage), req.HeldUpBatches, time.Now()}
	}
}

// current returns the outages of the nodes that are still in touch, in their order.
func (o *outages) current() (current []nodeOutage) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, node := range slices.Sorted(maps.Keys(o.byNode)) {
		if time.Since(o.byNode[node].at) < relayTimeout {
			current = append(current, o.byNode[node])
		}
	}
	return current
}

// withOutages adds outages to the scheduler's reasons why batches wait. An outage that
// holds up a batch's attempts is its reason. Any other is mentioned if the batch waits
// anyway, since it may be why no worker has been admitted.
func (l *Leadership) withOutages(scheduled map[string]string) map[string]string {
	current := l.outages.current()
	if len(current) == 0 {
		return scheduled
	}
	reasons := map[string]string{}
	for name, reason := range scheduled {
		reasons[name] = reason + "; also, " + current[0].reason
	}
	l.ledger.View(func(state *ledger.Ledger, _ ledger.Reader) {
		for _, o := range slices.Backward(current) {
			for _, id := range o.batches {
				if b := state.Batch(id); b != nil && ledger.Working(b.Batch) {
					reasons[b.Name] = o.reason
				}
			}
		}
	})
	return reasons
}
