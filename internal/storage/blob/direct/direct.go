// Package direct lets blobs go round a node: between the bucket and a worker or the lab, and through a site's cache.
// The node still decides who may read or write what. It then signs URLs that allow just that.
//
// Three rules keep a bucket that strangers write to as safe as one that only nodes do:
//
//  1. A signed write is for one part of an upload that the node has begun, under [s3.Incoming]. When the node ends that
//     upload its URLs die. So a write that is repeated, at any time, can neither change an object nor bring one back.
//  2. An object counts, and its sender is taken to have the blob, only once its SHA-256 has been seen to be right.
//  3. No ledger believes an incoming object. Before the log names a blob, the node copies it inside the store, to the
//     key that it would have written itself. So any node may delete what is old there, and at worst it is sent again.
//
// See journal/signed-urls.md.
package direct

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/network/limit"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
)

const (
	tendingGap = 2 * time.Second
	probeGap   = time.Hour
	// The bucket has this long for a request that moves no blob. Then the node takes its place.
	bucketTimeout = 10 * time.Second
)

// A Gate is one node's part in all that. It is safe for concurrent use.
type Gate struct {
	// Kept reports whether the ledger names a blob, and does not call it lost. Set it before use.
	Kept func(blob.Digest) bool
	// Down reports whether the bucket is known not to answer. Set it before use.
	Down func() bool
	// Secret is the same on every node. Set it before use.
	Secret []byte

	store   *blob.Store
	cluster *blob.Cluster
	bucket  *s3.Bucket // nil if the nodes keep the blobs
	log     *slog.Logger

	abilities atomic.Pointer[s3.Abilities]
	budget    budget
	blocks    blocks
	located   sync.Map // the object of each blob that has been read lately

	turns      limit.Turns[sending]
	mu         sync.Mutex
	intakes    map[blob.Digest][]*intake
	opening    map[sending]intake // counted as waste, but not yet among the intakes
	wasteBytes map[blob.Origin]int64
}

// NewGate returns a gate that signs nothing until [Gate.Run] has probed the bucket.
func NewGate(store *blob.Store, cluster *blob.Cluster, bucket *s3.Bucket, log *slog.Logger) *Gate {
	g := &Gate{store: store, cluster: cluster, bucket: bucket, log: log, intakes: map[blob.Digest][]*intake{}, opening: map[sending]intake{}, wasteBytes: map[blob.Origin]int64{}}
	g.abilities.Store(new(s3.Abilities))
	return g
}

// Abilities are those that the latest probe found.
func (g *Gate) Abilities() s3.Abilities { return *g.abilities.Load() }

// Run probes the bucket, and clears away what has been sent there, until ctx ends.
func (g *Gate) Run(ctx context.Context) {
	if g.bucket == nil {
		return
	}
	var probing sync.WaitGroup
	defer probing.Wait()
	probing.Go(func() {
		for gap := time.Duration(0); notify.Sleep(ctx, gap); {
			if gap = probeGap; g.probe(ctx) != nil { // that the bucket is down is reported elsewhere
				gap = bucketTimeout
			} else if g.Abilities().Writes {
				g.sweep(ctx, incomingAge)
			}
		}
	})
	for notify.Sleep(ctx, tendingGap) {
		g.located.Clear()
		g.blocks.turnIfDue()
		g.tend(ctx, time.Now())
	}
}

func (g *Gate) sweep(ctx context.Context, age time.Duration) {
	if err := g.bucket.SweepIncoming(ctx, age); err != nil && ctx.Err() == nil {
		g.log.Warn("cannot clear old uploads from the bucket", "error", err)
	}
}

func (g *Gate) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 3*bucketTimeout)
	defer cancel()
	a, err := g.bucket.Probe(ctx)
	if err != nil || a == *g.abilities.Swap(&a) {
		return err
	}
	switch {
	case !a.Reads:
		g.log.Warn("every byte to and from the bucket crosses the nodes", "why", a.Lack)
	case !a.Writes:
		g.log.Warn("workers and labs read the bucket directly, but what they send crosses the nodes", "why", a.Lack)
	case !a.Hashes:
		g.log.Warn("workers and labs use the bucket directly, but the nodes read back what they send", "why", a.Lack)
	default:
		g.log.Info("workers and labs use the bucket directly")
	}
	if a.Locked {
		g.log.Warn("the bucket locks its objects, so `drop` frees nothing there, and it may refuse the nodes' notes; use one without Object Lock")
	} else if a.Versioned {
		g.log.Warn("the bucket keeps old versions, so `drop` frees nothing there until a lifecycle rule expires noncurrent versions")
	}
	return nil
}

// mac covers its purpose, so that none passes for another.
func (g *Gate) mac(purpose string, fields ...any) string {
	mac := hmac.New(sha256.New, g.Secret)
	fmt.Fprintln(mac, purpose, fields)
	return fmt.Sprintf("%x", mac.Sum(nil))
}
