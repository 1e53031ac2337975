package replica

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// MaxProposalBytes is the most that one proposal may carry.
const MaxProposalBytes = 4 << 20

// These bound what a node has on its way into the log. Further callers wait.
const (
	forwarders        = 8 // batches at once
	maxBatchProposals = 128
	maxBatchBytes     = 1 << 20 // a batch closes once it has this much
	forwardTimeout    = 30 * time.Second
)

// ErrTooLarge is returned for a proposal of more than MaxProposalBytes.
var ErrTooLarge = errors.New("the proposal is too large")

type proposal struct {
	ctx    context.Context
	data   [][]byte // an entry each
	urgent bool

	done    chan struct{}
	outcome outcome
	err     error
}

// outcome is where a proposal was committed, and what the state machine made of it.
type outcome struct {
	Position store.Position
	Result   []byte
}

// Propose commits data, from any node, and returns the state machine's result once
// this node has applied it too. It waits for a leader until ctx ends, but gives
// up if this node's own disk turns out to be slow. After an error the entry may or
// may not be applied, but never more than once.
func (r *Replica) Propose(ctx context.Context, data []byte) ([]byte, error) {
	return r.propose(ctx, false, data)
}

// ProposeAll is Propose for several entries, which are logged in order. It returns the last one's result.
// After an error, any of them may have been applied.
func (r *Replica) ProposeAll(ctx context.Context, data ...[]byte) ([]byte, error) {
	return r.propose(ctx, false, data...)
}

// ProposeNow is Propose for a write that someone is waiting for. It does not
// wait for the commit gap.
func (r *Replica) ProposeNow(ctx context.Context, data []byte) ([]byte, error) {
	return r.propose(ctx, true, data)
}

func (p *proposal) sizeBytes() (size int) {
	for _, data := range p.data {
		size += len(data)
	}
	return size
}

func (r *Replica) propose(ctx context.Context, urgent bool, entries ...[]byte) ([]byte, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	p := &proposal{ctx: ctx, urgent: urgent, done: make(chan struct{})}
	for _, data := range entries {
		p.data = append(p.data, bytes.Clone(data))
	}
	if p.sizeBytes() > MaxProposalBytes {
		return nil, fmt.Errorf("%w: %d bytes, of at most %d", ErrTooLarge, p.sizeBytes(), MaxProposalBytes)
	}
	stoodAside := r.stoodAside.next()
	go func() {
		if await(ctx, r, stoodAside) == nil {
			cancel(errSlowDisk)
		}
	}()
	select {
	case r.proposals <- p:
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	case <-r.Done():
		return nil, r.Err()
	}
	if err := await(ctx, r, p.done); err != nil {
		return nil, err
	}
	if p.err != nil {
		return nil, fmt.Errorf("the write may or may not have been committed: %w", p.err)
	}
	if err := r.awaitApplied(ctx, p.outcome.Position); err != nil {
		return nil, err
	}
	return p.outcome.Result, nil
}

// forward takes proposals to the leader, as many at a time as are waiting.
func (r *Replica) forward() {
	for {
		var batch []*proposal
		select {
		case p := <-r.proposals:
			batch = append(batch, p)
		case <-r.Done():
			return
		}
	gather:
		for sizeBytes := batch[0].sizeBytes(); len(batch) < maxBatchProposals && sizeBytes < maxBatchBytes; {
			select {
			case p := <-r.proposals:
				batch, sizeBytes = append(batch, p), sizeBytes+p.sizeBytes()
			default:
				break gather
			}
		}
		r.forwardBatch(batch)
	}
}

func (r *Replica) forwardBatch(batch []*proposal) {
	for r.ctx.Err() == nil {
		batch = slices.DeleteFunc(batch, func(p *proposal) bool { return p.ctx.Err() != nil })
		if len(batch) == 0 {
			return
		}
		leadership := r.leadership.Load()
		outcomes, err := r.commitUnder(leadership, batch)
		if errors.Is(err, errRefused) {
			notify.Sleep(leadership.ctx, redialPause)
			continue
		}
		for _, p := range batch {
			if p.err = err; err == nil {
				p.outcome, outcomes = outcomes[len(p.data)-1], outcomes[len(p.data):]
			}
			close(p.done)
		}
		return
	}
}

func (r *Replica) commitUnder(leadership *leadership, batch []*proposal) ([]outcome, error) {
	if leadership.leader == 0 || r.leaderless() {
		return nil, errNotLeader // better to wait than to send it where it may vanish
	}
	data, urgent := make([][]byte, 0, len(batch)), false
	for _, p := range batch {
		data, urgent = append(data, p.data...), urgent || p.urgent
	}
	if leadership.leader == r.cfg.Node {
		return r.commit(leadership.ctx, data, urgent)
	}
	answer, err := r.link(leadership.leader).callWithin(leadership.ctx, forwardTimeout, &request{Propose: data, Urgent: urgent})
	if err != nil {
		return nil, err
	}
	return answer.Outcomes, nil
}
