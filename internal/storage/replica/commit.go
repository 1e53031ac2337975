package replica

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// A group this large is worth its fsync, and does not wait for the commit gap.
const (
	fullGroupEntries = 64
	fullGroupBytes   = 256 << 10
)

// Even urgent proposals leave this long between commits, so that no caller can
// keep every disk syncing.
const urgentGap = 10 * time.Millisecond

// group is entries that enter the log together.
type group struct {
	entries   []raft.Log
	sizeBytes int
	leave     notify.Notifier // without waiting out the gap

	done     chan struct{}
	outcomes []outcome
	err      error
}

// groups is the leader's waiting room.
type groups struct {
	mu       sync.Mutex
	open     *group
	lastLeft time.Time
}

// SetCommitGap sets the least time between two small group commits while this
// node leads. A commit costs the cluster about as much for one proposal as for
// fifty, so this trades latency under load for CPU. A proposal after a quiet
// spell never waits, and a shorter gap frees those that wait out a longer one.
func (r *Replica) SetCommitGap(gap time.Duration) {
	if was := r.commitGap.Swap(int64(gap)); int64(gap) < was {
		r.hurry()
	}
}

// CommitGap returns the gap that was last set.
func (r *Replica) CommitGap() time.Duration { return time.Duration(r.commitGap.Load()) }

// hurry sends the open group on its way, if there is one.
func (r *Replica) hurry() {
	e := r.engine.Load()
	if e == nil {
		return
	}
	e.groups.mu.Lock()
	defer e.groups.mu.Unlock()
	if e.groups.open != nil {
		e.groups.open.leave.Notify()
	}
}

// commit logs proposals, if this node leads, and waits until it has applied them.
func (r *Replica) commit(ctx context.Context, data [][]byte, urgent bool) ([]outcome, error) {
	entries := make([]raft.Log, len(data))
	for i := range entries {
		seed := make([]byte, len(Entry{}.Seed))
		if copy(seed, r.cfg.FixedSeed) == 0 {
			rand.Read(seed)
		}
		entries[i] = raft.Log{Data: data[i], Extensions: seed}
	}
	return r.log(ctx, entries, urgent)
}

// barrier commits an entry that the state machine does not see.
func (r *Replica) barrier(ctx context.Context) (store.Position, error) {
	outcomes, err := r.log(ctx, make([]raft.Log, 1), false)
	if err != nil {
		return store.Position{}, err
	}
	return outcomes[0].Position, nil
}

func (r *Replica) log(ctx context.Context, entries []raft.Log, urgent bool) ([]outcome, error) {
	e := r.engine.Load()
	if e == nil || e.State() != raft.Leader {
		return nil, errNotLeader
	}
	select {
	case r.committing <- struct{}{}:
		defer func() { <-r.committing }()
	case <-ctx.Done():
		return nil, errNotLeader
	}
	g, offset := e.join(entries, r.CommitGap(), urgent)
	select {
	case <-g.done:
		return g.outcomes[offset : offset+len(entries)], g.err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-e.ctx.Done(): // some of Raft's futures never resolve once it shuts down
		return nil, context.Cause(e.ctx)
	}
}

// join adds entries to the open group, and returns where they start in it.
func (e *engine) join(entries []raft.Log, gap time.Duration, urgent bool) (g *group, offset int) {
	e.groups.mu.Lock()
	defer e.groups.mu.Unlock()
	if e.groups.open == nil {
		e.groups.open = &group{leave: notify.New(), done: make(chan struct{})}
		go e.depart(e.groups.open, gap-time.Since(e.groups.lastLeft))
	}
	g = e.groups.open
	offset = len(g.entries)
	g.entries = append(g.entries, entries...)
	for _, entry := range entries {
		g.sizeBytes += len(entry.Data)
	}
	if len(g.entries) >= fullGroupEntries || g.sizeBytes >= fullGroupBytes {
		g.leave.Notify()
	} else if urgent {
		time.AfterFunc(urgentGap-time.Since(e.groups.lastLeft), g.leave.Notify)
	}
	return g, offset
}

func (e *engine) depart(g *group, after time.Duration) {
	if after > 0 {
		g.leave.Wait(e.ctx, after)
	}
	e.groups.mu.Lock()
	e.groups.open, e.groups.lastLeft = nil, time.Now()
	e.groups.mu.Unlock()
	g.outcomes = make([]outcome, len(g.entries))
	g.err = e.applyAll(g.entries, g.outcomes)
	close(g.done)
}

func (e *engine) applyAll(entries []raft.Log, outcomes []outcome) error {
	futures := make([]raft.ApplyFuture, len(entries))
	for i, entry := range entries {
		futures[i] = e.ApplyLog(entry, 0)
	}
	for i, future := range futures {
		if err := future.Error(); err != nil {
			return err
		}
		var applied bool
		if outcomes[i], applied = future.Response().(outcome); !applied {
			return errors.New("the leader's disk has failed")
		}
	}
	return nil
}
