package fleet

import (
	"context"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/blobsync"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	proposeRetry = 20 * time.Millisecond

	// News leaves at least this long before the leader's next commit, or once there is plenty.
	forwardWithin = 50 * time.Millisecond
	plentyOfNews  = 256

	// A finding may name an output that no record names yet. If it waited much
	// longer than this, it could be logged after that blob has been swept.
	staleNews = blobsync.OrphanAge / 2
)

// The outbox holds workers' news until it is in the log. It needs no bound of
// its own: a conversation hands over each thing that the ledger waits for only once.
// If the node dies, the workers tell another.
type outbox struct {
	mu       sync.Mutex
	commands []*ledgerpb.Command
	since    time.Time // of the oldest, by the wall clock, which blobs age by
	notifier notify.Notifier
	plenty   notify.Notifier
}

func newOutbox() *outbox { return &outbox{notifier: notify.New(), plenty: notify.New()} }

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
	o.notifier.Notify()
	if len(o.commands) >= plentyOfNews {
		o.plenty.Notify()
	}
}

func (o *outbox) take() ([]*ledgerpb.Command, time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	commands := o.commands
	o.commands = nil
	return commands, o.since
}

// DrainOutbox logs the workers' news until ctx ends.
func (f *Fleet) DrainOutbox(ctx context.Context) {
	propose := func(commands []*ledgerpb.Command) error { return f.ledger.Propose(ctx, commands...) }
	f.outbox.drain(ctx, propose, f.ledger.CommitGap, f.dismissAll)
}

// drain keeps one proposal in flight at a time, so the slower the leader commits, the more news each proposal
// carries. If it has to drop some news it calls hangUp, so that the workers reconnect and send it again.
func (o *outbox) drain(ctx context.Context, propose func([]*ledgerpb.Command) error, commitGap func() time.Duration, hangUp func()) {
	for early := forwardWithin; o.notifier.Wait(ctx, time.Hour); {
		began := time.Now()
		for commands, since := o.take(); len(commands) > 0 && ctx.Err() == nil; {
			if time.Since(since) > staleNews {
				hangUp()
				break
			}
			count := ledger.Fitting(commands)
			if err := propose(commands[:count]); err != nil {
				notify.Sleep(ctx, proposeRetry) // it may have been logged; twice does no harm
				continue
			}
			commands = commands[count:]
		}
		// A proposal made now would wait out the gap at the leader, and the news
		// behind it a second one.
		gap := commitGap()
		if early = earlier(early, time.Since(began), gap); early < gap {
			o.plenty.Wait(ctx, gap-early)
		}
	}
}

// earlier returns how long before a commit to propose, given how early the last
// proposal was and how long it took. Behind a slow disk or a long link, one that
// leaves too late misses its commit.
func earlier(early, took, gap time.Duration) time.Duration {
	if missed := took > gap+early/2; missed {
		return max(forwardWithin, min(2*early, gap))
	}
	return max(forwardWithin, early-time.Millisecond)
}
