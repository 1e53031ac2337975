// Package replica keeps a deterministic state machine alike on 1, 3, 5 or 7 nodes. It
// knows nothing of jobs.
//
// Any node takes a proposal and passes it to the leader, who orders it in a Raft
// log (hashicorp/raft). Every node applies the log to the state machine, whose keys
// live in Pebble. Around that:
//
//   - gate.go keeps a node that returns with an old or empty disk from helping to
//     elect a leader that lacks a confirmed write, which plain Raft would.
//   - note.go lets the gate see that every disk is old or empty, and book.go says which notes count.
//   - propose.go and commit.go are a write, and sync.go a linearizable read.
//   - election.go follows the leader, and replaces a dead one at once.
//   - slow.go takes a node out of service while its disk is far slower than the others'.
//   - engine.go runs Raft; transport.go is what it sends and serve.go what it
//     receives. They steer around the library's traps.
//   - progress.go tells the followers of each commit at once.
//   - snapshot.go treats the state itself as the snapshot, and bounds the log.
//   - version.go keeps nodes with different rules apart, and upgrades a disk; together.go waits until every node can.
//   - grow.go takes a cluster to any larger size.
//   - seat.go keeps a machine out once its node has moved to another, and rival.go lets nodes of different histories see each other.
//   - damage.go looks for damage to the disk, and rebuilds a damaged one from the others.
package replica

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/twinstep/twinstep/internal/notify"
	"github.com/twinstep/twinstep/internal/storage/replica/peer"
	"github.com/twinstep/twinstep/internal/storage/replica/store"
)

// Config describes one node.
type Config struct {
	Cluster      string   // names the cluster, such as by its CA's pin; a disk with another name is refused
	Node         int      // counts from 1
	Peers        []string // host:port of every node, this one included; their number may grow
	Moves        Moves
	Dir          string
	StateVersion int // of the state machine's rules; it rises with any change to what Apply does
	Convert      Conversion

	ServerTLS, ClientTLS *tls.Config // mutual TLS that admits only this cluster's nodes
	Log                  *slog.Logger

	// Override lists the nodes whose disks the operator declares gone for good.
	// This start does not wait for their word, and accepts that writes which
	// only they held are lost. Never leave it in a configuration.
	Override []int
	// NoMachine lists those of them that will never answer. It is needed if Override also names nodes for their old disks.
	NoMachine []int
	// SeenOverrides is the highest [Status.Overrides] that a caller has shown. An override of a majority goes past it.
	SeenOverrides uint64

	// Notebook, if set, is where [Replica.Note] writes.
	Notebook Notebook
	// Sealed says that the notebook is known to be no old copy.
	Sealed bool
	// Founded says that empty disks are lost ones, whatever the notebook holds.
	Founded bool

	// HasBucket says that what the state names may be only in a bucket. An empty disk without that joins no node that has it.
	HasBucket bool

	// Kept is what this machine has to tell a restored ledger. A node that starts on a restored disk calls AmendRestored, if
	// that is set, with the memory of every node that is not lost. It makes the change before anything can read the state.
	Kept          []byte
	AmendRestored func(ctx context.Context, backupIndex uint64, memories []Memory) (Amendment, error)
	// KeptUpTo, if set, returns the index of the log that this machine's memory covers by now. It must not block.
	KeptUpTo func() uint64

	// FixedSeed, if set, begins the seed of every entry, and the rest is zero. It is only for tests: anybody could foresee the draws.
	FixedSeed string

	// Watch and Forgetting may be nil.
	Watch      Watch
	Forgetting Forgetting

	// OnDamage, if set, is called once when the node finds its disk damaged, before
	// anything else fails of it. The process should then end, or start again: the next
	// Open rebuilds the disk from the other nodes.
	OnDamage func(error)
	// OnFailedView, if set, is called in place of each panic by which a view reports a failed disk. It should end the process.
	OnFailedView func(error)
}

// tuning is the state machine that a node runs on, and the times and sizes that suit it.
type tuning struct {
	fs     vfs.FS
	listen func(address string) (net.Listener, error)
	dial   peer.Dial
	// A leader that is silent for this long is replaced. A leader whose process
	// dies is replaced at once, so this can be generous.
	silence time.Duration
	// An append is repeated if it has no answer after this long, and more if it is large.
	appendTimeout time.Duration
	// The log is cut back each time this much has been applied.
	windowBytes, windowEntries int
}

var standard = tuning{
	fs: vfs.Default, listen: peer.Listen, dial: new(net.Dialer).DialContext, silence: time.Second, appendTimeout: callTimeout,
	windowBytes: 64 << 20, windowEntries: 32 << 10,
}

// ErrClosed is what calls fail with after Close.
var ErrClosed = errors.New("the node is shutting down")

// Replica is one running node.
type Replica struct {
	cfg    Config
	tuning tuning
	disk   *store.Disk
	links  []*link // to the other nodes

	started    time.Time
	rebuilding bool // this start began on an empty disk, in place of a damaged one

	ctx        context.Context // ends when the node stops
	stop       context.CancelCauseFunc
	background sync.WaitGroup

	meeting     sync.RWMutex // is shared by the calls to the [Watch]
	meetsNobody bool
	close       func() error

	applying   sync.RWMutex // guards the state machine and the rest of this group
	machine    StateMachine
	reader     Reader
	unreadable error
	window     struct{ bytes, entries int }

	holds [allViews + 1]holds

	progress   signal // the applied position has moved
	stoodAside signal // slowDisk has just been set
	windowFull notify.Notifier
	installing sync.Mutex // held while a snapshot comes in, or Raft starts or stops

	seat       seat
	noting     noting
	floor      atomic.Pointer[floor]  // nil until the gate has learnt it
	ruling     atomic.Pointer[ruling] // the gate's latest
	caughtUp   atomic.Bool
	slowDisk   atomic.Bool
	engine     atomic.Pointer[engine] // nil before the gate, and while a snapshot is installed
	leadership atomic.Pointer[leadership]
	contact    contact
	observed   notify.Notifier // Raft's state or leader has changed
	bereaved   notify.Notifier // the leader may be gone

	commitGap  atomic.Int64 // a time.Duration
	proposals  chan *proposal
	committing chan struct{} // a place for each batch that this node has in the log as leader
	readIndex  shared[store.Position]
}

// Open loads the state machine and returns. The node joins its cluster in the
// background, whether this is its first start or its disk is intact, old or empty.
func Open(cfg Config, m StateMachine) (*Replica, error) { return open(cfg, m, standard) }

func open(cfg Config, m StateMachine, tuning tuning) (*Replica, error) {
	if err := cfg.check(); err != nil {
		return nil, err
	}
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	cfg.ServerTLS, cfg.ClientTLS = withStateVersion(cfg.ServerTLS, cfg.StateVersion), withStateVersion(cfg.ClientTLS, cfg.StateVersion)
	disk, rebuilding, err := openDisk(cfg, tuning.fs)
	if err != nil {
		return nil, err
	}
	r := &Replica{
		cfg: cfg, tuning: tuning, disk: disk, started: time.Now(), rebuilding: rebuilding, machine: m, reader: disk.State.Reader(),
		windowFull: notify.New(), observed: notify.New(), bereaved: notify.New(),
		proposals:  make(chan *proposal, maxBatchProposals),
		committing: make(chan struct{}, forwarders*len(cfg.Peers)),
	}
	if err := cmp.Or(disk.Guard(r.claimDisk), r.loadNote()); err != nil {
		return nil, errors.Join(err, disk.Close())
	}
	if err := r.load(); err != nil {
		return nil, errors.Join(fmt.Errorf("load the state in %s: %w", cfg.Dir, err), disk.Close())
	}
	listener, err := tuning.listen(cfg.Peers[cfg.Node-1])
	if err != nil {
		return nil, errors.Join(err, disk.Close())
	}

	r.ctx, r.stop = context.WithCancelCause(context.Background())
	r.close = sync.OnceValue(func() error { return disk.Guard(r.shutDown) })
	r.readIndex.run = r.fetchReadIndex
	r.beginLeadership(0, 0)
	r.connect()
	server := peer.Server[request, reply]{TLS: cfg.ServerTLS, Handle: r.handle, HungUp: r.hungUp}
	r.background.Go(func() { server.Serve(r.ctx, listener) })
	r.background.Go(r.stopIfDiskFails)
	r.background.Go(r.join)
	return r, nil
}

func (c Config) check() error {
	outside := func(node int) bool { return node < 1 || node > len(c.Peers) }
	switch err := CheckSize(len(c.Peers)); {
	case err != nil:
		return err
	case outside(c.Node):
		return fmt.Errorf("there is no node %d in a cluster of %d", c.Node, len(c.Peers))
	case slices.ContainsFunc(c.Override, outside):
		return fmt.Errorf("the override names nodes %v, in a cluster of %d", c.Override, len(c.Peers))
	case len(c.Peers) > 1 && (c.ServerTLS == nil || c.ClientTLS == nil):
		return errors.New("nodes need TLS to talk to each other")
	}
	return nil
}

func (r *Replica) majority() int { return len(r.cfg.Peers)/2 + 1 }

// claimDisk marks a new disk as this node's, and refuses anyone else's.
func (r *Replica) claimDisk() error {
	id, cfg := r.disk.Log.Identity(), r.cfg
	if err := checkFormat(cfg.Dir, id); err != nil {
		return err
	}
	switch {
	case id.Node == 0 && id.Cluster != "" && id.Cluster != cfg.Cluster:
		return fmt.Errorf("%s is a rehearsal's, or was restored from another cluster's backup, and opens only with that one's configuration", cfg.Dir)
	case id.Node == 0:
	case id.Cluster != cfg.Cluster:
		return fmt.Errorf("%s belongs to another cluster: give this node its own directory, or an empty one", cfg.Dir)
	case id.Node != cfg.Node:
		return fmt.Errorf("%s belongs to node %d, not node %d: give this node its own directory, or an empty one", cfg.Dir, id.Node, cfg.Node)
	case id.Nodes > len(cfg.Peers):
		return fmt.Errorf("%s belongs to a cluster of %d nodes, and the configuration lists %d: a cluster cannot shrink, so use its latest configuration", cfg.Dir, id.Nodes, len(cfg.Peers))
	}
	if err := r.upgrade(); err != nil {
		return err
	}
	switch id = r.disk.Log.Identity(); {
	case id.Node == 0:
		id = id.Versioned(cfg.StateVersion)
		id.Cluster, id.Node, id.Nodes = cfg.Cluster, cfg.Node, len(cfg.Peers)
		r.disk.Log.SetIdentity(id)
	case id.Nodes < len(cfg.Peers):
		r.grow(id)
	}
	return r.claimSeat()
}

// join takes the node through the gate, starts Raft, and catches up.
func (r *Replica) join() {
	flushed := r.disk.State.Applied().Index
	if err := r.passGate(); err != nil {
		r.fail(err)
		return
	}
	r.installing.Lock()
	r.startRaft()
	r.installing.Unlock()
	r.background.Go(r.followLeaders)
	r.background.Go(r.replaceDeadLeaders)
	r.background.Go(r.reviewFloor)
	r.background.Go(r.watchDisk)
	r.background.Go(func() { r.scrub(firstScrub) })
	r.background.Go(func() { r.compact(flushed) })
	for range forwarders {
		r.background.Go(r.forward)
	}
	for _, l := range r.links {
		r.background.Go(func() { r.sendCommits(l) })
	}
	r.catchUp()
}

func (r *Replica) stopIfDiskFails() {
	select {
	case <-r.disk.Failed():
		r.fail(r.disk.Err())
		if e := r.engine.Load(); e != nil {
			e.Shutdown() // without waiting: its main loop may be stuck on the disk
		}
	case <-r.ctx.Done():
	}
}

// fail stops the node, which hangs up on the others so that they carry on without it.
func (r *Replica) fail(err error) {
	if r.ctx.Err() == nil {
		r.cfg.Log.Error("this node has stopped", "error", err)
	}
	r.stop(err)
	r.hangUp()
}

// Done is closed when the node has stopped, by Close or by a failure.
func (r *Replica) Done() <-chan struct{} { return r.ctx.Done() }

// Err is nil while the node runs, and then says why it stopped: ErrClosed, or the failure.
func (r *Replica) Err() error { return context.Cause(r.ctx) }

// Close stops the node and releases its port and directory. After a disk
// failure it leaves the directory alone, and the process should exit.
func (r *Replica) Close() error {
	r.stop(ErrClosed)
	return r.close()
}

func (r *Replica) shutDown() error {
	r.background.Wait()
	r.stopRaft()
	r.hangUp()
	r.meeting.Lock()
	r.meetsNobody = true
	r.meeting.Unlock()
	r.applying.Lock()
	r.unreadable = ErrClosed
	r.applying.Unlock()
	return r.disk.Close()
}
