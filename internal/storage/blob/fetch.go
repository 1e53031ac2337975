package blob

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
)

// ErrLost means that a fetch found no sound copy, although it heard from the bucket or, if
// there is none, from a majority of the nodes. A durable blob would have been on one of those.
var ErrLost = errors.New("no sound copy is left")

// A flight is one fetch, which lasts while anyone waits for it.
type flight struct {
	waiters int
	cancel  context.CancelFunc
	done    chan struct{}
	err     error
}

// Fetch makes sure that this node has a copy of d. Concurrent calls share one
// download. The error matches [transfer.ErrMissing] only if every peer said it has none.
func (c *Cluster) Fetch(ctx context.Context, d Digest) error {
	if c.store.HasReadable(d) {
		return nil
	}
	c.mu.Lock()
	f := c.flights[d]
	if f == nil {
		flying, cancel := context.WithCancel(context.Background())
		f = &flight{cancel: cancel, done: make(chan struct{})}
		c.flights[d] = f
		go func() {
			if f.err = c.download(flying, d); errors.Is(f.err, ErrFull) && c.removeCorrupt(flying, d) {
				f.err = c.download(flying, d)
			}
			if f.err != nil {
				if own := c.store.probe(d); errors.Is(own, ErrUnreadable) { // so it is not lost, whatever the others say
					f.err = fmt.Errorf("%w, and no other could be fetched: %s", own, f.err.Error())
				}
			}
			c.mu.Lock()
			c.land(d, f)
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
			c.land(d, f)
		}
		return ctx.Err()
	}
}

// ForPeers serves the other nodes. While a cluster moves to a bucket, a blob may be only there, so a node that has
// the bucket fetches for those that have none. No other does, or two that lacked a blob would ask each other for ever.
func (c *Cluster) ForPeers(authorize func(r *http.Request, d Digest, upload bool, size int64) (string, error)) *Server {
	server := Handler(c.store, authorize, nil)
	if server.ForNodes = true; c.bucket != nil {
		server.fetchForNoBucket = c.Fetch
	}
	return server
}

func (c *Cluster) land(d Digest, f *flight) {
	f.cancel()
	if c.flights[d] == f {
		delete(c.flights, d)
	}
}

func (c *Cluster) download(ctx context.Context, d Digest) error {
	if c.store.HasReadable(d) {
		return nil // an earlier flight landed after Fetch looked
	}
	commit := func(w *draft) error { return w.commit(d, w.size) }
	if c.bucket == nil {
		return c.downloadFromPeers(ctx, d, nil)
	}
	// A peer may still have what the bucket has lost, or has yet to be given.
	err := c.withdraw(ctx, d, commit)
	if err != nil && !errors.Is(err, ErrDisk) && c.downloadFromPeers(ctx, d, nil) == nil {
		return nil
	}
	if errors.Is(err, transfer.ErrMissing) || errors.Is(err, transfer.ErrMismatch) {
		return fmt.Errorf("%w: %w", ErrLost, err)
	}
	return err
}

// downloadFromPeers asks all at once and takes d from the first that has it, so a
// paused peer costs nothing. If that one fails, the next carries on from there.
// keep, if not nil, is given what has arrived in place of the store, and checks it.
func (c *Cluster) downloadFromPeers(ctx context.Context, d Digest, keep func(*draft) error) error {
	type answer struct {
		transfer.Remote
		size int64
		err  error
	}
	offers := make(chan answer, len(c.peers))
	for _, peer := range c.peers {
		r := transfer.NewRemote(c.client, peer, d)
		r.Local, r.NoBucket = true, c.bucket == nil
		go func() {
			size, err := r.Head(ctx)
			offers <- answer{r, size, err}
		}()
	}

	var failure error
	lacking, offered := 1, false // this node lacks it
	for range c.peers {
		o := <-offers
		err := o.err
		if err == nil {
			err = c.downloadFrom(ctx, o.Remote, uploadKey{fetcher, d, o.size}, keep)
		}
		switch {
		case err == nil, errors.Is(err, ErrDisk):
			return err
		case errors.Is(err, transfer.ErrMissing):
			lacking++
			continue
		}
		failure, offered = err, offered || o.err == nil
	}
	switch {
	case failure == nil:
		return fmt.Errorf("%w: no node has %x: %w", ErrLost, d, transfer.ErrMissing)
	case !offered && 2*lacking > len(c.peers)+1:
		return fmt.Errorf("%w: no node that answers has %x: %w", ErrLost, d, failure)
	}
	return fmt.Errorf("fetching blob %x: %w", d, failure)
}

// fetcher stands for the uploader of the parts that this node fetches.
const fetcher = "this node"

// downloadFrom goes on with the part that earlier fetches have left.
func (c *Cluster) downloadFrom(ctx context.Context, r transfer.Remote, key uploadKey, keep func(*draft) error) error {
	f, err := r.Fetch(ctx, key.size)
	if err != nil {
		return err
	}
	if _, err := c.store.resume(ctx, key, true); !errors.Is(err, transfer.ErrIncomplete) { // a fetch that was given up may still be ending
		return err
	}
	return c.store.extend(key, offer{list: f.List, fromNode: true, keep: keep}, func(w *draft) error {
		f.Reuse = w.reuse
		if err := f.Rest(ctx, w.size, w); err != nil {
			return err
		}
		return f.Check(ctx, w.digest())
	})
}

func (c *Cluster) streamFromPeer(ctx context.Context, d Digest) (io.ReadCloser, error) {
	for _, peer := range c.peers {
		r := transfer.NewRemote(c.client, peer, d)
		r.Local, r.NoBucket = true, true
		size, err := r.Head(ctx)
		if err != nil {
			continue
		}
		if f, err := r.Fetch(ctx, size); err == nil {
			from, to := io.Pipe()
			go func() { to.CloseWithError(f.To(ctx, to)) }()
			return from, nil
		}
	}
	return nil, fmt.Errorf("%w, and no other node gives %x", errNoRoom, d)
}

// FetchList asks the peers for the list of a blob, briefly, and reports whether one had it.
func (c *Cluster) FetchList(ctx context.Context, d Digest, size int64) bool {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var asking sync.WaitGroup
	for _, peer := range c.peers {
		asking.Go(func() {
			r := transfer.NewRemote(c.client, peer, d)
			r.Local = true
			if f, _ := r.Fetch(ctx, size); f.List != nil {
				c.store.KeepList(d, f.List)
				cancel()
			}
		})
	}
	asking.Wait()
	return c.store.List(d) != nil
}
