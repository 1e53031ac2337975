package coordinator

import (
	"context"
	"crypto/rand"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/dispatch"
	"github.com/twinstep/twinstep/internal/ledger"
	"github.com/twinstep/twinstep/internal/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

// leadership is the dispatcher of one term. It reads the ledger, so mu is taken
// inside a view, or by Apply.
type leadership struct {
	mu         sync.Mutex
	dispatcher *dispatch.Dispatcher // nil unless this node leads
	term       uint64
	bell       bell
}

func newLeadership() leadership { return leadership{bell: newBell()} }

func (l *leadership) notice(changes ledger.Changes) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.dispatcher != nil {
		l.dispatcher.Notice(changes)
		l.bell.ring()
	}
}

func (l *leadership) resign() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.dispatcher = nil
}

// leading runs f on the dispatcher of the current term, if this node leads.
func (n *node) leading(f func(*dispatch.Dispatcher, ledger.Reader)) (term uint64, err error) {
	status := n.replica.Status()
	if status.State != replica.Leader {
		n.lead.resign()
		return 0, unavailable("node %d is not the leader", n.cfg.Node)
	}
	n.view(func(l *ledger.Ledger, r ledger.Reader) {
		n.lead.mu.Lock()
		defer n.lead.mu.Unlock()
		if n.lead.dispatcher == nil || n.lead.term < status.Term {
			var seed [32]byte
			rand.Read(seed[:])
			n.lead.dispatcher, n.lead.term = dispatch.New(l, n.cfg.patience(), seed), status.Term
		}
		term = n.lead.term
		f(n.lead.dispatcher, r)
	})
	return term, nil
}

// dispatch plans, waits until the plan is applied, and plans again. So a plan
// never has to allow for another in flight, and a slow log slows the grants.
func (n *node) dispatch(ctx context.Context) {
	for last := time.Now(); n.lead.bell.wait(ctx, dispatch.MaxTick/2); {
		began := time.Now()
		var plan []*ledgerpb.Command
		term, _ := n.leading(func(d *dispatch.Dispatcher, r ledger.Reader) {
			plan = d.Plan(r, began.Sub(last), began.UnixMilli())
			n.replica.SetCommitGap(d.Tempo())
		})
		last = began
		if len(plan) == 0 {
			sleep(ctx, 5*time.Millisecond)
			continue
		}
		if err := n.propose(ctx, term, plan...); err != nil {
			n.log.Warn("a plan may not have been logged", "error", err)
		}
	}
}
