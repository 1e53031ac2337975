package blobsync

import (
	"context"
	"errors"
	"sync"
	"time"

	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

var errNoRoomForHints = errors.New("the nodes' disks have too little room for more hints")

// SpreadHint is [Syncer.Spread] for a hint, which no job needs. Like any blob it stays for [OrphanAge] after its
// last use, so hints are refused before they have taken half of the room that inputs and outputs could have had.
func (d *Syncer) SpreadHint(ctx context.Context, c *pb.Content) error {
	if !d.inBucket && !d.hints.admit(time.Now(), int64(c.Size), d.roomForHints()) {
		return errNoRoomForHints
	}
	return d.Spread(ctx, c)
}

// WantsHint reports whether a hint of this size is worth uploading.
func (d *Syncer) WantsHint(bytes int64) bool {
	return d.inBucket || bytes <= d.roomForHints()-bytes-d.hints.heldBytes(time.Now())
}

// roomForHints is this node's share. Each has copies of the others' too.
func (d *Syncer) roomForHints() int64 { return d.store.SpareBytes() / d.hints.nodes }

// recentHints are those that this node has taken, and that are likely to be on the disks still.
type recentHints struct {
	nodes int64

	mu    sync.Mutex
	taken []takenHint // oldest first
	bytes int64
}

type takenHint struct {
	at    time.Time
	bytes int64
}

func (h *recentHints) heldBytes(now time.Time) int64 {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.expire(now)
	return h.bytes
}

func (h *recentHints) expire(now time.Time) {
	for len(h.taken) > 0 && now.Sub(h.taken[0].at) > OrphanAge {
		h.bytes, h.taken = h.bytes-h.taken[0].bytes, h.taken[1:]
	}
}

func (h *recentHints) admit(now time.Time, bytes, mostBytes int64) bool {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.expire(now); bytes < 0 || bytes > mostBytes-h.bytes {
		return false
	}
	h.bytes, h.taken = h.bytes+bytes, append(h.taken, takenHint{now, bytes})
	return true
}
