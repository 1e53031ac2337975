package blobsync

import (
	"context"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/storage/blob"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// renewalGap is how often the other nodes hear that a blob is still to be named.
const renewalGap = OrphanAge / 4

// A stay is the blobs of one entry that is yet to be proposed.
type stay struct {
	blobs  map[blob.Digest]bool
	mu     sync.Mutex
	spread []*pb.Content
}

// SpreadAll is [Syncer.Spread] for blobs that are named together. That may take longer than [OrphanAge], so it
// keeps the sweeps from all of them until release is called, which must be done even after an error.
// It returns the index of the one that failed.
func (d *Syncer) SpreadAll(ctx context.Context, blobs []*pb.Content) (release func(), failed int, err error) {
	s := &stay{blobs: map[blob.Digest]bool{}}
	for _, c := range blobs {
		s.blobs[content.Digest(c)] = true
	}
	d.stays.Store(s, true)
	ctx, cancel := context.WithCancel(ctx)
	var renewing sync.WaitGroup
	began := time.Now()
	if d.inBucket {
		renewing.Go(func() { d.pinWhenSlow(ctx) })
	} else {
		renewing.Go(func() { d.renew(ctx, s) })
	}
	release = func() {
		cancel()
		renewing.Wait()
		d.stays.Delete(s)
	}
	for i, c := range blobs {
		if err := d.Spread(ctx, c); err != nil {
			return release, i, err
		}
		s.mu.Lock()
		s.spread = append(s.spread, c)
		s.mu.Unlock()
	}
	if d.inBucket && time.Since(began) > renewalGap { // the pin has run out if this node was frozen or cut off meanwhile
		for i, c := range blobs {
			has, err := d.cluster.HasObject(ctx, content.Digest(c))
			if err == nil && !has {
				err = d.Spread(ctx, c)
			}
			if err != nil {
				return release, i, err
			}
		}
	}
	return release, 0, nil
}

// pinWhenSlow keeps every node from deleting any blob's last object, from [renewalGap] on and until ctx ends. By then no
// object that the stay counts on is older than half of [OrphanAge], so any sweep that could take one knows of the pin.
func (d *Syncer) pinWhenSlow(ctx context.Context) {
	for wait := renewalGap; notify.Sleep(ctx, wait); wait = pinCheckGap {
		if unpin, err := d.Pin(ctx, 0); err == nil {
			<-ctx.Done()
			unpin()
		}
	}
}

// renew keeps the other nodes' copies young, until ctx ends.
func (d *Syncer) renew(ctx context.Context, s *stay) {
	for notify.Sleep(ctx, renewalGap) {
		s.mu.Lock()
		spread := s.spread
		s.mu.Unlock()
		for _, c := range spread {
			if d.cluster.Spread(ctx, content.Digest(c), int64(c.Size)) != nil && ctx.Err() != nil {
				return
			}
		}
	}
}

func (d *Syncer) staying(digest blob.Digest) bool {
	for s := range d.stays.Range {
		if s.(*stay).blobs[digest] {
			return true
		}
	}
	return false
}
