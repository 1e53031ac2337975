package blob

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"time"
)

const (
	// stragglerGrace lets a peer that is only a little behind the majority
	// finish, which spares it a fetch. A paused peer holds nothing for longer.
	stragglerGrace = time.Second
	maxSpreadDelay = 2 * time.Second // between tries at one peer
)

// A Cluster keeps the blobs of one node in step with those of its peers.
type Cluster struct {
	store  *Store
	peers  []string
	client *http.Client
	bucket Bucket // nil if the nodes keep the blobs
	log    *slog.Logger

	mu      sync.Mutex
	flights map[flightKey]*flight
	wants   map[Digest]*want
	due     []*want       // a queue; forgotten wants are skipped
	wake    chan struct{} // due is not empty
}

// NewCluster joins store to the other nodes, whose [Server]s are at the base
// URLs in peers. For a node on its own, peers is empty.
func NewCluster(store *Store, peers []string, client *http.Client, log *slog.Logger) *Cluster {
	c := &Cluster{
		store: store, peers: peers, client: client, log: log,
		flights: map[flightKey]*flight{},
		wants:   map[Digest]*want{},
		wake:    make(chan struct{}, 1),
	}
	replace := c.replace
	store.onCorrupt.Store(&replace)
	return c
}

// Open is [Store.Open] for a blob that may have to be fetched first.
func (c *Cluster) Open(ctx context.Context, d Digest, size int64) (*os.File, error) {
	f, err := c.store.openSized(d, size)
	if !errors.Is(err, ErrMissing) {
		return f, err
	}
	if err := c.Fetch(ctx, d, size); err != nil {
		return nil, err
	}
	return c.store.openSized(d, size)
}

// Spread returns nil once a majority of the nodes, this one included, have
// said during this call that d is durable on their disks. Until ctx ends, it
// keeps trying peers that fail. It fetches d first if this node lacks it.
// With a bucket, it is the bucket alone that must have d.
func (c *Cluster) Spread(ctx context.Context, d Digest, size int64) error {
	f, err := c.Open(ctx, d, size)
	if err != nil {
		return err
	}
	info, err := f.Stat()
	if err != nil {
		f.Close()
		return err
	}
	if c.bucket != nil {
		defer f.Close()
		return c.deposit(ctx, d, info.Size(), f, time.Now().Add(-reusableAge))
	}

	// The pushes outlast this call by a moment, and so must f.
	pushing, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer func() { time.AfterFunc(stragglerGrace, stop) }()
	type answer struct {
		peer int
		err  error
	}
	answers, returned := make(chan answer), make(chan struct{})
	defer close(returned)
	var pushes sync.WaitGroup
	for i, peer := range c.peers {
		pushes.Go(func() {
			for delay := resumeDelay; ; delay = min(2*delay, maxSpreadDelay) {
				err := Upload(pushing, c.client, peer, d, info.Size(), f)
				select {
				case answers <- answer{i, err}:
				case <-returned:
					return
				}
				if err == nil || !sleep(pushing, jitter(delay)) {
					return
				}
			}
		})
	}
	go func() {
		pushes.Wait()
		f.Close()
	}()

	failures := make([]error, len(c.peers))
	for needed := (len(c.peers) + 1) / 2; needed > 0; {
		select {
		case a := <-answers:
			if failures[a.peer] = a.err; a.err == nil {
				needed--
			}
		case <-ctx.Done():
			return fmt.Errorf("blob %x needs %d more of the nodes: %w", d, needed, errors.Join(append(failures, ctx.Err())...))
		}
	}
	// Last, so that this copy's age counts from now however long the pushes took.
	return c.store.acknowledge(d)
}

// A flightKey includes the size, so that a caller who is wrong about it fails alone.
type flightKey struct {
	digest Digest
	size   int64
}

// A flight is one fetch, which lasts while anyone waits for it.
type flight struct {
	waiters int
	cancel  context.CancelFunc
	done    chan struct{}
	err     error
}

// Fetch makes sure that this node has a copy of d. Concurrent calls share one
// download. The error matches [ErrMissing] only if every peer said it has none.
func (c *Cluster) Fetch(ctx context.Context, d Digest, size int64) error {
	if c.store.Has(d) {
		return nil
	}
	key := flightKey{d, size}
	c.mu.Lock()
	f := c.flights[key]
	if f == nil {
		flying, cancel := context.WithCancel(context.Background())
		f = &flight{cancel: cancel, done: make(chan struct{})}
		c.flights[key] = f
		go func() {
			f.err = c.download(flying, d, size)
			c.mu.Lock()
			c.land(key, f)
			c.mu.Unlock()
			close(f.done)
		}()
	}
	f.waiters++
	c.mu.Unlock()

	select {
	case <-f.done:
		return f.err
	case <-ctx.Done():
		c.mu.Lock()
		defer c.mu.Unlock()
		if f.waiters--; f.waiters == 0 {
			c.land(key, f)
		}
		return ctx.Err()
	}
}

func (c *Cluster) land(key flightKey, f *flight) {
	f.cancel()
	if c.flights[key] == f {
		delete(c.flights, key)
	}
}

func (c *Cluster) download(ctx context.Context, d Digest, size int64) error {
	if c.store.Has(d) {
		return nil // an earlier flight landed after Fetch looked
	}
	if c.bucket == nil {
		return c.downloadFromPeers(ctx, d, size)
	}
	// A peer may still have what the bucket has lost, or has yet to be given.
	err := c.withdraw(ctx, d, size)
	if err != nil && !errors.Is(err, ErrDisk) && c.downloadFromPeers(ctx, d, size) == nil {
		return nil
	}
	return err
}

// downloadFromPeers asks all at once and takes d from the first that has it, so a
// paused peer costs nothing. If that one fails, the next carries on from there.
func (c *Cluster) downloadFromPeers(ctx context.Context, d Digest, size int64) error {
	type offer struct {
		remote
		err error
	}
	offers := make(chan offer, len(c.peers))
	for _, peer := range c.peers {
		r := newRemote(c.client, peer, d)
		r.local = true
		go func() { offers <- offer{r, r.head(ctx)} }()
	}

	var w *draft
	defer func() {
		if w != nil {
			w.discard()
		}
	}()
	var failure error
	for range c.peers {
		o := <-offers
		err := o.err
		if err == nil && w == nil {
			if w, err = c.store.newDraft(); err != nil {
				return err
			}
		}
		if err == nil {
			err = o.fill(ctx, w, d, size)
		}
		switch {
		case err == nil, errors.Is(err, ErrDisk):
			return err
		case errors.Is(err, ErrMissing):
			continue
		case errors.Is(err, ErrMismatch) && w != nil:
			w.discard()
			w = nil
		}
		failure = err
	}
	if failure != nil {
		return fmt.Errorf("fetching blob %x: %w", d, failure)
	}
	return fmt.Errorf("no node has %x: %w", d, ErrMissing)
}

// fill completes w from the remote and commits it.
func (r remote) fill(ctx context.Context, w *draft, d Digest, size int64) error {
	err := r.persist(ctx, func() (advanced bool, err error) {
		n, err := r.get(ctx, size, w.size, w)
		// Rather than wait twice for a stalled peer, move on to the next.
		return n > 0 && !errors.Is(err, ErrStalled), err
	})
	if err != nil {
		return err
	}
	return w.commit(d, w.size)
}
