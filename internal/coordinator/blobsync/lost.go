package blobsync

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

const (
	// Lost blobs are looked for this often, but never so that it takes more than a tenth
	// of the time. Somebody may have uploaded one again, or a node with a copy may be back.
	searchGap = time.Second
	// A search has long enough to give up on a paused node, and the time that its bytes need.
	searchTimeout         = 20 * time.Second
	slowestBytesPerSecond = 1 << 20

	// A node that does not answer may have a copy. It gets this long to come back.
	silentNodeGrace = 30 * time.Second

	lossesPerEntry = 256
)

// suspectLoss is told of a fetch that has found no copy. While some node does not answer, only a fetch that
// somebody waits for counts. The silent node may be the one from which new nodes are still copying everything, and
// its pause must not cause every old output to be computed again.
func (d *Syncer) suspectLoss(digest blob.Digest) {
	d.suspects.LoadOrStore(digest, time.Now())
	d.suspected.Notify()
}

// ReportLosses tells the ledger which blobs are lost and which are back, until ctx ends.
// If that fails it happens again: the next fetch of a blob makes it a suspect again.
func (d *Syncer) ReportLosses(ctx context.Context) {
	var searchAt time.Time
	for d.suspected.Wait(ctx, searchGap) {
		news := d.confirmLosses(ctx)
		if began := time.Now(); began.After(searchAt) || d.holdsLost.Load() { // a slow link is no reason to rest
			news = append(news, d.findLost(ctx)...)
			searchAt = began.Add(10 * time.Since(began))
		}
		for some := range slices.Chunk(news, lossesPerEntry) {
			d.ledger.ProposeNow(ctx, some...)
		}
	}
}

// confirmLosses fetches each suspect once more, because the fetch that failed may have
// begun before the blob was stored and named.
func (d *Syncer) confirmLosses(ctx context.Context) (news []*ledgerpb.Command) {
	fetch := func(ctx context.Context, c *pb.Content) error { return d.cluster.Fetch(ctx, content.Digest(c)) }
	caughtUp := sync.OnceValue(func() bool { return d.ledger.Sync(ctx) == nil }) // or the blob may have been dropped
	garbling := sync.OnceValue(func() bool { return d.bucketGarbles(ctx) })
	for key, since := range d.suspects.Range {
		if !caughtUp() {
			break
		}
		if digest := key.(blob.Digest); !d.isLost(digest) {
			overdue := time.Since(since.(time.Time)) >= silentNodeGrace
			if overdue && garbling() { // asked before the search, since the garbling may end between the two
				continue
			}
			switch err := d.search(ctx, digest, fetch); {
			case !errors.Is(err, blob.ErrLost):
			case !errors.Is(err, transfer.ErrMissing) && !overdue:
				continue
			default:
				d.log.Error("a blob is lost, and the jobs that need it are parked", "blob", hex.EncodeToString(digest[:]))
				news = append(news, setLost(digest, true))
			}
		}
		d.suspects.Delete(key)
	}
	return news
}

func (d *Syncer) bucketGarbles(ctx context.Context) bool {
	if time.Since(d.garbledAt) < probePeriod {
		return true
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout)
	defer cancel()
	if !d.cluster.BucketGarbles(ctx) {
		return false
	}
	d.log.Warn("the bucket gives wrong bytes even for a new object, so no blob counts as lost meanwhile")
	d.garbledAt = time.Now()
	return true
}

// findLost makes durable again the lost blobs of which a node has a copy after all.
func (d *Syncer) findLost(ctx context.Context) (news []*ledgerpb.Command) {
	// This goes past the outage tracker, which would report a lost blob for ever.
	spread := func(ctx context.Context, c *pb.Content) error {
		return d.cluster.Recover(ctx, content.Digest(c), int64(c.Size))
	}
	var lost [][]byte
	d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { lost = ledger.ReadLost(r) })
	for _, digest := range lost {
		if d.search(ctx, blob.Digest(digest), spread) == nil {
			d.log.Info("a lost blob is back", "blob", hex.EncodeToString(digest))
			news = append(news, setLost(blob.Digest(digest), false))
		}
	}
	return news
}

func (d *Syncer) isLost(digest blob.Digest) (lost bool) {
	d.ledger.View(func(l *ledger.Ledger, _ ledger.Reader) { lost = l.Lost(digest[:]) })
	return lost
}

// search runs an operation on a blob, if the ledger names it.
func (d *Syncer) search(ctx context.Context, digest blob.Digest, operation func(context.Context, *pb.Content) error) error {
	c := d.named(digest)
	if c == nil {
		return transfer.ErrMissing
	}
	ctx, cancel := context.WithTimeout(ctx, searchTimeout+time.Duration(c.Size/slowestBytesPerSecond)*time.Second)
	defer cancel()
	return operation(ctx, c)
}

func setLost(digest blob.Digest, lost bool) *ledgerpb.Command {
	return &ledgerpb.Command{Kind: &ledgerpb.Command_SetLost{SetLost: &ledgerpb.SetLost{Digest: digest[:], Lost: lost}}}
}
