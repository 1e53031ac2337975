// Package blobsync makes a node store exactly the blobs that its ledger names.
//
// The rule is that the log may name a blob only once it is durable on a majority, or in the bucket. So whoever
// proposes an entry that names one calls [Syncer.Spread] first. In return, every node fetches what its ledger
// names, and deletes what it has not named for [OrphanAge]. It logs that first, so that no clock decides whether a deletion is safe.
package blobsync

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twinstep/twinstep/internal/coordinator/config"
	"github.com/twinstep/twinstep/internal/coordinator/outage"
	"github.com/twinstep/twinstep/internal/network/identity"
	"github.com/twinstep/twinstep/internal/network/transfer"
	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/protocol/content"
	"github.com/twinstep/twinstep/internal/protocol/ledger"
	"github.com/twinstep/twinstep/internal/storage/blob"
	"github.com/twinstep/twinstep/internal/storage/blob/direct"
	"github.com/twinstep/twinstep/internal/storage/blob/s3"
	"github.com/twinstep/twinstep/internal/storage/replica"
	"github.com/twinstep/twinstep/internal/storage/spool"
	ledgerpb "github.com/twinstep/twinstep/proto/twinstep/ledger"
	pb "github.com/twinstep/twinstep/proto/twinstep/v1"
)

// A Ledger says which blobs are worth keeping.
type Ledger interface {
	View(func(*ledger.Ledger, ledger.Reader))
	Browse(func(ledger.Reader) error) error
	CatchUp(context.Context) error
	Sync(context.Context) error
	Status() replica.Status
	History() string
	ProposeNow(context.Context, ...*ledgerpb.Command) error
}

// A Syncer is one node's blobs.
type Syncer struct {
	node     uint32
	ledger   Ledger
	log      *slog.Logger
	outages  *outage.Tracker
	store    *blob.Store
	cluster  *blob.Cluster
	gate     *direct.Gate
	inBucket bool
	freed    notify.Notifier // the ledger has ceased to name some

	suspects  sync.Map // the digests of blobs that may be lost, and since when
	suspected notify.Notifier

	hints    recentHints
	tidying  tidying
	pinsSeen pinsSeen

	settled    atomic.Bool
	holdsLost  atomic.Bool
	nowhere    atomic.Int64 // named blobs that are not known to be lost, and that the last try to settle did not find
	bucketDown atomic.Bool
	garbledAt  time.Time // only ReportLosses uses it
	backups    sync.Map  // the pins of those that this node is writing
	stays      sync.Map  // those of the submissions that this node is storing
	dir        string
}

// Open opens the blobs in dir. The client is for reaching the other nodes.
func Open(dir string, cfg *config.Config, l Ledger, client *http.Client, outages *outage.Tracker, log *slog.Logger) (*Syncer, error) {
	if cfg.Bucket == nil {
		if err := refuseWithoutBucket(dir); err != nil {
			return nil, err
		}
	}
	store, err := blob.Open(dir)
	if err != nil {
		return nil, err
	}
	var others []string
	for i := range cfg.Nodes {
		if i+1 != cfg.Node {
			others = append(others, cfg.URL(i+1))
		}
	}
	d := &Syncer{
		hints: recentHints{nodes: int64(max(len(cfg.Nodes), 1))},
		node:  uint32(cfg.Node), ledger: l, log: log, outages: outages, store: store, dir: dir,
		cluster: blob.NewCluster(store, others, client, log), inBucket: cfg.Bucket != nil, freed: notify.New(),
	}
	store.Named, d.cluster.Tidy, d.cluster.Clear = d.Names, d.tidy, d.clear
	d.suspected, d.cluster.OnMissing = notify.New(), d.suspectLoss
	var bucket *s3.Bucket
	if d.inBucket {
		if bucket, err = cfg.OpenBucket(); err != nil {
			return nil, err
		}
		d.cluster.UseBucket(bucket)
		d.cluster.EraOf, d.cluster.Staying, d.cluster.Irreplaceable = d.eraOf, d.staying, d.isEvidence
	}
	d.openGate(bucket)
	return d, nil
}

// Run fetches the blobs that are wanted, until ctx ends.
func (d *Syncer) Run(ctx context.Context) error { return d.cluster.Run(ctx) }

// Want is for a blob that the ledger has begun to name.
func (d *Syncer) Want(c *pb.Content) { d.cluster.Want(content.Digest(c)) }

// WantOnly is for a ledger that takes the place of another, at a start or from a snapshot.
func (d *Syncer) WantOnly(r ledger.Reader) {
	for _, digest := range d.cluster.Wanted() {
		if ledger.ReadBlob(r, digest[:]) == nil {
			d.Forget(&pb.Content{Sha256: digest[:]})
		}
	}
	for c := range ledger.ReadBlobs(r) {
		d.Want(c)
	}
	for c := range ledger.ReadEvidenceBlobs(r) {
		d.WantEvidence(c)
	}
}

// WantEvidence is for a blob that a verdict needs.
func (d *Syncer) WantEvidence(c *pb.Content) { d.cluster.WantBesideBucket(content.Digest(c)) }

func (d *Syncer) isEvidence(digest blob.Digest) (is bool) {
	d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { is = ledger.IsEvidence(r, digest[:]) })
	return is
}

// Forget is for a blob that the ledger has ceased to name.
func (d *Syncer) Forget(c *pb.Content) {
	d.cluster.Forget(content.Digest(c))
	d.freed.Notify()
}

// Missing counts the blobs that are wanted and not here yet.
func (d *Syncer) Missing() int { return d.cluster.Missing() }

// Fetching is [blob.Cluster.Fetching]. With a bucket, a node needs no copy of its own to serve.
func (d *Syncer) Fetching() bool { return !d.inBucket && d.cluster.Fetching() }

// ForNodes serves other nodes.
func (d *Syncer) ForNodes() http.Handler {
	return d.cluster.ForPeers(func(r *http.Request, _ blob.Digest, _ bool, _ int64) (string, error) {
		peer, _ := identity.PeerOf(r.TLS)
		return fmt.Sprint("node ", peer.Node), nil
	})
}

// ChargeUploads has the uploads of others go on the accounts that originOf gives. Call it before serving.
func (d *Syncer) ChargeUploads(originOf func(uploader string) blob.Origin) {
	d.store.OriginOf = originOf
}

// IsLoose is [blob.Store.IsLoose], for uploads to the bucket too.
func (d *Syncer) IsLoose(digest blob.Digest) bool {
	return d.store.IsLoose(digest) || d.gate.IsIncoming(digest)
}

// ForOthers serves whomever authorize lets in, and fetches what they ask for if
// the ledger names it.
func (d *Syncer) ForOthers(authorize func(r *http.Request, digest blob.Digest, upload bool, size int64) (uploader string, err error)) *blob.Server {
	server := blob.Handler(d.store, authorize, func(ctx context.Context, digest blob.Digest) error {
		named := d.named(digest)
		if named == nil {
			return transfer.ErrMissing
		}
		return d.fetch(ctx, named)
	})
	server.DiskFailed = func(err error) { d.outages.Failed(outage.Storing, err) }
	return server
}

func (d *Syncer) fetch(ctx context.Context, c *pb.Content) error {
	err := d.outages.Watch(ctx, outage.Fetching(c.Sha256), c.Size, func() error { return d.cluster.Fetch(ctx, content.Digest(c)) })
	if !errors.Is(err, blob.ErrLost) {
		return err
	}
	if d.isLost(content.Digest(c)) { // so the caller should not keep trying, even if a node is silent
		return fmt.Errorf("blob %x: %w: %w", c.Sha256, blob.ErrLost, transfer.ErrMissing)
	}
	d.suspectLoss(content.Digest(c))
	if errors.Is(err, transfer.ErrMismatch) { // which a caller would take for final
		return fmt.Errorf("%w: blob %x may be lost: %w", transfer.ErrUnavailable, c.Sha256, blob.ErrLost)
	}
	return err
}

// OpenBlob opens a blob that the ledger names, wherever it has to come from.
func (d *Syncer) OpenBlob(ctx context.Context, c *pb.Content) (*os.File, error) {
	if digest := content.Digest(c); !d.store.Has(digest) {
		d.gate.Suspect(digest) // the referee comes here when a glance has failed
		// What the ledger does not name may never have been uploaded, which is no outage.
		if named := d.named(digest); named != nil {
			if err := d.fetch(ctx, named); err != nil {
				return nil, err
			}
		}
	}
	return d.cluster.Open(ctx, content.Digest(c))
}

// StreamBlob is [blob.Cluster.Stream].
func (d *Syncer) StreamBlob(ctx context.Context, c *pb.Content) (io.ReadCloser, error) {
	return d.cluster.Stream(ctx, content.Digest(c))
}

// Read returns content that the ledger names.
func (d *Syncer) Read(ctx context.Context, c *pb.Content) ([]byte, error) {
	if !content.IsBlob(c) {
		return c.GetInline(), nil
	}
	f, err := d.OpenBlob(ctx, c)
	return readAll(f, c, err)
}

// ReadUpload returns a blob that a worker or a client has sent to this node.
func (d *Syncer) ReadUpload(c *pb.Content) ([]byte, error) {
	f, err := d.store.Open(content.Digest(c))
	return readAll(f, c, err)
}

// Size returns the size of a blob that has been sent to this node, or that the ledger names.
func (d *Syncer) Size(digest blob.Digest) (uint64, error) {
	if named := d.named(digest); named != nil {
		return named.Size, nil
	}
	if o, arrived := d.gate.Arrived(digest); arrived {
		return uint64(o.Size), nil
	}
	f, err := d.store.OpenUnchecked(digest)
	if err != nil {
		return 0, err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	return uint64(size), err
}

func readAll(f *os.File, c *pb.Content, err error) ([]byte, error) {
	if err != nil {
		return nil, err
	}
	defer f.Close()
	if info, err := f.Stat(); err != nil || uint64(info.Size()) != c.Size {
		return nil, errors.Join(transfer.ErrMismatch, err)
	}
	data := make([]byte, c.Size)
	_, err = io.ReadFull(f, data)
	return data, err
}

// Write stores a blob on this node only.
func (d *Syncer) Write(c *pb.Content, data io.Reader) error {
	err := d.store.Put(content.Digest(c), int64(c.Size), data)
	if errors.Is(err, blob.ErrDisk) {
		d.outages.Failed(outage.Storing, err)
	}
	return err
}

// Spool returns a disk with the packs that this node has, or that the ledger names.
// It does not read a pack that is here to check it, because its reader checks each chunk, and calls [spool.Spool.Report].
func (d *Syncer) Spool(ctx context.Context) *spool.Spool {
	disk := spool.New(d.store.DraftsDir(), func(c *pb.Content) (*os.File, error) {
		if err := d.fetchArrived(ctx, content.Digest(c)); err != nil {
			return nil, err
		}
		f, err := d.store.OpenUnchecked(content.Digest(c))
		if blob.NeedsCopy(err) && d.Names(content.Digest(c)) {
			return d.OpenBlob(ctx, c)
		}
		return f, err
	})
	disk.Room = d.store.AllowTemporary
	disk.Suspect = func(c *pb.Content) bool {
		d.gate.Suspect(content.Digest(c))
		return d.store.Suspect(ctx, content.Digest(c))
	}
	return disk
}

// AllowTemporary is [blob.Store.AllowTemporary].
func (d *Syncer) AllowTemporary(bytes int) (done func(), err error) {
	return d.store.AllowTemporary(bytes)
}

// Spread returns once c, if it is a blob, is durable on a majority or in the bucket.
func (d *Syncer) Spread(ctx context.Context, c *pb.Content) error {
	if !content.IsBlob(c) {
		return nil
	}
	before := d.clearing(c.Sha256)
	d.cluster.SpreadList(content.Digest(c), int64(c.Size))
	// A blob that the caller has not uploaded, or has misdescribed, is no outage.
	var callersFault error
	err := d.outages.Watch(ctx, outage.Storing, c.Size, func() error {
		_, arrived := d.gate.Arrived(content.Digest(c))
		uploaded := arrived || d.store.Has(content.Digest(c))
		done, err := d.gate.Spread(ctx, content.Digest(c), int64(c.Size))
		if !done && err == nil {
			err = d.cluster.Spread(ctx, content.Digest(c), int64(c.Size))
		}
		if !uploaded || errors.Is(err, transfer.ErrMismatch) {
			callersFault, err = err, nil
		}
		return err
	})
	if err = cmp.Or(err, callersFault); err == nil && before.GetCleared() {
		stored := &ledgerpb.Stored{Digest: c.Sha256, Clearings: before.Count}
		err = d.ledger.ProposeNow(ctx, &ledgerpb.Command{Kind: &ledgerpb.Command_Stored{Stored: stored}})
	}
	if err == nil && d.clearing(c.Sha256).GetCount() != before.GetCount() { // the ledger would refuse the caller's entry
		return d.Spread(ctx, c)
	}
	// Whoever has uploaded a lost blob again must not be told next that it is still lost.
	if err == nil && d.isLost(content.Digest(c)) {
		return d.ledger.ProposeNow(ctx, setLost(content.Digest(c), false))
	}
	return err
}

// Names reports whether any record names a blob.
func (d *Syncer) Names(digest blob.Digest) bool { return d.named(digest) != nil }

func (d *Syncer) named(digest blob.Digest) (c *pb.Content) {
	d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { c = ledger.ReadBlob(r, digest[:]) })
	return c
}

func (d *Syncer) eraOf(digest blob.Digest) blob.Era {
	era := blob.Era{History: d.ledger.History()}
	d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) {
		era.Namings, era.Clearings = ledger.ReadNamings(r, digest[:]), ledger.ReadClearing(r, digest[:]).GetCount()
	})
	return era
}

func (d *Syncer) clearing(digest []byte) (c *ledgerpb.Clearing) {
	d.ledger.View(func(_ *ledger.Ledger, r ledger.Reader) { c = ledger.ReadClearing(r, digest) })
	return c
}
