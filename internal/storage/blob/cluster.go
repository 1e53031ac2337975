package blob

import (
	"context"
	"crypto/rand"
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
	"github.com/twinstep/twinstep/internal/storage/piece"
)

// A peer that is behind the majority gets stragglerGrace to finish, and as long again as the
// majority took. That spares it a fetch. A paused peer holds nothing for longer.
const stragglerGrace = time.Second

// spreading is the pause between tries at one peer.
var spreading = retry.Backoff{First: 100 * time.Millisecond, Max: 2 * time.Second}

// A Cluster keeps the blobs of one node in step with those of its peers.
type Cluster struct {
	// OnMissing, if it is set before Run, is told of each wanted blob that every node lacks.
	OnMissing func(Digest)
	// EraOf asks the ledger. Set it before a bucket is used.
	EraOf func(Digest) Era
	// Tidy, if it is set before Run, is called when a named blob does not fit. It reports whether more room is to be expected.
	Tidy func(context.Context) bool
	// Staying, if it is set before use, reports whether hours may pass between the spreading of a blob and its naming.
	Staying func(Digest) bool
	// Irreplaceable, if it is set before use, reports whether this node keeps its copy of a blob though the bucket has one, while it has room.
	Irreplaceable func(Digest) bool
	// Clear logs that the copies of some blobs are about to be deleted. It returns those of which the ledger has agreed. No
	// entry will name one of them until it has been spread again. Set it before a sweep, if there is a ledger.
	Clear func(context.Context, []Digest) (map[Digest]bool, error)

	store  *Store
	peers  []string
	client *http.Client
	bucket Bucket // nil if the nodes keep the blobs
	log    *slog.Logger
	// process begins the suffix of each object that this process stores.
	process string

	running     context.Context // ends when Run does
	stop        context.CancelFunc
	oldestFirst []cached // what is left of the latest listing; room.clearing guards it

	otherHistories sync.Map // those that a sweep has warned of
	rottenObjects  sync.Map // the keys of those that a sweep need not read again, and that no reader is sent to
	passedObjects  sync.Map // the keys of those that [Cluster.judge] has lately found sound

	mu      sync.Mutex
	flights map[Digest]*flight
	wants   map[Digest]*want
	due     []*want         // a queue; forgotten wants are skipped
	wake    notify.Notifier // due is not empty
}

// NewCluster joins store to the other nodes, whose [Server]s are at the base
// URLs in peers. For a node on its own, peers is empty.
func NewCluster(store *Store, peers []string, client *http.Client, log *slog.Logger) *Cluster {
	c := &Cluster{
		store: store, peers: peers, client: client, log: log,
		EraOf: func(Digest) Era { return Era{} }, Clear: clearAll,
		Irreplaceable: func(Digest) bool { return false }, process: rand.Text(),
		flights: map[Digest]*flight{},
		wants:   map[Digest]*want{},
		wake:    notify.New(),
	}
	c.running, c.stop = context.WithCancel(context.Background())
	replace := c.replace
	store.onCorrupt.Store(&replace)
	store.cluster.Store(c)
	return c
}

// Open is [Store.Open] for a blob that may have to be fetched first.
func (c *Cluster) Open(ctx context.Context, d Digest) (*os.File, error) {
	defer c.store.hold(d)()
	f, err := c.store.Open(d)
	if !NeedsCopy(err) {
		return f, err
	}
	if err := c.Fetch(ctx, d); err != nil {
		return nil, err
	}
	return c.store.Open(d)
}

// openToSpread does not hash a large upload again that was hashed a moment ago, as it arrived.
func (c *Cluster) openToSpread(ctx context.Context, d Digest, size int64) (*os.File, error) {
	fresh := size > piece.WholeBytes && c.store.room.justArrived(d)
	if c.store.claim(d); fresh {
		if f, err := c.store.OpenUnchecked(d); err == nil {
			return f, nil
		}
	}
	return c.Open(ctx, d)
}

// Spread returns nil once a majority of the nodes, this one included, have
// said during this call that d is durable on their disks. Until ctx ends, it
// keeps trying peers that fail. It fetches d first if this node lacks it.
// With a bucket, it is the bucket alone that must have d.
//
// It fails with [transfer.ErrMismatch] unless d has the size that the log will give it.
func (c *Cluster) Spread(ctx context.Context, d Digest, size int64) error {
	f, err := c.openToSpread(ctx, d, size)
	if err != nil {
		return err
	}
	if err := checkSize(f, d, size); err != nil {
		f.Close()
		return err
	}
	if c.bucket != nil {
		defer f.Close()
		return c.deposit(ctx, d, size, f)
	}

	// The pushes outlast this call by a moment, and so must f.
	pushing, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer func(began time.Time) { time.AfterFunc(stragglerGrace+time.Since(began), stop) }(time.Now())
	type answer struct {
		peer int
		err  error
	}
	answers, returned := make(chan answer), make(chan struct{})
	defer close(returned)
	var list piece.List
	if size > piece.WholeBytes {
		list = c.store.List(d)
	}
	var pushes sync.WaitGroup
	for i, peer := range c.peers {
		pushes.Go(func() {
			for range spreading.Tries(pushing) {
				err := transfer.NewRemote(c.client, peer, d).Upload(pushing, size, list, f)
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
	return c.store.acknowledge(Origin{}, d)
}

// SpreadList gives the peers the list of an input that is in the bucket, so that any of them can take an edited version. It does not wait.
func (c *Cluster) SpreadList(d Digest, size int64) {
	if c.bucket == nil || size <= piece.WholeBytes {
		return
	}
	if list := c.store.List(d); !list.IsFixed() {
		for _, peer := range c.peers {
			go transfer.NewRemote(c.client, peer, d).GiveList(c.running, size, list)
		}
	}
}
