package coordinator

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/protobuf/proto"

	"github.com/twinstep/twinstep/internal/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	// Well below the replica's limit, so that one more command always fits.
	proposalBytes = 1 << 20

	proposeTimeout = 10 * time.Second
	proposeRetry   = 20 * time.Millisecond
)

// The outbox holds workers' news until it is in the log. It needs no bound of
// its own: a desk hands over each thing that the ledger waits for only once.
// If the node dies, the workers tell another.
type outbox struct {
	mu       sync.Mutex
	commands []*ledgerpb.Command
	bell     bell
}

func newOutbox() *outbox { return &outbox{bell: newBell()} }

func (o *outbox) add(commands ...*ledgerpb.Command) {
	if len(commands) == 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.commands = append(o.commands, commands...)
	o.bell.ring()
}

func (o *outbox) take() []*ledgerpb.Command {
	o.mu.Lock()
	defer o.mu.Unlock()
	commands := o.commands
	o.commands = nil
	return commands
}

// drainOutbox has one proposal on its way at a time, so news gathers at whatever
// tempo the leader commits.
func (n *node) drainOutbox(ctx context.Context) {
	for n.outbox.bell.wait(ctx, time.Hour) {
		for commands := n.outbox.take(); len(commands) > 0 && ctx.Err() == nil; {
			count := fitting(commands)
			if err := n.propose(ctx, 0, commands[:count]...); err != nil {
				sleep(ctx, proposeRetry) // it may have been logged; twice does no harm
				continue
			}
			commands = commands[count:]
		}
	}
}

// fitting returns how many of the messages make up one proposal.
func fitting[M proto.Message](messages []M) (count int) {
	for size := 0; count < len(messages) && size < proposalBytes; count++ {
		size += proto.Size(messages[count])
	}
	return count
}

// propose returns nil once the commands are committed and applied here. A term
// other than 0 makes them void unless they are logged in it.
func (n *node) propose(ctx context.Context, term uint64, commands ...*ledgerpb.Command) error {
	data, err := proto.Marshal(&ledgerpb.Proposal{Edition: ledger.Edition, Term: term, Commands: commands})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	defer prometheus.NewTimer(n.logWrites).ObserveDuration()
	if _, err := n.replica.Propose(ctx, data); err != nil {
		return unavailable("node %d could not write to the log: %w", n.cfg.Node, err)
	}
	return nil
}
