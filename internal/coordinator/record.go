package coordinator

import (
	"context"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/twinstep/twinstep/internal/coordinator/apierror"
	"github.com/twinstep/twinstep/internal/coordinator/auth"
	"github.com/twinstep/twinstep/internal/parallel"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/replica"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
)

const (
	catchUpTimeout = 3 * time.Second
	proposeTimeout = 10 * time.Second
)

// A record is this node's copy of the ledger, and its way into the log. Each of
// the node's parts declares the few of these methods that it needs, as its Ledger.
type record struct {
	node      int
	replica   *replica.Replica
	ledger    *ledger.Ledger // reach it through View
	logWrites prometheus.Histogram

	ready  atomic.Bool // it has caught up since it started, blobs included
	open   atomic.Bool // it also serves users
	adrift atomic.Bool // it has been out of touch with the log for longer than an election
}

func (r *record) Ready() bool                    { return r.ready.Load() }
func (r *record) Open() bool                     { return r.open.Load() }
func (r *record) Sources() ([][]byte, error)     { return r.replica.Sources() }
func (r *record) Status() replica.Status         { return r.replica.Status() }
func (r *record) History() string                { return r.replica.History() }
func (r *record) CommitGap() time.Duration       { return r.replica.CommitGap() }
func (r *record) SetCommitGap(gap time.Duration) { r.replica.SetCommitGap(gap) }

func (r *record) HasReplaced(history string) (bool, error) { return r.replica.HasReplaced(history) }

func (r *record) WhileLeads(ctx context.Context, node int) (context.Context, context.CancelFunc) {
	return r.replica.WhileLeads(ctx, node)
}

// View runs f on the ledger as this node has it, which may lag behind the log.
func (r *record) View(f func(*ledger.Ledger, ledger.Reader)) {
	r.replica.View(func(store replica.Reader) { f(r.ledger, store) })
}

// ViewInParts is View for long work. Entries may be applied whenever f calls pause.
func (r *record) ViewInParts(f func(_ *ledger.Ledger, _ ledger.Reader, pause func())) {
	r.replica.ViewInParts(func(store replica.Reader, pause func()) { f(r.ledger, store, pause) })
}

func (r *record) Holds() map[replica.Holder]replica.Holds { return r.replica.Holds() }

// Browse runs f on a snapshot of the ledger's store, for as long as it takes.
func (r *record) Browse(f func(ledger.Reader) error) error {
	return r.replica.Browse(func(store replica.Reader) error { return f(store) })
}

// Backup writes an image of the ledger's store to w, and then runs also on the same snapshot.
func (r *record) Backup(ctx context.Context, w io.Writer, also func(ledger.Reader) error) error {
	return r.replica.Backup(ctx, w, func(store replica.Reader) error { return also(store) })
}

// CatchUp returns once this node has applied all that was committed before.
func (r *record) CatchUp(ctx context.Context) error {
	if !r.Ready() {
		return r.errCatchingUp()
	}
	if status := r.Status(); status.SlowDisk {
		return apierror.Unavailable("node %d stands aside while its disk is much slower than the others'", r.node)
	} else if r.adrift.Load() && !status.InTouch {
		return apierror.Unavailable("node %d cannot reach a leader", r.node)
	}
	return r.Sync(ctx)
}

func (r *record) errCatchingUp() error {
	return apierror.Unavailable("node %d is still catching up", r.node)
}

// Sync is CatchUp for a node that may not be ready to serve.
func (r *record) Sync(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, catchUpTimeout)
	defer cancel()
	if err := r.replica.Sync(ctx); err != nil {
		return apierror.Unavailable("node %d cannot reach a leader: %w", r.node, err)
	}
	return nil
}

// An openRecord is the record as the guard has it: no token is served until the node is open. See [node.openToUsers].
type openRecord struct {
	*record
	whyClosed func() string
}

func (r openRecord) CatchUp(ctx context.Context) error {
	switch {
	case r.Open():
		return r.record.CatchUp(ctx)
	case r.Ready():
		return apierror.Unavailable("node %d has started, and is %s", r.node, r.whyClosed())
	}
	return r.errCatchingUp()
}

// Propose returns nil once the commands are committed and applied here. Many of them take several entries.
func (r *record) Propose(ctx context.Context, commands ...*ledgerpb.Command) error {
	return r.ProposeIn(ctx, 0, commands...)
}

// ProposeNow does not wait for other news to share the commit.
func (r *record) ProposeNow(ctx context.Context, commands ...*ledgerpb.Command) error {
	return r.writeNow(ctx, &ledgerpb.Proposal{Commands: commands})
}

// A callersRecord is the record as the API has it: each write names the client's call that it belongs to.
type callersRecord struct{ *record }

func (r callersRecord) ProposeNow(ctx context.Context, commands ...*ledgerpb.Command) error {
	if err := auth.Ended(ctx); err != nil {
		return err
	}
	return r.writeNow(ctx, &ledgerpb.Proposal{Commands: commands, Call: auth.CallOf(ctx), TokenDigest: auth.TokenDigestOf(ctx)})
}

// ProposeEach gives each command an entry of its own. As many as fit in a proposal share one round of the log.
func (r callersRecord) ProposeEach(ctx context.Context, commands ...*ledgerpb.Command) error {
	entries := make([][]byte, len(commands))
	err := parallel.Ranges(len(commands), 1, func(from, to int) (err error) {
		for i := from; i < to && err == nil; i++ {
			entries[i], err = encode(&ledgerpb.Proposal{Commands: commands[i : i+1], Call: auth.CallOf(ctx), TokenDigest: auth.TokenDigestOf(ctx)})
		}
		return err
	})
	for err == nil && len(entries) > 0 {
		count := 1
		for size := len(entries[0]); count < len(entries) && size+len(entries[count]) <= replica.MaxProposalBytes; count++ {
			size += len(entries[count])
		}
		if err = auth.Ended(ctx); err == nil {
			err = r.write(ctx, func(ctx context.Context) ([]byte, error) {
				if count == 1 {
					return r.replica.ProposeNow(ctx, entries[0])
				}
				return r.replica.ProposeAll(ctx, entries[:count]...) // so many bytes do not wait for other news either
			})
		}
		entries = entries[count:]
	}
	return err
}

// A sharingRecord is the record as workers' news and the leader's plans have it. What is not worth an entry of its own rides with those.
type sharingRecord struct {
	*record
	riders func() []*ledgerpb.Command
}

func (r sharingRecord) Propose(ctx context.Context, commands ...*ledgerpb.Command) error {
	return r.ProposeIn(ctx, 0, commands...)
}

func (r sharingRecord) ProposeIn(ctx context.Context, term uint64, commands ...*ledgerpb.Command) error {
	// What a person has asked for enters the history if its entry changes anything.
	if !slices.ContainsFunc(commands, func(c *ledgerpb.Command) bool { return c.Asked != nil }) {
		commands = append(slices.Clip(commands), r.riders()...)
	}
	return r.record.ProposeIn(ctx, term, commands...)
}

// ProposeIn also makes the commands void unless they are logged in the term, if that is not 0.
func (r *record) ProposeIn(ctx context.Context, term uint64, commands ...*ledgerpb.Command) error {
	var entries [][]byte
	for _, part := range ledger.InEntries(commands) {
		data, err := encode(&ledgerpb.Proposal{Term: term, Commands: part})
		if err != nil {
			return err
		}
		entries = append(entries, data)
	}
	return r.write(ctx, func(ctx context.Context) ([]byte, error) { return r.replica.ProposeAll(ctx, entries...) })
}

func (r *record) writeNow(ctx context.Context, p *ledgerpb.Proposal) error {
	data, err := encode(p)
	if err != nil {
		return err
	}
	return r.write(ctx, func(ctx context.Context) ([]byte, error) { return r.replica.ProposeNow(ctx, data) })
}

func (r *record) write(ctx context.Context, propose func(context.Context) ([]byte, error)) error {
	ctx, cancel := context.WithTimeout(ctx, proposeTimeout)
	defer cancel()
	defer prometheus.NewTimer(r.logWrites).ObserveDuration()
	result, err := propose(ctx)
	if err != nil {
		return apierror.Unavailable("node %d could not write to the log: %w", r.node, err)
	}
	if string(result) == disowned {
		return connect.NewError(connect.CodeUnauthenticated, auth.ErrRevoked)
	}
	return nil
}
