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

	"github.com/twinstep/twinstep/internal/network/retry"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/notify"
)

// stragglerGrace lets a peer that is only a little behind the majority
// finish, which spares it a fetch. A paused peer holds nothing for longer.
const stragglerGrace = time.Second

// spreading is the pause between tries at one peer.
var spreading = retry.Backoff{First: 100 * time.Millisecond, Max: 2 * time.Second}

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
	due     []*want         // a queue; forgotten wants are skipped
	wake    notify.Notifier // due is not empty
}

// NewCluster joins store to the other nodes, whose [Server]s are at the base
// URLs in peers. For a node on its own, peers is empty.
func NewCluster(store *Store, peers []string, client *http.Client, log *slog.Logger) *Cluster {
	c := &Cluster{
		store: store, peers: peers, client: client, log: log,
		flights: map[flightKey]*flight{},
		wants:   map[Digest]*want{},
		wake:    notify.New(),
	}
	replace := c.replace
	store.onCorrupt.Store(&replace)
	return c
}

// Open is [Store.Open] for a blob that may have to be fetched first.
func (c *Cluster) Open(ctx context.Context, d Digest, size int64) (*os.File, error) {
	f, err := c.store.openSized(d, size)
	if !errors.Is(err, transfer.ErrMissing) {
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
			for range spreading.Tries(pushing) {
				err := transfer.Upload(pushing, c.client, peer, d, info.Size(), f)
				select {
				case answers <- answer{i, err}:
				case <-returned:
					return
				}
				if err == nil {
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
