package replica

import (
	"context"
	"time"

	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// Sync returns once this node has applied everything that was committed before
// the call, so that a View or Browse after it is linearizable. It writes nothing,
// trusts no clock, and waits for a leader until ctx ends.
func (r *Replica) Sync(ctx context.Context) error {
	for {
		leadership := r.leadership.Load()
		position, err := r.readIndex.do(ctx)
		if err == nil {
			return r.awaitApplied(ctx, position)
		}
		select {
		case <-time.After(retryPause):
		case <-leadership.ctx.Done():
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		if err := r.Err(); err != nil {
			return err
		}
	}
}

func (r *Replica) fetchReadIndex() (store.Position, error) {
	switch leadership := r.leadership.Load(); leadership.leader {
	case 0:
		<-leadership.ctx.Done()
		return store.Position{}, errLeaderChanged
	case r.cfg.Node:
		return r.confirmLead()
	default:
		answer, err := r.link(leadership.leader).callWithin(leadership.ctx, callTimeout, &request{ReadIndex: true})
		if err != nil {
			return store.Position{}, err
		}
		return answer.Position, nil
	}
}

// confirmLead returns the commit position, if this node still led after reading
// it. Raft's VerifyLeader will not do: it counts answers to heartbeats that were
// sent before it was called, which a leader that was paused may find waiting.
func (r *Replica) confirmLead() (store.Position, error) {
	// A leader knows what is committed only once it has committed in its own term.
	e, term := r.engine.Load(), r.disk.State.Applied().Term
	if e == nil {
		return store.Position{}, errNotLeader
	}
	commit := store.Position{Term: term, Index: e.CommitIndex()}
	if !e.leads(term) {
		return store.Position{}, errNotLeader
	}

	// A later leader needs a majority to have raised their terms.
	history := r.disk.Log.Identity().History
	loyal := func(ctx context.Context, l *link) bool {
		answer, err := l.report.do(ctx)
		return err == nil && answer.Report.Voting && answer.Report.History == history && answer.Report.Term <= term
	}
	if !r.holdsForSome(e.ctx, r.majority()-1, loyal) {
		return store.Position{}, errNotLeader
	}
	return commit, nil
}
