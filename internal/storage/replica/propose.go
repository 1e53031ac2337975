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
	data   []byte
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
	return r.propose(ctx, data, false)
}

// ProposeNow is Propose for a write that someone is waiting for. It does not
// wait for the commit gap.
func (r *Replica) ProposeNow(ctx context.Context, data []byte) ([]byte, error) {
	return r.propose(ctx, data, true)
}

func (r *Replica) propose(ctx context.Context, data []byte, urgent bool) ([]byte, error) {
	if len(data) > MaxProposalBytes {
		return nil, fmt.Errorf("%w: %d bytes, of at most %d", ErrTooLarge, len(data), MaxProposalBytes)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stoodAside := r.stoodAside.next()
	go func() {
		if await(ctx, r, stoodAside) == nil {
			cancel(errSlowDisk)
		}
	}()
	p := &proposal{ctx: ctx, data: bytes.Clone(data), urgent: urgent, done: make(chan struct{})}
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
		for sizeBytes := len(batch[0].data); len(batch) < maxBatchProposals && sizeBytes < maxBatchBytes; {
			select {
			case p := <-r.proposals:
				batch, sizeBytes = append(batch, p), sizeBytes+len(p.data)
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
		for i, p := range batch {
			if p.err = err; err == nil {
				p.outcome = outcomes[i]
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
	data, urgent := make([][]byte, len(batch)), false
	for i, p := range batch {
		data[i], urgent = p.data, urgent || p.urgent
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
