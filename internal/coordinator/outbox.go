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

	// A finding may name an output that no record names yet. If it waited much
	// longer than this, it could be logged after that blob has been swept.
	staleNews = orphanAge / 2
)

// The outbox holds workers' news until it is in the log. It needs no bound of
// its own: a desk hands over each thing that the ledger waits for only once.
// If the node dies, the workers tell another.
type outbox struct {
	mu       sync.Mutex
	commands []*ledgerpb.Command
	since    time.Time // of the oldest, by the wall clock, which blobs age by
	bell     bell
}

func newOutbox() *outbox { return &outbox{bell: newBell()} }

func (o *outbox) add(commands ...*ledgerpb.Command) {
	if len(commands) == 0 {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.commands == nil {
		o.since = time.Now().Round(0)
	}
	o.commands = append(o.commands, commands...)
	o.bell.ring()
}

func (o *outbox) take() ([]*ledgerpb.Command, time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	commands := o.commands
	o.commands = nil
	return commands, o.since
}

func (n *node) drainOutbox(ctx context.Context) {
	n.outbox.drain(ctx,
		func(commands []*ledgerpb.Command) error { return n.propose(ctx, 0, commands...) },
		func() { n.attendees.each(func(a *attendee) { a.dismiss() }) })
}

// drain has one proposal on its way at a time, so news gathers at whatever tempo
// the leader commits. If it gives any up it calls hangUp, so that the workers
// tell it afresh.
func (o *outbox) drain(ctx context.Context, propose func([]*ledgerpb.Command) error, hangUp func()) {
	for o.bell.wait(ctx, time.Hour) {
		for commands, since := o.take(); len(commands) > 0 && ctx.Err() == nil; {
			if time.Since(since) > staleNews {
				hangUp()
				break
			}
			count := fitting(commands)
			if err := propose(commands[:count]); err != nil {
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
