package direct

import (
	"context"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/twinstep/twinstep/internal/storage/blob"
)

const (
	// Any node deletes what is incoming after this long. A submission names its first file only after its last has come.
	incomingAge = 24 * time.Hour
	// A worker's upload is waste once nothing has been heard of it for idleAge, and is deleted after abandonedAge.
	idleAge, abandonedAge = 2 * time.Minute, 30 * time.Minute
	// A token's uploads are deleted once it has sent nothing for this long.
	submissionAge = 2 * time.Hour
	// A party with so much waste begins no upload to the bucket. All of a token's uploads count, until they are used.
	maxWasteBytes = 128 << 30
)

var errWasteful = errors.New("too much that this party has sent to the bucket is unused; go through the node")

func (g *Gate) checkWaste(in intake) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.wasteBytes[in.origin] >= maxWasteBytes {
		return errWasteful
	}
	g.countWaste(in, 0)
	g.opening[in.sending] = in
	return nil
}

func (g *Gate) failedToOpen(s sending) {
	g.mu.Lock()
	defer g.mu.Unlock()
	delete(g.opening, s)
}

func (g *Gate) countWaste(in intake, idle time.Duration) {
	if in.origin.Submitter || idle > idleAge {
		g.wasteBytes[in.origin] += max(in.size, leastPartBytes)
	}
}

// tend counts the waste, and deletes the uploads that have been used or abandoned.
func (g *Gate) tend(ctx context.Context, now time.Time) {
	var all []intake
	heardOf := map[blob.Origin]bool{}
	g.mu.Lock()
	g.wasteBytes = map[blob.Origin]int64{}
	for _, in := range g.opening {
		g.countWaste(in, 0)
	}
	for _, intakes := range g.intakes {
		for _, in := range intakes {
			heardOf[in.origin] = heardOf[in.origin] || now.Sub(in.touched) < submissionAge
			all = append(all, *in)
			g.countWaste(*in, now.Sub(in.touched))
		}
	}
	g.mu.Unlock()

	ctx, cancel := context.WithTimeout(ctx, 3*bucketTimeout)
	defer cancel()
	var deleting errgroup.Group
	deleting.SetLimit(32)
	for _, in := range all {
		idle := now.Sub(in.touched)
		if in.deposited.After(in.touched) && g.Kept(in.digest) || !heardOf[in.origin] || idle > incomingAge || idle > abandonedAge && !in.origin.Submitter {
			deleting.Go(func() error { g.discard(ctx, in); return nil })
		}
	}
	deleting.Wait()
}

// discard keeps an intake that it cannot delete, to try again. But nobody may count on that one without another check.
func (g *Gate) discard(ctx context.Context, in intake) {
	g.update(in, func(kept *intake) { kept.checked = false })
	if in.upload.ID != "" && g.bucket.Abort(ctx, in.upload) != nil {
		return
	}
	if g.bucket.Purge(ctx, in.upload.Key) == nil {
		g.forget(in)
	}
}

func (g *Gate) update(in intake, change func(*intake)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, kept := range g.intakes[in.digest] {
		if kept.upload.Key == in.upload.Key {
			change(kept)
		}
	}
}
